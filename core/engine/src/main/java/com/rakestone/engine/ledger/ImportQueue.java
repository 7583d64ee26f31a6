package com.rakestone.engine.ledger;

import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.api.ExecutionLookup;
import com.rakestone.engine.api.ImportOutcome;
import com.rakestone.engine.api.LookupQueue;
import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.state.EntryContext;
import com.rakestone.engine.state.StagingTable;
import com.rakestone.engine.state.State;
import com.rakestone.protocol.OrderKeys;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.StagedExecutionDecoder;
import com.rakestone.protocol.sbe.StagedOrderDecoder;
import java.util.List;
import java.util.stream.IntStream;

/** Holds the rows of one import command until the primary has looked each up in the event history. */
public final class ImportQueue implements LookupQueue {
    private final State state;
    private final EntryContext context;
    private final ImportStatusTable status;
    private final ImportRowTable rows;

    public ImportQueue(EngineServices services, LedgerTables tables) {
        state = services.state();
        context = services.context();
        status = tables.importStatus;
        rows = tables.importRows;
    }

    /** Queues the staged rows, which must be valid. A retry, and a command during another import, changes nothing. */
    public ResultData.ImportProgress startImport(long commandId, boolean isDryRun) {
        if (status.isSet(ImportStatusTable.COMMAND_INDEX) && status.get(ImportStatusTable.COMMAND_ID) == commandId) {
            return describeProgress();
        }
        if (!isEmpty()) {
            return new ResultData.ImportProgress(0, List.of());
        }
        status.set(ImportStatusTable.COMMAND_ID, commandId);
        status.set(ImportStatusTable.COMMAND_INDEX, context.index);
        status.setFlag(ImportStatusTable.IS_DRY_RUN, isDryRun);
        rows.truncateRows();
        StagedExecutionDecoder staged = new StagedExecutionDecoder();
        for (int row = 1; row <= state.staging.size(); row++) {
            if (state.staging.get(row, StagingTable.ENTRY_TYPE) == StagedOrderDecoder.TEMPLATE_ID) {
                rows.setStatedOrder(rows.size(), state.staging.decodeRow(row, new StagedOrderDecoder()), state);
            } else {
                rows.appendPendingRow(state.staging.decodeRow(row, staged), context.index);
            }
        }
        return describeProgress();
    }

    public ResultData.ImportProgress describeProgress() {
        return new ResultData.ImportProgress(
                status.get(ImportStatusTable.COMMAND_INDEX),
                IntStream.rangeClosed(1, rows.size())
                        .mapToObj(this::describeRow)
                        .toList());
    }

    @Override
    public boolean isEmpty() {
        return !status.isSet(ImportStatusTable.PENDING_COUNT);
    }

    @Override
    public List<ExecutionLookup> listLookups() {
        return IntStream.rangeClosed(1, rows.size())
                .filter(rows::isPending)
                .mapToObj(row -> Lookups.createRestorableLookup(
                        state,
                        rows.getLookupNumber(row),
                        0,
                        rows.getInt(row, ImportRowTable.STATED_VENUE_ID),
                        rows.createMessage(row)))
                .toList();
    }

    @Override
    public boolean isPending(long number) {
        return rows.findPendingRow(number) != NO_ROW;
    }

    private ImportOutcome describeRow(int row) {
        long orderKey = rows.get(row, ImportRowTable.ORDER_KEY);
        if (orderKey == OrderKeys.NONE) {
            return new ImportOutcome(rows.getStatus(row), 0, 0, "", "", false, false, 0, false, false, false, false);
        }
        return new ImportOutcome(
                rows.getStatus(row),
                rows.get(row, ImportRowTable.ORDER_ID),
                rows.getInt(row, ImportRowTable.VENUE_ID),
                state.accounts.getName(OrderKeys.getAccountId(orderKey)),
                state.symbols.getName(OrderKeys.getSymbolId(orderKey)),
                OrderKeys.getSide(orderKey) == Side.BUY,
                rows.isSet(row, ImportRowTable.IS_WORKING),
                rows.get(row, ImportRowTable.UNFILLED_QUANTITY),
                rows.isSet(row, ImportRowTable.MAY_HAVE_ROUNDED_ID),
                rows.isSet(row, ImportRowTable.IS_LOST_ORDER),
                rows.isSet(row, ImportRowTable.IS_RECOVERED),
                rows.isSet(row, ImportRowTable.HAS_FILL_IN_BACKUP));
    }
}
