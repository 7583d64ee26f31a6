package com.rakestone.ouchvenue;

import java.nio.ByteBuffer;
import org.agrona.BitUtil;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** One account's reports of one day. The latest are in a ring, and a sparse index locates the others in the ledger. */
final class ReportLog {
    /** A report with every option is shorter. */
    static final int MAX_REPORT_LENGTH = 255;

    private static final int RING_BYTES_PER_REPORT = 32;
    private static final int MIN_INDEX_INTERVAL = 1024;

    /** A report in the ring is a length byte and its bytes. One that crosses the capacity continues in a margin after it. */
    private final byte[] ring;

    private final ByteBuffer view;
    private final int ringCapacity;
    private final long[] positionsBySequence;

    // Each entry is the account's first report in a block of the ledger.
    private final LongArrayList indexedSequences = new LongArrayList();
    private final LongArrayList indexedBlockOffsets = new LongArrayList();

    private long endPosition;
    private long lastSequence;
    private long lastBlockOffset;
    private long nextIndexedSequence;

    /** The last report that the ledger's file holds. Only those may be sent. */
    private long committedSequence;

    private boolean isEnded;

    record IndexEntry(long sequence, long blockOffset) {}

    ReportLog(int historyCapacity) {
        positionsBySequence = new long[BitUtil.findNextPositivePowerOfTwo(historyCapacity)];
        ringCapacity = positionsBySequence.length * RING_BYTES_PER_REPORT;
        ring = new byte[ringCapacity + MAX_REPORT_LENGTH];
        view = ByteBuffer.wrap(ring);
    }

    void addReport(ByteBuffer report, long blockOffset) {
        lastSequence++;
        if (lastSequence >= nextIndexedSequence && blockOffset != lastBlockOffset) {
            indexedSequences.addLong(lastSequence);
            indexedBlockOffsets.addLong(blockOffset);
            nextIndexedSequence = lastSequence + MIN_INDEX_INTERVAL;
        }
        lastBlockOffset = blockOffset;
        int offset = (int) endPosition & (ringCapacity - 1);
        ring[offset] = (byte) report.remaining();
        report.get(report.position(), ring, offset + 1, report.remaining());
        positionsBySequence[getSlot(lastSequence)] = endPosition;
        endPosition += 1 + report.remaining();
    }

    /** Returns null if only the ledger has the report. The result is valid until the next call. */
    @Nullable
    ByteBuffer findReport(long sequence) {
        long position = positionsBySequence[getSlot(sequence)];
        if (lastSequence - sequence >= positionsBySequence.length || endPosition - position > ringCapacity) {
            return null;
        }
        int offset = (int) position & (ringCapacity - 1);
        return view.limit(offset + 1 + Byte.toUnsignedInt(ring[offset])).position(offset + 1);
    }

    /** Returns the last entry at or before {@code sequence}. */
    IndexEntry findIndexEntry(long sequence) {
        int index = indexedSequences.size() - 1;
        while (indexedSequences.getLong(index) > sequence) {
            index--;
        }
        return new IndexEntry(indexedSequences.getLong(index), indexedBlockOffsets.getLong(index));
    }

    void commitReports() {
        committedSequence = lastSequence;
    }

    long getCommittedSequence() {
        return committedSequence;
    }

    void endSession() {
        isEnded = true;
    }

    boolean isEnded() {
        return isEnded;
    }

    private int getSlot(long sequence) {
        return (int) sequence & (positionsBySequence.length - 1);
    }
}
