package com.rakestone.legacy.v4.engine.admin;

import static com.rakestone.legacy.v4.engine.state.StagingStatusTable.IS_REFUSED;
import static com.rakestone.legacy.v4.engine.state.StagingStatusTable.PREPARED_ROW_COUNT;

import com.rakestone.legacy.v4.engine.order.EngineServices;
import com.rakestone.legacy.v4.engine.state.AccountTable;
import com.rakestone.legacy.v4.engine.state.EntryContext;
import com.rakestone.legacy.v4.engine.state.GroupTable;
import com.rakestone.legacy.v4.engine.state.PositionCapacity;
import com.rakestone.legacy.v4.engine.state.StagingStatusTable;
import com.rakestone.legacy.v4.engine.state.StagingTable;
import com.rakestone.legacy.v4.engine.state.State;
import com.rakestone.legacy.v4.engine.table.Column;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Spreads the work of a file over its journal entries: each row is validated when it arrives, and prepared by a later
 * entry if all are valid. The command's own entry then only writes the values. See journal/bulk-commands.md.
 */
public final class Staging {
    private final State state;
    private final StagingTable rows;
    private final StagingStatusTable status;
    private final EntryContext context;
    private final Int2ObjectHashMap<RowHandler> handlersByEntryType = new Int2ObjectHashMap<>();

    Staging(EngineServices services, Map<Integer, RowHandler> handlersByEntryType) {
        state = services.state();
        rows = state.staging;
        status = rows.status;
        context = services.context();
        this.handlersByEntryType.putAll(handlersByEntryType);
    }

    public void beginCommand(long commandId) {
        discardRows();
        rows.beginCommand(commandId, context.index);
        for (int accountId = 0; accountId < state.accounts.size(); accountId++) {
            state.accounts.set(accountId, AccountTable.STAGED_LIMITS_ROW, 0);
            state.accounts.setFlag(accountId, AccountTable.HAS_STAGED_CHANGE, false);
        }
    }

    public void discardRows() {
        rows.beginCommand(0, 0);
        state.changedRows.truncateRows();
        state.limits.getInactiveOverrides().truncateRows();
    }

    /** Drops a row that is out of order or one too many; its command then fails for its row count. */
    public void stageFrame(DirectBuffer buffer, int frameOffset) {
        if (!status.isSet(StagingStatusTable.BEGIN_INDEX)
                || status.isSet(PREPARED_ROW_COUNT)
                || rows.size() == StagingTable.MAX_ROW_COUNT) {
            return;
        }
        int row = rows.appendFrame(buffer, frameOffset);
        if (!status.isSet(IS_REFUSED)) {
            try {
                validateRow(row);
            } catch (CommandRefusal refusal) {
                status.setRefusal(refusal.getDetail());
            }
        }
    }

    public void prepareRows(int maxRowCount) {
        RowHandler handler = findHandler(1);
        if (handler == null || status.isSet(IS_REFUSED)) {
            return;
        }
        int firstRow = status.getInt(PREPARED_ROW_COUNT) + 1;
        int lastRow = Math.min(rows.size(), firstRow + maxRowCount - 1);
        try {
            if (firstRow == 1) {
                requireCapacities();
            }
            for (int row = firstRow; row <= lastRow; row++) {
                handler.prepareRow(row);
            }
        } catch (CommandRefusal refusal) {
            status.setRefusal(refusal.getDetail());
        }
        status.set(PREPARED_ROW_COUNT, lastRow);
    }

    /** Returns {@code handler} if the staged rows are valid rows of its type that fit the capacities. */
    <H extends RowHandler> H requireValidRows(long commandId, H handler) {
        requireRowsOf(commandId, handler);
        requireCapacities();
        return handler;
    }

    /** As {@link #requireValidRows}, and prepares the rows that no entry has prepared. */
    <H extends RowHandler> H requirePreparedRows(long commandId, H handler) {
        requireRowsOf(commandId, handler);
        prepareRows(rows.size());
        requireNoRefusal();
        return handler;
    }

    boolean hasStaleRows() {
        return rows.hasStaleRows() || state.limits.getInactiveOverrides().hasStaleRows();
    }

    void eraseStaleRows(int maxRowCount) {
        rows.eraseStaleRows(maxRowCount);
        state.limits.getInactiveOverrides().eraseStaleRows(maxRowCount);
    }

    private void requireRowsOf(long commandId, RowHandler handler) {
        // A command without rows has no entry that begins its staging, and may arrive between the rows of another.
        if (!rows.isStaging(commandId)) {
            beginCommand(commandId);
        }
        requireNoRefusal();
        if (rows.size() > 0 && findHandler(1) != handler) {
            throw createTypeRefusal(1);
        }
    }

    private void requireNoRefusal() {
        if (status.isSet(IS_REFUSED)) {
            throw new CommandRefusal(status.getRefusal());
        }
    }

    private void validateRow(int row) {
        RowHandler handler = findHandler(row);
        if (handler != findHandler(1)) {
            throw createTypeRefusal(row);
        }
        if (handler != null) {
            handler.validateRow(row);
        }
    }

    private void requireCapacities() {
        requireCapacity(
                "maxAccounts", state.accounts.size(), StagingStatusTable.NEW_ACCOUNT_COUNT, GroupTable.MAX_ACCOUNTS);
        requireCapacity(
                "maxSymbols", state.symbols.size(), StagingStatusTable.NEW_SYMBOL_COUNT, GroupTable.MAX_SYMBOLS);
        requireCapacity(
                "maxPositions",
                state.positions.size(),
                StagingStatusTable.NEW_POSITION_COUNT,
                GroupTable.MAX_POSITIONS);
        if (status.isSet(StagingStatusTable.NEW_POSITION_COUNT)) {
            Validation.requireCapacity(
                    "maxPositions, divided by the groups that share an account,",
                    state.positions.size() + status.get(StagingStatusTable.NEW_POSITION_COUNT),
                    PositionCapacity.findLowestCapacity(state));
        }
    }

    private void requireCapacity(String capacityName, int currentCount, Column addedCount, Column capacity) {
        if (status.isSet(addedCount)) {
            Validation.requireCapacity(capacityName, currentCount + status.get(addedCount), state.group.get(capacity));
        }
    }

    /** Returns null for a row that is absent or part of a topology. */
    private @Nullable RowHandler findHandler(int row) {
        return row > rows.size() ? null : handlersByEntryType.get(rows.getInt(row, StagingTable.ENTRY_TYPE));
    }

    private CommandRefusal createTypeRefusal(int row) {
        return new CommandRefusal(
                "row " + row + " has the unexpected entry type " + rows.get(row, StagingTable.ENTRY_TYPE));
    }
}
