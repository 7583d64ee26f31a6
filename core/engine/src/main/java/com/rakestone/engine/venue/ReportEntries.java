package com.rakestone.engine.venue;

import static com.rakestone.protocol.LittleEndian.getUnsignedShort;

import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.state.SessionTable;
import com.rakestone.engine.state.State;
import com.rakestone.protocol.ReportRunReader;
import com.rakestone.protocol.VenueReport;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.ExecutionReportEntryDecoder;
import com.rakestone.protocol.sbe.OrderReportEntryDecoder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Decodes the three entry types that hold venue reports, and applies each report that is next in its session. */
public final class ReportEntries {
    private final VenueReport singleReport = new VenueReport();
    private final ReportRunReader runReader = new ReportRunReader();
    private final State state;
    private final SessionHandler sessionHandler;
    private final JournalRestore restore;
    private final OrderReportHandler orderReports;
    private final ExecutionHandler executions;
    private @Nullable Consumer<VenueReport> observer;

    public ReportEntries(EngineServices services, SessionHandler sessionHandler, JournalRestore restore) {
        this.sessionHandler = sessionHandler;
        this.restore = restore;
        state = services.state();
        orderReports = new OrderReportHandler(services, sessionHandler);
        executions = new ExecutionHandler(services);
    }

    public void setObserver(Consumer<VenueReport> observer) {
        this.observer = observer;
    }

    /** Returns false if the run is malformed. The reports before the first malformed one are applied. */
    public boolean tryApplyRun(byte[] bytes, int bodyOffset, int bodyLength) {
        runReader.startRun(bytes, bodyOffset, bodyLength);
        while (runReader.readReport(bytes)) {
            applyDecodedReport(runReader.report);
        }
        return runReader.isAtEnd();
    }

    public void applyOrderReport(byte[] bytes, int bodyOffset) {
        singleReport.decodeOrderReport(bytes, bodyOffset);
        singleReport.sessionId =
                getUnsignedShort(bytes, bodyOffset + OrderReportEntryDecoder.sessionIdEncodingOffset());
        applyDecodedReport(singleReport);
    }

    /** {@code body} starts with a copy of the body of {@code entry}. */
    public void applyExecution(ExecutionReportEntryDecoder entry, byte[] body) {
        singleReport.decodeExecution(body, 0);
        singleReport.sessionId = entry.sessionId();
        singleReport.accountId = state.accounts.findId(
                entry.buffer(), entry.offset() + ExecutionReportEntryDecoder.accountEncodingOffset());
        singleReport.symbolId = state.symbols.findId(
                entry.buffer(), entry.offset() + ExecutionReportEntryDecoder.symbolEncodingOffset());
        if (singleReport.accountId < 0 || singleReport.symbolId < 0) {
            singleReport.unknownAccount = entry.account();
            singleReport.unknownSymbol = entry.symbol();
        }
        applyDecodedReport(singleReport);
    }

    /** Applies a report whose session has already deduplicated it. */
    public void applyNextReport(VenueReport report) {
        report.sequence = state.sessions.get(report.sessionId, SessionTable.LAST_REPORT_SEQUENCE) + 1;
        applyReport(report);
    }

    /** Returns whether nothing needs to inspect the session's reports, so that {@link #applyPlainAnswer} may book them. */
    public boolean isPlainSession(int sessionId) {
        return observer == null && !restore.mayReportLostHistory(sessionId);
    }

    /** Books the confirmation of an unanswered request of an open order, which its layer has forgotten. */
    public void applyPlainAnswer(int sessionId, long number, int request, int kind, int order) {
        sessionHandler.countReport(sessionId);
        orderReports.confirmRequest(sessionId, number, request, kind, order);
    }

    /** Books an execution that is not part of its session's reports. */
    public void applyImportedExecution(VenueReport report) {
        restore.inspectReport(report);
        observeReport(report);
        executions.applyReport(report);
    }

    /** Applies a session's report of a bust whose change of the position an import has booked. */
    public void countImportedBust(VenueReport report) {
        executions.countTowardOrder(report);
    }

    public void observeReport(VenueReport report) {
        if (observer != null) {
            observer.accept(report);
        }
    }

    /** A close needs no pause: its date may have been mistyped, and corrected before its first request. */
    private void applyDecodedReport(VenueReport report) {
        boolean isClose = report.typeCode == EventType.DAY_CLOSED.value();
        if (!restore.tryPauseAtUnknownDay(report.sessionId, isClose ? 0 : report.tradingDay)) {
            applyReport(report);
        }
    }

    private void applyReport(VenueReport report) {
        restore.inspectReport(report);
        observeReport(report);

        if (!sessionHandler.acceptReport(report.sessionId, report.sequence)) {
            return;
        }
        if (report.isExecution) {
            executions.applyReport(report);
        } else {
            orderReports.applyReport(report);
        }
    }
}
