package com.rakestone.protocol;

import static com.rakestone.protocol.LittleEndian.getLong;
import static com.rakestone.protocol.LittleEndian.getUnsignedByte;
import static com.rakestone.protocol.LittleEndian.getUnsignedShort;
import static com.rakestone.protocol.LittleEndian.putLong;
import static com.rakestone.protocol.LittleEndian.putShort;

import com.rakestone.protocol.sbe.DenialEventEncoder;
import com.rakestone.protocol.sbe.EventFieldsEncoder;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.ExecutionEventEncoder;
import com.rakestone.protocol.sbe.NamedAckEventEncoder;
import com.rakestone.protocol.sbe.NamedExecutionEventDecoder;
import com.rakestone.protocol.sbe.NamedExecutionEventEncoder;
import com.rakestone.protocol.sbe.OrderEventEncoder;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.ReplaceEventEncoder;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Converts between an {@link Event} and its wire messages. An instance belongs to one thread. */
public final class EventCodec {
    /** Without {@link VenueDetails}. */
    public static final int MAX_FRAME_LENGTH = Frame.HEADER_LENGTH + NamedAckEventEncoder.BLOCK_LENGTH + Byte.BYTES;

    /** The first strategy protocol version that has NamedExecutionEvent. */
    public static final int NAMED_EXECUTION_VERSION = 3;

    /** The first strategy protocol version in which {@link VenueDetails} can follow an event's fields. */
    public static final int VENUE_DETAILS_VERSION = 3;

    private static final EventType[] TYPES_BY_CODE = IntStream.range(0, 256)
            .mapToObj(code -> EventType.get((short) code))
            .toArray(EventType[]::new);
    private static final Reason[] REASONS_BY_CODE =
            IntStream.range(0, 256).mapToObj(code -> Reason.get((short) code)).toArray(Reason[]::new);

    /** One copy costs less than reading each field from a {@link DirectBuffer}. */
    private final byte[] body = new byte[MAX_FRAME_LENGTH + VenueDetails.MAX_LENGTH];

    private final VenueDetails venueDetails = new VenueDetails(body);

    /** Returns the length of the frame that {@link #encodeFrame} writes for {@code event}. */
    public static int getFrameLength(Event event) {
        return getFrameLength(event.type.value());
    }

    public static int getFrameLength(int typeCode) {
        return Frame.HEADER_LENGTH + getBodyLength(getFrameType(typeCode));
    }

    /** Writes {@code event} as a frame, header included and venue details excluded, and returns the frame length. */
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

    /** As {@link #encodeFrame}, for an execution of {@code order}. */
    public static int encodeNamedExecution(Event event, Event.ExecutedOrder order, byte[] bytes, int frameOffset) {
        encodeFrame(event, bytes, frameOffset);
        int offset = Frame.putHeader(
                bytes, frameOffset, NamedExecutionEventEncoder.TEMPLATE_ID, NamedExecutionEventEncoder.BLOCK_LENGTH);
        Names.putName(bytes, offset + NamedExecutionEventEncoder.accountEncodingOffset(), order.account());
        Names.putName(bytes, offset + NamedExecutionEventEncoder.symbolEncodingOffset(), order.symbol());
        bytes[offset + NamedExecutionEventEncoder.sideEncodingOffset()] =
                (byte) order.side().value();
        return Frame.HEADER_LENGTH + NamedExecutionEventEncoder.BLOCK_LENGTH;
    }

    /** As {@link #encodeFrame}, for a stored ack. {@code order} is null unless it has the key of a new order. */
    public static int encodeNamedAck(Event event, Event.@Nullable ExecutedOrder order, byte[] bytes, int frameOffset) {
        Arrays.fill(bytes, frameOffset, frameOffset + MAX_FRAME_LENGTH, (byte) 0);
        encodeFrame(event, bytes, frameOffset);
        int bodyLength = NamedAckEventEncoder.BLOCK_LENGTH + ScaleSuffix.getLength(event.scaleCode);
        int offset = Frame.putHeader(bytes, frameOffset, NamedAckEventEncoder.TEMPLATE_ID, bodyLength);
        ScaleSuffix.putCode(bytes, offset + NamedAckEventEncoder.BLOCK_LENGTH, event.scaleCode);
        putLong(bytes, offset + NamedAckEventEncoder.orderIdEncodingOffset(), event.orderId);
        putLong(
                bytes,
                offset + EventFieldsEncoder.quantityEncodingOffset(),
                order == null ? event.replaceQuantity : event.quantity);
        if (order != null) {
            putLong(bytes, offset + EventFieldsEncoder.priceEncodingOffset(), event.price);
            putShort(bytes, offset + EventFieldsEncoder.venueIdEncodingOffset(), event.venueId);
            Names.putName(bytes, offset + NamedAckEventEncoder.accountEncodingOffset(), order.account());
            Names.putName(bytes, offset + NamedAckEventEncoder.symbolEncodingOffset(), order.symbol());
            bytes[offset + NamedAckEventEncoder.sideEncodingOffset()] =
                    (byte) order.side().value();
            bytes[offset + NamedAckEventEncoder.timeInForceEncodingOffset()] =
                    (byte) OrderKeys.getTimeInForce(event.getOrderKey()).value();
        }
        return Frame.HEADER_LENGTH + bodyLength;
    }

    /** Extends the event frame at {@code frameOffset} with {@code details}, and returns the added length. */
    public static int appendVenueDetails(VenueDetails details, byte[] bytes, int frameOffset) {
        int bodyLength = Frame.getBodyLength(bytes, frameOffset);
        int detailsLength = details.copyTo(bytes, frameOffset + Frame.HEADER_LENGTH + bodyLength);
        Frame.putHeader(bytes, frameOffset, Frame.getType(bytes, frameOffset), bodyLength + detailsLength);
        return detailsLength;
    }

    /** Returns whether the event frame at {@code frameOffset} ends with {@link VenueDetails}. */
    public static boolean hasVenueDetails(DirectBuffer buffer, int frameOffset) {
        return Frame.getBodyLength(buffer, frameOffset) > getBodyLength(Frame.getType(buffer, frameOffset));
    }

    /** Returns whether a result of {@link #encodeFrame} has amounts in another scale than the default. */
    public static boolean hasScale(DirectBuffer buffer, int frameOffset) {
        int offset = frameOffset + Frame.HEADER_LENGTH;
        return buffer.getShort(offset + EventFieldsEncoder.venueIdEncodingOffset()) != 0
                && !EventRecord.isSessionEvent(buffer.getByte(offset + EventFieldsEncoder.typeEncodingOffset()));
    }

    /** Returns whether the frame at {@code frameOffset} is an ack. */
    public static boolean isAck(DirectBuffer buffer, int frameOffset) {
        return buffer.getByte(frameOffset + Frame.HEADER_LENGTH + EventFieldsEncoder.typeEncodingOffset())
                == EventRecord.ACKED;
    }

    /** Returns whether a client before protocol version 5 must get another form of the event frame at {@code frameOffset}. */
    public static boolean needsVersion5(DirectBuffer buffer, int frameOffset) {
        return hasScale(buffer, frameOffset)
                || buffer.getByte(frameOffset + Frame.HEADER_LENGTH + EventFieldsEncoder.typeEncodingOffset())
                        == EventType.NOTE.value()
                || hasProtectionPrice(buffer, frameOffset)
                || hasFillAttributes(buffer, frameOffset);
    }

    private static boolean hasFillAttributes(DirectBuffer buffer, int frameOffset) {
        return hasVenueDetails(buffer, frameOffset)
                && VenueDetails.hasFillAttributes(
                        buffer,
                        frameOffset + Frame.HEADER_LENGTH + getBodyLength(Frame.getType(buffer, frameOffset)),
                        frameOffset + Frame.getFrameLength(buffer, frameOffset));
    }

    private static boolean hasProtectionPrice(DirectBuffer buffer, int frameOffset) {
        return isAck(buffer, frameOffset)
                && buffer.getLong(frameOffset + Frame.HEADER_LENGTH + EventFieldsEncoder.priceEncodingOffset()) != 0;
    }

    /** Returns whether the event frame at {@code frameOffset} has the reason PREVIOUS_DAY or CORRECTION. */
    public static boolean isLateExecution(DirectBuffer buffer, int frameOffset) {
        int reasonCode = buffer.getByte(frameOffset + Frame.HEADER_LENGTH + EventFieldsEncoder.reasonEncodingOffset());
        return reasonCode == Reason.PREVIOUS_DAY.value() || reasonCode == Reason.CORRECTION.value();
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
        // Released clients expect these fields of an ack to be 0.
        boolean isOutcome = EventRecord.isOutcome(EventRecord.getTypeCode(header));
        putLong(bytes, offset + EventFieldsEncoder.quantityEncodingOffset(), isOutcome ? 0 : firstValue);
        boolean hasPrice = !isOutcome || (OrderKeys.hasProtectionPrice(thirdValue) && firstValue != 0 && !isDenial);
        putLong(bytes, offset + EventFieldsEncoder.priceEncodingOffset(), hasPrice ? secondValue : 0);
        int ackScaleCode = isOutcome && hasPrice ? OrderKeys.getProtectionScaleCode(thirdValue) : Scale.DEFAULT_CODE;
        putShort(
                bytes,
                offset + EventFieldsEncoder.venueIdEncodingOffset(),
                isOutcome && !isDenial ? ackScaleCode : EventRecord.getVenueId(header));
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
        int bodyLength = getBodyLength(frameType);
        if (length < bodyLength) {
            return false;
        }
        int copiedLength = Math.min(length, body.length);
        buffer.getBytes(offset, body, 0, copiedLength);
        event.reset(
                TYPES_BY_CODE[getUnsignedByte(body, EventFieldsEncoder.typeEncodingOffset())],
                getLong(body, EventFieldsEncoder.clientOrderIdEncodingOffset()),
                REASONS_BY_CODE[getUnsignedByte(body, EventFieldsEncoder.reasonEncodingOffset())]);
        event.sequence = getLong(body, EventFieldsEncoder.sequenceEncodingOffset());
        event.journalIndex = getLong(body, EventFieldsEncoder.journalIndexEncodingOffset());
        event.journalTimeNs = getLong(body, EventFieldsEncoder.journalTimeNsEncodingOffset());
        event.quantity = getLong(body, EventFieldsEncoder.quantityEncodingOffset());
        event.price = getLong(body, EventFieldsEncoder.priceEncodingOffset());
        EventRecord.setVenueIdOrScale(event, getUnsignedShort(body, EventFieldsEncoder.venueIdEncodingOffset()));
        if (frameType == ExecutionEventEncoder.TEMPLATE_ID) {
            event.executionId = getLong(body, ExecutionEventEncoder.executionIdEncodingOffset());
        } else if (frameType == DenialEventEncoder.TEMPLATE_ID) {
            event.limitAmount = getLong(body, DenialEventEncoder.limitAmountEncodingOffset());
            event.usedAmount = getLong(body, DenialEventEncoder.usedAmountEncodingOffset());
            event.requestedAmount = getLong(body, DenialEventEncoder.requestedAmountEncodingOffset());
            event.isNotional = body[DenialEventEncoder.isNotionalEncodingOffset()] != 0;
        } else if (frameType == ReplaceEventEncoder.TEMPLATE_ID) {
            event.orderId = getLong(body, ReplaceEventEncoder.orderIdEncodingOffset());
        } else if (frameType == NamedExecutionEventEncoder.TEMPLATE_ID) {
            NamedExecutionEventDecoder named = new NamedExecutionEventDecoder().wrap(buffer, offset, bodyLength, 0);
            event.executionId = named.executionId();
            event.executedOrder = new Event.ExecutedOrder(named.account(), named.symbol(), named.side());
        } else if (frameType == NamedAckEventEncoder.TEMPLATE_ID) {
            event.orderId = getLong(body, NamedAckEventEncoder.orderIdEncodingOffset());
            if (event.orderId != 0) {
                event.replaceQuantity = event.quantity;
                event.quantity = 0;
            }
            event.scaleCode = ScaleSuffix.getCode(body, 0, length, bodyLength);
            return true;
        }
        if (length == bodyLength) {
            return true;
        }
        event.venueDetails = venueDetails.setOffset(bodyLength);
        return bodyLength + venueDetails.getEncodedLength() <= copiedLength;
    }

    private static int getFrameType(int typeCode) {
        if (EventRecord.isExecution(typeCode)) {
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
            case NamedExecutionEventEncoder.TEMPLATE_ID -> NamedExecutionEventEncoder.BLOCK_LENGTH;
            case NamedAckEventEncoder.TEMPLATE_ID -> NamedAckEventEncoder.BLOCK_LENGTH;
            case DenialEventEncoder.TEMPLATE_ID -> DenialEventEncoder.BLOCK_LENGTH;
            case ReplaceEventEncoder.TEMPLATE_ID -> ReplaceEventEncoder.BLOCK_LENGTH;
            default -> Integer.MAX_VALUE;
        };
    }
}
