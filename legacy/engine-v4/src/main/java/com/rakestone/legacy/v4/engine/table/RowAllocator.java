package com.rakestone.legacy.v4.engine.table;

/**
 * Finds the lowest free row in a three-level bitmap. Unlike a free list, its choice depends only on which rows are in
 * use, so a replica that loaded a snapshot allocates the same rows as one that replayed the whole journal.
 */
final class RowAllocator {

    private static final int WORD_SHIFT = 6;

    private static final long FULL_WORD = -1L;

    /** A set bit for each row in use. */
    private final long[] leaves;

    /** A set bit for each full word of {@link #leaves}. */
    private final long[] branches;

    /** A set bit for each full word of {@link #branches}. */
    private final long[] roots;

    /** Rows 0 to {@code capacity}, both included, can be returned. */
    RowAllocator(int capacity) {
        leaves = new long[(capacity >>> WORD_SHIFT) + 1];
        branches = new long[(capacity >>> (2 * WORD_SHIFT)) + 1];
        roots = new long[(capacity >>> (3 * WORD_SHIFT)) + 1];
    }

    int findFreeRow() {
        int root = 0;
        while (roots[root] == FULL_WORD) {
            root++;
        }
        return findClearBit(leaves, findClearBit(branches, findClearBit(roots, root)));
    }

    void markUsed(int row) {
        if (setBit(leaves, row) && setBit(branches, row >>> WORD_SHIFT)) {
            setBit(roots, row >>> (2 * WORD_SHIFT));
        }
    }

    /** Clears all three levels, which costs less than a mispredicted branch. */
    void markFree(int row) {
        clearBit(leaves, row);
        clearBit(branches, row >>> WORD_SHIFT);
        clearBit(roots, row >>> (2 * WORD_SHIFT));
    }

    long touchRow(int row) {
        return leaves[row >>> WORD_SHIFT];
    }

    private static int findClearBit(long[] level, int word) {
        return (word << WORD_SHIFT) + Long.numberOfTrailingZeros(~level[word]);
    }

    /** Returns whether the word of {@code bit} is now full. */
    private static boolean setBit(long[] level, int bit) {
        return (level[bit >>> WORD_SHIFT] |= 1L << bit) == FULL_WORD;
    }

    private static void clearBit(long[] level, int bit) {
        level[bit >>> WORD_SHIFT] &= ~(1L << bit);
    }
}
