package com.rakestone.gateway.session;

import com.rakestone.engine.api.VenueQueue;
import com.rakestone.protocol.Names;
import com.rakestone.protocol.sbe.BreakCause;
import com.rakestone.protocol.sbe.SessionReconciledEntryEncoder;
import com.rakestone.protocol.sbe.SessionResetEntryEncoder;
import com.rakestone.protocol.sbe.VenueLogonAcceptedDecoder;
import com.rakestone.protocol.sbe.VenueLogonEncoder;
import com.rakestone.protocol.sbe.VenueLogonRefusedDecoder;
import com.rakestone.protocol.sbe.VenueStatusReplyDecoder;
import com.rakestone.replication.Membership;
import com.rakestone.transport.Connection;
import com.rakestone.transport.IntervalTimer;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;

/** One logon on one connection, from the fence to the end of the connection. See {@link SessionStep}. */
final class VenueLogon {
    private static final long RESET_STEP_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);

    private final SessionContext context;
    private final LogonId id;
    private final Connection connection;
    private final ReportForwarder reports;
    private final StatusQuery statusQuery;
    private final RequestSender sender;
    private final VenueQueue queue;
    private final String venueName;

    // From the state machine at the time of the logon.
    private final boolean isReset;
    private final long directCancelCount;

    private final IntervalTimer resetTimer;
    private SessionStep step = SessionStep.FENCING;

    // From the venue's answer to the logon.
    private long lastRequestNumber;
    private long lastReportSequence;
    private int maxRequestsPerSecond;
    private long incarnation;

    VenueLogon(SessionContext context, LogonId id, Connection connection, VenueQueue queue, String venueName) {
        this.queue = queue;
        this.venueName = venueName;
        this.context = context;
        this.id = id;
        this.connection = connection;
        isReset = queue.isResetDue();
        directCancelCount = queue.getDirectCancelCount();
        incarnation = queue.getIncarnation();
        resetTimer = new IntervalTimer(
                RESET_STEP_INTERVAL_NS, context.transport().clock().nanoTime());
        WithheldOrders withheldOrders = new WithheldOrders(context.entries(), id.sessionId(), queue);
        reports = new ReportForwarder(context.entries(), id.sessionId(), queue.getLastReportSequence(), withheldOrders);
        statusQuery = new StatusQuery(connection, queue);
        sender = new RequestSender(connection, queue, context.wallClock(), withheldOrders);
        sendLogon();
    }

    SessionStep getStep() {
        return step;
    }

    /** Only a new logon starts or follows a reset, or confirms a direct cancel to the venue. */
    boolean isOutdated() {
        return isReset != queue.isResetDue() || directCancelCount != queue.getDirectCancelCount();
    }

    /** Until then, the state machine's report sequence is not one from which another logon can ask for a replay. */
    boolean isIncarnationApplied() {
        return incarnation == queue.getIncarnation();
    }

    void skipGapAt(long sequence) {
        reports.skipGapAt(sequence);
    }

    long getFirstMissingSequence() {
        return reports.getFirstMissingSequence();
    }

    int getNotReceivedCount() {
        return statusQuery.getNotReceivedCount();
    }

    /** Advances through the steps that are complete, and returns the number of requests sent. */
    int send(long nowNs) {
        if (step == SessionStep.REPLAYING && reports.getLastSequence() >= lastReportSequence) {
            statusQuery.start(reports.getLastAnsweredRequestNumber(), lastRequestNumber);
            step = isReset ? SessionStep.RESETTING : SessionStep.QUERYING;
        }
        if (step == SessionStep.RESETTING && context.entries().hasCapacity() && resetTimer.pollTick(nowNs)) {
            recordReset();
        }
        if (step == SessionStep.QUERYING && statusQuery.sendQueries()) {
            recordReconciliation();
        }
        return step == SessionStep.SENDING ? sender.sendRequests(nowNs) : 0;
    }

    void onFrame(int type, DirectBuffer buffer, int offset, int length) {
        if (step != SessionStep.FENCING && reports.forwardReport(type, buffer, offset, length)) {
            return;
        }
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
        } else {
            connection.refuseFrame(type, length);
        }
    }

    /** Only this logon's own entry permits sending: an earlier logon's entry may be committed late. */
    void onSessionReconciled(long epoch, long logonNumber, long lastReceivedNumber) {
        if (step == SessionStep.RECORDING && epoch == id.epoch() && logonNumber == id.logonNumber()) {
            sender.start(
                    lastReceivedNumber,
                    maxRequestsPerSecond,
                    context.transport().clock().nanoTime());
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
        reports.startReplay(lastReportSequence);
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
            lastRequestNumber = Math.max(lastRequestNumber, statusQuery.getLastInDoubtNumber());
            recordReconciliation();
        }
    }

    private void recordReset() {
        context.entries()
                .claimMessage(new SessionResetEntryEncoder())
                .sessionId(id.sessionId())
                .lastRequestNumber(lastRequestNumber);
    }

    private void recordReconciliation() {
        context.entries()
                .claimMessage(new SessionReconciledEntryEncoder())
                .sessionId(id.sessionId())
                .epoch(id.epoch())
                .logonNumber(id.logonNumber())
                .lastRequestNumber(lastRequestNumber)
                .wallClockNs(context.wallClock().nanoTime())
                .maxRequestsPerSecond(maxRequestsPerSecond);
        step = SessionStep.RECORDING;
    }
}
