package com.rakestone.engine.ouch;

import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.engine.table.RowStride;
import com.rakestone.engine.table.RowTable;
import org.agrona.BitUtil;

/**
 * The orders that may work at an OUCH venue, by their row in the order table. An order has a row from the assignment of
 * its UserRefNum until the venue ends it. The index by session and UserRefNum is derived from the rows.
 */
final class OuchOrderTable extends RowTable {
    private static final RowLayout LAYOUT = new RowLayout();

    /** Of the new order, or of the last replace that the venue confirmed; 0 in an empty row. */
    static final Column USER_REF_NUM = LAYOUT.addBits("user_ref_num", Integer.SIZE);

    /** That of the order's newest unanswered replace or cancel, or else {@link #USER_REF_NUM}. */
    static final Column LAST_USER_REF_NUM = LAYOUT.addBits("last_user_ref_num", Integer.SIZE);

    private static final Column SESSION_ID = LAYOUT.addBits("session_id", Short.SIZE);

    /** What the venue has left, according to its reports alone: an import can book a fill first. */
    static final Column OPEN_SHARES = LAYOUT.addBits("open_shares", Integer.SIZE);

    /** The venue will cancel the order after a cross. */
    static final Column IS_CANCEL_PENDING = LAYOUT.addFlag("is_cancel_pending");

    /** A session's consecutive numbers are in consecutive buckets, so a new order rarely misses the cache. */
    private static final int SESSION_MULTIPLIER = 0x9E3779B9;

    /** Checks no bounds, so it is only for a row that the table contains. */
    static final RowStride STRIDE = new OuchOrderTable().getStride();

    private int[] buckets = new int[1];
    private int[] nextRows = new int[1];

    OuchOrderTable() {
        super(LAYOUT, 1);
        ensureRow(NO_ROW);
    }

    /** A row has one link, and between one and two buckets. */
    @Override
    public long getBytesPerRow() {
        return super.getBytesPerRow() + 3 * Integer.BYTES;
    }

    boolean containsOrder(int order) {
        return order < getRowLimit() && USER_REF_NUM.isSet(getWords(), STRIDE.getOffset(order));
    }

    /** Returns -1 for an order that the table lacks. */
    long getOpenShares(int order) {
        return containsOrder(order) ? OPEN_SHARES.get(getWords(), STRIDE.getOffset(order)) : -1;
    }

    void setLastUserRefNum(int order, long userRefNum) {
        preserveRow(order);
        endWrite(order, LAST_USER_REF_NUM.set(getWords(), STRIDE.getOffset(order), userRefNum));
    }

    int findOrder(int sessionId, long userRefNum) {
        int order = getFirstOrder(sessionId, userRefNum);
        long[] words = getWords();
        while (order != NO_ROW
                && (USER_REF_NUM.get(words, STRIDE.getOffset(order)) != userRefNum
                        || SESSION_ID.get(words, STRIDE.getOffset(order)) != sessionId)) {
            order = nextRows[order];
        }
        return order;
    }

    int getFirstOrder(int sessionId, long userRefNum) {
        return buckets[getBucket(sessionId, userRefNum)];
    }

    int getNextOrder(int order) {
        return nextRows[order];
    }

    /** Reads the words of the index that removing {@code order} will read first. */
    long touchLinks(int order) {
        return (long) buckets[getBucket(order)] + nextRows[order];
    }

    void addOrder(int order, int sessionId, long userRefNum, long shares) {
        ensureRow(order);
        preserveRow(order);
        long offset = STRIDE.getOffset(order);
        long[] words = getWords();
        USER_REF_NUM.setWord(words, offset, USER_REF_NUM.toBits(userRefNum) | LAST_USER_REF_NUM.toBits(userRefNum));
        SESSION_ID.setWord(words, offset, SESSION_ID.toBits(sessionId) | OPEN_SHARES.toBits(shares));
        endWrite(order, sumDigestTerms(words, offset));
        linkRow(order, getBucket(sessionId, userRefNum));
    }

    /** Follows a replace that the venue has confirmed. */
    void setVersion(int order, long userRefNum, long shares) {
        unlinkRow(order);
        long offset = beginWrite(order);
        long[] words = getWords();
        endWrite(order, USER_REF_NUM.set(words, offset, userRefNum) + OPEN_SHARES.set(words, offset, shares));
        linkRow(order, getBucket(order));
    }

    void removeOrder(int order) {
        unlinkRow(order);
        preserveRow(order);
        long offset = STRIDE.getOffset(order);
        long[] words = getWords();
        endWrite(order, -sumDigestTerms(words, offset));
        USER_REF_NUM.setWord(words, offset, 0);
        SESSION_ID.setWord(words, offset, 0);
    }

    @Override
    protected void rebuildIndexes() {
        nextRows = new int[getCapacity()];
        buckets = new int[BitUtil.findNextPositivePowerOfTwo(getCapacity())];
        for (int order = NO_ROW + 1; order < getRowLimit(); order++) {
            if (isSet(order, USER_REF_NUM)) {
                linkRow(order, getBucket(order));
            }
        }
    }

    /** Must have a term for every column. The first two share one word, and the others the second. */
    private static long sumDigestTerms(long[] words, long offset) {
        return USER_REF_NUM.getDigestTerm(words, offset)
                + LAST_USER_REF_NUM.getDigestTerm(words, offset)
                + SESSION_ID.getDigestTerm(words, offset)
                + OPEN_SHARES.getDigestTerm(words, offset)
                + IS_CANCEL_PENDING.getDigestTerm(words, offset);
    }

    private void linkRow(int order, int bucket) {
        nextRows[order] = buckets[bucket];
        buckets[bucket] = order;
    }

    private void unlinkRow(int order) {
        int bucket = getBucket(order);
        int previous = buckets[bucket];
        if (previous == order) {
            buckets[bucket] = nextRows[order];
            return;
        }
        while (nextRows[previous] != order) {
            previous = nextRows[previous];
        }
        nextRows[previous] = nextRows[order];
    }

    private int getBucket(int order) {
        return getBucket(
                SESSION_ID.getInt(getWords(), STRIDE.getOffset(order)),
                USER_REF_NUM.get(getWords(), STRIDE.getOffset(order)));
    }

    private int getBucket(int sessionId, long userRefNum) {
        return (sessionId * SESSION_MULTIPLIER + (int) userRefNum) & (buckets.length - 1);
    }
}
