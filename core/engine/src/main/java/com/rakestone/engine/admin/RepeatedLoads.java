package com.rakestone.engine.admin;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.state.Alarms;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.PositionTable;
import com.rakestone.engine.state.RecoveredFillTable;
import com.rakestone.engine.state.StagingTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.table.Column;
import java.util.BitSet;

/** A repeated position load can erase the recovered executions that followed the lost one, whose time is unknown. */
final class RepeatedLoads {
    private RepeatedLoads() {}

    /** Precedes the load. It skips the accounts without a route, whose loads are the steps of a move. */
    static void reportReplacedExecutions(
            State state, Alarms alarms, int rowCount, Column stagedColumn, Column loadedColumn) {
        if (!state.group.isSet(GroupTable.IS_RESTORE_UNCONFIRMED)) {
            return;
        }
        PositionTable positions = state.positions;
        BitSet changedPositions = new BitSet();
        for (int row = 1; row <= rowCount; row++) {
            int position = state.staging.getInt(row, StagingTable.TARGET);
            changedPositions.set(
                    position, state.staging.get(row, stagedColumn) != positions.get(position, loadedColumn));
        }
        BitSet routedAccountIds = state.routes.findRoutedAccountIds();
        RecoveredFillTable fills = state.recoveredFills;
        fills.streamRows()
                .filter(row -> routedAccountIds.get(fills.getAccountId(row))
                        && changedPositions.get(positions.findRow(fills.getAccountId(row), fills.getSymbolId(row))))
                .forEach(row -> {
                    fills.setFlag(row, RecoveredFillTable.IS_POSITION_REPLACED, true);
                    alarms.raiseAlarm(
                            Alarm.Kind.RECONCILIATION_NEEDED,
                            "a load has changed the position of account "
                                    + state.accounts.getName(fills.getAccountId(row)) + " in "
                                    + state.symbols.getName(fills.getSymbolId(row))
                                    + ", and may have erased recovered executions; compare it with the venues");
                });
    }
}
