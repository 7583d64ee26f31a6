package com.rakestone.gateway.session;

import com.rakestone.gateway.pipeline.ChunkQueue;
import com.rakestone.protocol.sbe.BreakCause;
import com.rakestone.protocol.sbe.ExecutionReportEntryEncoder;
import com.rakestone.protocol.sbe.OrderReportEntryEncoder;
import com.rakestone.protocol.sbe.SessionBreakEntryEncoder;
import com.rakestone.protocol.sbe.VenueExecutionReportDecoder;
import com.rakestone.protocol.sbe.VenueOrderReportDecoder;
import com.rakestone.protocol.sbe.VenueRestartEntryEncoder;
import org.agrona.DirectBuffer;

/** Turns one logon's venue reports into journal entries. The state machine deduplicates them by sequence. */
final class ReportForwarder {
    private final ChunkQueue entries;
    private final int sessionId;
    private final VenueOrderReportDecoder orderReport = new VenueOrderReportDecoder();
    private final VenueExecutionReportDecoder executionReport = new VenueExecutionReportDecoder();
    private final OrderReportEntryEncoder orderEntry = new OrderReportEntryEncoder();
    private final ExecutionReportEntryEncoder executionEntry = new ExecutionReportEntryEncoder();
    private final WithheldOrders withheldOrders;
    private long lastSequence;
    private long lastReplayedSequence;
    private long skippedGapSequence;
    private long firstMissingSequence;
    private long lastAnsweredRequestNumber;

    ReportForwarder(ChunkQueue entries, int sessionId, long lastSequence, WithheldOrders withheldOrders) {
        this.withheldOrders = withheldOrders;
        this.entries = entries;
        this.sessionId = sessionId;
        this.lastSequence = lastSequence;
    }

    void startReplay(long lastSequenceAtLogon) {
        lastReplayedSequence = lastSequenceAtLogon;
    }

    /** Accepts the loss of the reports in a gap that starts at {@code sequence}. */
    void skipGapAt(long sequence) {
        skippedGapSequence = sequence;
    }

    void recordRestart(long incarnation, long retainedSequence) {
        entries.claimMessage(new VenueRestartEntryEncoder())
                .sessionId(sessionId)
                .incarnation(incarnation)
                .retainedReportSequence(retainedSequence);
        lastSequence = Math.min(lastSequence, retainedSequence);
    }

    void recordBreak(BreakCause cause, long number) {
        entries.claimMessage(new SessionBreakEntryEncoder())
                .sessionId(sessionId)
                .cause(cause)
                .number(number);
    }

    /** Returns false if the frame is not a report. An entry is the report's body followed by the session ID. */
    boolean forwardReport(int type, DirectBuffer buffer, int offset, int length) {
        if (type == VenueOrderReportDecoder.TEMPLATE_ID && length >= VenueOrderReportDecoder.BLOCK_LENGTH) {
            recordSequence(orderReport.wrap(buffer, offset, length, 0).sequence());
            if (orderReport.sequence() <= lastReplayedSequence && firstMissingSequence == 0) {
                withheldOrders.recordOmissionsBetween(lastAnsweredRequestNumber, orderReport.requestNumber());
            }
            lastAnsweredRequestNumber = Math.max(lastAnsweredRequestNumber, orderReport.requestNumber());
            int entryOffset =
                    entries.claimMessage(orderEntry).sessionId(sessionId).offset();
            entries.getBuffer().putBytes(entryOffset, buffer, offset, VenueOrderReportDecoder.BLOCK_LENGTH);
            return true;
        }
        if (type == VenueExecutionReportDecoder.TEMPLATE_ID && length >= VenueExecutionReportDecoder.BLOCK_LENGTH) {
            recordSequence(executionReport.wrap(buffer, offset, length, 0).sequence());
            int entryOffset =
                    entries.claimMessage(executionEntry).sessionId(sessionId).offset();
            entries.getBuffer().putBytes(entryOffset, buffer, offset, VenueExecutionReportDecoder.BLOCK_LENGTH);
            return true;
        }
        return false;
    }

    long getLastSequence() {
        return lastSequence;
    }

    /** A venue answers requests in order, so every request up to this number has a report. */
    long getLastAnsweredRequestNumber() {
        return lastAnsweredRequestNumber;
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
