package com.rakestone.gateway.adapters.simulated;

import com.rakestone.gateway.session.FencingModel;
import com.rakestone.gateway.session.SessionContext;
import com.rakestone.gateway.session.SessionEndpoint;
import com.rakestone.gateway.session.SessionJournal;
import com.rakestone.gateway.session.VenueAdapter;
import com.rakestone.gateway.session.VenueProtocol;
import com.rakestone.protocol.sbe.VenueHeartbeatDecoder;
import com.rakestone.transport.Connection;
import com.rakestone.transport.FrameHandler;
import com.rakestone.transport.IntervalTimer;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A session with a simulated venue. A standby only probes the venue; the primary logs on anew on each connection. */
public final class SimulatedAdapter implements VenueAdapter {
    public static final VenueProtocol PROTOCOL =
            new VenueProtocol(FencingModel.EPOCH, true, SimulatedAdapter::new, SimulatedProbe::new);

    private static final Logger LOG = LoggerFactory.getLogger(SimulatedAdapter.class);
    private static final long LOGON_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);
    private static final int TICKS_PER_LOGON_TIMEOUT = 100;

    private final SessionContext context;
    private final SessionJournal journal;
    private final IntervalTimer stallTimer;
    private final FrameHandler frameHandler = this::onFrame;
    private String venueName;
    private VenueLink link;
    private @Nullable Connection connection;
    private @Nullable VenueLogon logon;

    /** The latest logon of this epoch, even if it has ended. */
    private @Nullable VenueLogon latestLogon;

    private long servingEpoch;
    private long retriedReportSequence;
    private int stalledTickCount;
    private int receivedCount;
    private long maxReceivedCount;

    private SimulatedAdapter(SessionContext context, SessionEndpoint endpoint, SessionJournal journal) {
        this.context = context;
        this.journal = journal;
        venueName = endpoint.venueName();
        link = new VenueLink(context, endpoint);
        stallTimer = new IntervalTimer(
                LOGON_TIMEOUT_NS / TICKS_PER_LOGON_TIMEOUT,
                context.transport().clock().nanoTime());
    }

    @Override
    public void setServingEpoch(long epoch) {
        servingEpoch = epoch;
        latestLogon = null;
        endLogon();
    }

    @Override
    public void setEndpoint(SessionEndpoint endpoint) {
        logon = null;
        link.close();
        venueName = endpoint.venueName();
        link = new VenueLink(context, endpoint);
    }

    @Override
    public void onSessionReconciled(long epoch, long logonNumber, long lastReceivedNumber) {
        if (logon != null) {
            logon.onSessionReconciled(epoch, logonNumber, lastReceivedNumber);
        }
    }

    @Override
    public void pollConnection(long nowNs) {
        if (stallTimer.pollTick(nowNs)) {
            checkLogonStall();
        }
        if (logon != null && logon.isOutdated()) {
            endLogon();
        }
        connection = link.poll(nowNs, servingEpoch != 0);
        if (connection == null) {
            logon = null;
            return;
        }
        if (logon != null) {
            logon.advanceStep(nowNs);
        } else if (servingEpoch != 0 && (latestLogon == null || latestLogon.isIncarnationApplied())) {
            LogonId id = new LogonId(journal.getSessionId(), servingEpoch, journal.allocateLogonNumber());
            logon = new VenueLogon(context, id, connection, journal, venueName);
            logon.skipGapAt(retriedReportSequence);
            latestLogon = logon;
        }
        connection.flush();
    }

    @Override
    public int sendRequests(long nowNs) {
        return logon == null ? 0 : logon.sendRequests(nowNs);
    }

    @Override
    public int receiveReports(int maxMessageCount) {
        receivedCount = 0;
        maxReceivedCount = logon == null ? 0 : journal.pollReportWindow(logon.getLastReportSequence());
        if (connection != null) {
            connection.poll(frameHandler, maxMessageCount);
        }
        if (receivedCount > 0) {
            stalledTickCount = 0;
            checkReportGap();
        }
        return receivedCount;
    }

    @Override
    public long getPollDelayNs(long nowNs) {
        if (connection != null
                && (!connection.isOpen() || !connection.isDrained() || connection.getUnsentByteCount() > 0)) {
            return 0;
        }
        if (servingEpoch == 0) {
            return link.getTickDelayNs(nowNs);
        }
        if (logon == null || !link.isReachable()) {
            return connection == null ? CONNECT_POLL_INTERVAL_NS : 0;
        }
        return Math.min(link.getTickDelayNs(nowNs), logon.getSendDelayNs(nowNs));
    }

    @Override
    public boolean isReachable() {
        return link.isReachable();
    }

    @Override
    public boolean isDirectlyReachable() {
        return link.isDirectlyReachable();
    }

    @Override
    public Phase getPhase() {
        return logon != null && link.isConnected() ? logon.getStep().getPhase() : Phase.CONNECTING;
    }

    @Override
    public int getNotReceivedCount() {
        return logon == null ? 0 : logon.getNotReceivedCount();
    }

    @Override
    public String getLastFailure() {
        return link.getLastFailure();
    }

    /** A connection carries at most one logon, so that no reply can be attributed to the wrong one. */
    @Override
    public void endLogon() {
        if (logon != null) {
            logon = null;
            link.close();
        }
    }

    @Override
    public void close() {
        link.close();
    }

    private boolean onFrame(int type, DirectBuffer buffer, int offset, int length) {
        link.recordFrame();
        if (type == VenueHeartbeatDecoder.TEMPLATE_ID || logon == null) {
            return true;
        }
        if (receivedCount == maxReceivedCount
                || !journal.hasCapacity()
                || !logon.onFrame(type, buffer, offset, length)) {
            return false;
        }
        receivedCount++;
        return true;
    }

    /**
     * The state machine ignores reports after a gap, and only a new logon replays them. If that replay has the same gap,
     * the logon skips it, so that the later fills are booked.
     */
    private void checkReportGap() {
        if (logon != null && logon.getFirstMissingSequence() != 0) {
            retriedReportSequence = logon.getFirstMissingSequence();
            LOG.warn("Session {} lacks report {}, so it logs on again", journal.getSessionId(), retriedReportSequence);
            endLogon();
        }
    }

    /** Heartbeats keep the connection open even if the venue omits a frame that the logon waits for. */
    private void checkLogonStall() {
        if (logon == null || logon.getStep().getPhase() != Phase.CONNECTING) {
            stalledTickCount = 0;
        } else if (++stalledTickCount >= TICKS_PER_LOGON_TIMEOUT) {
            stalledTickCount = 0;
            LOG.warn("Session {} timed out in step {}, so it logs on again", journal.getSessionId(), logon.getStep());
            endLogon();
        }
    }
}
