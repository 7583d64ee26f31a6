package com.rakestone.gateway.session;

import com.rakestone.admin.status.SessionStatus;
import com.rakestone.engine.api.VenueQueue;
import com.rakestone.gateway.metrics.SessionTraffic;
import com.rakestone.protocol.sbe.SessionDownEntryEncoder;
import com.rakestone.protocol.sbe.SessionResumeEntryEncoder;
import com.rakestone.transport.IntervalTimer;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One venue session, whatever its protocol. On the primary, it journals the session as down while it cannot send. */
final class VenueSession implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(VenueSession.class);
    private static final long SESSION_DOWN_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);
    private static final int TICKS_PER_DOWN_TIMEOUT = 20;

    /** An outdated adapter must not log on again. Its logout takes a fraction of this time. */
    private static final long REPLACEMENT_PAUSE_NS = TimeUnit.MINUTES.toNanos(1);

    final SessionJournal journal;
    final SendPacer pacer;
    VenueAdapter adapter;
    private final Function<SessionEndpoint, VenueAdapter> adapterFactory;

    private final IntervalTimer downTimer;
    private SessionEndpoint endpoint;
    private long servingEpoch;
    private boolean isReplacingAdapter;

    private int downTickCount;

    VenueSession(
            SessionEndpoint endpoint,
            SessionJournal journal,
            Function<SessionEndpoint, VenueAdapter> adapterFactory,
            long nowNs) {
        this.endpoint = endpoint;
        this.journal = journal;
        this.adapterFactory = adapterFactory;
        adapter = adapterFactory.apply(endpoint);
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
        servingEpoch = epoch;

        downTickCount = 0;
        journal.traffic.discardSample();
        adapter.setServingEpoch(getAdapterEpoch());
        if (epoch != 0 && journal.getState().pause() == VenueQueue.Pause.AWAITING_ENTRY) {
            journal.claimEntry(new SessionResumeEntryEncoder()).sessionId(endpoint.sessionId());
        }
    }

    /** While a restore pauses the session, its adapter behaves as on a standby. */
    void setState(ReplicatedSessionState state) {
        boolean changesPause = state.pause() != journal.getState().pause();
        journal.setState(state);
        if (changesPause) {
            setServingEpoch(servingEpoch);
        }
    }

    void pollConnection(long nowNs) {
        if (downTimer.pollTick(nowNs)) {
            if (getAdapterEpoch() != 0) {
                checkSessionDown();
                journal.traffic.requestSample(nowNs);
            }
            if (adapter.isOutdated()) {
                replaceAdapter(nowNs);
            }
        }
        adapter.pollConnection(nowNs);
    }

    /** See {@link VenueAdapter#getPollDelayNs}. */
    long getPollDelayNs(long nowNs) {
        return Math.min(downTimer.getDelayNs(nowNs), adapter.getPollDelayNs(nowNs));
    }

    /** Returns whether a takeover has nothing more to wait for on this session. */
    boolean isSendingOrDown() {
        return journal.getState().isDown() || journal.getState().pause() != VenueQueue.Pause.NONE || isReady();
    }

    /** A standby session that is logged out is as ready as it should be. */
    private boolean isReady() {
        return adapter.getPhase() == VenueAdapter.Phase.SENDING || (servingEpoch != 0 && journal.isStandingBy());
    }

    SessionEndpoint getEndpoint() {
        return endpoint;
    }

    SessionStatus getStatus() {
        boolean isSending = adapter.isReachable() && isReady();
        return new SessionStatus(endpoint.sessionId(), endpoint.venueName(), adapter.isReachable(), isSending);
    }

    SessionTraffic.Totals copyTraffic() {
        return journal.traffic.copyTotals(endpoint.sessionId(), endpoint.venueName());
    }

    @Override
    public void close() {
        adapter.close();
    }

    private long getAdapterEpoch() {
        return journal.getState().pause() == VenueQueue.Pause.NONE ? servingEpoch : 0;
    }

    private void replaceAdapter(long nowNs) {
        if (!isReplacingAdapter) {
            isReplacingAdapter = true;
            adapter.logOut(REPLACEMENT_PAUSE_NS);
        } else if (!adapter.isLoggingOut(nowNs)) {
            LOG.info("Session {} to venue {} has new settings", endpoint.sessionId(), endpoint.venueName());
            isReplacingAdapter = false;
            adapter.endLogon();
            adapter.close();
            adapter = adapterFactory.apply(endpoint);
            adapter.setServingEpoch(getAdapterEpoch());
        }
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
