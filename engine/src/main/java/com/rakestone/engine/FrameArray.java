package com.rakestone.engine;

import org.agrona.BitUtil;
import org.agrona.DirectBuffer;

/** A reused copy of journal frames, from which fields are cheaper to read than from a {@link DirectBuffer}. */
final class FrameArray {
    private byte[] bytes = {};

    /** Returns an array that starts with the copy. It is valid until the next call. */
    byte[] copyFrames(DirectBuffer buffer, int offset, int length) {
        if (bytes.length < length) {
            bytes = new byte[BitUtil.findNextPositivePowerOfTwo(length)];
        }
        buffer.getBytes(offset, bytes, 0, length);
        return bytes;
    }
}
