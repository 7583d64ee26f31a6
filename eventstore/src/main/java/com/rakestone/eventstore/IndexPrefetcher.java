package com.rakestone.eventstore;

import java.util.List;

/**
 * Loads the summary words and memtable slots of several IDs into the processor's cache, with the misses overlapped.
 * Engine thread only. See journal/order-id-index.md.
 */
final class IndexPrefetcher {
    private static final int MAX_ID_COUNT = 128;

    private final SecondaryIndex index;
    private final long[] hashes = new long[MAX_ID_COUNT];

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
    private long loadedSum;

    IndexPrefetcher(SecondaryIndex index) {
        this.index = index;
    }

    void prefetchIds(DayHistory day, int[] strategyIds, long[] clientOrderIds, int count) {
        int hashCount = 0;
        for (int i = 0; i < Math.min(count, MAX_ID_COUNT); i++) {
            StrategyHistory history = day.findHistory(strategyIds[i]);
            if (history != null && !history.isAboveHighWaterMark(clientOrderIds[i])) {
                hashes[hashCount++] = IdHash.compute(strategyIds[i], clientOrderIds[i]);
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
