package com.rakestone.protocol;

import static com.rakestone.protocol.LittleEndian.putLong;
import static com.rakestone.protocol.LittleEndian.putShort;

import com.rakestone.protocol.sbe.DenialEventDecoder;
import com.rakestone.protocol.sbe.DenialEventEncoder;
import com.rakestone.protocol.sbe.EventFieldsDecoder;
import com.rakestone.protocol.sbe.EventFieldsEncoder;
import com.rakestone.protocol.sbe.ExecutionEventDecoder;
import com.rakestone.protocol.sbe.ExecutionEventEncoder;
import com.rakestone.protocol.sbe.OrderEventEncoder;
import com.rakestone.protocol.sbe.ReplaceEventDecoder;
import com.rakestone.protocol.sbe.ReplaceEventEncoder;
import org.agrona.DirectBuffer;

/** Converts between an {@link Event} and its three wire messages. An instance belongs to one thread. */
public final class EventCodec {
    public static final int MAX_FRAME_LENGTH = Frame.HEADER_LENGTH + DenialEventEncoder.BLOCK_LENGTH;

    private final EventFieldsDecoder fieldsDecoder = new EventFieldsDecoder();
    private final ExecutionEventDecoder executionDecoder = new ExecutionEventDecoder();
    private final DenialEventDecoder denialDecoder = new DenialEventDecoder();
    private final ReplaceEventDecoder replaceDecoder = new ReplaceEventDecoder();

    /** Returns the length of the frame that {@link #encodeFrame} writes for {@code event}. */
    public static int getFrameLength(Event event) {
        return getFrameLength(event.type.value());
    }

    public static int getFrameLength(int typeCode) {
        return Frame.HEADER_LENGTH + getBodyLength(getFrameType(typeCode));
    }

    /** Writes {@code event} as a frame, header included, and returns the frame length. */
    public static int encodeFrame(Event event, byte[] bytes, int frameOffset) {
        encodeIdentity(
                bytes, frameOffset, event.sequence, event.journalIndex, event.journalTimeNs, event.clientOrderId);
        return encodeContent(
                bytes,
                frameOffset,
                EventRecord.createHeader(0, event),
                EventRecord.getFirstValue(event),
                EventRecord.getSecondValue(event),
                EventRecord.getThirdValue(event));
    }

    /** As {@link #encodeFrame}, for the {@link EventRecord} at {@code offset}. */
    public static int encodeRecord(long[] words, int offset, byte[] bytes, int frameOffset) {
        encodeIdentity(
                bytes,
                frameOffset,
                words[offset + EventRecord.SEQUENCE],
                words[offset + EventRecord.JOURNAL_INDEX],
                words[offset + EventRecord.JOURNAL_TIME_NS],
                words[offset + EventRecord.CLIENT_ORDER_ID]);
        return encodeContent(
                bytes,
                frameOffset,
                words[offset + EventRecord.HEADER],
                words[offset + EventRecord.FIRST_VALUE],
                words[offset + EventRecord.SECOND_VALUE],
                words[offset + EventRecord.THIRD_VALUE]);
    }

    private static void encodeIdentity(
            byte[] bytes, int frameOffset, long sequence, long journalIndex, long journalTimeNs, long clientOrderId) {
        int offset = frameOffset + Frame.HEADER_LENGTH;
        putLong(bytes, offset + EventFieldsEncoder.sequenceEncodingOffset(), sequence);
        putLong(bytes, offset + EventFieldsEncoder.journalIndexEncodingOffset(), journalIndex);
        putLong(bytes, offset + EventFieldsEncoder.journalTimeNsEncodingOffset(), journalTimeNs);
        putLong(bytes, offset + EventFieldsEncoder.clientOrderIdEncodingOffset(), clientOrderId);
    }

    private static int encodeContent(
            byte[] bytes, int frameOffset, long header, long firstValue, long secondValue, long thirdValue) {
        int frameType = getFrameType(EventRecord.getTypeCode(header));
        int bodyLength = getBodyLength(frameType);
        int offset = Frame.putHeader(bytes, frameOffset, frameType, bodyLength);
        boolean isDenial = frameType == DenialEventEncoder.TEMPLATE_ID;
        putLong(bytes, offset + EventFieldsEncoder.quantityEncodingOffset(), isDenial ? 0 : firstValue);
        putLong(bytes, offset + EventFieldsEncoder.priceEncodingOffset(), isDenial ? 0 : secondValue);
        putShort(bytes, offset + EventFieldsEncoder.venueIdEncodingOffset(), EventRecord.getVenueId(header));
        bytes[offset + EventFieldsEncoder.typeEncodingOffset()] = (byte) EventRecord.getTypeCode(header);
        bytes[offset + EventFieldsEncoder.reasonEncodingOffset()] = (byte) EventRecord.getReasonCode(header);
        if (frameType == ExecutionEventEncoder.TEMPLATE_ID) {
            putLong(bytes, offset + ExecutionEventEncoder.executionIdEncodingOffset(), thirdValue);
        } else if (frameType == ReplaceEventEncoder.TEMPLATE_ID) {
            putLong(bytes, offset + ReplaceEventEncoder.orderIdEncodingOffset(), thirdValue);
        } else if (isDenial) {
            putLong(bytes, offset + DenialEventEncoder.limitAmountEncodingOffset(), firstValue);
            putLong(bytes, offset + DenialEventEncoder.usedAmountEncodingOffset(), secondValue);
            putLong(bytes, offset + DenialEventEncoder.requestedAmountEncodingOffset(), thirdValue);
            bytes[offset + DenialEventEncoder.isNotionalEncodingOffset()] =
                    (byte) ((header & EventRecord.NOTIONAL_FLAG) == 0 ? 0 : 1);
        }
        return Frame.HEADER_LENGTH + bodyLength;
    }

    /** Decodes a frame body into {@code event}. Returns false if the frame is not an event or is too short. */
    public boolean decodeBody(int frameType, DirectBuffer buffer, int offset, int length, Event event) {
        if (length < getBodyLength(frameType)) {
            return false;
        }
        fieldsDecoder.wrap(buffer, offset);
        event.reset(fieldsDecoder.type(), fieldsDecoder.clientOrderId());
        event.sequence = fieldsDecoder.sequence();
        event.journalIndex = fieldsDecoder.journalIndex();
        event.journalTimeNs = fieldsDecoder.journalTimeNs();
        event.quantity = fieldsDecoder.quantity();
        event.price = fieldsDecoder.price();
        event.venueId = fieldsDecoder.venueId();
        event.reason = fieldsDecoder.reason();
        if (frameType == ExecutionEventDecoder.TEMPLATE_ID) {
            event.executionId = executionDecoder.wrap(buffer, offset, length, 0).executionId();
        } else if (frameType == DenialEventDecoder.TEMPLATE_ID) {
            denialDecoder.wrap(buffer, offset, length, 0);
            event.limitAmount = denialDecoder.limitAmount();
            event.usedAmount = denialDecoder.usedAmount();
            event.requestedAmount = denialDecoder.requestedAmount();
            event.isNotional = denialDecoder.isNotional() != 0;
        } else if (frameType == ReplaceEventDecoder.TEMPLATE_ID) {
            event.orderId = replaceDecoder.wrap(buffer, offset, length, 0).orderId();
        }
        return true;
    }

    private static int getFrameType(int typeCode) {
        if (typeCode == EventRecord.FILLED || typeCode == EventRecord.BUSTED) {
            return ExecutionEventEncoder.TEMPLATE_ID;
        }
        if (typeCode == EventRecord.REPLACED) {
            return ReplaceEventEncoder.TEMPLATE_ID;
        }
        return typeCode == EventRecord.DENIED ? DenialEventEncoder.TEMPLATE_ID : OrderEventEncoder.TEMPLATE_ID;
    }

    private static int getBodyLength(int frameType) {
        return switch (frameType) {
            case OrderEventEncoder.TEMPLATE_ID -> OrderEventEncoder.BLOCK_LENGTH;
            case ExecutionEventEncoder.TEMPLATE_ID -> ExecutionEventEncoder.BLOCK_LENGTH;
            case DenialEventEncoder.TEMPLATE_ID -> DenialEventEncoder.BLOCK_LENGTH;
            case ReplaceEventEncoder.TEMPLATE_ID -> ReplaceEventEncoder.BLOCK_LENGTH;
            default -> Integer.MAX_VALUE;
        };
    }
}
