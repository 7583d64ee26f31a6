package com.rakestone.engine.ouch;

import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.RowLayout;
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
        return order < getRowLimit() && isSet(order, USER_REF_NUM);
    }

    int findOrder(int sessionId, long userRefNum) {
        int order = getFirstOrder(sessionId, userRefNum);
        while (order != NO_ROW && (get(order, USER_REF_NUM) != userRefNum || get(order, SESSION_ID) != sessionId)) {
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
        long offset = beginWrite(order);
        long[] words = getWords();
        endWrite(
                order,
                USER_REF_NUM.add(words, offset, userRefNum)
                        + LAST_USER_REF_NUM.add(words, offset, userRefNum)
                        + SESSION_ID.add(words, offset, sessionId)
                        + OPEN_SHARES.set(words, offset, shares));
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
        long offset = beginWrite(order);
        long[] words = getWords();
        endWrite(
                order,
                USER_REF_NUM.set(words, offset, 0)
                        + LAST_USER_REF_NUM.set(words, offset, 0)
                        + SESSION_ID.set(words, offset, 0)
                        + OPEN_SHARES.set(words, offset, 0)
                        + IS_CANCEL_PENDING.set(words, offset, 0));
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
        return getBucket(getInt(order, SESSION_ID), get(order, USER_REF_NUM));
    }

    private int getBucket(int sessionId, long userRefNum) {
        return (sessionId * SESSION_MULTIPLIER + (int) userRefNum) & (buckets.length - 1);
    }
}
