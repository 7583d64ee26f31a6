package com.rakestone.fixvenue;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.util.Collection;
import quickfix.MemoryStore;

/**
 * A QuickFIX/J store that keeps only the latest messages, outside the heap. {@link MemoryStore} keeps every message as an
 * object, so its heap and its collection pauses grow with the length of a run.
 */
final class RecentMessageStore extends MemoryStore {
    private final MessageRing ring;

    RecentMessageStore(int capacityBytes) throws IOException {
        ring = new MessageRing(capacityBytes);
    }

    @Override
    public synchronized boolean set(int sequence, String message) {
        ring.putMessage(sequence, message.getBytes(ISO_8859_1), message.length());
        return true;
    }

    /** Throws for an overwritten message, because QuickFIX/J would answer a missing one with a GapFill. */
    @Override
    public synchronized void get(int startSequence, int endSequence, Collection<String> messages) throws IOException {
        int lastSequence = Math.min(endSequence, ring.getLastSequence());
        for (int sequence = Math.max(1, startSequence); sequence <= lastSequence; sequence++) {
            if (!ring.containsMessage(sequence)) {
                throw new IOException("message " + sequence + " is not among the latest " + ring.getCapacity()
                        + " bytes; set fix_memory_store = false to keep every message");
            }
            byte[] bytes = new byte[ring.getLength(sequence)];
            ring.copyMessage(sequence, bytes);
            messages.add(new String(bytes, ISO_8859_1));
        }
    }
}
