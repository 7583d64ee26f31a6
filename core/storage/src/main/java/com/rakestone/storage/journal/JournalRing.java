package com.rakestone.storage.journal;

import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A single-producer, single-consumer ring of contiguous, tagged records.
 *
 * <p>Unlike Agrona's ring buffers, it separates reading a record from releasing it, and leaves released records intact
 * until they are overwritten. The journal's one copy of a batch is thus both its write queue and its read cache.
 * Positions count bytes from the ring's creation.
 */
final class JournalRing {
    static final int HEADER_LENGTH = 2 * Integer.BYTES;
    private static final int PADDING_TAG = -1;

    private final UnsafeBuffer buffer;
    private final AtomicLong publishedPosition = new AtomicLong();
    private final AtomicLong releasedPosition = new AtomicLong();

    /** Owned by the consumer. */
    private long readPosition;

    /** The capacity of {@code memory} is a power of two, more than twice the longest record. */
    JournalRing(ByteBuffer memory) {
        buffer = new UnsafeBuffer(memory);
    }

    DirectBuffer getBuffer() {
        return buffer;
    }

    int getOffset(long position) {
        return (int) position & (buffer.capacity() - 1);
    }

    long getPublishedPosition() {
        return publishedPosition.get();
    }

    long getReleasedPosition() {
        return releasedPosition.get();
    }

    /** Producer: returns whether {@link #publish} can take {@code length} bytes. */
    boolean hasCapacity(int length) {
        long position = publishedPosition.getPlain();
        long endPosition = position + getPaddingLength(position, length) + getRecordLength(length);
        return endPosition - releasedPosition.get() <= buffer.capacity();
    }

    /** Producer: adds a record for which there is capacity, and returns the position of its body. */
    long publish(int tag, DirectBuffer source, int sourceOffset, int length) {
        long position = publishedPosition.getPlain();
        // A RingFollower that sees an overwritten record must also see the earlier position.
        VarHandle.storeStoreFence();
        int paddingLength = getPaddingLength(position, length);
        if (paddingLength > 0) {
            putHeader(position, PADDING_TAG, paddingLength - HEADER_LENGTH);
            position += paddingLength;
        }
        putHeader(position, tag, length);
        buffer.putBytes(getOffset(position) + HEADER_LENGTH, source, sourceOffset, length);
        // A volatile store, so that a following wakeup cannot miss a consumer that is about to block.
        publishedPosition.set(position + getRecordLength(length));
        return position + HEADER_LENGTH;
    }

    /** Consumer: returns whether there is a current record. */
    boolean hasRecord() {
        if (readPosition == publishedPosition.get()) {
            return false;
        }
        if (getTag() == PADDING_TAG) {
            advance();
        }
        return true;
    }

    /** Consumer: returns the position of the current record. */
    long getReadPosition() {
        return readPosition;
    }

    int getTag() {
        return buffer.getInt(getOffset(readPosition));
    }

    int getBodyOffset() {
        return getOffset(readPosition) + HEADER_LENGTH;
    }

    /** Consumer: moves past the current record. */
    void advance() {
        readPosition += getRecordLength(buffer.getInt(getOffset(readPosition) + Integer.BYTES));
    }

    /** Consumer: lets the producer overwrite the records before the current one. */
    void release() {
        releasedPosition.set(readPosition);
    }

    private void putHeader(long position, int tag, int length) {
        buffer.putInt(getOffset(position), tag);
        buffer.putInt(getOffset(position) + Integer.BYTES, length);
    }

    private int getPaddingLength(long position, int length) {
        int contiguousLength = buffer.capacity() - getOffset(position);
        return contiguousLength < getRecordLength(length) ? contiguousLength : 0;
    }

    static int getRecordLength(int length) {
        return BitUtil.align(HEADER_LENGTH + length, HEADER_LENGTH);
    }
}
