package com.rakestone.gateway.session;

import com.rakestone.admin.status.SessionStatus;
import com.rakestone.engine.api.VenueQueue;
import com.rakestone.protocol.sbe.SessionDownEntryEncoder;
import com.rakestone.protocol.sbe.VenueHeartbeatDecoder;
import com.rakestone.transport.Connection;
import com.rakestone.transport.FrameHandler;
import com.rakestone.transport.IntervalTimer;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One venue session. A standby only probes the venue; the primary logs on anew on each connection. */
final class VenueSession implements FrameHandler, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(VenueSession.class);
    private static final long SESSION_DOWN_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);
    private static final int TICKS_PER_DOWN_TIMEOUT = 20;
    private static final int TICKS_PER_LOGON_TIMEOUT = 5 * TICKS_PER_DOWN_TIMEOUT;
    private static final int FRAME_LIMIT = 4096;

    private final SessionContext context;
    private final IntervalTimer downTimer;
    private final LongSupplier logonNumbers;
    private final VenueQueue queue;
    private SessionEndpoint endpoint;
    private VenueLink link;
    private @Nullable Connection connection;
    private @Nullable VenueLogon logon;

    /** The latest logon of this epoch, even if it has ended. */
    private @Nullable VenueLogon latestLogon;

    private long servingEpoch;
    private long retriedReportSequence;
    private int downTickCount;
    private int stalledTickCount;
    private int receivedCount;

    /** {@code logonNumbers} must keep rising if the session is removed and added again. */
    VenueSession(SessionContext context, SessionEndpoint endpoint, VenueQueue queue, LongSupplier logonNumbers) {
        this.queue = queue;
        this.logonNumbers = logonNumbers;
        this.context = context;
        this.endpoint = endpoint;
        link = new VenueLink(context, endpoint);
        downTimer = new IntervalTimer(
                SESSION_DOWN_TIMEOUT_NS / TICKS_PER_DOWN_TIMEOUT,
                context.transport().clock().nanoTime());
    }

    int getSessionId() {
        return endpoint.sessionId();
    }

    /** Reconnects only if the address or the key differs. */
    void setEndpoint(SessionEndpoint newEndpoint) {
        if (!endpoint.isEquivalentTo(newEndpoint)) {
            logon = null;
            link.close();
            endpoint = newEndpoint;
            link = new VenueLink(context, endpoint);
        }
    }

    void setServingEpoch(long epoch) {
        servingEpoch = epoch;
        latestLogon = null;
        downTickCount = 0;
        endLogon();
    }

    /** Logs on if necessary, and sends what the current step allows. Returns the work count. */
    int send(long nowNs) {
        if (logon != null && logon.isOutdated()) {
            endLogon();
        }
        connection = link.poll(nowNs);
        if (connection == null) {
            logon = null;
            return 0;
        }
        if (logon == null && servingEpoch != 0 && (latestLogon == null || latestLogon.isIncarnationApplied())) {
            logon = new VenueLogon(
                    context,
                    new LogonId(getSessionId(), servingEpoch, logonNumbers.getAsLong()),
                    connection,
                    queue,
                    endpoint.venueName());
            logon.skipGapAt(retriedReportSequence);
            latestLogon = logon;
        }
        int workCount = logon == null ? 0 : logon.send(nowNs);
        connection.flush();
        return workCount;
    }

    /** Returns the number of frames received, heartbeats excluded. */
    int receive(long nowNs) {
        receivedCount = 0;
        if (connection != null) {
            connection.poll(this, FRAME_LIMIT);
        }
        if (receivedCount > 0) {
            stalledTickCount = 0;
            checkReportGap();
        }
        if (servingEpoch != 0 && downTimer.pollTick(nowNs)) {
            checkSessionDown();
            checkLogonStall();
        }
        return receivedCount;
    }

    @Override
    public boolean onFrame(int type, DirectBuffer buffer, int offset, int length) {
        link.recordFrame();
        if (type == VenueHeartbeatDecoder.TEMPLATE_ID || logon == null) {
            return true;
        }
        if (!context.entries().hasCapacity()) {
            return false;
        }
        logon.onFrame(type, buffer, offset, length);
        receivedCount++;
        return true;
    }

    void onSessionReconciled(long epoch, long logonNumber, long lastReceivedNumber) {
        if (logon != null) {
            logon.onSessionReconciled(epoch, logonNumber, lastReceivedNumber);
        }
    }

    boolean isReachable() {
        return link.isReachable();
    }

    /** Returns whether a takeover has nothing more to wait for on this session. */
    boolean isSendingOrDown() {
        return queue.isDown() || getStep() == SessionStep.SENDING;
    }

    int getUnansweredCount() {
        return queue.getUnansweredCount();
    }

    int getNotReceivedCount() {
        return logon == null ? 0 : logon.getNotReceivedCount();
    }

    SessionStatus getStatus() {
        return new SessionStatus(
                getSessionId(), endpoint.venueName(), isReachable(), isReachable() && getStep() == SessionStep.SENDING);
    }

    @Override
    public void close() {
        link.close();
    }

    private SessionStep getStep() {
        if (!link.isConnected()) {
            return SessionStep.DISCONNECTED;
        }
        return logon == null ? SessionStep.PROBING : logon.getStep();
    }

    /**
     * The state machine ignores reports after a gap, and only a new logon replays them. If that replay has the same gap,
     * the logon skips it, so that the later fills are booked.
     */
    private void checkReportGap() {
        if (logon != null && logon.getFirstMissingSequence() != 0) {
            retriedReportSequence = logon.getFirstMissingSequence();
            LOG.warn("Session {} lacks report {}, so it logs on again", getSessionId(), retriedReportSequence);
            endLogon();
        }
    }

    /** Heartbeats keep the connection open even if the venue omits a frame that the logon waits for. */
    private void checkLogonStall() {
        if (logon == null || logon.getStep().hasRecorded()) {
            stalledTickCount = 0;
        } else if (++stalledTickCount >= TICKS_PER_LOGON_TIMEOUT) {
            stalledTickCount = 0;
            LOG.warn("Session {} timed out in step {}, so it logs on again", getSessionId(), logon.getStep());
            endLogon();
        }
    }

    private void checkSessionDown() {
        boolean hasRecorded = getStep().hasRecorded();
        if (queue.isDown() || (hasRecorded && isReachable())) {
            downTickCount = 0;
        } else if (++downTickCount >= TICKS_PER_DOWN_TIMEOUT) {
            downTickCount = 0;
            LOG.warn(
                    "Session {} to venue {} is down; last failure: {}",
                    getSessionId(),
                    endpoint.venueName(),
                    link.getLastFailure());
            context.entries().claimMessage(new SessionDownEntryEncoder()).sessionId(getSessionId());
            if (hasRecorded) {
                // Only a later SessionReconciled entry brings the session up again, and that needs a new logon.
                endLogon();
            }
        }
    }

    /** A connection carries at most one logon, so that no reply can be attributed to the wrong one. */
    private void endLogon() {
        if (logon != null) {
            logon = null;
            link.close();
        }
    }
}
