package com.rakestone.legacy.v4.engine.state;

import static com.rakestone.legacy.v4.engine.state.StrategyTable.EVICTABLE_ALIAS_COUNT;
import static com.rakestone.legacy.v4.engine.state.StrategyTable.NEWEST_EVICTABLE_ALIAS;
import static com.rakestone.legacy.v4.engine.state.StrategyTable.OLDEST_EVICTABLE_ALIAS;
import static com.rakestone.legacy.v4.engine.table.SlotTable.NO_ROW;

import com.rakestone.legacy.v4.engine.table.Column;

/** Each strategy's doubly linked queue of the aliases that may be evicted, least recently used first. */
final class EvictableAliases {
    private static final Column OLDER_ALIAS = ReplaceChainTable.FIRST_LINK;
    private static final Column NEWER_ALIAS = ReplaceChainTable.SECOND_LINK;

    private final ReplaceChainTable replaceChains;
    private final StrategyTable strategies;
    private final GroupTable group;

    EvictableAliases(ReplaceChainTable replaceChains, StrategyTable strategies, GroupTable group) {
        this.replaceChains = replaceChains;
        this.strategies = strategies;
        this.group = group;
    }

    void appendAlias(int alias) {
        int strategyId = replaceChains.getInt(alias, ReplaceChainTable.STRATEGY_ID);
        linkAliases(strategyId, strategies.getInt(strategyId, NEWEST_EVICTABLE_ALIAS), alias);
        linkAliases(strategyId, alias, NO_ROW);
        addToCounts(strategyId, 1);
    }

    void removeAlias(int alias) {
        int strategyId = replaceChains.getInt(alias, ReplaceChainTable.STRATEGY_ID);
        linkAliases(strategyId, replaceChains.getInt(alias, OLDER_ALIAS), replaceChains.getInt(alias, NEWER_ALIAS));
        addToCounts(strategyId, -1);
    }

    /** Returns the lowest ID among the strategies with the longest queue. */
    int findLargestHolder() {
        int holderId = 0;
        for (int strategyId = 1; strategyId < strategies.getRowLimit(); strategyId++) {
            if (strategies.get(strategyId, EVICTABLE_ALIAS_COUNT) > strategies.get(holderId, EVICTABLE_ALIAS_COUNT)) {
                holderId = strategyId;
            }
        }
        return holderId;
    }

    private void linkAliases(int strategyId, int older, int newer) {
        if (older == NO_ROW) {
            strategies.set(strategyId, OLDEST_EVICTABLE_ALIAS, newer);
        } else {
            replaceChains.set(older, NEWER_ALIAS, newer);
        }
        if (newer == NO_ROW) {
            strategies.set(strategyId, NEWEST_EVICTABLE_ALIAS, older);
        } else {
            replaceChains.set(newer, OLDER_ALIAS, older);
        }
    }

    private void addToCounts(int strategyId, int increment) {
        strategies.add(strategyId, EVICTABLE_ALIAS_COUNT, increment);
        group.add(GroupTable.EVICTABLE_ALIAS_COUNT, increment);
    }
}
