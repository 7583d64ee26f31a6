package com.rakestone.gateway.adapters.simulated;

import com.rakestone.gateway.session.SessionJournal;
import com.rakestone.protocol.VenueReport;
import com.rakestone.protocol.sbe.BreakCause;
import com.rakestone.protocol.sbe.SessionBreakEntryEncoder;
import com.rakestone.protocol.sbe.VenueExecutionReportDecoder;
import com.rakestone.protocol.sbe.VenueOrderReportDecoder;
import com.rakestone.protocol.sbe.VenueRestartEntryEncoder;
import org.agrona.DirectBuffer;

/** Turns one logon's venue reports into journal entries. The state machine deduplicates them by sequence. */
final class ReportForwarder {
    private final SessionJournal journal;
    private final int sessionId;
    private final VenueReport report = new VenueReport();
    private final byte[] body = new byte[VenueExecutionReportDecoder.BLOCK_LENGTH];
    private long lastSequence;
    private long skippedGapSequence;
    private long firstMissingSequence;

    ReportForwarder(SessionJournal journal) {
        this.journal = journal;
        sessionId = journal.getSessionId();
        lastSequence = journal.getLastReportSequence();
    }

    /** Accepts the loss of the reports in a gap that starts at {@code sequence}. */
    void skipGapAt(long sequence) {
        skippedGapSequence = sequence;
    }

    void recordRestart(long incarnation, long retainedSequence) {
        journal.claimEntry(new VenueRestartEntryEncoder())
                .sessionId(sessionId)
                .incarnation(incarnation)
                .retainedReportSequence(retainedSequence);
        lastSequence = Math.min(lastSequence, retainedSequence);
    }

    void recordBreak(BreakCause cause, long number) {
        journal.claimEntry(new SessionBreakEntryEncoder())
                .sessionId(sessionId)
                .cause(cause)
                .number(number);
    }

    void forwardOrderReport(DirectBuffer buffer, int offset) {
        buffer.getBytes(offset, body, 0, VenueOrderReportDecoder.BLOCK_LENGTH);
        report.decodeOrderReport(body, 0);
        recordSequence(report.sequence);
        journal.appendOrderReport(report);
    }

    void forwardExecution(DirectBuffer buffer, int offset) {
        buffer.getBytes(offset, body);
        report.decodeExecution(body, 0);
        recordSequence(report.sequence);
        journal.appendExecution(
                report,
                body,
                VenueExecutionReportDecoder.accountEncodingOffset(),
                VenueExecutionReportDecoder.symbolEncodingOffset());
    }

    long getLastSequence() {
        return lastSequence;
    }

    /** Returns the first sequence that the venue skipped, or 0. */
    long getFirstMissingSequence() {
        return firstMissingSequence;
    }

    private void recordSequence(long sequence) {
        if (sequence > lastSequence + 1 && firstMissingSequence == 0) {
            if (lastSequence + 1 == skippedGapSequence) {
                recordBreak(BreakCause.REPORTS_UNAVAILABLE, sequence - 1);
            } else {
                firstMissingSequence = lastSequence + 1;
            }
        }
        lastSequence = Math.max(lastSequence, sequence);
    }
}
