package com.rakestone.gateway.session;

import com.rakestone.engine.Engine;
import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.engine.api.Topology;
import com.rakestone.gateway.pipeline.VenueChannel;
import com.rakestone.replication.Takeover;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The engine stage's end of the venue sessions. It sends the {@link VenueStage} ordered messages and request records. */
public final class VenueFeed {
    private final VenueStage stage;
    private final SessionEndpoints endpoints;
    private final VenueChannel venueChannel;
    private final Map<Integer, SessionFeed> feedsBySession = new TreeMap<>();
    private SessionFeed[] feeds = {};
    private @Nullable ReferenceSnapshot pendingReferenceData;
    private @Nullable Takeover pendingTakeover;
    private boolean isServing;

    public VenueFeed(VenueStage stage, SessionEndpoints endpoints, VenueChannel venueChannel) {
        this.stage = stage;
        this.endpoints = endpoints;
        this.venueChannel = venueChannel;
    }

    /** Starts to serve the epoch of {@code takeover}, or stops serving if it is null. */
    public void setTakeover(@Nullable Takeover takeover) {
        if (isServing) {
            isServing = false;
            venueChannel.tasks.execute(stage::onSteppedDown);
        }
        pendingTakeover = takeover;
    }

    public void onReferenceDataChanged(ReferenceSnapshot referenceData) {
        pendingReferenceData = referenceData;
    }

    public void onSessionReconciled(int sessionId, long epoch, long logonNumber, long lastReceivedNumber) {
        if (isServing) {
            venueChannel.tasks.execute(
                    () -> stage.onSessionReconciled(sessionId, epoch, logonNumber, lastReceivedNumber));
        }
    }

    /** Every entry that {@code engine} has applied must be committed. Returns the work count. */
    public int poll(Engine engine, boolean isColdStartApplied) {
        if (pendingReferenceData != null) {
            updateSessions(pendingReferenceData, engine);
            pendingReferenceData = null;
        }
        // A ColdStartEntry must precede the entries of the logons, and reaches the sequencer through another queue.
        if (pendingTakeover != null && isColdStartApplied) {
            startServing(pendingTakeover);
        }
        int workCount = 0;
        for (SessionFeed feed : feeds) {
            feed.publishOutage();
            workCount += isServing ? feed.poll() : 0;
        }
        return workCount;
    }

    private void startServing(Takeover takeover) {
        pendingTakeover = null;
        isServing = true;
        Arrays.stream(feeds).forEach(SessionFeed::publishState);
        long inDoubtCount = Arrays.stream(feeds)
                .mapToLong(feed -> feed.queue.getUnansweredCount())
                .sum();
        venueChannel.tasks.execute(() -> stage.onBecamePrimary(takeover, inDoubtCount));
    }

    private void updateSessions(ReferenceSnapshot referenceData, Engine engine) {
        List<Integer> sessionIds = referenceData.sessions().stream()
                .map(Topology.Session::sessionId)
                .toList();
        feedsBySession.keySet().retainAll(sessionIds);
        venueChannel.tasks.execute(() -> stage.retainSessions(sessionIds));
        referenceData.sessions().forEach(session -> updateSession(session, referenceData, engine));
        feeds = feedsBySession.values().toArray(SessionFeed[]::new);
    }

    private void updateSession(Topology.Session session, ReferenceSnapshot referenceData, Engine engine) {
        SessionFeed feed = feedsBySession.computeIfAbsent(
                session.sessionId(),
                sessionId -> new SessionFeed(
                        engine.getVenueQueue(sessionId),
                        engine.getOutboundQueue(sessionId),
                        state -> venueChannel.tasks.execute(() -> stage.onStateChanged(sessionId, state)),
                        venueChannel.wakeup));
        feed.channel.referenceData = referenceData;
        SessionEndpoint endpoint = endpoints.resolveEndpoint(session, feed.queue.isAddressChanged());
        venueChannel.tasks.execute(() -> stage.putSession(endpoint, feed.channel));
    }
}
