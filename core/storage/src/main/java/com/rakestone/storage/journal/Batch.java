package com.rakestone.storage.journal;

import com.rakestone.protocol.Frame;
import com.rakestone.protocol.sbe.BatchHeaderDecoder;
import com.rakestone.storage.disk.Checksum;
import org.agrona.DirectBuffer;

/**
 * A flyweight over a sealed batch: a header, then one {@link Frame} per entry. A batch is byte-identical on every
 * replica, and is the unit of replication, commit and truncation.
 */
public final class Batch {
    public static final int HEADER_LENGTH = BatchHeaderDecoder.BLOCK_LENGTH;
    public static final int MAX_LENGTH = 256 * 1024;
    public static final int MAX_ENTRY_BODY_LENGTH = 32 * 1024;

    private final BatchHeaderDecoder header = new BatchHeaderDecoder();
    private final Checksum checksum = new Checksum();

    /** Wraps a trusted batch. */
    public Batch wrap(DirectBuffer buffer, int offset) {
        header.wrap(buffer, offset, HEADER_LENGTH, BatchHeaderDecoder.SCHEMA_VERSION);
        return this;
    }

    /** Wraps untrusted bytes and returns whether a whole, well-formed batch lies within {@code availableLength}. */
    public boolean wrapAndValidate(DirectBuffer buffer, int offset, int availableLength) {
        if (availableLength < HEADER_LENGTH) {
            return false;
        }
        int length = wrap(buffer, offset).getLength();
        return length > HEADER_LENGTH
                && length <= Math.min(availableLength, MAX_LENGTH)
                && checksum.isIntact(buffer, offset, length)
                && hasConsistentFrames();
    }

    private boolean hasConsistentFrames() {
        int offset = getEntriesOffset();
        int endOffset = getEndOffset();
        int frameCount = 0;
        while (offset + Frame.HEADER_LENGTH <= endOffset) {
            offset += Frame.getFrameLength(getBuffer(), offset);
            frameCount++;
        }
        return offset == endOffset && frameCount == getEntryCount();
    }

    public DirectBuffer getBuffer() {
        return header.buffer();
    }

    public int getOffset() {
        return header.offset();
    }

    /** Returns the length of the header and the entries together. */
    public int getLength() {
        return header.batchLength();
    }

    /** Returns the buffer offset of the first entry's frame. */
    public int getEntriesOffset() {
        return getOffset() + HEADER_LENGTH;
    }

    /** Returns the buffer offset after the last entry's frame. */
    public int getEndOffset() {
        return getOffset() + getLength();
    }

    public int getEntryCount() {
        return header.entryCount();
    }

    public long getEpoch() {
        return header.epoch();
    }

    public long getFirstIndex() {
        return header.firstIndex();
    }

    public long getLastIndex() {
        return getFirstIndex() + getEntryCount() - 1;
    }

    public long getJournalTimeNs() {
        return header.journalTimeNs();
    }

    public long getWallClockTimeNs() {
        return header.wallClockTimeNs();
    }
}
