package com.rakestone.engine.admin;

import static com.rakestone.engine.risk.Amounts.addSaturated;

import com.rakestone.engine.api.EngineSummary;
import com.rakestone.engine.order.DoubtfulPositions;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.risk.OpenNotionals;
import com.rakestone.engine.state.AccountTable;
import com.rakestone.engine.state.Alarms;
import com.rakestone.engine.state.EntryContext;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.LoadChangeTable;
import com.rakestone.engine.state.PositionTable;
import com.rakestone.engine.state.StagingStatusTable;
import com.rakestone.engine.state.StagingTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.SlotTable;
import com.rakestone.protocol.sbe.CommandEntryDecoder;
import com.rakestone.protocol.sbe.CommandType;
import com.rakestone.protocol.sbe.StagedPositionDecoder;
import java.util.BitSet;

/** Loads this group's part of the positions at the start or the end of a trading day. */
final class PositionCommands implements RowHandler {
    /** Far enough from the range of a long that replacing an opening position is exact. */
    private static final long MAX_OPENING_QUANTITY = Long.MAX_VALUE / 4;

    private static final Column STAGED_QUANTITY =
            StagingTable.getFieldColumn(StagedPositionDecoder.positionEncodingOffset());

    private final State state;
    private final EntryContext context;
    private final StagingTable staging;
    private final OpenNotionals openNotionals;
    private final Alarms alarms;
    private final DoubtfulPositions doubtfulPositions;
    private final SetPositions setPositions;

    /** Also reads the first fields of a StagedCurrentPosition. */
    private final StagedPositionDecoder decoder = new StagedPositionDecoder();

    PositionCommands(EngineServices services) {
        state = services.state();
        context = services.context();
        alarms = services.alarms();
        openNotionals = services.exposure().getOpenNotionals();
        doubtfulPositions = new DoubtfulPositions(services);
        setPositions = new SetPositions(services);
        staging = state.staging;
    }

    @Override
    public void validateRow(int row) {
        staging.decodeRow(row, decoder);
        if (state.positions.findRow(requireAccountId(), requireSymbolId()) == SlotTable.NO_ROW) {
            staging.status.add(StagingStatusTable.NEW_POSITION_COUNT, 1);
        }
        Validation.requireRange("position", decoder.position(), -MAX_OPENING_QUANTITY, MAX_OPENING_QUANTITY);
        if (setPositions.isCurrentPosition(row)) {
            Validation.requireRange(
                    "filledQuantity", setPositions.getFilledQuantity(row), -Long.MAX_VALUE, Long.MAX_VALUE);
        }
    }

    @Override
    public void prepareRow(int row) {
        staging.decodeRow(row, decoder);
        int accountId = requireAccountId();
        staging.set(row, StagingTable.TARGET, Validation.requirePosition(state, accountId, requireSymbolId()));
        state.accounts.setFlag(accountId, AccountTable.HAS_STAGED_CHANGE, true);
        // This changes nothing, but has the JIT compile the method before the last step calls it for every row.
        loadPosition(row, PositionTable.OPENING_QUANTITY, 0);
    }

    /** Returns the number of prepared rows. */
    long loadPositions(CommandEntryDecoder entry) {
        boolean isClosingPosition = entry.type() == CommandType.LOAD_CLOSING_POSITIONS;
        requireDay(entry.targetId(), isClosingPosition ? EngineSummary.DayState.CLOSED : EngineSummary.DayState.OPEN);
        Column loadedColumn = isClosingPosition ? PositionTable.NET_QUANTITY : PositionTable.OPENING_QUANTITY;
        int rowCount = staging.size();
        for (int row = 1; row <= rowCount; row++) {
            if (setPositions.isKept(row)) {
                staging.set(
                        row,
                        STAGED_QUANTITY,
                        state.positions.get(staging.getInt(row, StagingTable.TARGET), loadedColumn));
            }
        }
        RepeatedLoads.reportReplacedExecutions(state, alarms, STAGED_QUANTITY, loadedColumn);
        recordLoad(loadedColumn, isClosingPosition, !entry.targetName().isEmpty());
        for (int row = 1; row <= rowCount; row++) {
            loadPosition(row, loadedColumn, 1);
        }
        for (int row = 1; row <= rowCount && state.doubtfulPositions.size() > 0; row++) {
            if (!setPositions.isKept(row)) {
                doubtfulPositions.releasePosition(staging.getInt(row, StagingTable.TARGET));
            }
        }
        setPositions.markPositions();
        for (int accountId = 0; accountId < state.accounts.size(); accountId++) {
            if (state.accounts.isSet(accountId, AccountTable.HAS_STAGED_CHANGE)) {
                state.scheduleReview(accountId, AccountTable.HAS_NEW_POSITIONS);
            }
        }
        return rowCount;
    }

    /** Adds the quantity of the one prepared row to its position. */
    long adjustPosition() {
        Validation.requireRange("rowCount", staging.size(), 1, 1);
        int position = staging.getInt(1, StagingTable.TARGET);
        bookMovedExecution(position, staging.get(1, STAGED_QUANTITY));
        return 1;
    }

    /** Adds the quantity of each row to its position. */
    long addPositions() {
        for (int row = 1; row <= staging.size(); row++) {
            int position = staging.getInt(row, StagingTable.TARGET);
            changePosition(position, staging.get(row, STAGED_QUANTITY));
            state.scheduleReview(
                    state.positions.getInt(position, PositionTable.ACCOUNT_ID), AccountTable.HAS_NEW_POSITIONS);
        }
        return staging.size();
    }

    /** Such an execution precedes the account's move, and so every load of its position in this group. */
    void bookMovedExecution(int position, long change) {
        int accountId = state.positions.getInt(position, PositionTable.ACCOUNT_ID);
        int symbolId = state.positions.getInt(position, PositionTable.SYMBOL_ID);
        long includedQuantity = state.loadChanges.addLateExecution(accountId, symbolId, 0, change);
        if (state.group.isSet(GroupTable.LAST_LOADED_DAY)) {
            doubtfulPositions.reserveLateExecution(position, change, includedQuantity);
        }
        changePosition(position, change - includedQuantity);
        state.scheduleReview(accountId, AccountTable.HAS_NEW_POSITIONS);
    }

    /**
     * The load of an account without a route is a step of its move. It counts only in an added group, which has missed
     * the loads that the copied position may have had.
     *
     * @param isFirmWide whether the operator's command sent this load to every group, even one without a row
     */
    private void recordLoad(Column loadedColumn, boolean isClosingPosition, boolean isFirmWide) {
        int currentDay = state.group.getTradingDay();
        int lastIncludedDay = Math.max(1, currentDay - (isClosingPosition ? 0 : 1));
        int lastTradedDay = isClosingPosition ? currentDay : state.group.getInt(GroupTable.PREVIOUS_TRADING_DAY);
        BitSet routedAccountIds = state.routes.findRoutedAccountIds();
        boolean mayIncludeExecutions = isFirmWide || currentDay == 0;
        int changeCount = 0;
        for (int row = 1; row <= staging.size() && changeCount < LoadChangeTable.MAX_ROW_COUNT; row++) {
            int position = staging.getInt(row, StagingTable.TARGET);
            int accountId = state.positions.getInt(position, PositionTable.ACCOUNT_ID);
            long change = addSaturated(staging.get(row, STAGED_QUANTITY), -state.positions.get(position, loadedColumn));
            mayIncludeExecutions |= routedAccountIds.get(accountId);
            if (change != 0 && routedAccountIds.get(accountId)) {
                int symbolId = state.positions.getInt(position, PositionTable.SYMBOL_ID);
                state.loadChanges.recordChange(accountId, symbolId, lastTradedDay, lastIncludedDay, change);
                changeCount++;
            }
        }
        if (isFirmWide && state.group.isSet(GroupTable.IS_RESTORING)) {
            state.group.set(GroupTable.RESTORE_LOAD_INDEX, context.index);
        }
        if (mayIncludeExecutions) {
            int earlierDay = state.group.getInt(GroupTable.LAST_LOADED_DAY);
            state.group.set(GroupTable.LAST_LOADED_DAY, Math.max(earlierDay, lastIncludedDay));
        }
    }

    private void requireDay(int tradingDay, EngineSummary.DayState expectedState) {
        int currentDay = state.group.getTradingDay();
        int expectedDay = tradingDay == 0 ? currentDay : tradingDay;
        if (expectedDay != currentDay || state.getDayState() != expectedState) {
            throw new CommandRefusal("the positions need trading day " + expectedDay + " to be " + expectedState
                    + ", but trading day " + currentDay + " is " + state.getDayState());
        }
    }

    /** Books, times {@code factor}, which is 0 or 1, the change that gives {@code loadedColumn} the row's quantity. */
    private void loadPosition(int row, Column loadedColumn, long factor) {
        PositionTable positions = state.positions;
        int position = staging.getInt(row, StagingTable.TARGET);
        long quantity = staging.get(row, STAGED_QUANTITY);
        changePosition(position, factor * addSaturated(quantity, -positions.get(position, loadedColumn)));
    }

    private void changePosition(int position, long change) {
        PositionTable positions = state.positions;
        positions.add(position, PositionTable.OPENING_QUANTITY, change);
        positions.set(
                position,
                PositionTable.NET_QUANTITY,
                addSaturated(positions.get(position, PositionTable.NET_QUANTITY), change));
        openNotionals.updatePosition(positions.getInt(position, PositionTable.ACCOUNT_ID), position);
    }

    private int requireAccountId() {
        int id = state.accounts.findId(decoder.buffer(), StagedPositionDecoder.accountEncodingOffset());
        return id >= 0 ? id : Validation.requireKnownName("account", state.accounts, decoder.account());
    }

    private int requireSymbolId() {
        int id = state.symbols.findId(decoder.buffer(), StagedPositionDecoder.symbolEncodingOffset());
        return id >= 0 ? id : Validation.requireKnownName("symbol", state.symbols, decoder.symbol());
    }
}
