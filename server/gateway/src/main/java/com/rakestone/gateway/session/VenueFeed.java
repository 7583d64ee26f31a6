package com.rakestone.gateway.session;

import com.rakestone.engine.Engine;
import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.engine.api.Topology;
import com.rakestone.replication.Takeover;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The engine stage's end of the venue sessions. It sends the {@link VenueStages} ordered messages and request records, and
 * visits only the sessions that an entry has changed or whose stream has asked for more.
 */
public final class VenueFeed {
    private final VenueStages stages;
    private final SessionEndpoints endpoints;
    private final BitSet sessionIds = new BitSet();
    private final BitSet changedIds = new BitSet();
    private final IntConsumer changeRecorder = changedIds::set;
    /** The sessions in {@link #changedIds}, and those that have only advanced. */
    private final BitSet dueIds = new BitSet();

    private final IntConsumer advanceRecorder = dueIds::set;
    private final long[] stagedWords = OutboundStream.allocateStagedWords();
    private final IntArrayList publishedIds = new IntArrayList();
    private final IntArrayList unchangedIds = new IntArrayList();
    private Int2ObjectHashMap<SessionFeed> feedsBySession = new Int2ObjectHashMap<>();
    private @Nullable ReferenceSnapshot pendingReferenceData;
    private @Nullable Takeover pendingTakeover;
    private long sharedVersion;
    private boolean isServing;

    public VenueFeed(VenueStages stages, SessionEndpoints endpoints) {
        this.stages = stages;
        this.endpoints = endpoints;
    }

    /** Starts to serve the epoch of {@code takeover}, or stops serving if it is null. */
    public void setTakeover(@Nullable Takeover takeover) {
        if (isServing) {
            isServing = false;
            stages.sendStepDown();
        }
        pendingTakeover = takeover;
    }

    public void onReferenceDataChanged(ReferenceSnapshot referenceData) {
        pendingReferenceData = referenceData;
    }

    public void onSessionReconciled(int sessionId, long epoch, long logonNumber, long lastReceivedNumber) {
        if (isServing) {
            stages.sendTask(
                    sessionId, session -> session.adapter.onSessionReconciled(epoch, logonNumber, lastReceivedNumber));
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
        if (sharedVersion != engine.getSharedSessionVersion()) {
            sharedVersion = engine.getSharedSessionVersion();
            changedIds.or(sessionIds);
        }
        stages.drainedStreams.drainIds(changeRecorder);
        if (isServing) {
            engine.drainAdvancedSessions(advanceRecorder);
        }
        dueIds.or(changedIds);
        return dueIds.isEmpty() ? 0 : pollChangedSessions();
    }

    /** The fence and the signals follow all copies, because each waits for the earlier cache misses. */
    private int pollChangedSessions() {
        publishedIds.clear();
        unchangedIds.clear();
        for (int id = dueIds.nextSetBit(0); id >= 0; id = dueIds.nextSetBit(id + 1)) {
            SessionFeed feed = feedsBySession.get(id);
            if (feed != null) {
                boolean isChanged = changedIds.get(id);
                if (isChanged) {
                    feed.publishOutage();
                }
                if (isServing) {
                    ((isChanged ? feed.poll() : feed.pollProgress()) ? publishedIds : unchangedIds).addInt(id);
                }
            }
        }
        changedIds.clear();
        dueIds.clear();
        VarHandle.fullFence();
        for (int index = 0; index < unchangedIds.size(); index++) {
            if (feedsBySession.get(unchangedIds.getInt(index)).isReportSequenceAwaited()) {
                publishedIds.addInt(unchangedIds.getInt(index));
            }
        }
        stages.signalSessions(publishedIds);
        return publishedIds.size();
    }

    private void startServing(Takeover takeover) {
        pendingTakeover = null;
        isServing = true;
        long inDoubtCount = 0;
        for (SessionFeed feed : feedsBySession.values()) {
            feed.publishNumbers();
            feed.publishState();
            inDoubtCount += feed.queue.getUnansweredCount();
        }
        changedIds.or(sessionIds);
        stages.sendTakeover(takeover, inDoubtCount);
    }

    private void updateSessions(ReferenceSnapshot referenceData, Engine engine) {
        engine.trackSessionChanges(changedIds);
        Int2ObjectHashMap<SessionFeed> previousFeeds = feedsBySession;
        feedsBySession = new Int2ObjectHashMap<>();
        sessionIds.clear();
        List<VenueStage.Assignment> assignments = new ArrayList<>();
        for (Topology.Session session : referenceData.sessions()) {
            SessionFeed feed = previousFeeds.computeIfAbsent(session.sessionId(), id -> createFeed(id, engine));
            feed.channel.referenceData = referenceData;
            feedsBySession.put(session.sessionId(), feed);
            sessionIds.set(session.sessionId());
            assignments.add(new VenueStage.Assignment(
                    endpoints.resolveEndpoint(session, feed.queue.isAddressChanged()), feed.channel));
        }
        changedIds.or(sessionIds);
        stages.sendSessions(assignments);
    }

    private SessionFeed createFeed(int sessionId, Engine engine) {
        return new SessionFeed(
                engine.getVenueQueue(sessionId),
                engine.getOutboundQueue(sessionId),
                stagedWords,
                state -> stages.sendTask(sessionId, session -> session.setState(state)));
    }
}
