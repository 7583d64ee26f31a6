package com.rakestone.engine.table;

import java.util.Arrays;
import org.agrona.BitUtil;

/**
 * A table with a unique hash index on (owner, key), such as (strategy, order ID). The index is derived from the rows,
 * so it is not in snapshots and its size may differ between replicas.
 */
public class KeyedTable extends SlotTable {
    private static final RowLayout HEADER = createSlotLayout();
    public static final Column OWNER = HEADER.addBits("owner", 24);
    public static final Column KEY = HEADER.addLong("key");

    /** Runs of 64 consecutive keys map to consecutive buckets, so increasing IDs rarely miss the cache. */
    private static final int KEY_RUN_SHIFT = 6;

    private static final long OWNER_MULTIPLIER = 0xBF58476D1CE4E5B9L;

    /** Separate chaining, newest first: an insert reads no other row, and a recent row is found first. */
    private int[] buckets;

    private int[] nextInBucket;

    /** {@code layout} must come from {@link #createKeyedLayout}. */
    public KeyedTable(RowLayout layout, int initialCapacity) {
        super(layout, initialCapacity);
        allocateIndex();
    }

    public static RowLayout createKeyedLayout() {
        return HEADER.copy();
    }

    /** Returns {@link #NO_ROW} if there is no such row. */
    public final int findRow(int owner, long key) {
        int row = getFirstInBucket(owner, key);
        while (row != NO_ROW && !hasKey(row, owner, key)) {
            row = nextInBucket[row];
        }
        return row;
    }

    /** The caller guarantees that there is no such row yet. */
    public final int insertRow(int owner, long key) {
        int row = reserveRow();
        editRow(row).setFlag(IS_ALLOCATED, true).set(OWNER, owner).set(KEY, key);
        indexRow(row, getBucket(owner, key));
        return row;
    }

    public final int findOrInsertRow(int owner, long key) {
        int row = findRow(owner, key);
        return row != NO_ROW ? row : insertRow(owner, key);
    }

    public final void deleteRow(int row) {
        int bucket = getBucketOfRow(row);
        int previous = buckets[bucket];
        if (previous == row) {
            buckets[bucket] = nextInBucket[row];
        } else {
            while (nextInBucket[previous] != row) {
                previous = nextInBucket[previous];
            }
            nextInBucket[previous] = nextInBucket[row];
        }
        freeRow(row);
    }

    public final void deleteAllRows() {
        forEachRow(this::deleteRow);
    }

    /** A row has one chain link, and between 1.25 and 2.5 buckets. */
    @Override
    public final long getBytesPerRow() {
        return super.getBytesPerRow() + 3 * Integer.BYTES;
    }

    @Override
    protected final void rebuildIndexes() {
        super.rebuildIndexes();
        if (nextInBucket.length == getCapacity()) {
            Arrays.fill(buckets, NO_ROW);
        } else {
            allocateIndex();
        }
        forEachRow(row -> indexRow(row, getBucketOfRow(row)));
    }

    private void allocateIndex() {
        int capacity = getCapacity();
        buckets = new int[BitUtil.findNextPositivePowerOfTwo(capacity + capacity / 4)];
        nextInBucket = new int[capacity];
    }

    private void indexRow(int row, int bucket) {
        nextInBucket[row] = buckets[bucket];
        buckets[bucket] = row;
    }

    final boolean hasKey(int row, int owner, long key) {
        return get(row, KEY) == key && getInt(row, OWNER) == owner;
    }

    final int getFirstInBucket(int owner, long key) {
        return buckets[getBucket(owner, key)];
    }

    final int getNextInBucket(int row) {
        return nextInBucket[row];
    }

    final long touchBucket(int row) {
        return (long) buckets[getBucketOfRow(row)] + nextInBucket[row];
    }

    private int getBucketOfRow(int row) {
        return getBucket(getInt(row, OWNER), get(row, KEY));
    }

    private int getBucket(int owner, long key) {
        int mask = buckets.length - 1;
        long runHash = (key >>> KEY_RUN_SHIFT) * Hashes.MULTIPLIER + owner * OWNER_MULTIPLIER;
        return (int) ((runHash >>> Long.numberOfLeadingZeros(mask)) + key) & mask;
    }
}
