package com.rakestone.gateway.adapters.ouch;

import com.rakestone.engine.api.LoginState;
import com.rakestone.gateway.metrics.SessionTraffic;
import com.rakestone.gateway.session.SessionJournal;
import com.rakestone.protocol.OuchReport;
import com.rakestone.protocol.OuchRunWriter;
import com.rakestone.protocol.VenueDetails;
import com.rakestone.protocol.sbe.OuchControlEntryEncoder;
import com.rakestone.protocol.sbe.OuchControlType;
import com.rakestone.protocol.sbe.OuchReportRunEntryEncoder;
import org.jspecify.annotations.Nullable;

/** Appends one session's OUCH entries, in the order of the calls. */
final class OuchJournal {
    private final SessionJournal journal;
    private final int maxRequestsPerSecond;
    private final OuchControlEntryEncoder control = new OuchControlEntryEncoder();
    private final OuchRunWriter run;
    private long epoch;
    private long logonNumber;

    OuchJournal(SessionJournal journal, int maxRequestsPerSecond) {
        this.journal = journal;
        this.maxRequestsPerSecond = maxRequestsPerSecond;
        run = new OuchRunWriter(journal.getSessionId());
    }

    /** {@code servingEpoch} is 0 on a standby. */
    void setEpoch(long servingEpoch) {
        epoch = servingEpoch;
    }

    boolean isServing() {
        return epoch != 0;
    }

    void startConnection() {
        logonNumber = journal.allocateLogonNumber();
        appendControl(OuchControlType.CONNECT, 0);
    }

    /** Returns null until the state machine has applied the entry of {@link #startConnection}. */
    @Nullable
    LoginState findLoginState() {
        LoginState state = journal.getState().login();
        return state.epoch() == epoch && state.logonNumber() == logonNumber ? state : null;
    }

    /** The caller may set the remaining fields of the result. */
    OuchControlEntryEncoder appendControl(OuchControlType type, long sequence) {
        if (type == OuchControlType.DISCONNECT) {
            journal.traffic.discardSample();
        }
        flushReports();
        return journal.claimEntry(control)
                .epoch(epoch)
                .logonNumber(logonNumber)
                .sequence(sequence)
                .maxRequestsPerSecond(maxRequestsPerSecond)
                .sessionId(journal.getSessionId())
                .garbledLength(0)
                .garbledType((short) 0)
                .type(type)
                .venueSession("");
    }

    void appendReport(long sequence, OuchReport report, VenueDetails details) {
        recordTraffic(report);
        while (!run.tryAppendReport(sequence, report, details)) {
            flushReports();
        }
    }

    void flushReports() {
        if (!run.isEmpty()) {
            journal.appendEntry(OuchReportRunEntryEncoder.TEMPLATE_ID, run.getBytes(), run.getLength());
            run.clear();
        }
    }

    /** A replace is rejected like a new order. The reject of a void order is intended. */
    private void recordTraffic(OuchReport report) {
        if (report.type == OuchReport.ACCEPTED || report.type == OuchReport.REJECTED) {
            journal.traffic.recordAnswer(report.strategyId, report.clientOrderId);
        }
        if (report.type == OuchReport.REJECTED && report.strategyId != 0) {
            journal.traffic.countReject(SessionTraffic.Reject.ORDER);
        } else if (report.type == OuchReport.CANCEL_REJECTED) {
            journal.traffic.countReject(SessionTraffic.Reject.CANCEL);
        }
    }
}
