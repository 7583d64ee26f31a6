package com.rakestone.gateway.adapters.simulated;

import com.rakestone.engine.api.VenueQueue;
import com.rakestone.gateway.session.SessionContext;
import com.rakestone.gateway.session.SessionJournal;
import com.rakestone.protocol.Names;
import com.rakestone.protocol.VenueFeatures;
import com.rakestone.protocol.sbe.BreakCause;
import com.rakestone.protocol.sbe.SessionReconciledEntryEncoder;
import com.rakestone.protocol.sbe.SessionResetEntryEncoder;
import com.rakestone.protocol.sbe.VenueExecutionReportDecoder;
import com.rakestone.protocol.sbe.VenueLogonAcceptedDecoder;
import com.rakestone.protocol.sbe.VenueLogonEncoder;
import com.rakestone.protocol.sbe.VenueLogonRefusedDecoder;
import com.rakestone.protocol.sbe.VenueOrderReportDecoder;
import com.rakestone.protocol.sbe.VenueRequestNumberEntryEncoder;
import com.rakestone.protocol.sbe.VenueStatusReplyDecoder;
import com.rakestone.protocol.sbe.VenueUsedIdReplyDecoder;
import com.rakestone.replication.Membership;
import com.rakestone.transport.Connection;
import com.rakestone.transport.IntervalTimer;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** One logon on one connection, from the fence to the end of the connection. See {@link SessionStep}. */
final class VenueLogon {
    private static final long RESET_STEP_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);

    private final SessionContext context;
    private final LogonId id;
    private final Connection connection;
    private final ReportForwarder reports;
    private final StatusQuery statusQuery;
    private final UsedIdQuery usedIdQuery;
    private final SessionJournal journal;
    private final VenueOrderReportDecoder replayedReport = new VenueOrderReportDecoder();
    private final String venueName;

    // From the state machine at the time of the logon.
    private final boolean isReset;
    private final long directCancelCount;

    private final IntervalTimer resetTimer;
    private SessionStep step = SessionStep.FENCING;

    /** Set in step SENDING. */
    private @Nullable RequestSender sender;

    // From the venue's answer to the logon.
    private long lastRequestNumber;
    private long lastReportSequence;
    private int maxRequestsPerSecond;
    private long incarnation;

    VenueLogon(SessionContext context, LogonId id, Connection connection, SessionJournal journal, String venueName) {
        this.journal = journal;
        this.venueName = venueName;
        this.context = context;
        this.id = id;
        this.connection = connection;
        isReset = journal.getState().isResetDue();
        directCancelCount = journal.getState().directCancelCount();
        incarnation = journal.getState().incarnation();
        resetTimer = new IntervalTimer(
                RESET_STEP_INTERVAL_NS, context.transport().clock().nanoTime());
        reports = new ReportForwarder(journal);
        statusQuery = new StatusQuery(connection, journal);
        usedIdQuery = new UsedIdQuery(connection, journal);
        sendLogon();
    }

    SessionStep getStep() {
        return step;
    }

    /** Only a new logon starts or follows a reset, or confirms a direct cancel to the venue. */
    boolean isOutdated() {
        return isReset != journal.getState().isResetDue()
                || directCancelCount != journal.getState().directCancelCount();
    }

    /** Until then, the state machine's report sequence is not one from which another logon can ask for a replay. */
    boolean isIncarnationApplied() {
        return incarnation == journal.getState().incarnation();
    }

    void skipGapAt(long sequence) {
        reports.skipGapAt(sequence);
    }

    long getLastReportSequence() {
        return reports.getLastSequence();
    }

    long getFirstMissingSequence() {
        return reports.getFirstMissingSequence();
    }

    int getNotReceivedCount() {
        return statusQuery.getNotReceivedCount();
    }

    /** Advances through the steps that are complete. */
    void advanceStep(long nowNs) {
        if (step == SessionStep.REPLAYING && reports.getLastSequence() >= lastReportSequence) {

            step = isReset ? SessionStep.RESETTING : SessionStep.QUERYING;
        }
        if (step == SessionStep.RESETTING
                && usedIdQuery.sendQuery()
                && journal.hasCapacity()
                && resetTimer.pollTick(nowNs)) {
            recordReset();
        }
        if (step == SessionStep.QUERYING && statusQuery.sendQueries()) {
            recordReconciliation();
        }
    }

    int sendRequests(long nowNs) {
        return sender == null ? 0 : sender.sendRequests(nowNs);
    }

    /** The steps before SENDING are short, and advance at every visit. */
    long getSendDelayNs(long nowNs) {
        return sender == null ? 0 : sender.getSendDelayNs(nowNs);
    }

    /** Returns false to leave the frame unread. */
    boolean onFrame(int type, DirectBuffer buffer, int offset, int length) {
        boolean isAccepted = step != SessionStep.FENCING;
        if (isAccepted
                && type == VenueOrderReportDecoder.TEMPLATE_ID
                && length >= VenueOrderReportDecoder.BLOCK_LENGTH) {
            return tryForwardOrderReport(buffer, offset, length);
        }
        if (isAccepted
                && type == VenueExecutionReportDecoder.TEMPLATE_ID
                && length >= VenueExecutionReportDecoder.BLOCK_LENGTH) {
            reports.forwardExecution(buffer, offset);
        } else {
            onSessionFrame(type, buffer, offset, length);
        }
        return true;
    }

    private boolean tryForwardOrderReport(DirectBuffer buffer, int offset, int length) {
        boolean isReplayed = step == SessionStep.REPLAYING
                && reports.getFirstMissingSequence() == 0
                && replayedReport.wrap(buffer, offset, length, 0).sequence() == reports.getLastSequence() + 1;
        if (isReplayed && !statusQuery.trySkipAnsweredRequests(replayedReport.requestNumber())) {
            return false;
        }
        reports.forwardOrderReport(buffer, offset);
        return true;
    }

    private void onSessionFrame(int type, DirectBuffer buffer, int offset, int length) {
        if (step == SessionStep.FENCING
                && type == VenueLogonAcceptedDecoder.TEMPLATE_ID
                && length >= VenueLogonAcceptedDecoder.BLOCK_LENGTH) {
            onLogonAccepted(new VenueLogonAcceptedDecoder().wrap(buffer, offset, length, 0));
        } else if (type == VenueLogonRefusedDecoder.TEMPLATE_ID && length >= VenueLogonRefusedDecoder.BLOCK_LENGTH) {
            onLogonRefused(new VenueLogonRefusedDecoder()
                    .wrap(buffer, offset, length, 0)
                    .epoch());
        } else if (type == VenueStatusReplyDecoder.TEMPLATE_ID
                && StatusQuery.isWellFormedReply(buffer, offset, length)) {
            onStatusReply(buffer, offset);
        } else if (type == VenueUsedIdReplyDecoder.TEMPLATE_ID
                && length >= VenueUsedIdReplyDecoder.BLOCK_LENGTH
                && usedIdQuery.isAwaitingReply()) {
            usedIdQuery.onReply(new VenueUsedIdReplyDecoder().wrap(buffer, offset, length, 0));
        } else {
            connection.refuseFrame(type, length);
        }
    }

    /** Only this logon's own entry permits sending: an earlier logon's entry may be committed late. */
    void onSessionReconciled(long epoch, long logonNumber, long lastReceivedNumber) {
        if (step == SessionStep.RECORDING && epoch == id.epoch() && logonNumber == id.logonNumber()) {
            sender = new RequestSender(context, connection, journal, lastReceivedNumber, maxRequestsPerSecond);
            step = SessionStep.SENDING;
        }
    }

    private void sendLogon() {
        int offset = connection.claim(VenueLogonEncoder.TEMPLATE_ID, VenueLogonEncoder.BLOCK_LENGTH);
        if (offset == Connection.BACK_PRESSURED) {
            connection.close("the venue does not read its connection");
            return;
        }
        new VenueLogonEncoder()
                .wrap(connection.getSendBuffer(), offset)
                .epoch(id.epoch())
                .logonNumber(id.logonNumber())
                .lastReportSequence(reports.getLastSequence())
                .sessionId(id.sessionId())
                .incarnation(incarnation)
                .cancelsOrders((short) (isReset ? 1 : 0));
    }

    /** The handshake has proven the venue's ID, since each venue has its own key. */
    private void onLogonAccepted(VenueLogonAcceptedDecoder accepted) {
        if (!accepted.venueName().equals(venueName)) {
            String actualName = Names.isValid(accepted.venueName()) ? accepted.venueName() : "invalid";
            connection.close("the venue's name is " + actualName + "; expected " + venueName);
            return;
        }
        if (accepted.incarnation() != incarnation || accepted.retainedReportSequence() < reports.getLastSequence()) {
            incarnation = accepted.incarnation();
            reports.recordRestart(incarnation, accepted.retainedReportSequence());
        }
        lastRequestNumber = accepted.lastRequestNumber();
        lastReportSequence = accepted.lastReportSequence();
        maxRequestsPerSecond = accepted.maxRequestsPerSecond();
        journal.appendFeatures(new VenueFeatures(WithheldOrders.getFeatureMask(connection.getProtocolVersion())));
        statusQuery.setLastReceivedNumber(lastRequestNumber);
        step = SessionStep.REPLAYING;
        if (lastRequestNumber > statusQuery.getLastInDoubtNumber()) {
            recordBreak(BreakCause.UNKNOWN_REQUEST, lastRequestNumber);
        }
    }

    private void onLogonRefused(long venueEpoch) {
        // No election can exceed a higher epoch, and attempting one would stop the other venues' sessions too.
        if (venueEpoch <= Membership.MAX_VENUE_EPOCH) {
            context.refusalHandler().accept(venueEpoch);
        }
        connection.close("the venue refused epoch " + id.epoch() + "; its epoch is " + venueEpoch);
    }

    private void onStatusReply(DirectBuffer buffer, int offset) {
        if (step != SessionStep.QUERYING) {
            return;
        }
        long contradictedNumber = statusQuery.checkReply(buffer, offset);
        if (contradictedNumber != VenueQueue.NO_REQUEST) {
            recordBreak(BreakCause.STATUS_MISMATCH, contradictedNumber);
        }
    }

    /**
     * A venue that contradicts the journal or itself proves nothing, so every request in doubt counts as received: it is
     * not sent again, and its exposure stays reserved. Later cancels are still sent.
     */
    private void recordBreak(BreakCause cause, long number) {
        reports.recordBreak(cause, number);
        if (!isReset) {
            // After a cold start, the higher number would be taken for lost history.
            journal.claimEntry(new VenueRequestNumberEntryEncoder())
                    .sessionId(id.sessionId())
                    .lastRequestNumber(lastRequestNumber);
            lastRequestNumber = Math.max(lastRequestNumber, statusQuery.getLastInDoubtNumber());
            recordReconciliation();
        }
    }

    private void recordReset() {
        journal.claimEntry(new SessionResetEntryEncoder())
                .sessionId(id.sessionId())
                .lastRequestNumber(lastRequestNumber);
    }

    private void recordReconciliation() {
        journal.claimEntry(new SessionReconciledEntryEncoder())
                .sessionId(id.sessionId())
                .epoch(id.epoch())
                .logonNumber(id.logonNumber())
                .lastRequestNumber(lastRequestNumber)
                .wallClockNs(context.wallClock().nanoTime())
                .maxRequestsPerSecond(maxRequestsPerSecond);
        step = SessionStep.RECORDING;
    }
}
