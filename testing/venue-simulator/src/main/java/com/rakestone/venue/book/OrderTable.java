package com.rakestone.venue.book;

import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.venue.ledger.LedgerField;
import com.rakestone.venue.ledger.LedgerRow;
import java.util.Arrays;
import org.agrona.BitUtil;
import org.agrona.collections.Hashing;

/**
 * The open orders, as fixed-length records with a chained hash index. An order is addressed by its record's index.
 *
 * <p>Records are in large arrays, which get huge pages and which no collection copies. The index has a fixed size, so
 * growth never copies or rehashes. Index assignment depends only on the order of
 * additions and removals, so a replay of the ledger reproduces it.
 */
public final class OrderTable {
    public static final int NO_ORDER = -1;

    private static final int ORDER_ID = 0;
    private static final int OWNER = 8;
    private static final int NEXT_IN_BUCKET = 16;
    private static final int SIDE = 20;
    private static final int CLIENT_ORDER_ID = 24;
    private static final int QUANTITY = 32;
    private static final int FILLED_QUANTITY = 40;
    private static final int PRICE = 48;
    private static final int ACCOUNT_ID = 56;
    private static final int SYMBOL_ID = 60;
    private static final int PREVIOUS_IN_LEVEL = 64;
    private static final int NEXT_IN_LEVEL = 68;
    private static final int PRIORITY = 72;
    private static final int RECORD_LENGTH = 80;

    private static final int FREE_RECORD_SIDE = 0;

    /** Shares the field SIDE with the side's code. */
    private static final int POST_ONLY_FLAG = 1 << Byte.SIZE;

    private static final int RECORD_WORD_COUNT = RECORD_LENGTH / Long.BYTES;
    private static final int MAX_CHUNK_SHIFT = 18;
    private static final int BUCKETS_PER_PREALLOCATED_RECORD = 4;

    /** Consecutive IDs share a cache line of buckets in runs of 16, so increasing IDs rarely miss the cache. */
    private static final int ID_RUN_SHIFT = 4;

    private final int[] buckets;
    private final int chunkShift;
    private final int chunkMask;
    private long[][] chunks;
    private int indexLimit;
    private int firstFreeIndex = NO_ORDER;
    private int size;

    OrderTable(int expectedOrderCount) {
        buckets = new int[BitUtil.findNextPositivePowerOfTwo(expectedOrderCount)];
        Arrays.fill(buckets, NO_ORDER);
        int recordCount = Math.max(1, buckets.length / BUCKETS_PER_PREALLOCATED_RECORD);
        chunkShift = Math.min(MAX_CHUNK_SHIFT, Integer.numberOfTrailingZeros(recordCount));
        chunkMask = (1 << chunkShift) - 1;
        chunks = new long[recordCount >> chunkShift][RECORD_WORD_COUNT << chunkShift];
    }

    public int size() {
        return size;
    }

    /** Returns a number above every order's index. */
    public int getIndexLimit() {
        return indexLimit;
    }

    public boolean isOpen(int index) {
        return getInt(index, SIDE) != FREE_RECORD_SIDE;
    }

    /** Returns the newest open order with the row's session, trading day, strategy and order ID, or {@link #NO_ORDER}. */
    public int findOrder(LedgerRow row) {
        long owner = packOwner(row);
        long orderId = row.getOrderId();
        int index = buckets[getBucket(owner, orderId)];
        while (index != NO_ORDER && (getOrderId(index) != orderId || getLong(index, OWNER) != owner)) {
            index = getInt(index, NEXT_IN_BUCKET);
        }
        return index;
    }

    /** Loads buckets and their first records into the cache. Overwrites {@code bucketIndexes}; the result is arbitrary. */
    public long prefetchBuckets(int[] bucketIndexes, int count) {
        for (int position = 0; position < count; position++) {
            bucketIndexes[position] = Math.max(0, buckets[bucketIndexes[position]]);
        }
        long sum = 0;
        for (int position = 0; position < count; position++) {
            sum += getOrderId(bucketIndexes[position]) + getPriority(bucketIndexes[position]);
        }
        return sum;
    }

    /** Sets the fields of {@code row} that identify the order. The client order ID, quantity and price are not set. */
    public void copyIdentity(int index, LedgerRow row) {
        long owner = getLong(index, OWNER);
        row.setField(LedgerField.ORDER_INDEX, index)
                .setField(LedgerField.TRADING_DAY, owner >> 32)
                .setField(LedgerField.STRATEGY_ID, (owner >> 16) & 0xFFFF)
                .setField(LedgerField.SESSION_ID, getSessionId(index))
                .setField(LedgerField.ORDER_ID, getOrderId(index))
                .setField(LedgerField.ACCOUNT_ID, getInt(index, ACCOUNT_ID))
                .setField(LedgerField.SYMBOL_ID, getSymbolId(index))
                .setField(LedgerField.SIDE, getSideCode(index));
    }

    public int getSessionId(int index) {
        return (int) getLong(index, OWNER) & 0xFFFF;
    }

    public long getClientOrderId(int index) {
        return getLong(index, CLIENT_ORDER_ID);
    }

    public int getSymbolId(int index) {
        return getInt(index, SYMBOL_ID);
    }

    public boolean isBuy(int index) {
        return getSideCode(index) == Side.BUY.value();
    }

    public boolean isPostOnly(int index) {
        return (getInt(index, SIDE) & POST_ONLY_FLAG) != 0;
    }

    private int getSideCode(int index) {
        return getInt(index, SIDE) & ~POST_ONLY_FLAG;
    }

    public long getPrice(int index) {
        return getLong(index, PRICE);
    }

    public long getFilledQuantity(int index) {
        return getLong(index, FILLED_QUANTITY);
    }

    public long getOpenQuantity(int index) {
        return getQuantity(index) - getFilledQuantity(index);
    }

    public long getQuantity(int index) {
        return getLong(index, QUANTITY);
    }

    int addOrder(LedgerRow row) {
        int index = allocateRecord();
        long owner = packOwner(row);
        int bucket = getBucket(owner, row.getOrderId());
        putLong(index, ORDER_ID, row.getOrderId());
        putLong(index, OWNER, owner);
        putInt(index, NEXT_IN_BUCKET, buckets[bucket]);
        boolean isPostOnly = row.getInstructions().hasFlag(OrderInstructions.Field.POST_ONLY);
        putInt(index, SIDE, row.getSide().value() | (isPostOnly ? POST_ONLY_FLAG : 0));
        putLong(index, FILLED_QUANTITY, 0);
        putInt(index, ACCOUNT_ID, row.getAccountId());
        putInt(index, SYMBOL_ID, row.getSymbolId());
        setVersion(index, row);
        buckets[bucket] = index;
        size++;
        return index;
    }

    void setVersion(int index, LedgerRow row) {
        putLong(index, CLIENT_ORDER_ID, row.getClientOrderId());
        putLong(index, QUANTITY, row.getQuantity());
        putLong(index, PRICE, row.getPrice());
    }

    void addFill(int index, long quantity) {
        putLong(index, FILLED_QUANTITY, getFilledQuantity(index) + quantity);
    }

    void removeOrder(int index) {
        int bucket = getBucket(getLong(index, OWNER), getOrderId(index));
        int next = getInt(index, NEXT_IN_BUCKET);
        int previous = buckets[bucket];
        if (previous == index) {
            buckets[bucket] = next;
        } else {
            while (getInt(previous, NEXT_IN_BUCKET) != index) {
                previous = getInt(previous, NEXT_IN_BUCKET);
            }
            putInt(previous, NEXT_IN_BUCKET, next);
        }
        putInt(index, SIDE, FREE_RECORD_SIDE);
        putInt(index, NEXT_IN_BUCKET, firstFreeIndex);
        firstFreeIndex = index;
        size--;
    }

    long getPriority(int index) {
        return getLong(index, PRIORITY);
    }

    void setPriority(int index, long priority) {
        putLong(index, PRIORITY, priority);
    }

    int getPreviousInLevel(int index) {
        return getInt(index, PREVIOUS_IN_LEVEL);
    }

    int getNextInLevel(int index) {
        return getInt(index, NEXT_IN_LEVEL);
    }

    /** Makes two orders neighbours in their price level. Either may be {@link #NO_ORDER}. */
    void linkOrders(int previous, int next) {
        if (previous != NO_ORDER) {
            putInt(previous, NEXT_IN_LEVEL, next);
        }
        if (next != NO_ORDER) {
            putInt(next, PREVIOUS_IN_LEVEL, previous);
        }
    }

    private int allocateRecord() {
        if (firstFreeIndex != NO_ORDER) {
            int index = firstFreeIndex;
            firstFreeIndex = getInt(index, NEXT_IN_BUCKET);
            return index;
        }
        if (indexLimit >> chunkShift == chunks.length) {
            chunks = Arrays.copyOf(chunks, chunks.length + 1);
            chunks[chunks.length - 1] = new long[RECORD_WORD_COUNT << chunkShift];
        }
        return indexLimit++;
    }

    private long getOrderId(int index) {
        return getLong(index, ORDER_ID);
    }

    private static long packOwner(LedgerRow row) {
        return packOwner(row.getTradingDay(), row.getStrategyId(), row.getSessionId());
    }

    /** Returns the part of an order's key other than its order ID. */
    public static long packOwner(int tradingDay, int strategyId, int sessionId) {
        return ((long) tradingDay << 32) | ((long) strategyId << 16) | sessionId;
    }

    public int getBucket(long owner, long orderId) {
        int runHash = Hashing.hash(Long.rotateLeft(owner, 32) + (orderId >>> ID_RUN_SHIFT));
        return (runHash + (int) orderId) & (buckets.length - 1);
    }

    private long getLong(int index, int fieldOffset) {
        return chunks[index >> chunkShift][getWordIndex(index, fieldOffset)];
    }

    private int getInt(int index, int fieldOffset) {
        return (int) (getLong(index, fieldOffset) >>> getShift(fieldOffset));
    }

    private void putLong(int index, int fieldOffset, long value) {
        chunks[index >> chunkShift][getWordIndex(index, fieldOffset)] = value;
    }

    private void putInt(int index, int fieldOffset, int value) {
        long changedBits = Integer.toUnsignedLong(getInt(index, fieldOffset) ^ value) << getShift(fieldOffset);
        putLong(index, fieldOffset, getLong(index, fieldOffset) ^ changedBits);
    }

    private int getWordIndex(int index, int fieldOffset) {
        return (index & chunkMask) * RECORD_WORD_COUNT + fieldOffset / Long.BYTES;
    }

    private static int getShift(int fieldOffset) {
        return fieldOffset % Long.BYTES * Byte.SIZE;
    }
}
