package com.rakestone.venue.session;

import org.agrona.collections.LongArrayList;

/** A sparse index from a session's report sequences and request numbers to the ledger blocks at which to start reading. */
final class LedgerIndex {
    private static final int REPORTS_PER_ENTRY = 4096;

    private final LongArrayList blockOffsets = new LongArrayList();
    private final LongArrayList lastRequestNumbers = new LongArrayList();

    void addReport(long sequence, long lastRequestNumber, long blockOffset) {
        if ((sequence - 1) % REPORTS_PER_ENTRY == 0) {
            blockOffsets.addLong(blockOffset);
            lastRequestNumbers.addLong(lastRequestNumber);
        }
    }

    long findOffsetOfReport(long sequence) {
        return blockOffsets.getLong((int) ((sequence - 1) / REPORTS_PER_ENTRY));
    }

    /** The first entry is never too late: a session's first request shares a block with its first report. */
    long findOffsetOfRequest(long requestNumber) {
        int index = lastRequestNumbers.size() - 1;
        while (index > 0 && lastRequestNumbers.getLong(index) >= requestNumber) {
            index--;
        }
        return blockOffsets.getLong(index);
    }
}
