package com.rakestone.engine.admin;

import static com.rakestone.engine.risk.Amounts.addSaturated;

import com.rakestone.engine.api.EngineSummary;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.risk.OpenNotionals;
import com.rakestone.engine.state.AccountTable;
import com.rakestone.engine.state.PositionTable;
import com.rakestone.engine.state.StagingStatusTable;
import com.rakestone.engine.state.StagingTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.table.Column;
import com.rakestone.engine.table.SlotTable;
import com.rakestone.protocol.sbe.CommandEntryDecoder;
import com.rakestone.protocol.sbe.CommandType;
import com.rakestone.protocol.sbe.StagedCurrentPositionDecoder;
import com.rakestone.protocol.sbe.StagedCutoffDecoder;
import com.rakestone.protocol.sbe.StagedPositionDecoder;

/** Loads this group's part of the positions at the start or the end of a trading day. */
final class PositionCommands implements RowHandler {
    /** Far enough from the range of a long that replacing an opening position is exact. */
    private static final long MAX_OPENING_QUANTITY = Long.MAX_VALUE / 4;

    private static final Column STAGED_QUANTITY =
            StagingTable.getFieldColumn(StagedPositionDecoder.positionEncodingOffset());

    private final State state;

    private final StagingTable staging;
    private final OpenNotionals openNotionals;
    private final CutoffCommands cutoffs;
    private final StagedCurrentPositionDecoder currentDecoder = new StagedCurrentPositionDecoder();

    /** Also reads the first fields of a StagedCurrentPosition. */
    private final StagedPositionDecoder decoder = new StagedPositionDecoder();

    PositionCommands(EngineServices services) {
        state = services.state();

        openNotionals = services.exposure().getOpenNotionals();
        cutoffs = new CutoffCommands(services);
        staging = state.staging;
    }

    @Override
    public void validateRow(int row) {
        if (isCutoff(row - 1)) {
            throw new CommandRefusal("row " + row + " follows the cutoff");
        } else if (isCutoff(row)) {
            return;
        }
        staging.decodeRow(row, decoder);
        if (state.positions.findRow(requireAccountId(), requireSymbolId()) == SlotTable.NO_ROW) {
            staging.status.add(StagingStatusTable.NEW_POSITION_COUNT, 1);
        }
        Validation.requireRange("position", decoder.position(), -MAX_OPENING_QUANTITY, MAX_OPENING_QUANTITY);
    }

    @Override
    public void prepareRow(int row) {
        if (isCutoff(row)) {
            return;
        }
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
        int rowCount = countPositionRows();
        if (rowCount < staging.size()) {
            cutoffs.recordCutoff(rowCount, Math.max(0, state.group.getTradingDay() - (isClosingPosition ? 0 : 1)));
        }
        for (int row = 1; row <= rowCount; row++) {
            if (isKept(row)) {
                staging.set(
                        row,
                        STAGED_QUANTITY,
                        state.positions.get(staging.getInt(row, StagingTable.TARGET), loadedColumn));
            }
        }
        for (int row = 1; row <= rowCount; row++) {
            loadPosition(row, loadedColumn, 1);
        }
        for (int accountId = 0; accountId < state.accounts.size(); accountId++) {
            if (state.accounts.isSet(accountId, AccountTable.HAS_STAGED_CHANGE)) {
                state.scheduleReview(accountId, AccountTable.HAS_NEW_POSITIONS);
            }
        }
        return rowCount;
    }

    /** Adds the quantity of the one prepared row to its position. */
    long adjustPosition() {
        Validation.requireRange("rowCount", countPositionRows(), 1, 1);
        int position = staging.getInt(1, StagingTable.TARGET);
        addToPosition(position, staging.get(1, STAGED_QUANTITY));
        return 1;
    }

    /** Adds the quantity of each row to its position. */
    long addPositions() {
        int rowCount = countPositionRows();
        for (int row = 1; row <= rowCount; row++) {
            addToPosition(staging.getInt(row, StagingTable.TARGET), staging.get(row, STAGED_QUANTITY));
        }
        return rowCount;
    }

    /** Books a change from another group. That group has compared an execution with the position's cutoff. */
    void addToPosition(int position, long change) {
        changePosition(position, change);
        state.scheduleReview(
                state.positions.getInt(position, PositionTable.ACCOUNT_ID), AccountTable.HAS_NEW_POSITIONS);
    }

    private int countPositionRows() {
        return staging.size() - (isCutoff(staging.size()) ? 1 : 0);
    }

    private boolean isCutoff(int row) {
        return row > 0 && staging.getInt(row, StagingTable.ENTRY_TYPE) == StagedCutoffDecoder.TEMPLATE_ID;
    }

    /** Another group books the change of such a position, and this one records only its cutoff. */
    private boolean isKept(int row) {
        return staging.getInt(row, StagingTable.ENTRY_TYPE) == StagedCurrentPositionDecoder.TEMPLATE_ID
                && staging.decodeRow(row, currentDecoder).isKept() != 0;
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
