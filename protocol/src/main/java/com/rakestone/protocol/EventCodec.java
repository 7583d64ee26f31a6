package com.rakestone.protocol;

import static com.rakestone.protocol.LittleEndian.putLong;
import static com.rakestone.protocol.LittleEndian.putShort;

import com.rakestone.protocol.sbe.DenialEventDecoder;
import com.rakestone.protocol.sbe.DenialEventEncoder;
import com.rakestone.protocol.sbe.EventFieldsDecoder;
import com.rakestone.protocol.sbe.EventFieldsEncoder;
import com.rakestone.protocol.sbe.EventType;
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
        return Frame.HEADER_LENGTH + getBodyLength(getFrameType(event.type));
    }

    /** Writes {@code event} as a frame, header included, and returns the frame length. */
    public static int encodeFrame(Event event, byte[] bytes, int frameOffset) {
        int frameType = getFrameType(event.type);
        int bodyLength = getBodyLength(frameType);
        int offset = Frame.putHeader(bytes, frameOffset, frameType, bodyLength);
        putLong(bytes, offset + EventFieldsEncoder.sequenceEncodingOffset(), event.sequence);
        putLong(bytes, offset + EventFieldsEncoder.journalIndexEncodingOffset(), event.journalIndex);
        putLong(bytes, offset + EventFieldsEncoder.journalTimeNsEncodingOffset(), event.journalTimeNs);
        putLong(bytes, offset + EventFieldsEncoder.clientOrderIdEncodingOffset(), event.clientOrderId);
        putLong(bytes, offset + EventFieldsEncoder.quantityEncodingOffset(), event.quantity);
        putLong(bytes, offset + EventFieldsEncoder.priceEncodingOffset(), event.price);
        putShort(bytes, offset + EventFieldsEncoder.venueIdEncodingOffset(), event.venueId);
        bytes[offset + EventFieldsEncoder.typeEncodingOffset()] = (byte) event.type.value();
        bytes[offset + EventFieldsEncoder.reasonEncodingOffset()] = (byte) event.reason.value();
        if (frameType != OrderEventEncoder.TEMPLATE_ID) {
            encodeExtension(event, frameType, bytes, offset);
        }
        return Frame.HEADER_LENGTH + bodyLength;
    }

    private static void encodeExtension(Event event, int frameType, byte[] bytes, int offset) {
        if (frameType == ExecutionEventEncoder.TEMPLATE_ID) {
            putLong(bytes, offset + ExecutionEventEncoder.executionIdEncodingOffset(), event.executionId);
        } else if (frameType == ReplaceEventEncoder.TEMPLATE_ID) {
            putLong(bytes, offset + ReplaceEventEncoder.orderIdEncodingOffset(), event.orderId);
        } else {
            putLong(bytes, offset + DenialEventEncoder.limitAmountEncodingOffset(), event.limitAmount);
            putLong(bytes, offset + DenialEventEncoder.usedAmountEncodingOffset(), event.usedAmount);
            putLong(bytes, offset + DenialEventEncoder.requestedAmountEncodingOffset(), event.requestedAmount);
            bytes[offset + DenialEventEncoder.isNotionalEncodingOffset()] = (byte) (event.isNotional ? 1 : 0);
        }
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

    private static int getFrameType(EventType type) {
        // Comparisons with constants, because a switch on an enum loads its ordinal and a lookup table.
        if (type == EventType.FILLED || type == EventType.BUSTED) {
            return ExecutionEventEncoder.TEMPLATE_ID;
        }
        if (type == EventType.REPLACED) {
            return ReplaceEventEncoder.TEMPLATE_ID;
        }
        return type == EventType.DENIED ? DenialEventEncoder.TEMPLATE_ID : OrderEventEncoder.TEMPLATE_ID;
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
