package com.rakestone.engine.state;

import static com.rakestone.engine.state.OrderExtensionTable.OLDER_PENDING_ALIASES;
import static com.rakestone.engine.state.OrderExtensionTable.PENDING_ALIASES;
import static com.rakestone.engine.state.OrderExtensionTable.PENDING_REPLACE_COUNT;
import static com.rakestone.engine.state.ReplaceChainTable.NEXT_ALIAS;
import static com.rakestone.engine.state.ReplaceChainTable.PRICE;
import static com.rakestone.engine.state.ReplaceChainTable.QUANTITY;
import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.table.Column;
import java.util.List;
import java.util.function.IntConsumer;
import org.agrona.collections.IntArrayList;

/**
 * Each order's FIFO queue of unanswered replaces, with its highest quantity and price in amortized constant time. The
 * queue is two stacks: new aliases are pushed on one, which is reversed into the other when that is empty. In a long
 * queue, each alias also refers to the maxima of itself and the aliases below it. A short queue is only scanned.
 */
public final class PendingAliases {
    private static final int MAX_SCANNED_COUNT = 8;

    /** {@code NO_ROW} in an alias that was pushed while its queue was short. */
    private static final Column MAX_QUANTITY_ALIAS = ReplaceChainTable.FIRST_LINK;

    private static final Column MAX_PRICE_ALIAS = ReplaceChainTable.SECOND_LINK;

    private final ReplaceChainTable replaceChains;
    private final OrderExtensionTable extensions;
    private final IntArrayList visitedAliases = new IntArrayList();

    PendingAliases(ReplaceChainTable replaceChains, OrderExtensionTable extensions) {
        this.replaceChains = replaceChains;
        this.extensions = extensions;
    }

    public void addAlias(int alias) {
        int order = replaceChains.getInt(alias, ReplaceChainTable.ORDER);

        extensions.add(order, PENDING_REPLACE_COUNT, 1);
        pushAlias(order, PENDING_ALIASES, alias);
    }

    /** Takes linear time unless {@code alias} is the oldest of its order. */
    public void removeAlias(int alias) {
        int order = replaceChains.getInt(alias, ReplaceChainTable.ORDER);
        if (isQueueLong(order) && !extensions.isSet(order, OLDER_PENDING_ALIASES)) {
            reverseStack(order);
        }
        if (!tryUnlinkAlias(order, OLDER_PENDING_ALIASES, alias)) {
            tryUnlinkAlias(order, PENDING_ALIASES, alias);
        }
        extensions.add(order, PENDING_REPLACE_COUNT, -1);
    }

    /** Returns 0 if no replace is pending. */
    public long getMaxQuantity(int order) {
        return getMaxValue(order, QUANTITY, MAX_QUANTITY_ALIAS);
    }

    /** Returns 0 if no replace is pending. */
    public long getMaxPrice(int order) {
        return getMaxValue(order, PRICE, MAX_PRICE_ALIAS);
    }

    /** Returns {@code NO_ROW} if no replace is pending. */
    public int findNewestAlias(int order) {
        int newest = extensions.getInt(order, PENDING_ALIASES);
        if (newest == NO_ROW) {
            // Older aliases remain only if the newest one was answered out of order.
            newest = extensions.getInt(order, OLDER_PENDING_ALIASES);
            while (replaceChains.isSet(newest, NEXT_ALIAS)) {
                newest = replaceChains.getInt(newest, NEXT_ALIAS);
            }
        }
        return newest;
    }

    public void forEachAlias(int order, IntConsumer visitor) {
        for (Column stack : List.of(OLDER_PENDING_ALIASES, PENDING_ALIASES)) {
            for (int alias = extensions.getInt(order, stack);
                    alias != NO_ROW;
                    alias = replaceChains.getInt(alias, NEXT_ALIAS)) {
                visitor.accept(alias);
            }
        }
    }

    /** Visits every pending replace of the order. */
    long findMinPrice(int order) {
        return Math.min(
                findMinPriceBelow(extensions.getInt(order, PENDING_ALIASES)),
                findMinPriceBelow(extensions.getInt(order, OLDER_PENDING_ALIASES)));
    }

    private long findMinPriceBelow(int top) {
        long price = Long.MAX_VALUE;
        for (int alias = top; alias != NO_ROW; alias = replaceChains.getInt(alias, NEXT_ALIAS)) {
            price = Math.min(price, replaceChains.get(alias, PRICE));
        }
        return price;
    }

    private boolean isQueueLong(int order) {
        return extensions.get(order, PENDING_REPLACE_COUNT) > MAX_SCANNED_COUNT;
    }

    private long getMaxValue(int order, Column value, Column maxAlias) {
        int newer = findMaxAlias(extensions.getInt(order, PENDING_ALIASES), value, maxAlias);
        int older = findMaxAlias(extensions.getInt(order, OLDER_PENDING_ALIASES), value, maxAlias);
        return replaceChains.get(selectLarger(newer, older, value), value);
    }

    private int findMaxAlias(int top, Column value, Column maxAlias) {
        int result = NO_ROW;
        for (int alias = top; alias != NO_ROW; alias = replaceChains.getInt(alias, NEXT_ALIAS)) {
            if (replaceChains.isSet(alias, maxAlias)) {
                return selectLarger(result, replaceChains.getInt(alias, maxAlias), value);
            }
            result = selectLarger(result, alias, value);
        }
        return result;
    }

    /** {@code NO_ROW} has the value 0, which would exceed a negative price. */
    private int selectLarger(int left, int right, Column value) {
        if (left == NO_ROW || right == NO_ROW) {
            return left == NO_ROW ? right : left;
        }
        return replaceChains.get(left, value) >= replaceChains.get(right, value) ? left : right;
    }

    private void pushAlias(int order, Column stack, int alias) {
        int top = extensions.getInt(order, stack);
        int maxQuantityAlias = NO_ROW;
        int maxPriceAlias = NO_ROW;
        if (isQueueLong(order)) {
            maxQuantityAlias = selectLarger(alias, findMaxAlias(top, QUANTITY, MAX_QUANTITY_ALIAS), QUANTITY);
            maxPriceAlias = selectLarger(alias, findMaxAlias(top, PRICE, MAX_PRICE_ALIAS), PRICE);
        }
        replaceChains.setLinks(alias, top, maxQuantityAlias, maxPriceAlias);
        extensions.set(order, stack, alias);
    }

    /** The newest alias stays where {@link #findNewestAlias} looks first. */
    private void reverseStack(int order) {
        int newest = extensions.getInt(order, PENDING_ALIASES);
        int alias = replaceChains.getInt(newest, NEXT_ALIAS);
        while (alias != NO_ROW) {
            int next = replaceChains.getInt(alias, NEXT_ALIAS);
            pushAlias(order, OLDER_PENDING_ALIASES, alias);
            alias = next;
        }
        extensions.set(order, PENDING_ALIASES, NO_ROW);
        pushAlias(order, PENDING_ALIASES, newest);
    }

    /** The aliases above {@code alias} are pushed again, because their maxima may refer to it. */
    private boolean tryUnlinkAlias(int order, Column stack, int alias) {
        visitedAliases.clear();
        for (int above = extensions.getInt(order, stack);
                above != alias;
                above = replaceChains.getInt(above, NEXT_ALIAS)) {
            if (above == NO_ROW) {
                return false;
            }
            visitedAliases.pushInt(above);
        }
        extensions.set(order, stack, replaceChains.get(alias, NEXT_ALIAS));
        while (!visitedAliases.isEmpty()) {
            pushAlias(order, stack, visitedAliases.popInt());
        }
        return true;
    }
}
