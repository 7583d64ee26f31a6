package com.rakestone.engine.table;

import com.rakestone.protocol.EventHistory;

/**
 * Looks up several keys of one table with their cache misses overlapped. Java has no prefetch instruction, so each step
 * of a lookup is a short loop of independent loads over all the keys, with no branch on a pending load.
 */
public final class LookupBatch {
    private final KeyedTable table;
    private final int[] owners;
    private final long[] keys;
    private final int[] rows;
    private int size;

    /** Keeps the JIT compiler from removing the loads. */
    @SuppressWarnings("UnusedVariable")
    private long loadedSum;

    public LookupBatch(KeyedTable table, int capacity) {
        this.table = table;
        owners = new int[capacity];
        keys = new long[capacity];
        rows = new int[capacity];
    }

    public void clear() {
        size = 0;
    }

    public void addKey(int owner, long key) {
        owners[size] = owner;
        keys[size++] = key;
    }

    /** Loads each key's bucket into the cache, which is all that an insert reads. */
    public void prefetchBuckets() {
        for (int index = 0; index < size; index++) {
            rows[index] = table.getFirstInBucket(owners[index], keys[index]);
        }
    }

    /** Passes the keys, which must be (strategy ID, client order ID) pairs, to {@code history}. */
    public void prefetchOutcomes(EventHistory history) {
        history.prefetchOutcomes(owners, keys, size);
    }

    /** Loads the first row of each bucket. {@link #prefetchBuckets} must precede it. */
    public void prefetchRows() {
        long sum = 0;
        for (int index = 0; index < size; index++) {
            sum += table.touchRow(rows[index]);
        }
        loadedSum += sum;
    }

    /**
     * Loads the second row of each bucket whose first row has another key. Longer chains are rare, so the methods below
     * take the result for the key's row. {@link #prefetchRows} should precede it.
     */
    public void resolveRows() {
        long sum = 0;
        for (int index = 0; index < size; index++) {
            if (!isResolved(index)) {
                rows[index] = table.getNextInBucket(rows[index]);
                sum += table.touchRow(rows[index]);
            }
        }
        loadedSum += sum;
    }

    /** Adds the keys whose row was not found to {@code target}. */
    public void copyUnresolvedKeys(LookupBatch target) {
        for (int index = 0; index < size; index++) {
            if (!isResolved(index)) {
                target.addKey(owners[index], keys[index]);
            }
        }
    }

    /** Loads the rows of {@code target} whose numbers are the keys. A key may be out of range. */
    public void prefetchRowsByKey(RowTable target) {
        long sum = 0;
        for (int index = 0; index < size; index++) {
            if (keys[index] >= 0 && keys[index] < target.getRowLimit()) {
                sum += target.touchRow((int) keys[index]);
            }
        }
        loadedSum += sum;
    }

    /** Loads what deleting the resolved rows modifies: the allocator, the chain links and {@code valuesByRow}. */
    public void prefetchDeletions(long[] valuesByRow) {
        long sum = 0;
        for (int index = 0; index < size; index++) {
            sum += table.touchAllocator(rows[index])
                    + table.getNextInBucket(rows[index])
                    + valuesByRow[Math.min(rows[index], valuesByRow.length - 1)];
        }
        loadedSum += sum;
    }

    /** Loads the rows of {@code target} that {@code column} of the resolved rows refers to. */
    public void prefetchReferences(Column column, RowTable target) {
        long sum = 0;
        for (int index = 0; index < size; index++) {
            sum += target.touchRow(table.getInt(rows[index], column));
        }
        loadedSum += sum;
    }

    /** Loads the index entries that deleting those rows of {@code target} will modify. */
    public void prefetchReferencedBuckets(Column column, KeyedTable target) {
        long sum = 0;
        for (int index = 0; index < size; index++) {
            int row = table.getInt(rows[index], column);
            if (row != SlotTable.NO_ROW) {
                sum += target.touchBucket(row);
            }
        }
        loadedSum += sum;
    }

    private boolean isResolved(int index) {
        return table.hasKey(rows[index], owners[index], keys[index]);
    }
}
