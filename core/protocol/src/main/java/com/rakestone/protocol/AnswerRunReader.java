package com.rakestone.protocol;

import static com.rakestone.protocol.AnswerRunFormat.GATEWAY_ID_FLAG;
import static com.rakestone.protocol.AnswerRunFormat.HAS_ORIGINAL_FLAG;
import static com.rakestone.protocol.AnswerRunFormat.NAMES_ORIGINAL_FLAG;
import static com.rakestone.protocol.InboundMessage.ABSENT;
import static com.rakestone.protocol.TrimmedValues.LENGTH_BIT_COUNT;

import com.rakestone.protocol.sbe.AnswerRunEntryDecoder;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.VenueOrderStatus;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.AsciiSequenceView;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Iterates over the messages of an AnswerRunEntry. It reads no byte outside the body, whatever the body contains. */
public final class AnswerRunReader {
    private final UnsafeBuffer buffer = new UnsafeBuffer();
    private final AsciiSequenceView venueOrderId = new AsciiSequenceView();
    private final AsciiSequenceView venueExecutionId = new AsciiSequenceView();
    private final AsciiSequenceView text = new AsciiSequenceView();

    private byte[] bytes = {};
    private int tradingDay;
    private long sequenceNumber;
    private int prefixLength;
    private long header;
    private int recordOffset;
    private int detailsOffset;
    private int nextOffset;
    private int endOffset;
    private long requestId;
    private long originalId;
    private long cumulativeQuantity;
    private long leavesQuantity;

    /** Returns the fields of each well-formed message in the entry at {@code frameOffset}, for people. */
    public static List<Map<String, Object>> describeMessages(DirectBuffer frames, int frameOffset) {
        int bodyLength = Frame.getBodyLength(frames, frameOffset);
        byte[] body = new byte[Math.max(bodyLength, AnswerRunEntryDecoder.BLOCK_LENGTH)];
        frames.getBytes(frameOffset + Frame.HEADER_LENGTH, body, 0, bodyLength);
        AnswerRunReader reader = new AnswerRunReader();
        InboundMessage message = new InboundMessage();
        List<Map<String, Object>> messages = new ArrayList<>();
        reader.startRun(body, 0, body.length);
        while (reader.nextRecord()) {
            reader.decodeMessage(message);
            messages.add(describeMessage(message));
        }
        return messages;
    }

    /** Returns the session ID. {@code bodyLength} must be at least the block length of the entry. */
    @SuppressWarnings("ReferenceEquality") // G1's write barrier puts a memory fence after each store of a reference.
    public int startRun(byte[] body, int bodyOffset, int bodyLength) {
        if (bytes != body) {
            bytes = body;
            buffer.wrap(body);
        }
        sequenceNumber = Integer.toUnsignedLong(LittleEndian.getInt(
                        body, bodyOffset + AnswerRunEntryDecoder.firstSequenceNumberEncodingOffset()))
                - 1;
        tradingDay = LittleEndian.getInt(body, bodyOffset + AnswerRunEntryDecoder.tradingDayEncodingOffset());
        prefixLength = body[bodyOffset + AnswerRunEntryDecoder.isResentEncodingOffset()] == 0
                ? 0
                : AnswerRunFormat.RESENT_PREFIX_LENGTH;
        nextOffset = bodyOffset + AnswerRunEntryDecoder.BLOCK_LENGTH;
        // The limit bounds the work of one entry.
        endOffset = bodyLength > ReportRunWriter.MAX_BODY_LENGTH ? bodyOffset : bodyOffset + bodyLength;
        return LittleEndian.getUnsignedShort(body, bodyOffset + AnswerRunEntryDecoder.sessionIdEncodingOffset());
    }

    /** Moves to the next record. Returns false if there is no complete one. */
    public boolean nextRecord() {
        int headerOffset = nextOffset + prefixLength;
        if (headerOffset + AnswerRunFormat.MIN_RECORD_LENGTH > endOffset) {
            return false;
        }
        header = LittleEndian.getLong(bytes, headerOffset);
        int offset = headerOffset + Long.BYTES + sumLengths(AnswerRunFormat.VALUE_COUNT);
        int length = offset + VenueDetails.HEADER_LENGTH > endOffset
                ? endOffset
                : VenueDetails.getEncodedLength(bytes, offset);
        if (length > endOffset - offset) {
            return false;
        }
        recordOffset = headerOffset;
        detailsOffset = offset;
        nextOffset = offset + length;
        sequenceNumber++;
        return true;
    }

    /** After {@link #nextRecord} has returned false, returns whether the run was well-formed. */
    public boolean isAtEnd() {
        return nextOffset == endOffset;
    }

    public int getStrategyId() {
        return (char) header;
    }

    public int getTradingDay() {
        return tradingDay;
    }

    /** Returns the MsgSeqNum of the record that {@link #nextRecord} moves to. */
    public long getNextSequenceNumber() {
        return sequenceNumber + 1;
    }

    /** No record of the run has a higher MsgSeqNum. */
    public long getMaxSequenceNumber() {
        return sequenceNumber + (endOffset - nextOffset) / AnswerRunFormat.MIN_RECORD_LENGTH;
    }

    /** Returns whether the run's reports have PossDupFlag. */
    public boolean isResent() {
        return prefixLength != 0;
    }

    public boolean hasType(InboundType type) {
        return getCode(AnswerRunFormat.TYPE_SHIFT) == type.value();
    }

    /** Makes {@link #getRequestId}, {@link #getOriginalId} and {@link #getClientOrderId} valid for the current record. */
    public void readIds() {
        requestId = readValue(0);
        originalId = (header & HAS_ORIGINAL_FLAG) == 0 ? 0 : readValue(1) ^ requestId;
    }

    /** As {@link #readIds}, and for the quantities too. */
    public void readValues() {
        readIds();
        cumulativeQuantity = readAmount(4);
        leavesQuantity = readAmount(5);
    }

    public long getRequestId() {
        return requestId;
    }

    public boolean hasGatewayRequestId() {
        return (header & GATEWAY_ID_FLAG) != 0;
    }

    public long getOriginalId() {
        return originalId;
    }

    public boolean hasOriginalId() {
        return (header & HAS_ORIGINAL_FLAG) != 0;
    }

    /** Returns the record's {@link InboundMessage#clientOrderId}. */
    public long getClientOrderId() {
        return (header & NAMES_ORIGINAL_FLAG) == 0 ? requestId : originalId;
    }

    public long getCumulativeQuantity() {
        return cumulativeQuantity;
    }

    public long getLeavesQuantity() {
        return leavesQuantity;
    }

    /** As {@link InboundMessage#hasWorkingQuantity}. */
    public boolean hasWorkingQuantity() {
        return leavesQuantity > 0
                && InboundMessage.isOpenStatus(VenueOrderStatus.get(getCode(AnswerRunFormat.STATUS_SHIFT)));
    }

    /** Returns false if a text exceeds its limit, which no writer's record does. */
    public boolean hasValidDetails() {
        return VenueDetails.hasValidLengths(bytes, detailsOffset);
    }

    /** Makes {@code view} show the record's details, which must be valid. */
    public void wrapDetails(VenueDetails view) {
        view.wrap(bytes, detailsOffset);
    }

    /** The texts of {@code message} are views of the body. */
    public void decodeMessage(InboundMessage message) {
        message.resetNumbers(sequenceNumber, isResent());
        InboundType type = InboundType.get(getCode(AnswerRunFormat.TYPE_SHIFT));
        message.setEnums(
                AnswerRunFormat.isEncodable(type) ? type : InboundType.IGNORED,
                Reason.get(getCode(AnswerRunFormat.REASON_SHIFT)),
                Side.NULL_VAL,
                VenueOrderStatus.get(getCode(AnswerRunFormat.STATUS_SHIFT)));
        message.hasOrderState = true;
        if (message.isResentAcceptance()) {
            int offset = recordOffset - prefixLength;
            message.accountId = LittleEndian.getInt(bytes, offset);
            message.symbolId = LittleEndian.getInt(bytes, offset + AnswerRunFormat.RESENT_SYMBOL_OFFSET);
            message.side = Side.get(LittleEndian.getUnsignedByte(bytes, offset + AnswerRunFormat.RESENT_SIDE_OFFSET));
        }
        message.tradingDay = tradingDay;
        message.strategyId = getStrategyId();
        readValues();
        message.clientOrderId = getClientOrderId();
        message.requestId.setId(
                tradingDay,
                (header & GATEWAY_ID_FLAG) == 0 ? getStrategyId() : FixOrderId.GATEWAY_STRATEGY_ID,
                requestId);
        if ((header & HAS_ORIGINAL_FLAG) != 0) {
            message.originalId.setId(tradingDay, getStrategyId(), originalId);
        }
        message.orderQuantity = readAmount(2);
        message.orderPrice = readAmount(3);
        message.cumulativeQuantity = cumulativeQuantity;
        message.leavesQuantity = leavesQuantity;
        message.averagePrice = readAmount(6);
        message.transactTimeNs = LittleEndian.getLong(bytes, detailsOffset);
        int orderIdOffset = detailsOffset + VenueDetails.HEADER_LENGTH;
        int orderIdLength = VenueDetails.getStringLength(bytes, detailsOffset, VenueDetails.ORDER_ID_INDEX);
        venueOrderId.wrap(buffer, orderIdOffset, orderIdLength);
        int textOffset = nextOffset - VenueDetails.getStringLength(bytes, detailsOffset, VenueDetails.TEXT_INDEX);
        venueExecutionId.wrap(buffer, orderIdOffset + orderIdLength, textOffset - orderIdOffset - orderIdLength);
        text.wrap(buffer, textOffset, nextOffset - textOffset);
        message.setTexts(venueOrderId, venueExecutionId, text, "", "");
    }

    private static Map<String, Object> describeMessage(InboundMessage message) {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("sequenceNumber", message.sequenceNumber);
        fields.put("isPossibleDuplicate", message.isPossibleDuplicate);
        fields.put("type", message.type);
        fields.put("reason", message.reason);
        fields.put("strategyId", message.strategyId);
        fields.put("requestClientOrderId", message.requestId.getClientOrderId());
        fields.put("originalClientOrderId", message.originalId.getClientOrderId());
        fields.put("orderStatus", message.orderStatus);
        fields.put("orderQuantity", message.orderQuantity);
        fields.put("orderPrice", message.orderPrice);
        fields.put("cumulativeQuantity", message.cumulativeQuantity);
        fields.put("leavesQuantity", message.leavesQuantity);
        fields.put("averagePrice", message.averagePrice);
        fields.put("transactTimeNs", message.transactTimeNs);
        fields.put("venueOrderId", message.venueOrderId.toString());
        fields.put("venueExecutionId", message.venueExecutionId.toString());
        fields.put("text", message.text.toString());
        return fields;
    }

    /** Returns the bytes of the first {@code valueCount} values. It adds their codes of three bits without a loop. */
    private int sumLengths(int valueCount) {
        int codes = (int) (header >>> AnswerRunFormat.LENGTHS_SHIFT) & ((1 << (valueCount * LENGTH_BIT_COUNT)) - 1);
        return valueCount
                + Integer.bitCount(codes & 01111111)
                + 2 * Integer.bitCount(codes & 02222222)
                + 4 * Integer.bitCount(codes & 04444444);
    }

    private short getCode(int shift) {
        return (short) ((header >>> shift) & 0xFF);
    }

    private long readAmount(int valueIndex) {
        return Math.max(ABSENT, readValue(valueIndex) + ABSENT);
    }

    private long readValue(int valueIndex) {
        int length = TrimmedValues.getLength(
                (int) (header >>> (AnswerRunFormat.LENGTHS_SHIFT + valueIndex * LENGTH_BIT_COUNT)));
        int endOffset = recordOffset + Long.BYTES + (valueIndex == 0 ? length : sumLengths(valueIndex + 1));
        return TrimmedValues.getValue(bytes, endOffset, length);
    }
}
