package com.rakestone.engine.fix;

import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.EvictingTable;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.protocol.InboundMessage;

/**
 * The account of each strategy's orders on a sequenced session and trading day. It outlasts the event
 * history, for the executions that name no account.
 */
final class SessionAccountTable extends EvictingTable {
    /** The full table takes about 0.5 MiB. */
    static final int MAX_ROW_COUNT = 1 << 14;

    private static final RowLayout LAYOUT = createKeyedLayout();
    private static final Column ACCOUNT_ID = LAYOUT.addRowNumber("account_id");
    private static final Column HAS_SEVERAL_ACCOUNTS = LAYOUT.addFlag("has_several_accounts");

    private final GroupTable group;

    SessionAccountTable(GroupTable group) {
        super(LAYOUT, MAX_ROW_COUNT, group, GroupTable.LAST_EVICTED_SESSION_ACCOUNT);
        this.group = group;
    }

    void recordOrder(int sessionId, int strategyId, int accountId) {
        long key = computeKey(sessionId, group.getTradingDay());
        int row = findRow(strategyId, key);
        if (row == NO_ROW) {
            set(putRow(strategyId, key), ACCOUNT_ID, accountId);
        } else if (get(row, ACCOUNT_ID) != accountId) {
            setFlag(row, HAS_SEVERAL_ACCOUNTS, true);
        }
    }

    /** Returns {@link InboundMessage#UNKNOWN_ID} unless all orders had one account. A restore may have lost some of them. */
    int findAccount(int sessionId, int strategyId, int tradingDay) {
        int row = findRow(strategyId, computeKey(sessionId, tradingDay));
        return row == NO_ROW
                        || isSet(row, HAS_SEVERAL_ACCOUNTS)
                        || tradingDay <= group.getInt(GroupTable.LAST_RESTORED_DAY)
                ? InboundMessage.UNKNOWN_ID
                : getInt(row, ACCOUNT_ID);
    }

    private static long computeKey(int sessionId, int tradingDay) {
        return (long) tradingDay << Short.SIZE | sessionId;
    }
}
