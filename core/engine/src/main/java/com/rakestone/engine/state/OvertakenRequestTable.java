package com.rakestone.engine.state;

import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.EvictingTable;
import com.rakestone.engine.table.RowLayout;

/**
 * The latest requests that were overtaken during the lookup of their ID, keyed by (strategy ID, client order ID). Nearly
 * all are retries, which never reach the state machine. See journal/bugs/cancel-all-waits-for-lookup.md.
 */
public final class OvertakenRequestTable extends EvictingTable {
    public static final int MAX_ROW_COUNT = 1 << 16;

    private static final RowLayout LAYOUT = createKeyedLayout();
    private static final Column TRADING_DAY = LAYOUT.addBits("trading_day", Integer.SIZE);

    /** Only the logon that sent a replace can name it before its answer. A later one sends it again first. */
    private static final Column LOGON_NUMBER = LAYOUT.addBits("logon_number", Short.SIZE);

    /** 0 unless the request is a replace without an answer. */
    private static final Column TARGET_ID = LAYOUT.addLong("target_id");

    private final GroupTable group;
    private final StrategyTable strategies;

    OvertakenRequestTable(GroupTable group, StrategyTable strategies) {
        super(LAYOUT, MAX_ROW_COUNT, group, GroupTable.LAST_EVICTED_OVERTAKEN_REQUEST);
        this.group = group;
        this.strategies = strategies;
    }

    public void addRequest(int strategyId, long clientOrderId, long targetId) {
        long resolvedId = resolveTarget(strategyId, targetId);
        int row = findRow(strategyId, clientOrderId);
        row = row == NO_ROW ? putRow(strategyId, clientOrderId) : row;
        set(row, TRADING_DAY, group.getTradingDay());
        set(row, LOGON_NUMBER, strategies.get(strategyId, StrategyTable.LOGON_NUMBER));
        set(row, TARGET_ID, resolvedId);
    }

    /** The row of {@code clientOrderId} must exist. */
    public void clearTarget(int strategyId, long clientOrderId) {
        set(findRow(strategyId, clientOrderId), TARGET_ID, 0);
    }

    public boolean containsId(int strategyId, long clientOrderId) {
        return findCurrentRow(strategyId, clientOrderId) != NO_ROW;
    }

    /** Returns {@code targetId}, or the target of the current logon's unanswered replace with that ID. */
    public long resolveTarget(int strategyId, long targetId) {
        int row = findCurrentRow(strategyId, targetId);
        return isSet(row, TARGET_ID) && strategies.isCurrentLogon(strategyId, getInt(row, LOGON_NUMBER))
                ? get(row, TARGET_ID)
                : targetId;
    }

    private int findCurrentRow(int strategyId, long clientOrderId) {
        int row = size() == 0 ? NO_ROW : findRow(strategyId, clientOrderId);
        return getInt(row, TRADING_DAY) == group.getTradingDay() ? row : NO_ROW;
    }
}
