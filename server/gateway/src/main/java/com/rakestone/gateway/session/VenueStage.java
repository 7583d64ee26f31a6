package com.rakestone.gateway.session;

import com.rakestone.admin.status.SessionStatus;
import com.rakestone.admin.status.TakeoverReport;
import com.rakestone.gateway.pipeline.EngineChannel;
import com.rakestone.gateway.pipeline.StrategyChannels;
import com.rakestone.gateway.pipeline.VenueChannel;
import com.rakestone.replication.Takeover;
import com.rakestone.transport.Principal;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.agrona.CloseHelper;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/**
 * Runs the adapters of the group's venue sessions. They advance independently, so an unreachable venue delays no other.
 * The package-private methods are the messages of {@link VenueFeed}.
 */
public final class VenueStage implements Agent, AutoCloseable {
    /** Bounds how long a request waits while reports are being read. */
    private static final int MAX_MESSAGES_PER_READ = 512;

    private final SessionContext context;
    private final VenueProtocolSelector protocols;
    private final VenueChannel venueChannel;
    private final EngineChannel engineChannel;
    private final StrategyChannels strategyChannels;
    private final NanoClock clock;
    private final TakeoverLog takeoverLog;
    private final Map<Integer, VenueSession> sessionsById = new TreeMap<>();

    /** Logon numbers must keep rising if a session is removed and added again. */
    private final Map<Integer, Long> logonCountsBySession = new TreeMap<>();

    private VenueSession[] sessions = {};
    private volatile Map<Principal, InetSocketAddress> addressesByPrincipal = Map.of();
    private long servingEpoch;

    public VenueStage(
            SessionContext context,
            VenueProtocolSelector protocols,
            VenueChannel venueChannel,
            EngineChannel engineChannel,
            StrategyChannels strategyChannels) {
        this.context = context;
        this.protocols = protocols;
        this.venueChannel = venueChannel;
        this.engineChannel = engineChannel;
        this.strategyChannels = strategyChannels;
        clock = context.transport().clock();
        takeoverLog = new TakeoverLog(() -> sessions, context.wallClock());
    }

    @Override
    public int doWork() {
        venueChannel.progress.recordProgress();
        venueChannel.watchdogProgress.recordProgress();
        while (venueChannel.tasks.runNextTask() > 0) {
            // No request may be sent before an earlier message is handled.
        }
        long nowNs = clock.nanoTime();
        pollConnections(nowNs);
        int workCount = sendRequests(nowNs);
        for (VenueSession session : sessions) {
            int messageCount = session.adapter.receiveReports(MAX_MESSAGES_PER_READ);
            if (messageCount > 0) {
                session.journal.flushReports();
                workCount += messageCount + sendRequests(nowNs);
            }
        }
        context.entries().publish();
        takeoverLog.poll(nowNs);
        return workCount;
    }

    @Override
    public String roleName() {
        return "venue";
    }

    public List<SessionStatus> getStatuses() {
        return Arrays.stream(sessions).map(VenueSession::getStatus).toList();
    }

    /** Returns this process's latest takeovers, oldest first. */
    public List<TakeoverReport> getRecentTakeovers() {
        // An earlier task of this duty cycle may have reconciled the last session.
        takeoverLog.poll(clock.nanoTime());
        return takeoverLog.getReports();
    }

    /** Returns the address of the venue whose current trading key is that of {@code principal}. Any thread may call it. */
    public @Nullable InetSocketAddress findVenueAddress(Principal principal) {
        return addressesByPrincipal.get(principal);
    }

    @Override
    public void close() {
        CloseHelper.closeAll(sessions);
    }

    void onBecamePrimary(Takeover takeover, long inDoubtCount) {
        setServingEpoch(takeover.epoch());
        takeoverLog.setTakeover(takeover, inDoubtCount, clock.nanoTime());
    }

    void onSteppedDown() {
        setServingEpoch(0);
        takeoverLog.setTakeover(null, 0, clock.nanoTime());
    }

    /** The session may have been added and removed between two polls of the feed. */
    void onSessionReconciled(int sessionId, long epoch, long logonNumber, long lastReceivedNumber) {
        VenueSession session = sessionsById.get(sessionId);
        if (session != null) {
            session.adapter.onSessionReconciled(epoch, logonNumber, lastReceivedNumber);
        }
    }

    void onStateChanged(int sessionId, ReplicatedSessionState state) {
        Objects.requireNonNull(sessionsById.get(sessionId)).journal.setState(state);
    }

    void retainSessions(List<Integer> sessionIds) {
        for (VenueSession session : sessions) {
            if (!sessionIds.contains(session.journal.getSessionId())) {
                sessionsById.remove(session.journal.getSessionId());
                session.close();
            }
        }
        publishSessions();
    }

    /** Adds a session, or updates its endpoint. */
    void putSession(SessionEndpoint endpoint, SessionChannel channel) {
        sessionsById
                .computeIfAbsent(endpoint.sessionId(), sessionId -> createSession(endpoint, channel))
                .setEndpoint(endpoint);
        publishSessions();
    }

    private void publishSessions() {
        sessions = sessionsById.values().toArray(VenueSession[]::new);
        Map<Principal, InetSocketAddress> addresses = new HashMap<>();
        for (VenueSession session : sessions) {
            SessionEndpoint endpoint = session.getEndpoint();
            addresses.putIfAbsent(endpoint.credential().getPrincipal(), endpoint.address());
        }
        addressesByPrincipal = addresses;
    }

    private VenueSession createSession(SessionEndpoint endpoint, SessionChannel channel) {
        int sessionId = endpoint.sessionId();
        VenueProtocol protocol = protocols.selectProtocol(endpoint.protocol());
        SessionJournal journal = new SessionJournal(
                sessionId,
                context,
                protocol,
                engineChannel.wakeup,
                channel,
                () -> logonCountsBySession.merge(sessionId, 1L, Long::sum));
        VenueAdapter adapter = protocol.adapterFactory().createAdapter(context, endpoint, journal);
        VenueSession session = new VenueSession(endpoint, journal, adapter, clock.nanoTime());
        session.setServingEpoch(servingEpoch);
        return session;
    }

    private void setServingEpoch(long epoch) {
        servingEpoch = epoch;
        context.entries().setEpoch(epoch);
        for (VenueSession session : sessions) {
            session.setServingEpoch(epoch);
        }
    }

    private void pollConnections(long nowNs) {
        int reachableCount = 0;
        for (VenueSession session : sessions) {
            session.pollConnection(nowNs);
            reachableCount += session.adapter.isDirectlyReachable() ? 1 : 0;
        }
        if (venueChannel.reachableVenueCount != reachableCount) {
            venueChannel.reachableVenueCount = reachableCount;
        }
    }

    private int sendRequests(long nowNs) {
        int requestCount = 0;
        for (VenueSession session : sessions) {
            int sentCount = session.pacer.isSendDue(nowNs) ? session.adapter.sendRequests(nowNs) : 0;
            if (sentCount > 0) {
                session.pacer.onSend(sentCount, strategyChannels.getExcessLatencyNs(), nowNs);
                requestCount += sentCount;
            }
        }
        return requestCount;
    }
}
