package com.rakestone.engine.state;

import static com.rakestone.engine.state.GroupTable.ORPHANED_ALIASES;
import static com.rakestone.engine.state.OrderExtensionTable.SETTLED_ALIASES;
import static com.rakestone.engine.state.ReplaceChainTable.IS_EVICTABLE;
import static com.rakestone.engine.state.ReplaceChainTable.NEXT_ALIAS;
import static com.rakestone.engine.state.ReplaceChainTable.ORDER;
import static com.rakestone.engine.state.ReplaceChainTable.PREVIOUS_ALIAS;
import static com.rakestone.engine.table.SlotTable.NO_ROW;

/**
 * Adds and deletes the rows of the {@link ReplaceChainTable}. A pending alias and an order's current ID are pinned. Every
 * other settled alias is evictable: when the table is full, the strategy that has the most loses its least recently
 * used ones. See journal/replace-chains.md.
 */
public final class ReplaceChainIndex {
    /** The table keeps this many evictable aliases beyond its capacity, so that a denied ID is always a valid target. */
    static final int MIN_EVICTABLE_COUNT = 16_384;

    /** Amortizes the search for the largest holder. */
    private static final int MAX_EVICTIONS_PER_SEARCH = 256;

    private static final int MAX_DELETIONS_PER_ORDER = 16;
    private static final int MAX_DELETIONS_PER_STEP = 2048;

    public final PendingAliases pending;

    private final ReplaceChainTable replaceChains;
    private final OrderTable orders;
    private final StrategyTable strategies;
    private final GroupTable group;
    private final EvictableAliases evictable;

    ReplaceChainIndex(ReplaceChainTable replaceChains, OrderTable orders, StrategyTable strategies, GroupTable group) {
        this.replaceChains = replaceChains;
        this.orders = orders;
        this.strategies = strategies;
        this.group = group;
        pending = new PendingAliases(replaceChains, orders.extensions);
        evictable = new EvictableAliases(replaceChains, strategies, group);
    }

    public long getPinnedCount() {
        return replaceChains.size() - group.get(GroupTable.EVICTABLE_ALIAS_COUNT);
    }

    public long getPinnedCount(int strategyId) {
        return strategies.get(strategyId, StrategyTable.ALIAS_COUNT)
                - strategies.get(strategyId, StrategyTable.EVICTABLE_ALIAS_COUNT);
    }

    /** Returns the order that has a replace with this ID, or {@code NO_ROW}. The alias counts as used. */
    public int resolveAlias(int strategyId, long clientOrderId) {
        int alias = replaceChains.findRow(strategyId, clientOrderId);
        if (!replaceChains.isSet(alias, IS_EVICTABLE)) {
            return replaceChains.getInt(alias, ORDER);
        }
        evictable.removeAlias(alias);
        evictable.appendAlias(alias);
        return orders.findRow(strategyId, replaceChains.get(alias, ReplaceChainTable.ORDER_ID));
    }

    /** As {@link #resolveAlias}, but changes nothing. */
    public int findOrder(int strategyId, long clientOrderId) {
        int alias = replaceChains.findRow(strategyId, clientOrderId);
        return replaceChains.isSet(alias, IS_EVICTABLE)
                ? orders.findRow(strategyId, replaceChains.get(alias, ReplaceChainTable.ORDER_ID))
                : replaceChains.getInt(alias, ORDER);
    }

    /** Returns whether an ID that has no alias may still belong to an open order. */
    public boolean mayBeEvicted(int strategyId, long clientOrderId) {
        return clientOrderId > 0
                && clientOrderId >= strategies.get(strategyId, StrategyTable.LOWEST_EVICTED_ID)
                && clientOrderId <= strategies.get(strategyId, StrategyTable.HIGHEST_EVICTED_ID);
    }

    public int addPendingAlias(int order, long clientOrderId, long quantity, long price) {
        int alias = insertAlias(order, clientOrderId, quantity, price);
        pending.addAlias(alias);
        return alias;
    }

    public void addDeniedAlias(int order, long clientOrderId) {
        linkSettledAlias(order, insertAlias(order, clientOrderId, 0, 0));
    }

    /** The alias of a confirmed replace must already be its order's current ID. */
    public void settleAlias(int alias) {
        pending.removeAlias(alias);
        linkSettledAlias(replaceChains.getInt(alias, ORDER), alias);
    }

    /** The order must have no pending alias, and its row must be deleted next. A long chain leaves orphans. */
    public void deleteChain(int order) {
        int alias = orders.extensions.getInt(order, SETTLED_ALIASES);
        for (int count = 0; alias != NO_ROW; count++) {
            if (count == MAX_DELETIONS_PER_ORDER) {
                pushOrphans(alias);
                return;
            }
            int next = replaceChains.getInt(alias, NEXT_ALIAS);
            deleteAlias(alias);
            alias = next;
        }
    }

    public boolean hasOrphans() {
        return group.isSet(ORPHANED_ALIASES);
    }

    /** Takes one bounded step. */
    public void deleteOrphans() {
        for (int count = 0; count < MAX_DELETIONS_PER_STEP && hasOrphans(); count++) {
            deleteOrphan();
        }
    }

    private int insertAlias(int order, long clientOrderId, long quantity, long price) {
        if (hasOrphans()) {
            deleteOrphan();
        } else if (replaceChains.size() >= group.get(GroupTable.MAX_REPLACE_ALIASES)
                && group.get(GroupTable.EVICTABLE_ALIAS_COUNT) >= MIN_EVICTABLE_COUNT) {
            evictAliases(evictable.findLargestHolder());
        }
        int strategyId = orders.getInt(order, OrderTable.STRATEGY_ID);
        int alias = replaceChains.insertAlias(strategyId, clientOrderId, order, quantity, price);
        countAliases(strategyId, 1);
        return alias;
    }

    /** The current ID is first in the list, so that it is found when the next replace is confirmed. */
    private void linkSettledAlias(int order, int alias) {
        int first = orders.extensions.getInt(order, SETTLED_ALIASES);
        boolean isCurrent = replaceChains.get(alias, ReplaceChainTable.CLIENT_ORDER_ID) == orders.getCurrentId(order);
        linkAliases(order, alias, isCurrent ? first : replaceChains.getInt(first, NEXT_ALIAS));
        linkAliases(order, isCurrent ? NO_ROW : first, alias);
        int unpinned = isCurrent ? first : alias;
        if (unpinned != NO_ROW && !replaceChains.isSet(unpinned, IS_EVICTABLE)) {
            replaceChains.setFlag(unpinned, IS_EVICTABLE, true);
            replaceChains.set(unpinned, ReplaceChainTable.ORDER_ID, orders.get(order, OrderTable.ORDER_ID));
            evictable.appendAlias(unpinned);
        }
    }

    private void linkAliases(int order, int previous, int next) {
        if (previous == NO_ROW) {
            orders.extensions.set(order, SETTLED_ALIASES, next);
        } else {
            replaceChains.set(previous, NEXT_ALIAS, next);
        }
        if (next != NO_ROW) {
            replaceChains.set(next, PREVIOUS_ALIAS, previous);
        }
    }

    /** There must be no orphan, so that each alias is in the list of its order. */
    private void evictAliases(int strategyId) {
        long evictionCount = Math.min(
                MAX_EVICTIONS_PER_SEARCH, (strategies.get(strategyId, StrategyTable.EVICTABLE_ALIAS_COUNT) + 1) / 2);
        for (int count = 0; count < evictionCount; count++) {
            int alias = strategies.getInt(strategyId, StrategyTable.OLDEST_EVICTABLE_ALIAS);
            recordEviction(strategyId, replaceChains.get(alias, ReplaceChainTable.CLIENT_ORDER_ID));
            linkAliases(
                    replaceChains.getInt(alias, ORDER),
                    replaceChains.getInt(alias, PREVIOUS_ALIAS),
                    replaceChains.getInt(alias, NEXT_ALIAS));
            deleteAlias(alias);
        }
    }

    private void recordEviction(int strategyId, long clientOrderId) {
        long lowestId = strategies.get(strategyId, StrategyTable.LOWEST_EVICTED_ID);
        if (lowestId == 0 || clientOrderId < lowestId) {
            strategies.set(strategyId, StrategyTable.LOWEST_EVICTED_ID, clientOrderId);
        }
        if (clientOrderId > strategies.get(strategyId, StrategyTable.HIGHEST_EVICTED_ID)) {
            strategies.set(strategyId, StrategyTable.HIGHEST_EVICTED_ID, clientOrderId);
        }
    }

    /** The orphans are a stack of lists. PREVIOUS_ALIAS of a list's first alias is the list below it. */
    private void pushOrphans(int firstAlias) {
        replaceChains.set(firstAlias, PREVIOUS_ALIAS, group.get(ORPHANED_ALIASES));
        group.set(ORPHANED_ALIASES, firstAlias);
    }

    private void deleteOrphan() {
        int alias = group.getInt(ORPHANED_ALIASES);
        group.set(ORPHANED_ALIASES, replaceChains.get(alias, PREVIOUS_ALIAS));
        if (replaceChains.isSet(alias, NEXT_ALIAS)) {
            pushOrphans(replaceChains.getInt(alias, NEXT_ALIAS));
        }
        deleteAlias(alias);
    }

    private void deleteAlias(int alias) {
        if (replaceChains.isSet(alias, IS_EVICTABLE)) {
            evictable.removeAlias(alias);
        }
        countAliases(replaceChains.getInt(alias, ReplaceChainTable.STRATEGY_ID), -1);
        replaceChains.deleteAlias(alias);
    }

    private void countAliases(int strategyId, int increment) {
        strategies.add(strategyId, StrategyTable.ALIAS_COUNT, increment);
    }
}
