package com.rakestone.fixvenue;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.util.Collection;
import quickfix.MemoryStore;

/**
 * A QuickFIX/J store that keeps only the latest messages, in one array. {@link MemoryStore} keeps every message as an
 * object, so its heap and its collection pauses grow with the length of a run.
 */
final class RecentMessageStore extends MemoryStore {
    /** Below the length of any message, so the bytes of a message are overwritten before its index entry. */
    private static final int MIN_MESSAGE_LENGTH = 64;

    private final byte[] ring;

    /** By sequence number: the position of the message in the stream of all messages, and its length. */
    private final long[] positions;

    private final int[] lengths;
    private long nextPosition;
    private int lastSequence;

    RecentMessageStore(int capacityBytes) throws IOException {
        ring = new byte[capacityBytes];
        positions = new long[capacityBytes / MIN_MESSAGE_LENGTH];
        lengths = new int[positions.length];
    }

    @Override
    public synchronized boolean set(int sequence, String message) {
        byte[] bytes = message.getBytes(ISO_8859_1);
        int remainingLength = ring.length - (int) (nextPosition % ring.length);
        nextPosition += bytes.length > remainingLength ? remainingLength : 0;
        System.arraycopy(bytes, 0, ring, (int) (nextPosition % ring.length), bytes.length);
        positions[sequence % positions.length] = nextPosition;
        lengths[sequence % positions.length] = bytes.length;
        nextPosition += bytes.length;
        lastSequence = sequence;
        return true;
    }

    /** Throws for an overwritten message, because QuickFIX/J would answer a missing one with a GapFill. */
    @Override
    public synchronized void get(int startSequence, int endSequence, Collection<String> messages) throws IOException {
        for (int sequence = Math.max(1, startSequence); sequence <= Math.min(endSequence, lastSequence); sequence++) {
            int index = sequence % positions.length;
            if (lastSequence - sequence >= positions.length || nextPosition - positions[index] > ring.length) {
                throw new IOException("message " + sequence + " is not among the latest " + ring.length
                        + " bytes; set fix_memory_store = false to keep every message");
            }
            messages.add(new String(ring, (int) (positions[index] % ring.length), lengths[index], ISO_8859_1));
        }
    }
}
