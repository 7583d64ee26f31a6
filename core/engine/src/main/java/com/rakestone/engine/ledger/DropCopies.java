package com.rakestone.engine.ledger;

import static com.rakestone.engine.ledger.CopiedExecutionTable.DUE_TIME_NS;
import static com.rakestone.engine.ledger.CopiedExecutionTable.IMPORT_ROW;
import static com.rakestone.engine.ledger.CopiedExecutionTable.MAX_ROW_COUNT;
import static com.rakestone.engine.ledger.CopiedExecutionTable.SESSION_ID;
import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.ImportOutcome.Status;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.VenueReport;
import com.rakestone.protocol.sbe.InboundType;
import java.util.Comparator;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Books the fills and busts of a venue's drop copy that no order session has reported. A copy waits until the cache of
 * executions has it, or else goes through an import, which books it at most once. See journal/venue-drop-copy.md.
 */
public final class DropCopies {
    /** An import costs a lookup and a row that stays for two days, so the order session gets this time to be first. */
    private static final long DELAY_NS = TimeUnit.SECONDS.toNanos(2);

    private static final int BACKLOG_ROW_COUNT = MAX_ROW_COUNT * 3 / 4;

    /** Bounds the search for a trade's latest version, because reused IDs can make the links a cycle. */
    private static final int MAX_CORRECTION_COUNT = 64;

    private final InboundMessage message = new InboundMessage();
    private final VenueReport report = new VenueReport();
    private final EngineServices services;
    private final State state;
    private final LedgerTables tables;
    private final CopiedExecutionTable copies;
    private final RecentExecutionTable executions;
    private final ImportStatusTable status;

    public DropCopies(EngineServices services, LedgerTables tables) {
        this.services = services;
        this.tables = tables;
        state = services.state();
        copies = tables.copiedExecutions;
        executions = tables.recentExecutions;
        status = tables.importStatus;
    }

    /** Returns whether the drop-copy sessions must stay disconnected, until imports have made room. */
    public boolean hasBacklog() {
        return copies.size() > BACKLOG_ROW_COUNT;
    }

    /** Returns false if the session's next execution must stay unconsumed. */
    public boolean tryMakeRoom(int sessionId) {
        if (copies.size() < MAX_ROW_COUNT) {
            return true;
        }
        deleteReportedCopies(sessionId);
        return !hasBacklog();
    }

    /** The amounts of {@code execution} must be in the scale of its symbol. Without room, it only raises an alarm. */
    public void addExecution(int sessionId, InboundMessage execution) {
        int row = copies.insertExecution(sessionId, status.add(ImportStatusTable.COPY_COUNT, 1), execution);
        copies.set(row, DUE_TIME_NS, services.context().journalTimeNs + DELAY_NS);
        if (copies.size() > MAX_ROW_COUNT) {
            refuseCopy(row, "over " + MAX_ROW_COUNT + " copies are waiting");
        }
    }

    /** Applies the timer of a drop-copy session, connected or not. */
    public void applyTimer(int sessionId) {
        if (copies.size() == 0) {
            return;
        }
        deleteReportedCopies(sessionId);
        if (!status.isSet(ImportStatusTable.PENDING_COUNT)) {
            completeBatch();
            startBatch(sessionId);
        }
    }

    private void deleteReportedCopies(int sessionId) {
        int[] orderSessionIds = listVenueSessions(sessionId);
        streamRows(sessionId).forEach(row -> {
            copies.loadMessage(row, message);
            int execution = findLatestVersion(orderSessionIds);
            if (execution != NO_ROW && isReported(execution)) {
                recordCommonId(sessionId);
                copies.deleteRow(row);
            }
        });
    }

    /** Returns the cached execution that {@link #message} names. A bust then has the ID of that trade's latest version. */
    private int findLatestVersion(int[] sessionIds) {
        report.tradingDay = message.tradingDay;
        report.strategyId = message.strategyId;
        report.sideCode = message.side.value();
        report.executionId = message.executionId;
        report.quantity = message.quantity;
        report.price = message.price;
        for (int sessionId : sessionIds) {
            report.sessionId = sessionId;
            int row = executions.findExecution(report, 0);
            if (executions.isOfStrategy(row, message.strategyId)
                    && executions.get(row, RecentExecutionTable.CLIENT_ORDER_ID) == message.clientOrderId) {
                return message.type == InboundType.BUSTED ? followCorrections(row) : row;
            }
        }
        return NO_ROW;
    }

    private int followCorrections(int firstRow) {
        int row = firstRow;
        for (int count = 0;
                count < MAX_CORRECTION_COUNT && executions.isSet(row, RecentExecutionTable.CORRECTION_ID);
                count++) {
            message.executionId = executions.get(row, RecentExecutionTable.CORRECTION_ID);
            report.executionId = message.executionId;
            row = executions.findExecution(report, 0);
        }
        return row;
    }

    private boolean isReported(int execution) {
        return !executions.isSet(execution, RecentExecutionTable.AWAITS_FILL)
                && (message.type == InboundType.BUSTED
                        ? executions.isSet(execution, RecentExecutionTable.IS_BUSTED)
                        : executions.hasTerms(execution, report));
    }

    /**
     * A drop copy with ExecIDs of its own would double every fill. So until one of its IDs has matched, a batch only
     * compares. It does the same for a correction, which an import cannot book.
     */
    private void startBatch(int sessionId) {
        int[] dueRows = streamRows(sessionId)
                .filter(row -> copies.get(row, DUE_TIME_NS) <= services.context().journalTimeNs)
                .boxed()
                .sorted(Comparator.comparingLong(row -> copies.get(row, CopiedExecutionTable.ARRIVAL_NUMBER)))
                .limit(Command.ImportExecutions.MAX_ROW_COUNT)
                .mapToInt(Integer::intValue)
                .toArray();
        if (dueRows.length == 0) {
            return;
        }
        int[] orderSessionIds = listVenueSessions(sessionId);
        boolean hasCommonIds = tables.matchedDropCopies.findRow(sessionId, 0) != NO_ROW;
        int[] correctionRows = IntStream.of(dueRows).filter(this::isCorrection).toArray();
        boolean hasOnlyCorrections = hasCommonIds && correctionRows.length > 0;
        status.set(ImportStatusTable.COMMAND_ID, 0);
        status.set(ImportStatusTable.COMMAND_INDEX, services.context().index);
        status.set(ImportStatusTable.COPY_BATCH_INDEX, services.context().index);
        status.setFlag(ImportStatusTable.IS_DRY_RUN, !hasCommonIds || hasOnlyCorrections);
        tables.importRows.truncateRows();
        for (int row : hasOnlyCorrections ? correctionRows : dueRows) {
            copies.loadMessage(row, message);
            findLatestVersion(orderSessionIds);
            message.venueExecutionId = copies.getVenueExecutionId(row);
            copies.set(row, IMPORT_ROW, tables.importRows.appendCopiedRow(message, services.context().index));
        }
    }

    /** An operator's import may have replaced the batch, whose rows are then due again. */
    private void completeBatch() {
        boolean hasOutcomes =
                status.get(ImportStatusTable.COPY_BATCH_INDEX) == status.get(ImportStatusTable.COMMAND_INDEX);
        int[] rows =
                copies.streamRows().filter(row -> copies.isSet(row, IMPORT_ROW)).toArray();
        for (int row : rows) {
            if (hasOutcomes && showsCommonId(row)) {
                recordCommonId(copies.getInt(row, SESSION_ID));
            }
        }
        for (int row : rows) {
            Status outcome = hasOutcomes ? getOutcome(row) : Status.PENDING;
            copies.set(row, IMPORT_ROW, NO_ROW);
            applyOutcome(row, outcome);
        }
    }

    /** A bust has no terms, so it is new only if its fill is booked. */
    private boolean showsCommonId(int row) {
        copies.loadMessage(row, message);
        return getOutcome(row) == Status.KNOWN || (getOutcome(row) == Status.NEW && message.type == InboundType.BUSTED);
    }

    private void applyOutcome(int row, Status outcome) {
        switch (outcome) {
            case PENDING -> {}
            // The drop copy may also have the orders of other groups.
            case KNOWN, BOOKED, UNKNOWN_ORDER -> copies.deleteRow(row);
            case ORDER_WORKING -> copies.set(row, DUE_TIME_NS, services.context().journalTimeNs + DELAY_NS);
            case NEW -> {
                if (isCorrection(row)) {
                    refuseCopy(row, "only an order session or a statement can book a correction");
                } else if (tables.matchedDropCopies.findRow(copies.getInt(row, SESSION_ID), 0) == NO_ROW) {
                    refuseCopy(row, "no ExecID of the drop copy has matched one of an order session yet");
                }
            }
            case UNKNOWN_FILL -> refuseCopy(row, "no booked fill has that ID");
            default -> refuseCopy(row, "its import has the status " + outcome);
        }
    }

    private void refuseCopy(int row, String cause) {
        copies.loadMessage(row, message);
        services.alarms()
                .raiseReconciliationNeeded(
                        copies.getInt(row, SESSION_ID),
                        "the drop copy's " + message.type + " with executionId " + message.executionId + " of order "
                                + message.clientOrderId + " of strategy " + message.strategyId + " is not booked: "
                                + cause);
        copies.deleteRow(row);
    }

    private Status getOutcome(int row) {
        return tables.importRows.getStatus(copies.getInt(row, IMPORT_ROW));
    }

    private boolean isCorrection(int row) {
        copies.loadMessage(row, message);
        return message.type == InboundType.CORRECTED;
    }

    private void recordCommonId(int sessionId) {
        tables.matchedDropCopies.findOrInsertRow(sessionId, 0);
    }

    private IntStream streamRows(int sessionId) {
        return copies.streamRows().filter(row -> copies.get(row, SESSION_ID) == sessionId);
    }

    private int[] listVenueSessions(int sessionId) {
        long venueId = state.sessions.get(sessionId, SessionTable.VENUE_ID);
        return state.sessions
                .streamIds()
                .filter(id -> state.sessions.get(id, SessionTable.VENUE_ID) == venueId)
                .toArray();
    }
}
