package com.rakestone.storage.disk;

import java.util.concurrent.atomic.AtomicLong;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A bounded, non-blocking byte stream between a thread that must not wait for a disk and one that may. */
public final class BytePipe {
    private final UnsafeBuffer buffer;
    private final AtomicLong writePosition = new AtomicLong();
    private final AtomicLong readPosition = new AtomicLong();

    public BytePipe(int capacity) {
        buffer = new UnsafeBuffer(new byte[capacity]);
    }

    public int getReadableLength() {
        return (int) (writePosition.get() - readPosition.get());
    }

    public int getWritableLength() {
        return buffer.capacity() - getReadableLength();
    }

    /** Producer: writes all {@code length} bytes, or returns false and writes none. */
    public boolean offer(DirectBuffer source, int offset, int length) {
        if (length > buffer.capacity()) {
            throw new IllegalArgumentException(
                    "length %d exceeds the pipe's capacity %d".formatted(length, buffer.capacity()));
        }
        if (length > getWritableLength()) {
            return false;
        }
        int start = getOffset(writePosition);
        int firstLength = Math.min(length, buffer.capacity() - start);
        buffer.putBytes(start, source, offset, firstLength);
        buffer.putBytes(0, source, offset + firstLength, length - firstLength);
        writePosition.setRelease(writePosition.getPlain() + length);
        return true;
    }

    /** Consumer: reads up to {@code maxLength} bytes and returns their count. */
    public int read(MutableDirectBuffer target, int offset, int maxLength) {
        int length = Math.min(maxLength, getReadableLength());
        int start = getOffset(readPosition);
        int firstLength = Math.min(length, buffer.capacity() - start);
        target.putBytes(offset, buffer, start, firstLength);
        target.putBytes(offset + firstLength, buffer, 0, length - firstLength);
        readPosition.setRelease(readPosition.getPlain() + length);
        return length;
    }

    /** Discards unread bytes. Only for use while there is no consumer. */
    public void clear() {
        readPosition.set(writePosition.get());
    }

    private int getOffset(AtomicLong position) {
        return (int) (position.getPlain() % buffer.capacity());
    }
}
