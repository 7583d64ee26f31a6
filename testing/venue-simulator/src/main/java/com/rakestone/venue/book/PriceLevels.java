package com.rakestone.venue.book;

import static com.rakestone.venue.book.OrderTable.NO_ORDER;

import java.util.Arrays;

/**
 * The price levels of both sides of every symbol. A level is a linked list of orders in arrival order.
 *
 * <p>One array holds one side, so a lookup follows a single reference. Element 0 is the used length. Each level then
 * takes two elements, best price first: its rank (the price, negated for buys) and its first and last orders.
 */
final class PriceLevels {
    private static final int FIRST_LEVEL = 1;
    private static final int LEVEL_LENGTH = 2;
    private static final int INITIAL_SIDE_LENGTH = FIRST_LEVEL + 8 * LEVEL_LENGTH;

    private final OrderTable orders;
    private long[][] sides = new long[0][];

    PriceLevels(OrderTable orders) {
        this.orders = orders;
    }

    int findBestOrder(int symbolId, boolean isBuy, long worstPrice) {
        int sideIndex = getSideIndex(symbolId, isBuy);
        if (sideIndex >= sides.length || sides[sideIndex] == null) {
            return NO_ORDER;
        }
        long[] levels = sides[sideIndex];
        boolean hasMatch = levels[0] > FIRST_LEVEL && levels[FIRST_LEVEL] <= getRank(isBuy, worstPrice);
        return hasMatch ? getFirstOrder(levels, FIRST_LEVEL) : NO_ORDER;
    }

    boolean hasQuantity(int symbolId, boolean isBuy, long worstPrice, long quantity) {
        if (findBestOrder(symbolId, isBuy, worstPrice) == NO_ORDER) {
            return false;
        }
        long[] levels = sides[getSideIndex(symbolId, isBuy)];
        long missingQuantity = quantity;
        for (int level = FIRST_LEVEL;
                level < levels[0] && levels[level] <= getRank(isBuy, worstPrice);
                level += LEVEL_LENGTH) {
            for (int order = getFirstOrder(levels, level); order != NO_ORDER; order = orders.getNextInLevel(order)) {
                missingQuantity -= orders.getOpenQuantity(order);
                if (missingQuantity <= 0) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Loads both sides of a symbol into the cache. The result is arbitrary. */
    long prefetchLevels(int symbolId) {
        long sum = 0;
        for (int sideIndex = 2 * symbolId; sideIndex < Math.min(2 * symbolId + 2, sides.length); sideIndex++) {
            long[] levels = sides[sideIndex];
            sum += levels == null ? 0 : levels[0] + levels[INITIAL_SIDE_LENGTH / 2];
        }
        return sum;
    }

    /** Adds the order after every other order at its price. */
    void appendOrder(int order) {
        long[] levels = ensureFreeLevel(getSideIndex(orders.getSymbolId(order), orders.isBuy(order)));
        long rank = getRank(order);
        int level = findLevel(levels, rank);
        if (level == levels[0] || levels[level] != rank) {
            System.arraycopy(levels, level, levels, level + LEVEL_LENGTH, (int) levels[0] - level);
            levels[0] += LEVEL_LENGTH;
            levels[level] = rank;
            setEnds(levels, level, order, NO_ORDER);
        }
        orders.linkOrders(getLastOrder(levels, level), order);
        orders.linkOrders(order, NO_ORDER);
        setEnds(levels, level, getFirstOrder(levels, level), order);
    }

    void removeOrder(int order) {
        int previous = orders.getPreviousInLevel(order);
        int next = orders.getNextInLevel(order);
        orders.linkOrders(previous, next);
        if (previous != NO_ORDER && next != NO_ORDER) {
            return;
        }
        long[] levels = sides[getSideIndex(orders.getSymbolId(order), orders.isBuy(order))];
        int level = findLevel(levels, getRank(order));
        if (previous != NO_ORDER) {
            setEnds(levels, level, getFirstOrder(levels, level), previous);
        } else if (next != NO_ORDER) {
            setEnds(levels, level, next, getLastOrder(levels, level));
        } else {
            levels[0] -= LEVEL_LENGTH;
            System.arraycopy(levels, level + LEVEL_LENGTH, levels, level, (int) levels[0] - level);
        }
    }

    private long[] ensureFreeLevel(int sideIndex) {
        if (sideIndex >= sides.length) {
            sides = Arrays.copyOf(sides, 2 * sideIndex + 2);
        }
        if (sides[sideIndex] == null) {
            sides[sideIndex] = new long[INITIAL_SIDE_LENGTH];
            sides[sideIndex][0] = FIRST_LEVEL;
        } else if (sides[sideIndex][0] + LEVEL_LENGTH > sides[sideIndex].length) {
            sides[sideIndex] = Arrays.copyOf(sides[sideIndex], 2 * sides[sideIndex].length);
        }
        return sides[sideIndex];
    }

    private long getRank(int order) {
        return getRank(orders.isBuy(order), orders.getPrice(order));
    }

    private static long getRank(boolean isBuy, long price) {
        return isBuy ? -price : price;
    }

    /** Returns the offset of the first level whose rank is at least {@code rank}, or the used length. */
    private static int findLevel(long[] levels, long rank) {
        int low = 0;
        int high = (int) levels[0] / LEVEL_LENGTH;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (levels[FIRST_LEVEL + middle * LEVEL_LENGTH] < rank) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return FIRST_LEVEL + low * LEVEL_LENGTH;
    }

    private static int getSideIndex(int symbolId, boolean isBuy) {
        return 2 * symbolId + (isBuy ? 0 : 1);
    }

    private static int getFirstOrder(long[] levels, int level) {
        return (int) (levels[level + 1] >> 32);
    }

    private static int getLastOrder(long[] levels, int level) {
        return (int) levels[level + 1];
    }

    private static void setEnds(long[] levels, int level, int firstOrder, int lastOrder) {
        levels[level + 1] = ((long) firstOrder << 32) | Integer.toUnsignedLong(lastOrder);
    }
}
