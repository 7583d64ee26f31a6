package com.rakestone.fixvenue;

import java.nio.ByteBuffer;
import java.nio.LongBuffer;

/** The latest messages of one session, by consecutive sequence numbers, outside the heap. */
final class MessageRing {
    /** The ring also drops a message once the capacity divided by this many later ones have followed. */
    private static final int BYTES_PER_INDEX_ENTRY = 64;

    private static final int LENGTH_BITS = 20;

    private final ByteBuffer ring;

    /** By sequence number: the position of the message in the stream of all messages, above its length. */
    private final LongBuffer index;

    private long nextPosition;
    private int firstSequence;
    private int lastSequence;

    MessageRing(int capacityBytes) {
        ring = ByteBuffer.allocateDirect(capacityBytes);
        index = ByteBuffer.allocateDirect(capacityBytes / BYTES_PER_INDEX_ENTRY * Long.BYTES)
                .asLongBuffer();
    }

    int getCapacity() {
        return ring.capacity();
    }

    int getLastSequence() {
        return lastSequence;
    }

    /** A {@code sequence} that does not follow the last one, as after a reset, drops the earlier messages. */
    void putMessage(int sequence, byte[] bytes, int length) {
        int offset = (int) (nextPosition % ring.capacity());
        if (length > ring.capacity() - offset) {
            nextPosition += ring.capacity() - offset;
            offset = 0;
        }
        ring.put(offset, bytes, 0, length);
        index.put(sequence % index.capacity(), nextPosition << LENGTH_BITS | length);
        nextPosition += length;
        firstSequence = sequence == lastSequence + 1 ? firstSequence : sequence;
        lastSequence = sequence;
    }

    boolean containsMessage(int sequence) {
        return sequence >= Math.max(1, firstSequence)
                && sequence <= lastSequence
                && lastSequence - sequence < index.capacity()
                && nextPosition - getPosition(sequence) <= ring.capacity();
    }

    int getLength(int sequence) {
        return (int) getEntry(sequence) & ((1 << LENGTH_BITS) - 1);
    }

    /** Copies a contained message to the start of {@code target}. */
    void copyMessage(int sequence, byte[] target) {
        ring.get((int) (getPosition(sequence) % ring.capacity()), target, 0, getLength(sequence));
    }

    private long getPosition(int sequence) {
        return getEntry(sequence) >>> LENGTH_BITS;
    }

    private long getEntry(int sequence) {
        return index.get(sequence % index.capacity());
    }
}
