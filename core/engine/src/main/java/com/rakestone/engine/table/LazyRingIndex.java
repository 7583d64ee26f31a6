package com.rakestone.engine.table;

import static com.rakestone.engine.table.SlotTable.NO_ROW;

import java.util.Arrays;

/**
 * Finds the newest row of a {@link RingTable} with a given owner and key. It suits a table that is written often and
 * searched rarely: an append does not touch the index, and a search first adds the rows since the previous search.
 *
 * <p>A link is a position in the sequence of all appended rows, plus 1. Each chain is in descending order, so it ends
 * at the first overwritten position and nothing is ever deleted.
 */
public final class LazyRingIndex {
    private static final int ROWS_PER_BUCKET = 2;
    private static final long[] NO_LINKS = {};

    private final long seed = KeyedTable.getHashSeed();
    private final RingTable table;
    private final Column ownerColumn;
    private final Column keyColumn;

    private long[] firstLinks = NO_LINKS;
    private long[] nextLinks = NO_LINKS;
    private long indexedCount;

    public LazyRingIndex(RingTable table, Column ownerColumn, Column keyColumn) {
        this.table = table;
        this.ownerColumn = ownerColumn;
        this.keyColumn = keyColumn;
    }

    public static long getBytesPerRow() {
        return Long.BYTES + Long.BYTES / ROWS_PER_BUCKET;
    }

    /** Must follow the replacement of the table's rows. */
    public void clear() {
        Arrays.fill(firstLinks, 0);
        indexedCount = 0;
    }

    /** Returns {@code NO_ROW} if no retained row has the key. */
    public int findRow(int owner, long key) {
        if (table.getAppendedCount() == 0) {
            return NO_ROW;
        }
        long firstPosition = table.getFirstPosition();
        addRows(firstPosition);
        for (long link = firstLinks[getBucket(owner, key)]; link > firstPosition; ) {
            int row = table.toRow(link - 1);
            if (table.get(row, keyColumn) == key && table.get(row, ownerColumn) == owner) {
                return row;
            }
            link = nextLinks[row];
        }
        return NO_ROW;
    }

    private void addRows(long firstPosition) {
        if (firstLinks.length == 0) {
            firstLinks = new long[Integer.highestOneBit(table.getMaxRowCount() / ROWS_PER_BUCKET)];
            nextLinks = new long[table.getMaxRowCount() + 1];
        }
        for (long position = Math.max(indexedCount, firstPosition); position < table.getAppendedCount(); position++) {
            int row = table.toRow(position);
            int bucket = getBucket(table.getInt(row, ownerColumn), table.get(row, keyColumn));
            nextLinks[row] = firstLinks[bucket];
            firstLinks[bucket] = position + 1;
        }
        indexedCount = table.getAppendedCount();
    }

    private int getBucket(int owner, long key) {
        return (int) Hashes.combineHash(Hashes.combineHash(seed, key), owner) & (firstLinks.length - 1);
    }
}
