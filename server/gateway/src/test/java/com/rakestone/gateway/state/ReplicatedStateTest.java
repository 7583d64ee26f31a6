package com.rakestone.gateway.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.eventstore.EventStoreOptions;
import com.rakestone.gateway.events.EventAgent;
import com.rakestone.gateway.pipeline.PipelineFixture;
import com.rakestone.gateway.pipeline.StageChannels;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.Versions;
import com.rakestone.protocol.sbe.TickEntryEncoder;
import com.rakestone.protocol.sbe.VersionEntryEncoder;
import com.rakestone.storage.ReplicaIdentity;
import com.rakestone.storage.Storage;
import com.rakestone.storage.StorageContext;
import com.rakestone.storage.StorageOptions;
import com.rakestone.storage.journal.Batch;
import com.rakestone.storage.journal.BatchBuilder;
import com.rakestone.storage.memory.MemoryDisk;
import java.util.List;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.CompositeAgent;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReplicatedStateTest {
    private static final int SNAPSHOT_INTERVAL_ENTRIES = 10;
    private static final long EPOCH = 3;

    private final PipelineFixture environment = new PipelineFixture();
    private final StageChannels channels = environment.channels;
    private final MemoryDisk disk = new MemoryDisk();
    private final Storage storage = Storage.open(
            StorageContext.of(disk, environment::getTimeNs), new ReplicaIdentity(1, 1, 0), StorageOptions.small());
    private final EventAgent eventStage = new EventAgent(channels, 16, (stage, index) -> () -> {});
    private final ReplicatedState state = createState();

    @BeforeEach
    void confirmEveryIndex() {
        channels.engine().appliedPosition.setConfirmedIndex(Long.MAX_VALUE);
    }

    @Test
    void snapshotCompletesOnlyAfterPeerHasConfirmedItsState() throws Exception {
        channels.engine().appliedPosition.setConfirmedIndex(SNAPSHOT_INTERVAL_ENTRIES - 1);
        applyEntries(SNAPSHOT_INTERVAL_ENTRIES);
        assertThat(listSnapshotIndexes()).isEmpty();

        channels.engine().appliedPosition.setConfirmedIndex(SNAPSHOT_INTERVAL_ENTRIES);
        runSnapshotAgents();

        assertThat(listSnapshotIndexes()).containsExactly(10L);
    }

    @Test
    void snapshotIsTakenWhenTheIntervalIsReached() throws Exception {
        applyEntries(SNAPSHOT_INTERVAL_ENTRIES - 1);
        assertThat(listSnapshotIndexes()).isEmpty();

        applyEntries(1);

        assertThat(listSnapshotIndexes()).containsExactly(10L);
    }

    @Test
    void laggingReplicaDefersItsSnapshotUntilItHasCaughtUp() throws Exception {
        channels.sequencer().isLagging = true;
        applyEntries(15);
        applyEntries(10);
        assertThat(listSnapshotIndexes()).isEmpty();

        channels.sequencer().isLagging = false;
        runSnapshotAgents();

        assertThat(listSnapshotIndexes()).containsExactly(25L);
    }

    @Test
    void laggingReplicaWithLowDiskSpaceTakesTheSnapshotsThatLetItPruneItsJournal() throws Exception {
        channels.sequencer().isLagging = true;
        disk.setCapacityBytes(disk.getUsedBytes() + StorageOptions.small().getLowDiskSpaceBytes() - 1);
        environment.runCycles(100, () -> state.pollSnapshot(0));
        new CompositeAgent(storage.getBackgroundAgents()).doWork();
        assertThat(storage.isDiskSpaceLow()).isTrue();

        applyEntries(15);
        applyEntries(10);

        assertThat(storage.getSnapshots().getPrunableIndex()).isEqualTo(15);
    }

    @Test
    void eachEntryOfABatchThatIsPrefetchedInSlicesIsAppliedOnce() throws Exception {
        int entryCount = EarlyPrefetch.MAX_PENDING_LENGTH / (Frame.HEADER_LENGTH + TickEntryEncoder.BLOCK_LENGTH) + 7;

        applyEntries(entryCount);

        assertThat(state.getEngine().getAppliedIndex()).isEqualTo(entryCount);
    }

    private void applyEntries(int entryCount) throws Exception {
        BatchBuilder builder = new BatchBuilder(Batch.MAX_LENGTH);
        boolean isFirstBatch = state.getEngine().getAppliedIndex() == 0;
        if (isFirstBatch) {
            ExpandableArrayBuffer body = new ExpandableArrayBuffer();
            new VersionEntryEncoder().wrap(body, 0).version(Versions.MIN_ACTIVE);
            builder.append(VersionEntryEncoder.TEMPLATE_ID, body, 0, VersionEntryEncoder.BLOCK_LENGTH);
        }
        for (int index = isFirstBatch ? 1 : 0; index < entryCount; index++) {
            builder.append(TickEntryEncoder.TEMPLATE_ID, new ExpandableArrayBuffer(), 0, TickEntryEncoder.BLOCK_LENGTH);
        }
        state.applyBatch(builder.seal(EPOCH, state.getEngine().getAppliedIndex() + 1, 0, 0));
        runSnapshotAgents();
    }

    private void runSnapshotAgents() throws Exception {
        Agent history = new HistoryAgent(channels.history(), channels.engine());
        for (int cycle = 0; cycle < 100; cycle++) {
            environment.runCycles(1, () -> state.pollSnapshot(0));
            eventStage.doWork();
            history.doWork();
            storage.getSnapshots().getAgent().doWork();
        }
    }

    private List<Long> listSnapshotIndexes() {
        return storage.getSnapshots().getSnapshots().stream()
                .map(snapshot -> snapshot.position().index())
                .toList();
    }

    private ReplicatedState createState() {

        return new ReplicatedState(
                new StateContext(
                        channels,
                        eventStage,
                        storage,
                        environment::getTimeNs,
                        Versions.SUPPORTED.max(),
                        (index, digest) -> {}),
                new StateOptions(
                        HeapBudget.UNCHECKED, EventStoreOptions.small(), Long.MAX_VALUE, SNAPSHOT_INTERVAL_ENTRIES, 0),
                new OutputRouter(eventStage.getQueue(), TestVenueFeeds.createFeed(environment.transport, channels)));
    }
}
