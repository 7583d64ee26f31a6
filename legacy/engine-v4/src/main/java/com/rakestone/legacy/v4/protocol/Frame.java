package com.rakestone.legacy.v4.protocol;

import java.nio.ByteOrder;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * The header that precedes every wire message and every journal entry.
 *
 * <pre>
 * bytes 0-2  body length, little-endian
 * byte  3    type: the SBE template ID
 * </pre>
 *
 * The format version is not repeated in each frame. A connection states it in the handshake, and a file in its header.
 */
public final class Frame {
    public static final int HEADER_LENGTH = 4;
    public static final int MAX_BODY_LENGTH = (1 << 24) - 1;

    private Frame() {}

    /** Writes a header at {@code frameOffset} and returns the offset of the body. */
    public static int putHeader(MutableDirectBuffer buffer, int frameOffset, int type, int bodyLength) {
        buffer.putInt(frameOffset, (type << 24) | bodyLength, ByteOrder.LITTLE_ENDIAN);
        return frameOffset + HEADER_LENGTH;
    }

    /** As {@link #putHeader(MutableDirectBuffer, int, int, int)}. */
    public static int putHeader(byte[] bytes, int frameOffset, int type, int bodyLength) {
        LittleEndian.putInt(bytes, frameOffset, (type << 24) | bodyLength);
        return frameOffset + HEADER_LENGTH;
    }

    public static int getHeader(DirectBuffer buffer, int frameOffset) {
        return buffer.getInt(frameOffset, ByteOrder.LITTLE_ENDIAN);
    }

    public static int getType(int header) {
        return header >>> 24;
    }

    public static int getType(byte[] bytes, int frameOffset) {
        return getType(LittleEndian.getInt(bytes, frameOffset));
    }

    public static int getType(DirectBuffer buffer, int frameOffset) {
        return getType(getHeader(buffer, frameOffset));
    }

    public static int getBodyLength(int header) {
        return header & MAX_BODY_LENGTH;
    }

    public static int getBodyLength(byte[] bytes, int frameOffset) {
        return getBodyLength(LittleEndian.getInt(bytes, frameOffset));
    }

    public static int getBodyLength(DirectBuffer buffer, int frameOffset) {
        return getBodyLength(getHeader(buffer, frameOffset));
    }

    /** Returns the length of the header and the body together. */
    public static int getFrameLength(DirectBuffer buffer, int frameOffset) {
        return HEADER_LENGTH + getBodyLength(buffer, frameOffset);
    }
}
