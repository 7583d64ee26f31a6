package com.rakestone.legacy.v4.engine.order;

import static com.rakestone.legacy.v4.engine.risk.Amounts.addSaturated;
import static com.rakestone.legacy.v4.engine.state.DoubtfulPositionTable.RESERVED_BUYS;
import static com.rakestone.legacy.v4.engine.state.DoubtfulPositionTable.RESERVED_SELLS;
import static com.rakestone.legacy.v4.engine.table.SlotTable.NO_ROW;

import com.rakestone.legacy.v4.engine.api.Alarm;
import com.rakestone.legacy.v4.engine.api.Attribution;
import com.rakestone.legacy.v4.engine.state.DoubtfulPositionTable;
import com.rakestone.legacy.v4.engine.state.HaltTable;
import com.rakestone.legacy.v4.engine.state.PositionTable;
import com.rakestone.legacy.v4.engine.state.State;
import com.rakestone.legacy.v4.protocol.sbe.HaltScope;

/**
 * A loaded position may or may not include an execution of an earlier day that is reported after the load. The
 * difference is reserved like a working order, so that every limit holds in both cases.
 */
public final class DoubtfulPositions {
    /** Leaves the working quantities far from the range of a long. */
    private static final long MAX_RESERVED_QUANTITY = Long.MAX_VALUE / 8;

    /** Leaves half of the rows to late executions, whose overflow halts an account. */
    private static final int MAX_ROW_COUNT_FOR_SET_POSITIONS = DoubtfulPositionTable.MAX_ROW_COUNT / 2;

    private final EngineServices services;
    private final State state;
    private final DoubtfulPositionTable rows;

    public DoubtfulPositions(EngineServices services) {
        this.services = services;
        state = services.state();
        rows = state.doubtfulPositions;
    }

    /**
     * Reserves an execution that a load may include. The caller changes the position by {@code change} minus
     * {@code revertedChange}, and then reviews it.
     *
     * @param revertedChange the sum of the late executions, this one included, if they now count as loaded; otherwise 0
     */
    public void reserveLateExecution(int position, long change, long revertedChange) {
        int accountId = state.positions.getInt(position, PositionTable.ACCOUNT_ID);
        int row = rows.findRow(accountId, position);
        long buys = Math.max(
                0, addSaturated(addSaturated(rows.get(row, RESERVED_BUYS), Math.max(0, -change)), revertedChange));
        long sells = Math.max(
                0, addSaturated(addSaturated(rows.get(row, RESERVED_SELLS), Math.max(0, change)), -revertedChange));
        if ((row == NO_ROW && rows.size() == DoubtfulPositionTable.MAX_ROW_COUNT)
                || Math.max(buys, sells) > MAX_RESERVED_QUANTITY) {
            haltAccount(accountId);
        } else {
            setReservation(rows.findOrInsertRow(accountId, position), buys, sells);
        }
        services.alarms()
                .raiseDoubtfulPosition(
                        accountId, state.positions.getInt(position, PositionTable.SYMBOL_ID), buys, sells);
    }

    /** As {@link #reserveLateExecution}, for what may be an ordinary fill. A full table then only raises an alarm. */
    public void reserveCurrentExecution(int position, long change) {
        if (rows.size() < MAX_ROW_COUNT_FOR_SET_POSITIONS
                || rows.findRow(state.positions.getInt(position, PositionTable.ACCOUNT_ID), position) != NO_ROW) {
            reserveLateExecution(position, change, 0);
        } else {
            services.alarms()
                    .raiseOnce(
                            Alarm.Kind.RECONCILIATION_NEEDED,
                            "more than " + MAX_ROW_COUNT_FOR_SET_POSITIONS
                                    + " positions are in doubt, so further ones are not reserved; compare the positions with the venues");
        }
    }

    /** Follows a load that has replaced the position. */
    public void releasePosition(int position) {
        int row = rows.findRow(state.positions.getInt(position, PositionTable.ACCOUNT_ID), position);
        if (row != NO_ROW) {
            releaseRow(row);
        }
    }

    /** With 'clear-breaks', the operator states that the positions are right. */
    public void releaseAllPositions() {
        for (int row : rows.streamRows().toArray()) {
            releaseRow(row);
        }
    }

    private void releaseRow(int row) {
        int position = rows.getInt(row, DoubtfulPositionTable.POSITION);
        setReservation(row, 0, 0);
        rows.deleteRow(row);
        services.exposure().reviewPosition(position);
        services.exposure().reviewAccount(state.positions.getInt(position, PositionTable.ACCOUNT_ID));
        services.allocations().reviewPosition(position);
    }

    private void setReservation(int row, long buys, long sells) {
        int position = rows.getInt(row, DoubtfulPositionTable.POSITION);
        state.positions.add(position, PositionTable.WORKING_BUYS, buys - rows.get(row, RESERVED_BUYS));
        state.positions.add(position, PositionTable.WORKING_SELLS, sells - rows.get(row, RESERVED_SELLS));
        rows.set(row, RESERVED_BUYS, buys);
        rows.set(row, RESERVED_SELLS, sells);
    }

    private void haltAccount(int accountId) {
        if (!state.halts.isHalted(HaltScope.ACCOUNT, accountId)) {
            int halt = state.halts.findOrInsertRow(HaltScope.ACCOUNT.value(), accountId);
            HaltTable.ATTRIBUTION.writeAttribution(
                    state.halts,
                    halt,
                    new Attribution(
                            services.context().index,
                            services.context().wallClockNs,
                            "gateway",
                            "a position is in doubt, and its quantity cannot be reserved",
                            ""));
        }
    }
}
