package com.rakestone.gateway.session;

import com.rakestone.admin.status.SessionStatus;
import com.rakestone.admin.status.TakeoverReport;
import com.rakestone.engine.Engine;
import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.engine.api.Topology;
import com.rakestone.engine.api.VenueQueue;
import com.rakestone.gateway.pipeline.Pipeline;
import com.rakestone.replication.Takeover;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/** The group's journaled venue sessions. They advance independently, so an unreachable venue delays no other. */
public final class VenueSessions implements AutoCloseable {
    private final SessionContext context;
    private final SessionEndpoints endpoints;
    private final Pipeline pipeline;
    private final TakeoverLog takeoverLog;
    private final Map<Integer, Long> logonCountsBySession = new TreeMap<>();
    private ReferenceSnapshot referenceData = ReferenceSnapshot.EMPTY;
    private VenueSession[] sessions = {};
    private long servingEpoch;

    public VenueSessions(SessionContext context, SessionEndpoints endpoints, Pipeline pipeline) {
        this.pipeline = pipeline;
        this.context = context;
        this.endpoints = endpoints;
        takeoverLog = new TakeoverLog(() -> sessions, context.wallClock());
    }

    /** Starts to serve the epoch of {@code takeover}, or stops serving if it is null. */
    public void setTakeover(@Nullable Takeover takeover, long nowNs) {
        servingEpoch = takeover == null ? 0 : takeover.epoch();
        for (VenueSession session : sessions) {
            session.setServingEpoch(servingEpoch);
        }
        takeoverLog.setTakeover(takeover, nowNs);
    }

    /** Sends on every session before it reads any, since requests are more urgent than reports. */
    public int poll(Engine engine, long nowNs) {
        updateSessions(engine);
        int workCount = 0;
        for (VenueSession session : sessions) {
            workCount += session.send(nowNs);
        }
        int reachableCount = 0;
        for (VenueSession session : sessions) {
            workCount += session.receive(nowNs);
            reachableCount += session.isReachable() ? 1 : 0;
        }
        if (pipeline.reachableVenueCount != reachableCount) {
            pipeline.reachableVenueCount = reachableCount;
        }
        takeoverLog.poll(nowNs);
        return workCount;
    }

    public void onSessionReconciled(int sessionId, long epoch, long logonNumber, long lastReceivedNumber) {
        for (VenueSession session : sessions) {
            if (session.getSessionId() == sessionId) {
                session.onSessionReconciled(epoch, logonNumber, lastReceivedNumber);
            }
        }
    }

    public List<SessionStatus> getStatuses() {
        return Arrays.stream(sessions).map(VenueSession::getStatus).toList();
    }

    /** Returns this process's latest takeovers, oldest first. */
    public List<TakeoverReport> getRecentTakeovers() {
        return takeoverLog.getReports();
    }

    @Override
    public void close() {
        CloseHelper.closeAll(sessions);
    }

    @SuppressWarnings("ReferenceEquality") // Each change publishes a new instance.
    private void updateSessions(Engine engine) {
        if (referenceData == pipeline.referenceData) {
            return;
        }
        referenceData = pipeline.referenceData;
        Map<Integer, VenueSession> previousSessions = new TreeMap<>();
        Arrays.stream(sessions).forEach(session -> previousSessions.put(session.getSessionId(), session));
        sessions = referenceData.sessions().stream()
                .map(journaled -> updateSession(previousSessions.remove(journaled.sessionId()), journaled, engine))
                .toArray(VenueSession[]::new);
        CloseHelper.closeAll(previousSessions.values());
    }

    private VenueSession updateSession(@Nullable VenueSession previous, Topology.Session journaled, Engine engine) {
        VenueQueue queue = engine.getVenueQueue(journaled.sessionId());
        SessionEndpoint endpoint = endpoints.resolveEndpoint(journaled, queue.isAddressChanged());
        if (previous != null) {
            previous.setEndpoint(endpoint);
            return previous;
        }
        VenueSession added = new VenueSession(
                context, endpoint, queue, () -> logonCountsBySession.merge(journaled.sessionId(), 1L, Long::sum));
        added.setServingEpoch(servingEpoch);
        return added;
    }
}
