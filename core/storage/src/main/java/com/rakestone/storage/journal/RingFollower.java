package com.rakestone.storage.journal;

import java.lang.invoke.VarHandle;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Reads the released records of a {@link JournalRing} on a third thread, at no cost to the other two. The producer does
 * not wait for it, so each record is copied and then checked, as under a sequence lock.
 */
final class RingFollower {
    private final JournalRing ring;
    private final UnsafeBuffer body;

    /** The distance behind the published position that a record in progress, with its padding, leaves intact. */
    private final long intactLength;

    private long position;
    private int tag;

    RingFollower(JournalRing ring, int maxBodyLength) {
        this.ring = ring;
        body = new UnsafeBuffer(new byte[maxBodyLength]);
        intactLength = ring.getBuffer().capacity() - 2L * JournalRing.getRecordLength(maxBodyLength);
    }

    long getPosition() {
        return position;
    }

    /** {@code position} must be the start of a record. */
    void setPosition(long position) {
        this.position = position;
    }

    /** Copies the released record at the position, and moves past it. Returns false if it has been overwritten. */
    boolean readRecord() {
        DirectBuffer buffer = ring.getBuffer();
        int offset = ring.getOffset(position);
        tag = buffer.getInt(offset);
        int length = buffer.getInt(offset + Integer.BYTES);
        if (isOverrun()) {
            return false;
        }
        body.putBytes(0, buffer, offset + JournalRing.HEADER_LENGTH, length);
        if (isOverrun()) {
            return false;
        }
        position += JournalRing.getRecordLength(length);
        return true;
    }

    boolean isOverrun() {
        VarHandle.acquireFence();
        return ring.getPublishedPosition() - position > intactLength;
    }

    int getTag() {
        return tag;
    }

    DirectBuffer getBody() {
        return body;
    }
}
