package com.rakestone.gateway.state;

import com.rakestone.engine.Engine;
import com.rakestone.engine.upgrade.VersionedEngine;
import com.rakestone.gateway.events.EventAgent;
import com.rakestone.gateway.events.OutputMessage;
import com.rakestone.gateway.events.OutputQueue;
import com.rakestone.gateway.metrics.CommitLatencyRecorder;
import com.rakestone.gateway.pipeline.ReplicaMessage;
import com.rakestone.gateway.pipeline.StageChannels;
import com.rakestone.gateway.session.VenueFeed;
import com.rakestone.protocol.timing.Probe;
import com.rakestone.replication.Takeover;
import com.rakestone.storage.journal.Batch;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/** Applies committed batches and, on the primary, passes what they produce to the venue and event stages. */
public final class EngineAgent implements Agent, AutoCloseable {
    /** For this long after a takeover, a backlog has precedence over a snapshot's scan, which takes a tenth of the time. */
    private static final long SNAPSHOT_PAUSE_NS = TimeUnit.SECONDS.toNanos(1);

    private final StageChannels channels;
    private final ReplicatedState state;
    private final Engine liveEngine;
    private final OutputRouter outputRouter;
    private final EventAgent eventStage;
    private final OutputQueue outputQueue;
    private final VenueFeed venueFeed;
    private final LocalInputs localInputs;
    private final CommitLatencyRecorder commitLatency;
    private final NanoClock clock;
    private final BatchWindow window;
    private final EarlyPrefetch earlyPrefetch;
    private final CycleBudget budget;
    private final ColdStartGate coldStartGate;
    private final ImageProducer imageProducer;
    private final ExecutionLookups sessionLookups;
    private final ExecutionLookups bustLookups;
    private final ExecutionLookups importLookups;

    /** Set while this replica is the elected primary. */
    private @Nullable Takeover takeover;

    private long servingEpoch;
    private long servingStartTimeNs;

    /** Loads the latest snapshot, if there is one. */
    public EngineAgent(
            StateContext context, StateOptions options, VenueFeed venueFeed, CommitLatencyRecorder commitLatency) {
        this.venueFeed = venueFeed;
        this.commitLatency = commitLatency;
        channels = context.channels();
        clock = context.clock();
        window = new BatchWindow(context.storage().getJournal().getMaxBatchLength());
        budget = new CycleBudget(channels.engine(), clock);
        eventStage = context.eventStage();
        outputQueue = eventStage.getQueue();
        outputRouter = new OutputRouter(outputQueue, venueFeed);
        state = new ReplicatedState(context, options, outputRouter);
        liveEngine = state.getEngine().getLiveEngine();
        earlyPrefetch = new EarlyPrefetch(channels.engine().uncommittedEntries, liveEngine.getPrefetcher());
        imageProducer = new ImageProducer(channels.strategies().list(), liveEngine.getImageSource(), eventStage);
        coldStartGate = new ColdStartGate(channels.sequencer().engineEntries, outputQueue, liveEngine);
        sessionLookups =
                new ExecutionLookups(channels, liveEngine.getSessionLookups(), ExecutionLookups::appendSessionResult);
        bustLookups =
                new ExecutionLookups(channels, liveEngine.getBustLookups(), ExecutionLookups::appendSessionResult);
        importLookups =
                new ExecutionLookups(channels, liveEngine.getImportLookups(), ExecutionLookups::appendImportResult);
        localInputs = new LocalInputs(state, context.storage(), channels.sequencer().engineEntries, clock.nanoTime());
    }

    public VersionedEngine getEngine() {
        return state.getEngine();
    }

    @Override
    public int doWork() {
        channels.engine().progress.recordProgress();
        pollMessages();
        updateServingEpoch();
        if (state.pollInstallation()) {
            return 0;
        }
        int workCount = applyCommittedBatches();
        coldStartGate.publishState();
        outputQueue.publishRecords();
        workCount += pollVenueFeed();
        long nowNs = clock.nanoTime();
        budget.endCycle(nowNs);
        if (servingEpoch != 0) {
            localInputs.poll(nowNs);
            sessionLookups.poll(liveEngine.getTradingDay());
            bustLookups.poll(liveEngine.getTradingDay());
            importLookups.poll(liveEngine.getTradingDay());
            workCount += imageProducer.pollRequests();
        }
        channels.sequencer().engineEntries.publish();
        earlyPrefetch.pollHints();
        commitLatency.endCycle();
        state.pollDigest(nowNs);
        channels.engine()
                .appliedPosition
                .publishPosition(state.getEngine().getAppliedIndex(), state.getJournalTimeNs());
        channels.engine().tasks.runNextTask();
        return workCount + pollSnapshot(nowNs);
    }

    @Override
    public String roleName() {
        return "engine";
    }

    @Override
    public void close() {
        state.close();
    }

    private void pollMessages() {
        for (ReplicaMessage message; (message = channels.engine().commits.pollMessage()) != null; ) {
            if (message instanceof ReplicaMessage.SnapshotInstalled installed) {
                state.beginInstallation(installed.snapshot());
            } else {
                takeover = message instanceof ReplicaMessage.BecamePrimary primary ? primary.takeover() : null;
            }
        }
    }

    /** Returns the work count. A standby that has no backlog reports none, so that its thread does not spin. */
    private int applyCommittedBatches() {
        boolean hasBacklog = budget.isExhausted();
        budget.beginCycle(servingEpoch != 0);
        while (!budget.isExhausted()
                && eventStage.hasCapacity()
                && window.fillFrom(channels.engine().commits, hasBacklog)) {
            if (!earlyPrefetch.consumeEntries(window.getEntriesLength())) {
                window.prefetchEntries(liveEngine.getPrefetcher());
            }
            while (window.hasNextBatch()) {
                applyBatch(window.takeNextBatch());
            }
            pollVenueFeed();
            if (servingEpoch == 0) {
                // One wakeup in each duty cycle is enough for a standby.
                outputQueue.transferRecords();
            } else {
                outputQueue.publishRecords();
            }
        }
        budget.publishBacklog(!eventStage.hasCapacity());
        return servingEpoch != 0 || budget.isExhausted() ? budget.getEntryCount() : 0;
    }

    /** Returns the work count. The sessions read the live engine, so they start only when it has the state. */
    private int pollVenueFeed() {
        return state.getEngine().isLive() ? venueFeed.poll(liveEngine, coldStartGate.isEntryApplied()) : 0;
    }

    private void applyBatch(Batch batch) {
        long lastIndex = batch.getLastIndex();
        Probe.APPLY_STARTED.recordIndex(lastIndex);
        state.applyBatch(batch);
        Probe.APPLIED.recordIndex(lastIndex);
        budget.addEntries(batch.getEntryCount());
        if (servingEpoch != 0) {
            commitLatency.addBatch(batch.getWallClockTimeNs(), batch.getEntryCount());
        }
        if (outputRouter.consumeSnapshotRequest()) {
            state.requestSnapshot();
        }
        updateServingEpoch();
    }

    /** Returns the work count. */
    private int pollSnapshot(long nowNs) {
        if (servingEpoch != 0 && budget.isExhausted() && nowNs - servingStartTimeNs < SNAPSHOT_PAUSE_NS) {
            return 0;
        }
        int workCount = state.pollSnapshot(budget.getEntryCount());
        if (servingEpoch == 0 && workCount > 0) {
            // Another duty cycle follows at once, but no spin follows the snapshot's last step.
            channels.engine().commits.wakeConsumer();
            return 0;
        }
        return workCount;
    }

    /**
     * An elected primary serves only once it has applied its EpochStarted entry, and so every earlier entry. On the
     * journal of an earlier release it also waits for its VersionEntry, which ends the frozen engine.
     */
    private void updateServingEpoch() {
        Takeover activeTakeover = takeover != null
                        && takeover.epoch() == state.getAppliedEpoch()
                        && state.getEngine().isLive()
                ? takeover
                : null;
        long epoch = activeTakeover == null ? 0 : activeTakeover.epoch();
        if (epoch != servingEpoch) {
            servingEpoch = epoch;
            servingStartTimeNs = clock.nanoTime();
            if (activeTakeover != null) {
                coldStartGate.onTakeover(activeTakeover);
            }
            channels.engine().servingEpoch = epoch;
            earlyPrefetch.discardHints();
            sessionLookups.cancelSearch();
            bustLookups.cancelSearch();
            importLookups.cancelSearch();
            liveEngine.getImageSource().setEnabled(epoch != 0);
            channels.sequencer().engineEntries.setEpoch(epoch);
            outputQueue.appendMessage(
                    epoch == 0 ? new OutputMessage.SteppedDown() : new OutputMessage.BecamePrimary(epoch));
            venueFeed.setTakeover(activeTakeover);
        }
    }
}
