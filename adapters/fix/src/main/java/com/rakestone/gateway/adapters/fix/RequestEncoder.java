package com.rakestone.gateway.adapters.fix;

import com.paritytrading.philadelphia.FIXMessage;
import com.paritytrading.philadelphia.FIXValue;
import com.paritytrading.philadelphia.fix42.FIX42Tags;
import com.rakestone.config.FixVenueSettings;
import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.RequestRecord;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import org.agrona.AsciiSequenceView;
import org.agrona.concurrent.UnsafeBuffer;

/** Adds the fields of a NewOrderSingle, an OrderCancelRequest, an OrderCancelReplaceRequest or an OrderStatusRequest. */
final class RequestEncoder {
    private static final char AUTOMATED_HANDLING = '1';
    private static final char LIMIT_ORDER = '2';
    private static final char PARTICIPATE_DO_NOT_INITIATE = '6';

    private final int sessionId;
    private final VenueNames names;
    private final PassThroughTags passThroughTags;
    private final boolean hasConstantAccount;
    private final boolean hasConstantHandling;
    private final byte[] instructions = new byte[OrderInstructions.LENGTH];
    private final byte[] id = new byte[FixOrderId.LENGTH];
    private final AsciiSequenceView idView = new AsciiSequenceView(new UnsafeBuffer(id), 0, id.length);
    private final StringBuilder price = new StringBuilder();

    RequestEncoder(int sessionId, FixVenueSettings settings, VenueNames names) {
        this.sessionId = sessionId;
        this.names = names;
        passThroughTags = new PassThroughTags(settings);
        hasConstantAccount = settings.hasOrderTag(FIX42Tags.Account);
        hasConstantHandling = settings.hasOrderTag(FIX42Tags.HandlInst);
    }

    /** Returns false for an order that the venue would take for another instrument. */
    boolean canEncode(OutboundMessage message, ReferenceSnapshot referenceData) {
        long attributes = RequestRecord.getAttributes(message.getWords(), message.getOffset());
        return message.getType() != OutboundMessage.Type.NEW_ORDER
                || names.hasSymbol(referenceData, OrderTerms.getSymbolId(attributes));
    }

    void addFields(FIXMessage fields, OutboundMessage message, ReferenceSnapshot referenceData, FIXValue transactTime) {
        long[] words = message.getWords();
        int offset = message.getOffset();
        long attributes = RequestRecord.getAttributes(words, offset);
        boolean isCancel = message.getType() == OutboundMessage.Type.CANCEL;
        addInstructions(fields, words, offset, isCancel);
        addIds(fields, message);
        addOrderKey(fields, words, offset, referenceData);
        fields.addField(FIX42Tags.TransactTime).set(transactTime);
        fields.addField(FIX42Tags.OrderQty).setInt(RequestRecord.getQuantity(words, offset));
        if (!isCancel) {
            addTerms(fields, RequestRecord.getPrice(words, offset), attributes);
        }
    }

    void addStatusFields(FIXMessage fields, OutboundMessage message, ReferenceSnapshot referenceData) {
        long[] words = message.getWords();
        int offset = message.getOffset();
        addInstructions(fields, words, offset, true);
        FixOrderId.encode(
                id,
                0,
                RequestRecord.getTradingDay(words, offset),
                RequestRecord.getStrategyId(words, offset),
                message.getArgument());
        fields.addField(FIX42Tags.ClOrdID).setString(idView);
        addOrderKey(fields, words, offset, referenceData);
    }

    private void addOrderKey(FIXMessage fields, long[] words, int offset, ReferenceSnapshot referenceData) {
        long attributes = RequestRecord.getAttributes(words, offset);
        if (!hasConstantAccount) {
            int accountId = RequestRecord.getAccountId(words, offset);
            fields.addField(FIX42Tags.Account).setString(names.getAccount(referenceData, accountId));
        }
        fields.addField(FIX42Tags.Symbol).setString(names.getSymbol(referenceData, OrderTerms.getSymbolId(attributes)));
        fields.addField(FIX42Tags.Side).setChar(encodeSide(OrderTerms.getSide(attributes)));
    }

    private void addInstructions(FIXMessage fields, long[] words, int offset, boolean isCancel) {
        if (RequestRecord.copyInstructions(words, offset, instructions, 0) == 0) {
            return;
        }
        passThroughTags.addFields(fields, instructions, isCancel);
        if (!isCancel && OrderInstructions.Field.POST_ONLY.isSet(instructions)) {
            fields.addField(FIX42Tags.ExecInst).setChar(PARTICIPATE_DO_NOT_INITIATE);
        }
    }

    private void addIds(FIXMessage fields, OutboundMessage message) {
        long[] words = message.getWords();
        int offset = message.getOffset();
        int tradingDay = RequestRecord.getTradingDay(words, offset);
        int strategyId = RequestRecord.getStrategyId(words, offset);
        long clientOrderId = RequestRecord.getClientOrderId(words, offset);
        if (clientOrderId == 0) {
            long uniqueNumber =
                    FixOrderId.computeGatewayCancelId(sessionId, message.getSequenceNumber(), message.getResetCount());
            FixOrderId.encode(id, 0, tradingDay, FixOrderId.GATEWAY_STRATEGY_ID, uniqueNumber);
        } else {
            FixOrderId.encode(id, 0, tradingDay, strategyId, clientOrderId);
        }
        fields.addField(FIX42Tags.ClOrdID).setString(idView);
        if (message.getType() != OutboundMessage.Type.NEW_ORDER) {
            FixOrderId.encode(id, 0, tradingDay, strategyId, message.getArgument());
            fields.addField(FIX42Tags.OrigClOrdID).setString(idView);
        }
    }

    private void addTerms(FIXMessage fields, long limitPrice, long attributes) {
        if (!hasConstantHandling) {
            fields.addField(FIX42Tags.HandlInst).setChar(AUTOMATED_HANDLING);
        }
        fields.addField(FIX42Tags.OrdType).setChar(LIMIT_ORDER);
        price.setLength(0);
        Decimals.appendPrice(price, limitPrice);
        fields.addField(FIX42Tags.Price).setString(price);
        int timeInForceCode = OrderTerms.getTimeInForceCode(OrderTerms.removeInstructionsFlag(attributes));
        fields.addField(FIX42Tags.TimeInForce).setChar(encodeTimeInForce(TimeInForce.get((short) timeInForceCode)));
    }

    private static char encodeSide(Side side) {
        return switch (side) {
            case BUY -> '1';
            case SELL -> '2';
            case SELL_SHORT -> '5';
            case SBE_UNKNOWN, NULL_VAL -> throw new IllegalStateException("an admitted order has side " + side);
        };
    }

    private static char encodeTimeInForce(TimeInForce timeInForce) {
        return switch (timeInForce) {
            case DAY -> '0';
            case IOC -> '3';
            case FOK -> '4';
            case SBE_UNKNOWN, NULL_VAL ->
                throw new IllegalStateException("an admitted order has timeInForce " + timeInForce);
        };
    }
}
