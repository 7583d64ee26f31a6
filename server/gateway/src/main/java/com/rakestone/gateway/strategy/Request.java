package com.rakestone.gateway.strategy;

import com.rakestone.protocol.ExtraFields;
import com.rakestone.protocol.LittleEndian;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.sbe.CancelAllDecoder;
import com.rakestone.protocol.sbe.CancelOrderDecoder;
import com.rakestone.protocol.sbe.NewOrderDecoder;
import com.rakestone.protocol.sbe.ReplaceOrderDecoder;
import com.rakestone.protocol.sbe.ShedRunDecoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** A reusable copy of a strategy's request. One copy costs less than reading each field from the receive buffer. */
class Request {
    private static final ExtraFields NO_EXTRA_FIELDS = new ExtraFields();

    /** A new order is the longest request. */
    final byte[] bytes = new byte[NewOrderDecoder.BLOCK_LENGTH];

    final DirectBuffer body = new UnsafeBuffer(bytes);
    int type;

    /** Whether it is a new order that announces instructions and has them. */
    boolean hasInstructions;

    /** Is allocated for the first order that has any. It is valid only with {@link #hasInstructions}. */
    private @Nullable ExtraFields extraFields;

    /** On the gateway's clock. */
    long creationTimeNs;

    /** When the stage read it from the socket. */
    long readTimeNs;

    /** Whether its ID was above every earlier one of the strategy when it was read. Such an ID is unused. */
    boolean hasHighestId;

    /** Returns whether a frame is a request of a specified length. Extra fields need announced instructions. */
    static boolean isRequest(int type, DirectBuffer buffer, int offset, int bodyLength) {
        return switch (type) {
            case NewOrderDecoder.TEMPLATE_ID ->
                bodyLength == NewOrderDecoder.instructionsEncodingOffset()
                        || bodyLength == NewOrderDecoder.BLOCK_LENGTH
                        || (bodyLength > NewOrderDecoder.BLOCK_LENGTH
                                && bodyLength <= NewOrderDecoder.BLOCK_LENGTH + ExtraFields.MAX_LENGTH
                                && (buffer.getByte(offset + NewOrderDecoder.timeInForceEncodingOffset())
                                                & OrderTerms.INSTRUCTIONS_FLAG)
                                        != 0)
                        || bodyLength == NewOrderDecoder.creationTimeNsEncodingOffset();
            case CancelOrderDecoder.TEMPLATE_ID -> bodyLength == CancelOrderDecoder.BLOCK_LENGTH;
            case ReplaceOrderDecoder.TEMPLATE_ID ->
                bodyLength == ReplaceOrderDecoder.BLOCK_LENGTH
                        || bodyLength == ReplaceOrderDecoder.BLOCK_LENGTH + Byte.BYTES
                        || bodyLength == ReplaceOrderDecoder.creationTimeNsEncodingOffset();
            case CancelAllDecoder.TEMPLATE_ID -> bodyLength == CancelAllDecoder.BLOCK_LENGTH;
            case ShedRunDecoder.TEMPLATE_ID -> bodyLength == ShedRunDecoder.BLOCK_LENGTH;
            default -> false;
        };
    }

    final void copyFrom(int frameType, DirectBuffer buffer, int offset, int length) {
        type = frameType;
        buffer.getBytes(offset, bytes, 0, Math.min(length, bytes.length));
        if (isReplace() && length <= ReplaceOrderDecoder.BLOCK_LENGTH) {
            bytes[ReplaceOrderDecoder.BLOCK_LENGTH] = Scale.DEFAULT_CODE;
        }
        hasInstructions = length >= bytes.length
                && type == NewOrderDecoder.TEMPLATE_ID
                && (bytes[NewOrderDecoder.timeInForceEncodingOffset()] & OrderTerms.INSTRUCTIONS_FLAG) != 0;
        if (hasInstructions && (length > bytes.length || extraFields != null)) {
            claimExtraFields().setBytes(buffer, offset + bytes.length, length - bytes.length);
        }
    }

    final void copyFrom(Request source) {
        type = source.type;
        creationTimeNs = source.creationTimeNs;
        readTimeNs = source.readTimeNs;
        hasInstructions = source.hasInstructions;

        System.arraycopy(source.bytes, 0, bytes, 0, source.getLength());
        if (hasInstructions && (source.extraFields != null || extraFields != null)) {
            claimExtraFields().copyFrom(source.getExtraFields());
        }
    }

    /** Returns the fields that follow {@link #getLength} bytes. The caller must not modify them. */
    final ExtraFields getExtraFields() {
        return hasInstructions && extraFields != null ? extraFields : NO_EXTRA_FIELDS;
    }

    private ExtraFields claimExtraFields() {
        if (extraFields == null) {
            extraFields = new ExtraFields();
        }
        return extraFields;
    }

    /** Returns a length that covers the fields of its type. */
    final int getLength() {
        if (hasInstructions) {
            return bytes.length;
        }
        return isCancel() ? CancelOrderDecoder.BLOCK_LENGTH : NewOrderDecoder.instructionsEncodingOffset();
    }

    final boolean isCancel() {
        return type == CancelOrderDecoder.TEMPLATE_ID;
    }

    final boolean isReplace() {
        return type == ReplaceOrderDecoder.TEMPLATE_ID;
    }

    final boolean isShedRun() {
        return type == ShedRunDecoder.TEMPLATE_ID;
    }

    final boolean hasTarget() {
        return isCancel() || isReplace();
    }

    /** A cancel and a replace have their target at the same offset. */
    final long getTargetId() {
        return getLong(CancelOrderDecoder.origClientOrderIdEncodingOffset());
    }

    /** Returns the code of the scale that a replace states. */
    final int getScaleCode() {
        return Byte.toUnsignedInt(bytes[ReplaceOrderDecoder.BLOCK_LENGTH]);
    }

    /** A cancel is valid at any age. */
    final boolean canExpire() {
        return type == NewOrderDecoder.TEMPLATE_ID || type == ReplaceOrderDecoder.TEMPLATE_ID;
    }

    /** Returns the creation time on the client's clock, or 0 if a body of {@code bodyLength} has none. */
    final long decodeClientTime(int bodyLength) {
        int offset = type == NewOrderDecoder.TEMPLATE_ID
                ? NewOrderDecoder.creationTimeNsEncodingOffset()
                : ReplaceOrderDecoder.creationTimeNsEncodingOffset();
        return canExpire() && bodyLength >= offset + Long.BYTES ? getLong(offset) : 0;
    }

    /** Every request starts with its client order ID. */
    final long getClientOrderId() {
        return getLong(0);
    }

    final long getLong(int fieldOffset) {
        return LittleEndian.getLong(bytes, fieldOffset);
    }
}
