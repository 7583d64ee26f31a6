package com.rakestone.gateway.adapters.fix;

import com.paritytrading.philadelphia.fix42.FIX42Tags;
import com.rakestone.config.FixField;
import com.rakestone.config.FixOrderTags;
import com.rakestone.config.FixVenueSettings;
import com.rakestone.config.FixVenueSettings.OptionalField;
import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.fix.MessageWriter;
import com.rakestone.fix.Timestamp;
import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.RequestRecord;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.ShortOrderIds;
import com.rakestone.protocol.sbe.Side;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Writes the fields of a NewOrderSingle, an OrderCancelRequest, an OrderCancelReplaceRequest, an OrderStatusRequest or an OrderMassCancelRequest. */
final class RequestEncoder {
    private static final char AUTOMATED_HANDLING = '1';

    // MassCancelRequestType
    private static final char SECURITY_ORDERS = '1';
    private static final char ALL_ORDERS = '7';

    /** The tags of an order's account, parties and instrument that a cancel also has. A venue may reject any other there. */
    private static final Set<Integer> CANCEL_TAGS = Set.of(
            1, 76, 109, 376, 581, 660, 447, 448, 452, 523, 802, 803, 22, 48, 65, 167, 200, 201, 202, 205, 206, 207, 231,
            460, 461, 541, 762);

    /** The {@link #CANCEL_TAGS} that an OrderStatusRequest lacks: ComplianceID and AccountType. */
    private static final Set<Integer> CANCEL_ONLY_TAGS = Set.of(376, 581);

    private final int sessionId;
    private final MessageWriter writer;
    private final VenueNames names;
    private final PassThroughTags passThroughTags;
    private final OrderTypeEncoder typeEncoder;
    private final OrderTagTemplate orderTags;
    private final OrderTagTemplate cancelTags;
    private final OrderTagTemplate statusTags;
    private final byte[] massCancelFields;
    private final boolean sendsAccount;
    private final boolean sendsHandling;
    private final boolean sendsCancelQuantity;
    private final boolean hasShortIds;
    private final boolean sendsOrderId;
    private final StringBuilder venueOrderId = new StringBuilder();
    private final byte[] instructions = new byte[OrderInstructions.LENGTH];

    RequestEncoder(int sessionId, FixVenueSettings settings, MessageWriter writer) {
        this.sessionId = sessionId;
        this.writer = writer;
        names = new VenueNames(settings);
        passThroughTags = new PassThroughTags(settings);
        typeEncoder = new OrderTypeEncoder(settings, writer);
        sendsOrderId = settings.sendOrderId();
        FixOrderTags tags = settings.getOrderTags();
        orderTags = new OrderTagTemplate(tags, tag -> true);
        cancelTags = new OrderTagTemplate(tags, CANCEL_TAGS::contains);
        statusTags = new OrderTagTemplate(tags, tag -> CANCEL_TAGS.contains(tag) && !CANCEL_ONLY_TAGS.contains(tag));
        massCancelFields =
                FixField.encodeFields(settings.massCancelTags().stream().map(FixField::parse));
        sendsAccount = settings.sendsAccounts();
        sendsHandling = !settings.hasOrderTag(FIX42Tags.HandlInst)
                && !settings.omittedFields().contains(OptionalField.HANDLING_INSTRUCTION);
        sendsCancelQuantity = !settings.omittedFields().contains(OptionalField.CANCEL_QUANTITY);
        hasShortIds = settings.shortClientOrderIds();
    }

    /** Returns false for an order or a mass cancel that the venue would apply to another instrument. */
    boolean canEncode(OutboundMessage message, ReferenceSnapshot referenceData) {
        if (message.getType() == OutboundMessage.Type.MASS_CANCEL) {
            return message.getArgument() == 0 || names.hasSymbol(referenceData, (int) message.getArgument() - 1);
        }
        long attributes = RequestRecord.getAttributes(message.getWords(), message.getOffset());
        return message.getType() != OutboundMessage.Type.NEW_ORDER
                || names.hasSymbol(referenceData, OrderTerms.getSymbolId(attributes));
    }

    void putFields(OutboundMessage message, ReferenceSnapshot referenceData, Timestamp transactTime) {
        long[] words = message.getWords();
        int offset = message.getOffset();
        long attributes = RequestRecord.getAttributes(words, offset);
        boolean isCancel = message.getType() == OutboundMessage.Type.CANCEL;
        byte[] orderInstructions = putInstructions(words, offset, isCancel);
        putIds(message);
        putOrderKey(words, offset, referenceData);
        writer.putTimestamp(FIX42Tags.TransactTime, transactTime);
        Scale scale = referenceData.catalog().getScale(OrderTerms.getSymbolId(attributes));
        if (!isCancel || sendsCancelQuantity) {
            writer.putQuantity(FIX42Tags.OrderQty, RequestRecord.getQuantity(words, offset), scale.quantityDecimals());
        }
        if (!isCancel) {
            putTerms(words, offset, orderInstructions, scale);
        }
        (isCancel ? cancelTags : orderTags).putFields(writer, orderInstructions, message.findExtraFields());
    }

    void putStatusFields(OutboundMessage message, ReferenceSnapshot referenceData) {
        long[] words = message.getWords();
        int offset = message.getOffset();
        byte[] orderInstructions = putInstructions(words, offset, true);
        putId(
                FIX42Tags.ClOrdID,
                RequestRecord.getTradingDay(words, offset),
                RequestRecord.getStrategyId(words, offset),
                message.getArgument());
        putVenueOrderId(message);
        putOrderKey(words, offset, referenceData);
        statusTags.putFields(writer, orderInstructions, null);
    }

    void putMassCancelFields(OutboundMessage message, ReferenceSnapshot referenceData, Timestamp transactTime) {
        putGatewayCancelId(message);
        boolean hasSymbol = message.getArgument() != 0;
        writer.putCode(FixVenueSettings.MASS_CANCEL_REQUEST_TYPE, hasSymbol ? SECURITY_ORDERS : ALL_ORDERS);
        if (hasSymbol) {
            names.putSymbol(writer, referenceData, (int) message.getArgument() - 1);
        }
        writer.putTimestamp(FIX42Tags.TransactTime, transactTime);
        writer.putFields(massCancelFields);
    }

    private void putGatewayCancelId(OutboundMessage message) {
        putId(
                FIX42Tags.ClOrdID,
                RequestRecord.getTradingDay(message.getWords(), message.getOffset()),
                FixOrderId.GATEWAY_STRATEGY_ID,
                FixOrderId.computeGatewayCancelId(sessionId, message.getSequenceNumber(), message.getResetCount()));
    }

    private void putOrderKey(long[] words, int offset, ReferenceSnapshot referenceData) {
        long attributes = RequestRecord.getAttributes(words, offset);
        if (sendsAccount) {
            names.putAccount(writer, referenceData, RequestRecord.getAccountId(words, offset));
        }
        names.putSymbol(writer, referenceData, OrderTerms.getSymbolId(attributes));
        writer.putCode(FIX42Tags.Side, encodeSide(OrderTerms.getSide(attributes)));
    }

    /** Returns the order's instructions, or null if it has none. */
    private byte @Nullable [] putInstructions(long[] words, int offset, boolean isCancel) {
        if (RequestRecord.copyInstructions(words, offset, instructions, 0) == 0) {
            return null;
        }
        passThroughTags.putFields(writer, instructions, isCancel);
        return instructions;
    }

    private void putIds(OutboundMessage message) {
        long[] words = message.getWords();
        int offset = message.getOffset();
        int tradingDay = RequestRecord.getTradingDay(words, offset);
        int strategyId = RequestRecord.getStrategyId(words, offset);
        long clientOrderId = RequestRecord.getClientOrderId(words, offset);
        if (clientOrderId == 0) {
            putGatewayCancelId(message);
        } else {
            putId(FIX42Tags.ClOrdID, tradingDay, strategyId, clientOrderId);
        }
        if (message.getType() != OutboundMessage.Type.NEW_ORDER) {
            putId(FIX42Tags.OrigClOrdID, tradingDay, strategyId, message.getArgument());
            putVenueOrderId(message);
        }
    }

    private void putVenueOrderId(OutboundMessage message) {
        if (sendsOrderId) {
            venueOrderId.setLength(0);
            writer.putText(FIX42Tags.OrderID, message.appendVenueOrderId(venueOrderId));
        }
    }

    private void putId(int tag, int tradingDay, int strategyId, long clientOrderId) {
        int offset = writer.startField(tag);
        if (hasShortIds) {
            ShortOrderIds.encode(writer.getBytes(), offset, tradingDay, strategyId, clientOrderId);
            writer.endField(offset + ShortOrderIds.LENGTH);
        } else {
            FixOrderId.encode(writer.getBytes(), offset, tradingDay, strategyId, clientOrderId);
            writer.endField(offset + FixOrderId.LENGTH);
        }
    }

    private void putTerms(long[] words, int offset, byte @Nullable [] orderInstructions, Scale scale) {
        if (sendsHandling) {
            writer.putCode(FIX42Tags.HandlInst, AUTOMATED_HANDLING);
        }
        typeEncoder.putFields(
                RequestRecord.getQuantity(words, offset),
                RequestRecord.getPrice(words, offset),
                RequestRecord.getAttributes(words, offset),
                orderInstructions,
                scale);
    }

    private static char encodeSide(Side side) {
        return switch (side) {
            case BUY -> '1';
            case SELL -> '2';
            case SELL_SHORT -> '5';
            case SBE_UNKNOWN, NULL_VAL -> throw new IllegalStateException("an admitted order has side " + side);
        };
    }
}
