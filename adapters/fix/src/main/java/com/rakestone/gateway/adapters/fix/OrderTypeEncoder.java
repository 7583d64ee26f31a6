package com.rakestone.gateway.adapters.fix;

import com.paritytrading.philadelphia.fix42.FIX42Tags;
import com.rakestone.config.FixVenueSettings;
import com.rakestone.fix.MessageWriter;
import com.rakestone.protocol.OrderFeature;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.OrderTypeFields;
import com.rakestone.protocol.PegType;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.sbe.TimeInForce;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Writes the type, the prices and the time in force of a new order or a replace. A protected market order is a limit
 * order at its protection price, and a protected stop order is a stop-limit order, so the venue enforces that price.
 */
final class OrderTypeEncoder {
    // OrdType
    private static final char MARKET = '1';
    private static final char LIMIT = '2';
    private static final char STOP = '3';
    private static final char STOP_LIMIT = '4';
    private static final char MARKET_ON_CLOSE = '5';
    private static final char LIMIT_ON_CLOSE = 'B';
    private static final char PEGGED = 'P';

    private static final char PARTICIPATE_DO_NOT_INITIATE = '6';
    private static final int PEG_PRICE_TYPE = 1094;

    private final MessageWriter writer;

    /** FIX 4.2 has no such TimeInForce, but two values of OrdType. */
    private final boolean hasCloseOrderTypes;

    /** FIX 5.0 has moved the pegs out of ExecInst. */
    private final boolean hasPegPriceType;

    private final StringBuilder executionInstructions = new StringBuilder();

    OrderTypeEncoder(FixVenueSettings settings, MessageWriter writer) {
        this.writer = writer;
        hasCloseOrderTypes = settings.version().equals("4.2");
        hasPegPriceType = settings.findApplicationVersion().isPresent();
    }

    /** A repeated tag makes a message invalid, so the venue lacks each feature whose tag its configuration already sends. */
    static int computeFeatureMask(FixVenueSettings settings) {
        Set<OrderFeature> features = EnumSet.allOf(OrderFeature.class);
        features.removeAll(settings.unsupportedFeatures());
        if (!settings.allowUnprotectedOrders()) {
            features.remove(OrderFeature.UNPROTECTED);
        }
        if (settings.usesTag(FIX42Tags.StopPx)) {
            features.removeAll(List.of(OrderFeature.STOP, OrderFeature.STOP_LIMIT));
        }
        if (settings.usesTag(FIX42Tags.MaxFloor)) {
            features.remove(OrderFeature.DISPLAY_QUANTITY);
        }
        if (settings.usesTag(FIX42Tags.PegDifference) || settings.usesTag(PEG_PRICE_TYPE)) {
            features.removeAll(List.of(OrderFeature.PRIMARY_PEG, OrderFeature.MARKET_PEG, OrderFeature.MIDPOINT_PEG));
        }
        return OrderFeature.toMask(features);
    }

    /** {@code instructions} is null for an order without any. */
    void putFields(long quantity, long price, long attributes, byte @Nullable [] instructions, Scale scale) {
        TimeInForce timeInForce = OrderTerms.getTimeInForce(attributes);
        boolean isCloseType = timeInForce == TimeInForce.AT_THE_CLOSE && hasCloseOrderTypes;
        boolean hasPrice = instructions == null || !OrderTypeFields.isUnprotected(instructions);
        if (isCloseType) {
            writer.putCode(FIX42Tags.OrdType, hasPrice ? LIMIT_ON_CLOSE : MARKET_ON_CLOSE);
        } else {
            writer.putCode(FIX42Tags.OrdType, instructions == null ? LIMIT : encodeOrderType(instructions, hasPrice));
        }
        if (hasPrice) {
            writer.putDecimal(FIX42Tags.Price, price, scale.priceDecimals());
        }
        writer.putCode(FIX42Tags.TimeInForce, encodeTimeInForce(isCloseType ? TimeInForce.DAY : timeInForce));
        if (instructions != null) {
            putInstructions(quantity, instructions, scale);
        }
    }

    private void putInstructions(long quantity, byte[] instructions, Scale scale) {
        if (OrderTypeFields.hasStopPrice(instructions)) {
            writer.putDecimal(FIX42Tags.StopPx, OrderTypeFields.getStopPrice(instructions), scale.priceDecimals());
        }
        long displayQuantity = OrderTypeFields.getDisplayQuantity(instructions);
        if (displayQuantity != 0) {
            // A replace can lower the quantity below it.
            writer.putQuantity(FIX42Tags.MaxFloor, Math.min(displayQuantity, quantity), scale.quantityDecimals());
        }
        executionInstructions.setLength(0);
        putPeg(OrderTypeFields.getPegType(instructions), OrderTypeFields.getPegOffset(instructions), scale);
        if (OrderInstructions.Field.POST_ONLY.isSet(instructions)) {
            executionInstructions
                    .append(executionInstructions.isEmpty() ? "" : " ")
                    .append(PARTICIPATE_DO_NOT_INITIATE);
        }
        if (!executionInstructions.isEmpty()) {
            writer.putText(FIX42Tags.ExecInst, executionInstructions);
        }
    }

    private void putPeg(PegType pegType, long pegOffset, Scale scale) {
        switch (pegType) {
            case NONE -> {}
            case PRIMARY -> putPegType('R', '5');
            case MARKET -> putPegType('P', '4');
            case MIDPOINT -> putPegType('M', '2');
        }
        if (pegOffset != 0) {
            writer.putDecimal(FIX42Tags.PegDifference, pegOffset, scale.priceDecimals());
        }
    }

    private void putPegType(char executionInstruction, char pegPriceType) {
        if (hasPegPriceType) {
            writer.putCode(PEG_PRICE_TYPE, pegPriceType);
        } else {
            executionInstructions.append(executionInstruction);
        }
    }

    private static char encodeOrderType(byte[] instructions, boolean hasPrice) {
        if (OrderTypeFields.getPegType(instructions) != PegType.NONE) {
            return PEGGED;
        }
        if (OrderTypeFields.hasStopPrice(instructions)) {
            return hasPrice ? STOP_LIMIT : STOP;
        }
        return hasPrice ? LIMIT : MARKET;
    }

    private static char encodeTimeInForce(TimeInForce timeInForce) {
        return switch (timeInForce) {
            case DAY -> '0';
            case AT_THE_OPEN -> '2';
            case IOC -> '3';
            case FOK -> '4';
            case AT_THE_CLOSE -> '7';
            case SBE_UNKNOWN, NULL_VAL ->
                throw new IllegalStateException("an admitted order has timeInForce " + timeInForce);
        };
    }
}
