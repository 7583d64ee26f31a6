package com.rakestone.venue.session;

import com.rakestone.transport.Connection;
import com.rakestone.venue.ledger.LedgerReader;
import com.rakestone.venue.ledger.LedgerRow;
import org.jspecify.annotations.Nullable;

/** Sends one logon's reports in sequence: from memory while they are recent, otherwise from the ledger. */
public final class ReportCursor {
    /** Bounds the delay that a replay adds to the other connections' arrivals. */
    private static final int MAX_LEDGER_ROWS_PER_CALL = 1024;

    private final Session session;
    private final long latencyNs;
    private final RecentReports replayedReport;
    private long nextSequence;
    private @Nullable LedgerReader ledgerReader;

    public ReportCursor(Session session, long lastSentSequence, long latencyNs) {
        this.session = session;
        this.latencyNs = latencyNs;
        replayedReport = new RecentReports(1, session.getLedger().getNames());
        nextSequence = Math.min(lastSentSequence, session.getLastReportSequence()) + 1;
    }

    /**
     * Appends due reports until the send buffer is half full, which leaves room for replies. The ledger must be
     * committed. Returns the number of reports appended plus ledger rows read.
     */
    public int sendReports(Connection connection, long nowNs) {
        long firstSequence = nextSequence;
        int rowCount = 0;
        while (nextSequence <= session.getLastReportSequence()
                && rowCount < MAX_LEDGER_ROWS_PER_CALL
                && connection.getUnsentByteCount() < connection.getSendSpace()) {
            RecentReports source = findSource();
            if (source == null) {
                readLedgerRow();
                rowCount++;
            } else if (isDue(source.getTimeNs(nextSequence), nowNs) && source.offerReport(nextSequence, connection)) {
                nextSequence++;
            } else {
                break;
            }
        }
        return (int) (nextSequence - firstSequence) + rowCount;
    }

    private @Nullable RecentReports findSource() {
        if (session.recentReports.containsReport(nextSequence)) {
            ledgerReader = null;
            return session.recentReports;
        }
        return replayedReport.containsReport(nextSequence) ? replayedReport : null;
    }

    private void readLedgerRow() {
        if (ledgerReader == null) {
            ledgerReader = session.getLedger().createReader(session.ledgerIndex.findOffsetOfReport(nextSequence));
        }
        LedgerRow row = ledgerReader.readRow();
        if (row == null) {
            throw new IllegalStateException(
                    "the ledger lacks report " + nextSequence + " of session " + session.getId());
        }
        if (row.getSessionId() == session.getId() && row.getSequence() == nextSequence) {
            replayedReport.putReport(row);
        }
    }

    /** A row from before a reboot can be stamped later than now. */
    private boolean isDue(long rowTimeNs, long nowNs) {
        long ageNs = nowNs - rowTimeNs;
        return ageNs >= latencyNs || ageNs < 0;
    }
}
