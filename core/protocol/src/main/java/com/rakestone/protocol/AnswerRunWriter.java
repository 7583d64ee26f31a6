package com.rakestone.protocol;

import static com.rakestone.protocol.AnswerRunFormat.GATEWAY_ID_FLAG;
import static com.rakestone.protocol.AnswerRunFormat.HAS_ORIGINAL_FLAG;
import static com.rakestone.protocol.AnswerRunFormat.NAMES_ORIGINAL_FLAG;
import static com.rakestone.protocol.InboundMessage.ABSENT;

import com.rakestone.protocol.sbe.AnswerRunEntryEncoder;
import com.rakestone.protocol.sbe.Side;
import org.agrona.concurrent.UnsafeBuffer;

/** Builds the body of one session's AnswerRunEntry, in the {@link AnswerRunFormat}. */
public final class AnswerRunWriter {
    private static final int MAX_RECORD_LENGTH = AnswerRunFormat.RESENT_PREFIX_LENGTH
            + (1 + AnswerRunFormat.VALUE_COUNT) * Long.BYTES
            + VenueDetails.MAX_LENGTH;

    /** A record is written before its length is known, so one may exceed the longest body. */
    private final byte[] bytes = new byte[ReportRunWriter.MAX_BODY_LENGTH + MAX_RECORD_LENGTH];

    private final AnswerRunEntryEncoder header = new AnswerRunEntryEncoder().wrap(new UnsafeBuffer(bytes), 0);
    private final VenueDetails details = new VenueDetails(bytes);

    /** 0 while the run is empty. */
    private int length;

    private int valueOffset;
    private int tradingDay;
    private boolean isResent;
    private long nextSequenceNumber;

    public AnswerRunWriter(int sessionId) {
        header.sessionId(sessionId);
    }

    /** Returns false for a message that needs an entry of its own. */
    public static boolean isEncodable(InboundMessage message) {
        FixOrderId requestId = message.requestId;
        FixOrderId originalId = message.originalId;
        return message.hasOrderState
                && AnswerRunFormat.isEncodable(message.type)
                && !message.isPossibleResend
                && message.sequenceNumber > 0
                && message.sequenceNumber <= InboundMessageCodec.MAX_SEQUENCE_NUMBER
                && (message.isResentAcceptance() ? hasOnlyOrderKey(message) : message.side == Side.NULL_VAL)
                && message.scaleCode == Scale.DEFAULT_CODE
                && message.rejectCode <= ABSENT
                && message.unknownAccount.isEmpty()
                && message.unknownSymbol.isEmpty()
                && requestId.isPresent()
                && requestId.getTradingDay() == message.tradingDay
                && (requestId.getStrategyId() == message.strategyId || requestId.isGatewayCancelId())
                && (originalId.isPresent()
                        ? originalId.getTradingDay() == message.tradingDay
                                && originalId.getStrategyId() == message.strategyId
                        : originalId.getStrategyId() == 0 && originalId.getClientOrderId() == 0)
                && (message.clientOrderId == requestId.getClientOrderId()
                        || message.clientOrderId == originalId.getClientOrderId());
    }

    /** The entry of a resent acceptance has room for an execution's terms and for instructions, and so less for its text. */
    private static boolean hasOnlyOrderKey(InboundMessage message) {
        return (message.executionId | message.referencedExecutionId | message.quantity | message.price) == 0
                && !message.hasInstructions
                && message.text.length() < InboundMessageCodec.MAX_TEXT_LENGTH;
    }

    /** Returns false if the run is full or {@code message} does not continue it. An empty run takes any encodable message. */
    public boolean tryAppendMessage(InboundMessage message) {
        if (length == 0) {
            isResent = message.isPossibleDuplicate;
            header.firstSequenceNumber(message.sequenceNumber)
                    .tradingDay(message.tradingDay)
                    .isResent((short) (isResent ? 1 : 0));
            length = AnswerRunEntryEncoder.BLOCK_LENGTH;
            tradingDay = message.tradingDay;
        } else if (message.sequenceNumber != nextSequenceNumber
                || message.tradingDay != tradingDay
                || message.isPossibleDuplicate != isResent) {
            return false;
        }
        int endOffset = putRecord(message, isResent ? putResentPrefix(message) : length);
        if (endOffset > ReportRunWriter.MAX_BODY_LENGTH) {
            return false;
        }
        length = endOffset;
        nextSequenceNumber = message.sequenceNumber + 1;
        return true;
    }

    public boolean isEmpty() {
        return length == 0;
    }

    /** The body starts at offset 0. */
    public byte[] getBytes() {
        return bytes;
    }

    public int getLength() {
        return length;
    }

    public void clear() {
        length = 0;
    }

    /** Returns the offset after the prefix. */
    private int putResentPrefix(InboundMessage message) {
        LittleEndian.putInt(bytes, length, message.accountId);
        LittleEndian.putInt(bytes, length + AnswerRunFormat.RESENT_SYMBOL_OFFSET, message.symbolId);
        bytes[length + AnswerRunFormat.RESENT_SIDE_OFFSET] = (byte) message.side.value();
        return length + AnswerRunFormat.RESENT_PREFIX_LENGTH;
    }

    /** Returns the offset after the record. */
    private int putRecord(InboundMessage message, int offset) {
        long requestId = message.requestId.getClientOrderId();
        boolean hasOriginal = message.originalId.isPresent();
        valueOffset = offset + Long.BYTES;
        long lengthCodes = putValue(0, requestId)
                | putValue(1, hasOriginal ? message.originalId.getClientOrderId() ^ requestId : 0)
                | putAmount(2, message.orderQuantity)
                | putAmount(3, message.orderPrice)
                | putAmount(4, message.cumulativeQuantity)
                | putAmount(5, message.leavesQuantity)
                | putAmount(6, message.averagePrice);
        LittleEndian.putLong(
                bytes,
                offset,
                (char) message.strategyId
                        | (long) message.type.value() << AnswerRunFormat.TYPE_SHIFT
                        | (long) message.reason.value() << AnswerRunFormat.REASON_SHIFT
                        | (long) message.orderStatus.value() << AnswerRunFormat.STATUS_SHIFT
                        | (message.requestId.isGatewayCancelId() ? GATEWAY_ID_FLAG : 0)
                        | (hasOriginal ? HAS_ORIGINAL_FLAG : 0)
                        | (message.clientOrderId == requestId ? 0 : NAMES_ORIGINAL_FLAG)
                        | lengthCodes << AnswerRunFormat.LENGTHS_SHIFT);
        message.copyDetails(details.setOffset(valueOffset));
        details.replaceUnprintableCharacters();
        return valueOffset + details.getEncodedLength();
    }

    private long putAmount(int valueIndex, long amount) {
        return putValue(valueIndex, Math.max(ABSENT, amount) - ABSENT);
    }

    /** Returns the value's length code, at its position among the record's codes. */
    private long putValue(int valueIndex, long value) {
        int lengthCode = TrimmedValues.putValue(bytes, valueOffset, value);
        valueOffset += lengthCode + 1;
        return (long) lengthCode << (valueIndex * TrimmedValues.LENGTH_BIT_COUNT);
    }
}
