package com.rakestone.eventstore;

import com.rakestone.protocol.EventRecord;
import java.util.List;

/**
 * Loads the summary words and memtable slots of several IDs into the processor's cache, with the misses overlapped.
 * Event stage only. See journal/order-id-index.md.
 */
final class IndexPrefetcher {
    static final int MAX_RECORD_COUNT = 128;

    private final SecondaryIndex index;
    private final long[] hashes = new long[MAX_RECORD_COUNT];

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
    private long loadedSum;

    IndexPrefetcher(SecondaryIndex index) {
        this.index = index;
    }

    void prefetchIds(DayHistory day, long[] words, int startOffset, int endOffset) {
        int hashCount = 0;
        for (int offset = startOffset; offset < endOffset; offset += EventRecord.WORD_COUNT) {
            long header = words[offset + EventRecord.HEADER];
            if (EventRecord.isOutcome(EventRecord.getTypeCode(header))) {
                StrategyHistory history = day.findHistory(EventRecord.getStrategyId(header));
                long clientOrderId = words[offset + EventRecord.CLIENT_ORDER_ID];
                if (history != null && !history.isAboveHighWaterMark(clientOrderId)) {
                    hashes[hashCount++] = IdHash.compute(history.strategyId, clientOrderId);
                }
            }
        }
        if (hashCount > 1) {
            loadedSum += loadCacheLines(hashCount);
        }
    }

    private long loadCacheLines(int hashCount) {
        long sum = 0;
        List<Memtable> memtables = index.getMemtables();
        Memtable activeMemtable = memtables.get(memtables.size() - 1);
        for (int i = 0; i < hashCount; i++) {
            sum += index.summary.loadWord(hashes[i]);
        }
        for (int i = 0; i < hashCount; i++) {
            sum += activeMemtable.prefetchSlot(hashes[i]);
        }
        return sum;
    }
}
