package com.rakestone.engine.table;

/**
 * Loads the rows of several keys of one table with their cache misses overlapped. Java has no prefetch instruction, so
 * each step of a lookup is a short loop of independent loads over all the keys, with no branch on a pending load. Keys
 * are matched by their tags alone, so a result is only likely to be the key's row.
 */
public final class LookupBatch {
    private final KeyedTable table;
    private final int[] hashes;
    private final int[] links;
    private final int[] rows;
    private int size;

    public LookupBatch(KeyedTable table, int capacity) {
        this.table = table;
        hashes = new int[capacity];
        links = new int[capacity];
        rows = new int[capacity];
    }

    public int size() {
        return size;
    }

    public void clear() {
        size = 0;
    }

    public void addKey(int owner, long key) {
        hashes[size++] = table.computeHash(owner, key);
    }

    public void addKeyOfRow(int row) {
        hashes[size++] = table.computeRowHash(row);
    }

    /** Loads each key's bucket, which is all that an insert reads. */
    public void loadBuckets() {
        for (int index = 0; index < size; index++) {
            links[index] = table.getFirstLink(hashes[index]);
        }
    }

    /** Follows {@link #loadBuckets}, for keys that are expected to be absent. */
    public void loadSecondLinks() {
        for (int index = 0; index < size; index++) {
            links[index] = table.getNextLink(links[index]);
        }
    }

    /** Follows {@link #loadBuckets}. Returns a sum of the loads, which the caller must store to keep them. */
    public long loadFirstRows() {
        long sum = 0;
        for (int index = 0; index < size; index++) {
            int link = links[index];
            int row = KeyedTable.matchLink(link, hashes[index]);
            rows[index] = row;
            links[index] = table.getNextLink(link);
            sum += table.touchRow(row);
        }
        return sum;
    }

    /** Follows {@link #loadFirstRows}, and returns the same kind of sum. Longer chains are rare. */
    public long loadSecondRows() {
        long sum = 0;
        for (int index = 0; index < size; index++) {
            int row = KeyedTable.matchLink(links[index], hashes[index]);
            if (row != SlotTable.NO_ROW) {
                rows[index] = row;
                sum += table.touchRow(row);
            }
        }
        return sum;
    }

    public int getRow(int index) {
        return rows[index];
    }
}
