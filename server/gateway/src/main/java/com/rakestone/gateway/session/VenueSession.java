package com.rakestone.gateway.session;

import com.rakestone.admin.status.SessionStatus;
import com.rakestone.protocol.sbe.SessionDownEntryEncoder;
import com.rakestone.transport.IntervalTimer;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One venue session, whatever its protocol. On the primary, it journals the session as down while it cannot send. */
final class VenueSession implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(VenueSession.class);
    private static final long SESSION_DOWN_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);
    private static final int TICKS_PER_DOWN_TIMEOUT = 20;

    final SessionJournal journal;
    final VenueAdapter adapter;
    final SendPacer pacer;

    private final IntervalTimer downTimer;
    private SessionEndpoint endpoint;
    private boolean isServing;
    private int downTickCount;

    VenueSession(SessionEndpoint endpoint, SessionJournal journal, VenueAdapter adapter, long nowNs) {
        this.endpoint = endpoint;
        this.journal = journal;
        this.adapter = adapter;
        pacer = new SendPacer(nowNs);
        downTimer = new IntervalTimer(SESSION_DOWN_TIMEOUT_NS / TICKS_PER_DOWN_TIMEOUT, nowNs);
    }

    /** Reconnects only if the address or the key differs. */
    void setEndpoint(SessionEndpoint newEndpoint) {
        if (!endpoint.isEquivalentTo(newEndpoint)) {
            endpoint = newEndpoint;
            adapter.setEndpoint(newEndpoint);
        }
    }

    void setServingEpoch(long epoch) {
        isServing = epoch != 0;
        downTickCount = 0;
        adapter.setServingEpoch(epoch);
    }

    void pollConnection(long nowNs) {
        if (downTimer.pollTick(nowNs) && isServing) {
            checkSessionDown();
        }
        adapter.pollConnection(nowNs);
    }

    /** See {@link VenueAdapter#getPollDelayNs}. */
    long getPollDelayNs(long nowNs) {
        return Math.min(downTimer.getDelayNs(nowNs), adapter.getPollDelayNs(nowNs));
    }

    /** Returns whether a takeover has nothing more to wait for on this session. */
    boolean isSendingOrDown() {
        return journal.getState().isDown() || isReady();
    }

    /** A standby session that is logged out is as ready as it should be. */
    private boolean isReady() {
        return adapter.getPhase() == VenueAdapter.Phase.SENDING || (isServing && journal.isStandingBy());
    }

    SessionEndpoint getEndpoint() {
        return endpoint;
    }

    SessionStatus getStatus() {
        boolean isSending = adapter.isReachable() && isReady();
        return new SessionStatus(endpoint.sessionId(), endpoint.venueName(), adapter.isReachable(), isSending);
    }

    @Override
    public void close() {
        adapter.close();
    }

    private void checkSessionDown() {
        boolean hasRecorded = adapter.getPhase() != VenueAdapter.Phase.CONNECTING;
        if (journal.getState().isDown() || journal.isStandingBy() || (hasRecorded && adapter.isReachable())) {
            downTickCount = 0;
        } else if (++downTickCount >= TICKS_PER_DOWN_TIMEOUT) {
            downTickCount = 0;
            LOG.warn(
                    "Session {} to venue {} is down; last failure: {}",
                    endpoint.sessionId(),
                    endpoint.venueName(),
                    adapter.getLastFailure());
            journal.claimEntry(new SessionDownEntryEncoder()).sessionId(endpoint.sessionId());
            if (hasRecorded) {
                // Only a later SessionReconciled entry brings the session up again, and that needs a new logon.
                adapter.endLogon();
            }
        }
    }
}
