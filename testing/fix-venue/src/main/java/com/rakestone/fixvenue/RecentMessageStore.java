package com.rakestone.fixvenue;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.nio.LongBuffer;
import java.util.Collection;
import quickfix.MemoryStore;

/**
 * A QuickFIX/J store that keeps only the latest messages, outside the heap. {@link MemoryStore} keeps every message as an
 * object, so its heap and its collection pauses grow with the length of a run.
 */
final class RecentMessageStore extends MemoryStore {
    /** Below the length of any message, so the bytes of a message are overwritten before its index entry. */
    private static final int MIN_MESSAGE_LENGTH = 64;

    private final ByteBuffer ring;

    /** By sequence number: the position of the message in the stream of all messages, and its length. */
    private final LongBuffer positions;

    private final IntBuffer lengths;
    private long nextPosition;
    private int lastSequence;

    RecentMessageStore(int capacityBytes) throws IOException {
        int indexLength = capacityBytes / MIN_MESSAGE_LENGTH;
        ring = ByteBuffer.allocateDirect(capacityBytes);
        positions = ByteBuffer.allocateDirect(indexLength * Long.BYTES).asLongBuffer();
        lengths = ByteBuffer.allocateDirect(indexLength * Integer.BYTES).asIntBuffer();
    }

    @Override
    public synchronized boolean set(int sequence, String message) {
        byte[] bytes = message.getBytes(ISO_8859_1);
        int remainingLength = ring.capacity() - (int) (nextPosition % ring.capacity());
        nextPosition += bytes.length > remainingLength ? remainingLength : 0;
        ring.put((int) (nextPosition % ring.capacity()), bytes);
        positions.put(sequence % positions.capacity(), nextPosition);
        lengths.put(sequence % positions.capacity(), bytes.length);
        nextPosition += bytes.length;
        lastSequence = sequence;
        return true;
    }

    /** Throws for an overwritten message, because QuickFIX/J would answer a missing one with a GapFill. */
    @Override
    public synchronized void get(int startSequence, int endSequence, Collection<String> messages) throws IOException {
        for (int sequence = Math.max(1, startSequence); sequence <= Math.min(endSequence, lastSequence); sequence++) {
            int index = sequence % positions.capacity();
            if (lastSequence - sequence >= positions.capacity()
                    || nextPosition - positions.get(index) > ring.capacity()) {
                throw new IOException("message " + sequence + " is not among the latest " + ring.capacity()
                        + " bytes; set fix_memory_store = false to keep every message");
            }
            byte[] bytes = new byte[lengths.get(index)];
            ring.get((int) (positions.get(index) % ring.capacity()), bytes);
            messages.add(new String(bytes, ISO_8859_1));
        }
    }
}
