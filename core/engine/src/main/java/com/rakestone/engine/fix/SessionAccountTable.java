package com.rakestone.engine.fix;

import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.EvictingTable;
import com.rakestone.engine.table.RowLayout;
import com.rakestone.protocol.InboundMessage;

/**
 * The account of each strategy's orders on a sequenced session and trading day. It outlasts the event
 * history, for the executions that name no account. The pooled sessions of a venue share a row, because every strategy
 * uses each of them.
 */
final class SessionAccountTable extends EvictingTable {
    /** The full table takes about 0.5 MiB. */
    static final int MAX_ROW_COUNT = 1 << 14;

    private static final RowLayout LAYOUT = createKeyedLayout();
    private static final Column ACCOUNT_ID = LAYOUT.addRowNumber("account_id");
    private static final Column HAS_SEVERAL_ACCOUNTS = LAYOUT.addFlag("has_several_accounts");

    private static final long VENUE_FLAG = 1L << 62;

    private final GroupTable group;
    private final SessionTable sessions;

    SessionAccountTable(GroupTable group, SessionTable sessions) {
        super(LAYOUT, MAX_ROW_COUNT, group, GroupTable.LAST_EVICTED_SESSION_ACCOUNT);
        this.group = group;
        this.sessions = sessions;
    }

    void recordOrder(int sessionId, int strategyId, int accountId) {
        long key = sessions.isSet(sessionId, SessionTable.POOL_ID)
                ? computeVenueKey(sessionId, group.getTradingDay())
                : computeKey(sessionId, group.getTradingDay());
        int row = findRow(strategyId, key);
        if (row == NO_ROW) {
            set(putRow(strategyId, key), ACCOUNT_ID, accountId);
        } else if (get(row, ACCOUNT_ID) != accountId) {
            setFlag(row, HAS_SEVERAL_ACCOUNTS, true);
        }
    }

    /** Returns {@link InboundMessage#UNKNOWN_ID} unless all orders had one account. A restore may have lost some of them. */
    int findAccount(int sessionId, int strategyId, int tradingDay) {
        // The session may have joined or left its pool on that day, so both rows must agree.
        int ownRow = findRow(strategyId, computeKey(sessionId, tradingDay));
        int venueRow = findRow(strategyId, computeVenueKey(sessionId, tradingDay));
        int row = ownRow == NO_ROW && sessions.isSet(sessionId, SessionTable.POOL_ID) ? venueRow : ownRow;
        return row == NO_ROW
                        || isSet(ownRow, HAS_SEVERAL_ACCOUNTS)
                        || isSet(venueRow, HAS_SEVERAL_ACCOUNTS)
                        || (venueRow != NO_ROW && get(venueRow, ACCOUNT_ID) != get(row, ACCOUNT_ID))
                        || tradingDay <= group.getInt(GroupTable.LAST_RESTORED_DAY)
                ? InboundMessage.UNKNOWN_ID
                : getInt(row, ACCOUNT_ID);
    }

    private long computeVenueKey(int sessionId, int tradingDay) {
        return computeKey(sessions.getInt(sessionId, SessionTable.VENUE_ID), tradingDay) | VENUE_FLAG;
    }

    private static long computeKey(int id, int tradingDay) {
        return (long) tradingDay << Short.SIZE | id;
    }
}
