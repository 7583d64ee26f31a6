package com.rakestone.engine.table;

import java.util.Arrays;
import org.agrona.BitUtil;

/**
 * A table with a unique hash index on (owner, key), such as (strategy, order ID). The index is derived from the rows,
 * so it is not in snapshots and its size may differ between replicas.
 *
 * <p>Each bucket is a chain of links, newest first. A link holds a row number, whether another link follows, and five
 * bits of the key's hash. So an insert, a delete and a search for an absent key rarely read more than the bucket.
 */
public class KeyedTable extends SlotTable {
    private static final RowLayout HEADER = createSlotLayout();
    public static final Column OWNER = HEADER.addBits("owner", 24);
    public static final Column KEY = HEADER.addLong("key");

    /** Runs of 64 consecutive keys map to consecutive buckets, so increasing IDs rarely miss the cache. */
    private static final int KEY_RUN_SHIFT = 6;

    private static final long OWNER_MULTIPLIER = 0xBF58476D1CE4E5B9L;
    private static final int HAS_NEXT = 1 << RowLayout.ROW_NUMBER_BITS;
    private static final int ROW_MASK = HAS_NEXT - 1;
    private static final int TAG_SHIFT = RowLayout.ROW_NUMBER_BITS + 1;
    private static final int TAG_MASK = -1 << TAG_SHIFT;

    /** A small table gets four buckets for each row, because a collision costs a mispredicted branch. */
    private static final int MAX_SPARSE_BUCKET_COUNT = 1 << 14;

    private static volatile long processSeed;

    private final long seed = processSeed;
    private int[] buckets;
    private int[] nextLinks;
    private int bucketMask;
    private int bucketShift;

    /** {@code layout} must come from {@link #createKeyedLayout}. */
    public KeyedTable(RowLayout layout, int initialCapacity) {
        super(layout, initialCapacity);
        allocateIndex();
    }

    /**
     * Seeds the hash of the tables that are created later. A client that knows the seed can put all its order IDs in one
     * bucket, so a gateway draws its own. No result depends on it.
     */
    public static void setHashSeed(long seed) {
        processSeed = seed;
    }

    static long getHashSeed() {
        return processSeed;
    }

    public static RowLayout createKeyedLayout() {
        return HEADER.copy();
    }

    /** Returns {@link #NO_ROW} if there is no such row. */
    public final int findRow(int owner, long key) {
        int hash = computeHash(owner, key);
        int link = getFirstLink(hash);
        long offset = getOffset(link & ROW_MASK);
        if (((link ^ hash) & TAG_MASK) == 0
                && KEY.get(getWords(), offset) == key
                && OWNER.get(getWords(), offset) == owner) {
            return link & ROW_MASK;
        }
        return (link & HAS_NEXT) == 0 ? NO_ROW : searchChain(link, hash, owner, key);
    }

    /** The caller guarantees that there is no such row yet. */
    public final int insertRow(int owner, long key) {
        int row = reserveIndexedRow(owner, key);
        long offset = beginWrite(row);
        long[] words = getWords();
        endWrite(
                row,
                IS_ALLOCATED.set(words, offset, 1) + OWNER.set(words, offset, owner) + KEY.set(words, offset, key));
        return row;
    }

    public final int findOrInsertRow(int owner, long key) {
        int row = findRow(owner, key);
        return row != NO_ROW ? row : insertRow(owner, key);
    }

    public final void deleteRow(int row) {
        releaseIndexedRow(row);
        long offset = beginWrite(row);
        long[] words = getWords();
        endWrite(
                row,
                IS_ALLOCATED.set(words, offset, 0)
                        + OWNER.set(words, offset, 0)
                        + KEY.set(words, offset, 0)
                        + clearCommonColumns(words, offset));
        if (!isRowZero(row)) {
            clearRow(row);
        }
    }

    /**
     * Clears the columns that nearly every row has, and returns the sum of the results of {@link Column#set}. That spares
     * {@link #deleteRow} the loop of {@link #clearRow} over all columns.
     */
    protected long clearCommonColumns(long[] words, long offset) {
        return 0;
    }

    public final void deleteAllRows() {
        forEachRow(this::deleteRow);
    }

    /** A row has one link, and between one and two buckets. */
    @Override
    public final long getBytesPerRow() {
        return super.getBytesPerRow() + 3 * Integer.BYTES;
    }

    /** Returns an empty row. The caller writes {@link #IS_ALLOCATED}, {@link #OWNER} and {@link #KEY} next. */
    protected final int reserveIndexedRow(int owner, long key) {
        int row = reserveRow();
        indexRow(row, computeHash(owner, key));
        return row;
    }

    /** The caller clears the row next. */
    protected final void releaseIndexedRow(int row) {
        int bucket = computeRowHash(row) & ~TAG_MASK;
        int link = buckets[bucket];
        if ((link & ROW_MASK) == row) {
            buckets[bucket] = getNextLink(link);
        } else {
            unlinkRow(link & ROW_MASK, row);
        }
        releaseRow(row);
    }

    @Override
    protected final void rebuildIndexes() {
        super.rebuildIndexes();
        if (nextLinks.length == getCapacity()) {
            Arrays.fill(buckets, NO_ROW);
        } else {
            allocateIndex();
        }
        forEachRow(row -> indexRow(row, computeRowHash(row)));
    }

    /** Returns the tag in the high bits and the bucket in the others. */
    final int computeHash(int owner, long key) {

        // Without the fold and the second product, keys that collide for one seed would collide for most.
        long product = ((key >>> KEY_RUN_SHIFT) ^ seed) * Hashes.MULTIPLIER + owner * OWNER_MULTIPLIER;
        int runHash = (int) ((Hashes.foldBits(product) * OWNER_MULTIPLIER) >>> Integer.SIZE);
        return (runHash << TAG_SHIFT) | (((runHash >>> bucketShift) + (int) key) & bucketMask);
    }

    final int getFirstLink(int hash) {
        return buckets[hash & ~TAG_MASK];
    }

    /** Returns 0 at the end of a chain, without a branch: the link of {@link #NO_ROW} is always 0. */
    final int getNextLink(int link) {
        return nextLinks[link & ROW_MASK & -((link >>> RowLayout.ROW_NUMBER_BITS) & 1)];
    }

    /** Returns the row of {@code link} if it has the tag of {@code hash}, or else {@link #NO_ROW}, without a branch. */
    static int matchLink(int link, int hash) {
        return link & ROW_MASK & ((((link ^ hash) >>> TAG_SHIFT) - 1) >> (Integer.SIZE - 1));
    }

    private int searchChain(int firstLink, int hash, int owner, long key) {
        int link = getNextLink(firstLink);
        while (link != 0 && (((link ^ hash) & TAG_MASK) != 0 || !hasKey(link & ROW_MASK, owner, key))) {
            link = getNextLink(link);
        }
        return link & ROW_MASK;
    }

    private void unlinkRow(int firstRow, int row) {
        int previous = firstRow;
        while ((nextLinks[previous] & ROW_MASK) != row) {
            previous = nextLinks[previous] & ROW_MASK;
        }
        nextLinks[previous] = getNextLink(nextLinks[previous]);
    }

    private void allocateIndex() {
        buckets = new int
                [BitUtil.findNextPositivePowerOfTwo(
                        Math.max(getCapacity(), Math.min(MAX_SPARSE_BUCKET_COUNT, 4 * getCapacity())))];
        nextLinks = new int[getCapacity()];
        bucketMask = buckets.length - 1;
        bucketShift = Integer.numberOfLeadingZeros(bucketMask);
    }

    private void indexRow(int row, int hash) {
        int link = row | (hash & TAG_MASK);
        int firstLink = getFirstLink(hash);
        if (firstLink != 0) {
            nextLinks[row] = firstLink;
            link |= HAS_NEXT;
        }
        buckets[hash & ~TAG_MASK] = link;
    }

    private boolean hasKey(int row, int owner, long key) {
        long[] words = getWords();
        long offset = getOffset(row);
        return KEY.get(words, offset) == key && OWNER.get(words, offset) == owner;
    }

    final int computeRowHash(int row) {
        return computeHash(getInt(row, OWNER), get(row, KEY));
    }
}
