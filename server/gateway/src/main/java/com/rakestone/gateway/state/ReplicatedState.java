package com.rakestone.gateway.state;

import com.rakestone.engine.api.EngineOutput;
import com.rakestone.engine.upgrade.VersionedEngine;
import com.rakestone.eventstore.EventStore;
import com.rakestone.eventstore.EventStoreCapture;
import com.rakestone.eventstore.EventStoreContext;
import com.rakestone.eventstore.EventStoreVerifier;
import com.rakestone.eventstore.OwnerTags;
import com.rakestone.gateway.events.EventAgent;
import com.rakestone.gateway.events.OutputMessage;
import com.rakestone.gateway.events.OutputQueue;
import com.rakestone.gateway.pipeline.StageChannels;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.EventHistory;
import com.rakestone.protocol.EventRecord;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.RecordBuffer;
import com.rakestone.storage.LogPosition;
import com.rakestone.storage.Storage;
import com.rakestone.storage.journal.Batch;
import com.rakestone.storage.snapshot.Snapshot;
import com.rakestone.storage.snapshot.SnapshotStore;
import com.rakestone.storage.snapshot.SnapshotWriter;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import org.agrona.CloseHelper;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/** The state machine and its event history, at one applied position. Only the engine stage uses it. */
final class ReplicatedState implements AutoCloseable {
    private static final int SLICE_LENGTH = 8192;

    private final StageChannels channels;
    private final Storage storage;
    private final SnapshotStore snapshots;
    private final StateOptions options;
    private final NanoClock clock;
    private final VersionedEngine engine;
    private final EventAgent eventStage;
    private final OutputQueue outputQueue;
    private final SnapshotSchedule snapshotSchedule;
    private final DigestListener digestListener;
    private final DigestSchedule digestSchedule;
    private EventStore eventStore;
    private @Nullable SnapshotCapture capture;
    private @Nullable CompletableFuture<Void> eventStoreClosure;
    private @Nullable Snapshot installedSnapshot;
    private long appliedEpoch;
    private long journalTimeNs;

    /** Loads the latest snapshot, if there is one. */
    ReplicatedState(StateContext context, StateOptions options, EngineOutput output) {
        this.options = options;
        channels = context.channels();
        eventStage = context.eventStage();
        outputQueue = eventStage.getQueue();
        storage = context.storage();
        snapshots = storage.getSnapshots();
        clock = context.clock();
        digestListener = context.digestListener();
        digestSchedule = new DigestSchedule(options.digestIntervalEntries(), clock.nanoTime());
        engine =
                new VersionedEngine(options.heap().preallocation(), new CurrentHistory(), output, context.maxVersion());
        snapshotSchedule = new SnapshotSchedule(options.snapshotIntervalEntries(), options.snapshotOffsetEntries());
        snapshots.setDerivedFileVerifier(name -> EventStoreVerifier.createChunkVerifier(name, options.eventStore()));
        eventStore = loadSnapshot(snapshots.getLatest());
        publishEventStore();
    }

    VersionedEngine getEngine() {
        return engine;
    }

    @Override
    public void close() {
        CloseHelper.closeAll(capture, channels.engine().eventStore);
    }

    long getAppliedEpoch() {
        return appliedEpoch;
    }

    long getJournalTimeNs() {
        return journalTimeNs;
    }

    /** The buffer of {@code batch} must wrap a whole byte array. */
    void applyBatch(Batch batch) {
        long previousIndex = engine.getAppliedIndex();
        if (batch.getFirstIndex() != previousIndex + 1) {
            throw new IllegalStateException(
                    "batch starts at index " + batch.getFirstIndex() + " after applied index " + previousIndex);
        }
        appliedEpoch = batch.getEpoch();
        journalTimeNs = batch.getJournalTimeNs();
        engine.beginBatch(appliedEpoch, journalTimeNs, batch.getWallClockTimeNs());
        byte[] bytes = batch.getBuffer().byteArray();
        int entriesLength = batch.getLength() - Batch.HEADER_LENGTH;
        if (entriesLength <= EarlyPrefetch.MAX_PENDING_LENGTH) {
            engine.applyEntries(previousIndex + 1, bytes, batch.getEntriesOffset(), entriesLength);
        } else {
            applySlices(bytes, batch.getEntriesOffset(), batch.getEntriesOffset() + entriesLength);
        }
        long index = engine.getAppliedIndex();
        if (digestSchedule.pollAfterBatch(index, journalTimeNs)) {
            reportDigest(index);
        }
    }

    /** A backlog makes batches so long that their rows would leave the cache between the prefetch and their use. */
    private void applySlices(byte[] bytes, int startOffset, int endOffset) {
        int sliceOffset = startOffset;
        while (sliceOffset < endOffset) {
            int length = 0;
            while (length < SLICE_LENGTH && sliceOffset + length < endOffset) {
                length += Frame.HEADER_LENGTH + Frame.getBodyLength(bytes, sliceOffset + length);
            }
            engine.getLiveEngine().getPrefetcher().addEntries(bytes, sliceOffset, length);
            engine.getLiveEngine().getPrefetcher().loadRows();
            engine.applyEntries(engine.getAppliedIndex() + 1, bytes, sliceOffset, length);
            sliceOffset += length;
        }
    }

    void pollDigest(long nowNs) {
        long index = engine.getAppliedIndex();
        if (digestSchedule.pollIdle(index, nowNs)) {
            reportDigest(index);
        }
    }

    void requestSnapshot() {
        snapshotSchedule.setRequested(true);
    }

    /**
     * Starts a snapshot when one is due, or writes the next part of the current one, in proportion to the duty cycle's
     * {@code entryCount}. Returns the work count.
     */
    int pollSnapshot(int entryCount) {
        if (capture != null) {
            int workCount = capture.poll(entryCount);
            if (capture.isFinished()) {
                closeCapture();
            }
            return workCount;
        }
        long index = engine.getAppliedIndex();
        SnapshotWriter writer = !isSnapshotDeferred() && snapshotSchedule.isDue(index, snapshots.getLatestIndex())
                ? snapshots.beginSnapshot(new LogPosition(appliedEpoch, index), journalTimeNs)
                : null;
        if (writer == null) {
            return 0;
        }
        snapshotSchedule.setRequested(false);
        writer.enableFileDigests();
        CompletableFuture<EventStoreCapture> eventCapture = new CompletableFuture<>();
        outputQueue.appendMessage(new OutputMessage.SnapshotStarted(eventCapture));
        outputQueue.publishRecords();
        capture = new SnapshotCapture(
                writer,
                engine.getLiveEngine().startSnapshot(),
                eventCapture,
                () -> channels.engine().appliedPosition.getConfirmedIndex() >= index,
                channels.history().tasks);
        return 1;
    }

    /** A later snapshot supersedes one that is not loaded yet. */
    void beginInstallation(Snapshot snapshot) {
        installedSnapshot = snapshot;
    }

    /** Replaces the state with a snapshot that replication has installed. Returns true until that is done. */
    boolean pollInstallation() {
        Snapshot snapshot = installedSnapshot;
        if (snapshot == null) {
            return false;
        }
        if (eventStoreClosure == null) {
            eventStage.drainOutput();
            closeCapture();
            channels.engine().eventStore = null;
            eventStoreClosure = CompletableFuture.runAsync(eventStore::close, channels.history().tasks);
        } else if (eventStoreClosure.isDone()) {
            eventStoreClosure.join();
            eventStoreClosure = null;
            eventStore = loadSnapshot(snapshot);
            publishEventStore();
            installedSnapshot = null;
        }
        return true;
    }

    /**
     * Copy-on-write would slow the rest of a replay, and the snapshot would be old when it is complete. But only
     * snapshots let segments be pruned, so a replica that stays behind must not defer them until its disk is full.
     * The frozen engine gets none, so that its release can still read the directory until the activation.
     */
    private boolean isSnapshotDeferred() {
        return !engine.isLive()
                || (channels.sequencer().isLagging && !storage.isDiskSpaceLow())
                || !eventStore.isReadyForCapture();
    }

    private void reportDigest(long index) {
        long stateDigest = engine.getDigest();
        outputQueue.appendMessage(
                new OutputMessage.DigestDue(eventHash -> digestListener.onDigest(index, stateDigest + eventHash)));
        outputQueue.publishRecords();
    }

    /** The loaded reference data is published before this returns, because it holds the revoked keys. */
    private void publishEventStore() {
        outputQueue.appendMessage(new OutputMessage.SnapshotInstalled(eventStore));
        eventStage.drainOutput();
        channels.engine().eventStore = eventStore;
    }

    private void closeCapture() {
        CloseHelper.close(capture);
        capture = null;
    }

    /** Reads what {@link SnapshotCapture} wrote into the engine, and returns the event store that belongs to it. */
    private EventStore loadSnapshot(@Nullable Snapshot snapshot) {
        EventStoreContext context = new EventStoreContext(
                snapshots.attachDerivedDisk(snapshot),
                snapshots::releaseDerivedFile,
                clock,
                options.eventStore(),
                OwnerTags.computeTag(
                        storage.getIdentity().clusterId(), storage.getIdentity().groupId()));
        if (snapshot == null) {
            return EventStore.openEmpty(context);
        }
        digestSchedule.onSnapshotLoaded();
        appliedEpoch = snapshot.position().epoch();
        journalTimeNs = snapshot.journalTimeNs();

        try (InputStream input = snapshots.openState(snapshot)) {
            engine.loadSnapshot(input);
            snapshots.awaitVerification();
            return EventStore.open(context, input.readAllBytes());
        } catch (IOException cause) {
            throw new UncheckedIOException(
                    "cannot load the snapshot at " + snapshot.position() + ": " + cause.getMessage(), cause);
        }
    }

    /** Passes each change to the event stage, which is the only writer of the event store. */
    private final class CurrentHistory implements EventHistory {
        @Override
        public void append(int strategyId, Event event, long fingerprint) {
            RecordBuffer records = outputQueue.getEventRecords();
            int offset = records.claimRecord();
            EventRecord.encodeEvent(strategyId, event, fingerprint, records.getWords(), offset);
        }

        @Override
        public long findOutcome(int strategyId, long clientOrderId, Event outcome) {
            eventStage.drainOutput();
            return eventStore.findOutcome(strategyId, clientOrderId, outcome);
        }

        @Override
        public void indexEvent(int strategyId, long sequence, int orderDay, long orderId) {
            outputQueue.appendIndexEntry(strategyId, sequence, orderDay, orderId);
        }

        @Override
        public void retainDay() {
            outputQueue.appendMessage(new OutputMessage.DayRetained());
        }

        @Override
        public void startDay(int tradingDay) {
            outputQueue.appendMessage(new OutputMessage.DayStarted(tradingDay));
        }
    }
}
