package com.rakestone.engine.state;

import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.sbe.HaltScope;
import java.util.Arrays;
import java.util.BitSet;
import org.agrona.BitUtil;

/**
 * Finds the open orders of an account, strategy, venue or symbol by scanning 8 bytes per order instead of its row. A
 * tag holds the low 16 bits of each of the four IDs, and is 0 for no open order. The index is derived from
 * the tables and is not in snapshots.
 */
public final class OrderScopeIndex {
    static final int BYTES_PER_ORDER = Long.BYTES;

    private static final int ID_BITS = 16;
    private static final int FIELD_COUNT = Long.SIZE / ID_BITS;
    private static final long ID_MASK = (1L << ID_BITS) - 1;

    private final State state;
    private long[] tagsByOrder;

    /** The number of tags with each value of each field, at the index that {@link #getCountIndex} gives. */
    private int[] tagCounts = {};

    /** A tag with no other bits has all its counts in {@link #tagCounts}. */
    private long countedBits;

    OrderScopeIndex(State state, int initialCapacity) {
        this.state = state;
        tagsByOrder = new long[initialCapacity + 1];
    }

    void addOrder(int order) {
        OrderTable orders = state.orders;
        long attributes = orders.getAttributes(order);
        long tag = createTag(
                orders.getInt(order, OrderTable.ACCOUNT_ID),
                orders.getInt(order, OrderTable.STRATEGY_ID),
                OrderTerms.getVenueId(attributes),
                OrderTerms.getSymbolId(attributes));
        if (order >= tagsByOrder.length || (tag & ~countedBits) != 0) {
            growArrays(order, tag);
        }
        tagsByOrder[order] = tag;
        countTag(tag, 1);
    }

    /** Reads the tag of an order, which loads its cache line. */
    public long touchOrder(int order) {
        return tagsByOrder[Math.min(order, tagsByOrder.length - 1)];
    }

    public void removeOrder(int order) {
        countTag(tagsByOrder[order], -1);
        tagsByOrder[order] = 0;
    }

    /** Takes constant time, unless there are more than 65,536 accounts or symbols. */
    public int countOpenOrders(HaltScope scope, int targetId) {
        if (scope == HaltScope.FIRM) {
            return state.group.getInt(GroupTable.OPEN_ORDER_COUNT);
        }
        if (!hasExactTags()) {
            return findOpenOrders(scope, targetId).cardinality();
        }
        int index = getCountIndex(toTag(scope, targetId), Long.numberOfTrailingZeros(toTag(scope, 1)) / ID_BITS);
        return index < tagCounts.length ? tagCounts[index] : 0;
    }

    /** Returns the rows that match. */
    public BitSet findOpenOrders(HaltScope scope, int targetId) {
        long[] words = new long[state.orders.getRowLimit() / Long.SIZE + 1];
        for (int word = 0; word < words.length; word++) {
            words[word] = matchOrders(scope, targetId, word * Long.SIZE);
        }
        return BitSet.valueOf(words);
    }

    /** Fills {@code rows} with the lowest matching rows from {@code firstRow} on, and returns their number. */
    public int findOpenOrders(HaltScope scope, int targetId, int firstRow, int[] rows) {
        int count = 0;
        for (int row = firstRow; row < state.orders.getRowLimit() && count < rows.length; row += Long.SIZE) {
            for (long bits = matchOrders(scope, targetId, row); bits != 0 && count < rows.length; bits &= bits - 1) {
                rows[count++] = row + Long.numberOfTrailingZeros(bits);
            }
        }
        return count;
    }

    /** As {@link #findOpenOrders(HaltScope, int, int, int[])}, for the orders in any of {@code symbolIds}. */
    public int findOpenOrders(BitSet symbolIds, int firstRow, int[] rows) {
        long[] tagBits = new long[(1 << ID_BITS) / Long.SIZE];
        boolean mayMatch = false;
        for (int symbolId = symbolIds.nextSetBit(0); symbolId >= 0; symbolId = symbolIds.nextSetBit(symbolId + 1)) {
            int countIndex = getCountIndex(toTag(HaltScope.SYMBOL, symbolId), FIELD_COUNT - 1);
            mayMatch |= countIndex < tagCounts.length && tagCounts[countIndex] > 0;
            tagBits[(int) (symbolId & ID_MASK) / Long.SIZE] |= 1L << symbolId;
        }
        int endRow = mayMatch ? Math.min(tagsByOrder.length, state.orders.getRowLimit()) : 0;
        int count = 0;
        for (int row = firstRow; row < endRow && count < rows.length; row += Long.SIZE) {
            for (long bits = matchSymbolTags(tagBits, row, endRow);
                    bits != 0 && count < rows.length;
                    bits &= bits - 1) {
                int order = row + Long.numberOfTrailingZeros(bits);
                if (tagsByOrder[order] != 0 && (hasExactTags() || symbolIds.get(state.getSymbolId(order)))) {
                    rows[count++] = order;
                }
            }
        }
        return count;
    }

    /** As {@link #matchOrders}. A row without an open order has the tag of symbol 0. */
    private long matchSymbolTags(long[] tagBits, int firstRow, int endRow) {
        long matches = 0;
        for (int order = firstRow; order < Math.min(endRow, firstRow + Long.SIZE); order++) {
            int symbolTag = (int) (tagsByOrder[order] >>> (Long.SIZE - ID_BITS));
            matches |= ((tagBits[symbolTag / Long.SIZE] >>> symbolTag) & 1) << (order - firstRow);
        }
        return matches;
    }

    public boolean isInScope(int order, HaltScope scope, int targetId) {
        return getTargetId(order, scope) == targetId;
    }

    /** Returns a bit for each of 64 rows. The JIT compiles a method with such a short loop early in its first scan. */
    public long matchOrders(HaltScope scope, int targetId, int firstRow) {
        long mask = toTag(scope, ID_MASK);
        long expectedTag = toTag(scope, targetId);
        boolean isExact = hasExactTags();
        long matches = 0;
        for (int order = firstRow; order < Math.min(tagsByOrder.length, firstRow + Long.SIZE); order++) {
            long tag = tagsByOrder[order];
            if (tag != 0 && (tag & mask) == expectedTag && (isExact || isInScope(order, scope, targetId))) {
                matches |= 1L << (order - firstRow);
            }
        }
        return matches;
    }

    private void growArrays(int order, long tag) {
        if (order >= tagsByOrder.length) {
            tagsByOrder = Arrays.copyOf(tagsByOrder, order + order / 2 + 1);
        }
        countedBits |= tag;
        for (int field = 0; field < FIELD_COUNT; field++) {
            if (getCountIndex(countedBits, field) >= tagCounts.length) {
                tagCounts = Arrays.copyOf(
                        tagCounts, BitUtil.findNextPositivePowerOfTwo(getCountIndex(countedBits, field) + 1));
            }
        }
    }

    private void countTag(long tag, int increment) {
        int[] counts = tagCounts;
        counts[getCountIndex(tag, 0)] += increment;
        counts[getCountIndex(tag, 1)] += increment;
        counts[getCountIndex(tag, 2)] += increment;
        counts[getCountIndex(tag, 3)] += increment;
    }

    private static int getCountIndex(long tag, int field) {
        return (int) ((tag >>> (field * ID_BITS)) & ID_MASK) * FIELD_COUNT + field;
    }

    /** Strategy and venue IDs always fit. */
    private boolean hasExactTags() {
        return Math.max(state.accounts.size(), state.symbols.size()) <= ID_MASK + 1;
    }

    void clear() {
        Arrays.fill(tagsByOrder, 0);
        Arrays.fill(tagCounts, 0);
    }

    private int getTargetId(int order, HaltScope scope) {
        return switch (scope) {
            case ACCOUNT -> state.orders.getInt(order, OrderTable.ACCOUNT_ID);
            case STRATEGY -> state.orders.getInt(order, OrderTable.STRATEGY_ID);
            case VENUE -> state.getVenueId(order);
            case SYMBOL -> state.getSymbolId(order);
            default -> 0;
        };
    }

    private static long toTag(HaltScope scope, long id) {
        return switch (scope) {
            case ACCOUNT -> createTag(id, 0, 0, 0);
            case STRATEGY -> createTag(0, id, 0, 0);
            case VENUE -> createTag(0, 0, id, 0);
            case SYMBOL -> createTag(0, 0, 0, id);
            default -> 0;
        };
    }

    private static long createTag(long accountId, long strategyId, long venueId, long symbolId) {
        return (accountId & ID_MASK)
                | (strategyId & ID_MASK) << ID_BITS
                | (venueId & ID_MASK) << (2 * ID_BITS)
                | symbolId << (3 * ID_BITS);
    }
}
