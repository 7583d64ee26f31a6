package com.rakestone.engine.ledger;

import static com.rakestone.engine.table.SlotTable.NO_ROW;

import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.order.EventPublisher;
import com.rakestone.engine.order.PositionCutoffs;
import com.rakestone.engine.state.EntryContext;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.RestoreStatus;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.venue.ReportEntries;
import com.rakestone.protocol.VenueReport;
import com.rakestone.protocol.sbe.EventType;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * The booking that sessions and imports share. Each source has ruled out its own repetitions. An import has also looked up
 * what the sessions have booked, so only a session's report can repeat the other source's booking.
 */
public final class ExecutionLedger {
    public final LedgerTables tables;
    private final State state;
    private final EntryContext context;
    private final EventPublisher events;
    private final ReportEntries reports;
    private final ImportedExecutionTable imported;
    private final PositionCutoffs cutoffs;

    public ExecutionLedger(EngineServices services, LedgerTables tables, ReportEntries reports) {
        this.tables = tables;
        this.reports = reports;
        state = services.state();
        context = services.context();
        events = services.events();
        imported = tables.importedExecutions;
        cutoffs = new PositionCutoffs(services);
    }

    /**
     * Books a fill or a bust, unless an import has. A bust can change what its order has left at the venue, which only the
     * session states, so it counts toward that order when the session reports it.
     *
     * @param orderId the order's first ID, or 0 if the order is unknown
     */
    void bookExecution(VenueReport report, long orderId) {
        int row = findImportedRow(report, orderId);
        boolean isFill = report.getType() == EventType.FILLED;
        boolean isFirstReportOfBust = !isFill
                && !report.isImported
                && row != NO_ROW
                && !imported.isSet(row, ImportedExecutionTable.IS_BUST_REPORTED);
        if (!imported.isSet(row, isFill ? ImportedExecutionTable.HAS_FILL : ImportedExecutionTable.HAS_BUST)) {
            applyExecution(report);
        } else if (isFirstReportOfBust) {
            reports.countImportedBust(report);
        }
        if (row != NO_ROW || (report.isImported && report.executionId != 0)) {
            recordBooking(report, orderId);
        }
    }

    /** Returns the row of the {@link ImportedExecutionTable}, which then has the booking of {@code report}. */
    int recordBooking(VenueReport report, long orderId) {
        int row = putImportedRow(report, orderId);
        boolean isFill = report.getType() == EventType.FILLED;
        imported.setFlag(row, isFill ? ImportedExecutionTable.HAS_FILL : ImportedExecutionTable.HAS_BUST, true);
        if (!report.isImported) {
            imported.setFlag(
                    row,
                    isFill ? ImportedExecutionTable.IS_FILL_REPORTED : ImportedExecutionTable.IS_BUST_REPORTED,
                    true);
        }
        return row;
    }

    int putImportedRow(VenueReport report, long orderId) {
        return imported.putExecution(report, getVenueId(report), orderId, state.group.getTradingDay());
    }

    boolean isRestoring() {
        return state.group.isSet(GroupTable.IS_RESTORE_UNCONFIRMED);
    }

    boolean awaitsStatement(int sessionId) {
        return RestoreStatus.awaitsStatement(state, sessionId);
    }

    /** Returns false if the ledger could not keep a record of another order's {@link ProvisionalFills}. */
    public boolean hasProvisionalCapacity() {
        return tables.provisionalOrders.hasCapacity(state.group);
    }

    /** Must precede the booking of a fill without an execution ID. */
    void recordProvisionalFill(VenueReport fill, long orderId) {
        if (hasProvisionalCapacity()) {
            tables.provisionalOrders.addFill(
                    fill, orderId, getVenueId(fill), state.group.getTradingDay(), cutoffs.getCountedTimeNs(fill));
        }
    }

    /** Returns the venue's sessions that can report an execution. */
    IntStream streamSessionIds(int venueId) {
        return state.sessions
                .streamIds()
                .filter(id -> state.sessions.hasLayer(id) && state.sessions.get(id, SessionTable.VENUE_ID) == venueId);
    }

    boolean hasHeldExecutions(int sessionId) {
        return state.layers.getSessionLayer(sessionId).getHeldExecutionCount(sessionId) > 0;
    }

    boolean hasImportCapacity() {
        return imported.hasCapacity(state.group);
    }

    /** Returns the row of the {@link ImportedExecutionTable}, or {@code NO_ROW}. */
    int findImportedRow(VenueReport report, long orderId) {
        return imported.findExecution(report, getVenueId(report), orderId);
    }

    private void applyExecution(VenueReport report) {
        Objects.requireNonNull(report.message).copyDetails(events.attachVenueDetails(report.getType()));
        tables.importRows.repeatLookups(report, context.index);
        if (report.isImported) {
            reports.applyImportedExecution(report);
        } else {
            reports.applyNextReport(report);
        }
    }

    private int getVenueId(VenueReport report) {
        return state.sessions.getInt(report.sessionId, SessionTable.VENUE_ID);
    }
}
