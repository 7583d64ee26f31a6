package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Command;
import com.rakestone.eventstore.EventStoreCorruptedException;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.ExecutionEventDecoder;
import com.rakestone.protocol.sbe.SnapshotChunkDecoder;
import com.rakestone.protocol.sbe.SnapshotFileOfferDecoder;
import com.rakestone.simulation.cluster.ClusterListener;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.WireFrame;
import com.rakestone.storage.disk.DiskFile;
import com.rakestone.storage.disk.OpenMode;
import com.rakestone.storage.memory.MemoryDisk;
import com.rakestone.venue.ledger.LedgerRowType;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RebuildScenarioTest extends ClusterScenario {
    private static final Duration ORDER_INTERVAL = Duration.ofMillis(1);

    private final List<Throwable> gatewayFailures = new ArrayList<>();

    /**
     * A replay reads a flipped bit in the primary's event file. With rare snapshots its own journal still holds every
     * entry; with frequent ones it needs a peer's snapshot.
     */
    @ParameterizedTest
    @ValueSource(longs = {800, 100})
    void corruptedEventFileIsRebuilt(long snapshotIntervalEntries) {
        startWithHistory(snapshotIntervalEntries);
        flipBitInEventFile(primary, 0);

        replayFromFirstEvent();
        cluster.runUntilSettled();
        transferPrimaryTo(primary);
        replayFromFirstEvent();

        invariants.settleAndCheck();
        assertThat(gatewayFailures).singleElement().isInstanceOf(EventStoreCorruptedException.class);
        assertThat(group.findPrimary()).contains(primary);
    }

    /** A lagging standby copies a snapshot from the other standby, whose event file has a flipped bit. */
    @Test
    void corruptedEventFileIsNotCopiedToPeer() {
        startWithHistory(100);
        standbyA.kill();
        runWithLoad(Duration.ofMillis(400), ORDER_INTERVAL);
        // The first file that the lagging standby lacks.
        flipBitInEventFile(standbyB, listEventFiles(standbyA).size());

        // A standby is chosen as the source only if it is connected when the primary answers.
        cluster.setPartitioned(standbyA, List.of(primary), true);
        standbyA.start();
        cluster.runFor(Duration.ofMillis(50));
        cluster.getNetwork().unblockAllLinks();
        cluster.runUntil(() -> !gatewayFailures.isEmpty() && standbyB.isRunning());
        cluster.runUntilSettled();
        transferPrimaryTo(standbyA);
        replayFromFirstEvent();

        invariants.settleAndCheck();
        assertThat(gatewayFailures).singleElement().isInstanceOf(EventStoreCorruptedException.class);
    }

    /** A standby has equally long outages early and late in the day, and then serves a replay of the whole day. */
    @Test
    void transferAfterOutageDoesNotGrowWithTheDay() {
        startWithHistory(100);
        long earlyChunkCount = countChunksAfterOutage();
        runWithLoad(Duration.ofSeconds(3), ORDER_INTERVAL);

        assertThat(countChunksAfterOutage()).isBetween(1L, earlyChunkCount * 3 / 2);

        transferPrimaryTo(standbyA);
        replayFromFirstEvent();
        invariants.settleAndCheck();
        assertThat(gatewayFailures).isEmpty();
    }

    /** Both processes of the standby use the same transfer ID, and only the first one has files to offer. */
    @Test
    void fileOfferOfAnEarlierProcessDoesNotApplyToTheNextTransfer() {
        startWithHistory(100);
        stopStandbyUntilJournalIsPruned();
        standbyA.losePower();
        AtomicLong offerCount =
                countFrames(frame -> frame.hasType(WireFrame.Schema.REPLICATION, SnapshotFileOfferDecoder.TEMPLATE_ID));
        standbyA.start();
        cluster.runUntilSettled();

        wipeStandby();
        standbyA.start();

        invariants.settleAndCheck();
        assertThat(offerCount).hasValue(1);
    }

    /** No strategy reads the flipped bit, so only the verification after the installation can find it. */
    @Test
    void corruptedReusedFileIsRebuilt() {
        startWithHistory(100);
        stopStandbyUntilJournalIsPruned();
        flipBitInEventFile(standbyA, 0);

        standbyA.start();
        cluster.runUntil(() -> !gatewayFailures.isEmpty() && standbyA.isRunning());
        cluster.runUntilSettled();

        transferPrimaryTo(standbyA);
        replayFromFirstEvent();
        invariants.settleAndCheck();
        assertThat(gatewayFailures).singleElement().isInstanceOf(EventStoreCorruptedException.class);
    }

    @Test
    void replacedEventFileIsDiscardedAtTheStart() {
        startWithHistory(100);
        stopStandbyUntilJournalIsPruned();
        swapFirstEventFiles(standbyA);

        standbyA.start();
        cluster.runUntilSettled();

        transferPrimaryTo(standbyA);
        replayFromFirstEvent();
        invariants.settleAndCheck();
        assertThat(gatewayFailures).isEmpty();
    }

    /** The files are swapped after the start has verified them, so the standby keeps its snapshot and offers the others. */
    @Test
    void replacedEventFileIsNotReused() {
        startWithHistory(100);
        stopStandbyUntilJournalIsPruned();
        cluster.setPartitioned(standbyA, group.listPeers(standbyA), true);
        standbyA.start();
        cluster.runFor(Duration.ofMillis(50));
        swapFirstEventFiles(standbyA);
        AtomicLong offerCount =
                countFrames(frame -> frame.hasType(WireFrame.Schema.REPLICATION, SnapshotFileOfferDecoder.TEMPLATE_ID));

        cluster.getNetwork().unblockAllLinks();
        cluster.runUntil(() -> offerCount.get() > 0);
        cluster.runUntilSettled();

        transferPrimaryTo(standbyA);
        replayFromFirstEvent();
        invariants.settleAndCheck();
        assertThat(gatewayFailures).isEmpty();
    }

    /** The primary's uncommitted tail has a flipped bit, and both standbys must recover from it after a power loss. */
    @Test
    void damagedTailDoesNotBlockRecoveryOfBothPeers() {
        startCluster();
        MemoryDisk files = primary.getDisk().getFiles();
        String firstSegment = files.list("journal-").get(0);
        long segmentLength = files.getFileLength(firstSegment);
        while (!isWritten(files, firstSegment, segmentLength - 1024)) {
            runWithLoad(ORDER_INTERVAL, ORDER_INTERVAL);
        }
        group.listPeers(primary).forEach(GatewayNode::losePower);
        runWithLoad(Duration.ofMillis(20), ORDER_INTERVAL);
        primary.kill();
        primary.getDisk().flipBit(firstSegment, (segmentLength - 256) * Byte.SIZE);

        group.replicas().forEach(GatewayNode::start);

        cluster.runUntil(() -> primary.getReplica().getStatus().detail().contains("damaged"));
        invariants.settleAndCheck();
        assertThat(listLedgerIds(LedgerRowType.FILLED))
                .hasSameSizeAs(strategy.getLog().getRequests());
    }

    /** A standby loses power in each disk operation of a snapshot. The primary never restarts: it is the full replay. */
    @Test
    void powerLossAtEachStepOfWritingSnapshotKeepsTheDigest() {
        verifyPowerLossAtEachOperation(() -> {}, () -> {
            executeCommand(new Command.TakeSnapshot());
            runWithLoad(Duration.ofMillis(10), ORDER_INTERVAL);
        });
    }

    /** A wiped standby loses power in each disk operation of installing a peer's snapshot. */
    @Test
    @Tag("slow")
    void powerLossAtEachStepOfInstallingSnapshotKeepsTheDigest() {
        verifyPowerLossAtEachOperation(this::wipeStandby, () -> {
            AtomicLong chunkCount =
                    countFrames(frame -> frame.hasType(WireFrame.Schema.REPLICATION, SnapshotChunkDecoder.TEMPLATE_ID));
            standbyA.start();
            cluster.runUntil(() -> chunkCount.get() > 0);
            runWithLoad(Duration.ofMillis(5), ORDER_INTERVAL);
        });
    }

    /** A lagging standby loses power in each disk operation of an installation that reuses its event files. */
    @Test
    @Tag("slow")
    void powerLossAtEachStepOfReusingFilesKeepsTheDigest() {
        verifyPowerLossAtEachOperation(this::stopStandbyUntilJournalIsPruned, () -> {
            AtomicLong offerCount = countFrames(
                    frame -> frame.hasType(WireFrame.Schema.REPLICATION, SnapshotFileOfferDecoder.TEMPLATE_ID));
            standbyA.start();
            cluster.runUntil(() -> offerCount.get() > 0);
            runWithLoad(Duration.ofMillis(5), ORDER_INTERVAL);
        });
    }

    /** A strategy on a slow link replays the day from a replica that was rebuilt from a snapshot. */
    @Test
    void slowReplayFromRebuiltReplicaDeliversEveryEventAndDelaysNobody() {
        startWithHistory(100);
        wipeStandby();
        standbyA.start();
        cluster.runUntilSettled();
        transferPrimaryTo(standbyA);
        cluster.getLink(standbyA, strategy).setDelayNs(50_000_000);
        AtomicLong fillCount = countFrames(
                frame -> frame.destination().equals(strategy) && frame.type() == ExecutionEventDecoder.TEMPLATE_ID);

        replayFromFirstEvent();
        List<Duration> latencies = new ArrayList<>();
        while (!strategy.isIdle()) {
            latencies.add(awaitEvent(sendOrder(otherStrategy, otherVenue, RESTING_PRICE), EventType.ACCEPTED));
            cluster.runFor(Duration.ofMillis(20));
        }

        assertThat(latencies).hasSizeGreaterThan(20).allMatch(latency -> latency.toMillis() < 5);
        assertThat(fillCount).hasValue(strategy.getLog().getRequests().size());
        invariants.settleAndCheck();
    }

    /** Every run has the same seed, so run N is interrupted at the N-th operation of the same sequence. */
    private void verifyPowerLossAtEachOperation(Runnable preparation, Runnable snapshotOperation) {
        options.snapshotIntervalEntries = 60;
        int operationNumber = 0;
        do {
            startRecordingFailures();
            runWithLoad(Duration.ofMillis(110), ORDER_INTERVAL);
            cluster.runUntilSettled();
            preparation.run();
            standbyA.getDisk().crashAtOperation(++operationNumber, true);
            snapshotOperation.run();
            cluster.runUntilSettled();
            standbyA.kill();
            standbyA.start();
            cluster.runUntilSettled();
            assertThat(standbyA.getEngine().getDigest())
                    .isEqualTo(primary.getEngine().getDigest());
        } while (!gatewayFailures.isEmpty());
        assertThat(operationNumber).isGreaterThan(20);
    }

    private void startWithHistory(long snapshotIntervalEntries) {
        options.snapshotIntervalEntries = snapshotIntervalEntries;
        startRecordingFailures();
        runWithLoad(Duration.ofMillis(400), ORDER_INTERVAL);
        cluster.runUntilSettled();
    }

    private void startRecordingFailures() {
        startCluster();
        gatewayFailures.clear();
        cluster.addListener(new ClusterListener() {
            @Override
            public void onGatewayFailed(GatewayNode gateway, Throwable cause) {
                gatewayFailures.add(cause);
            }
        });
    }

    private static void flipBitInEventFile(GatewayNode gateway, int fileIndex) {
        gateway.getDisk().flipBit(listEventFiles(gateway).get(fileIndex), 800);
    }

    /** The files have equal lengths, so every page still matches its checksum. */
    private static void swapFirstEventFiles(GatewayNode gateway) {
        List<String> names = listEventFiles(gateway);
        MemoryDisk files = gateway.getDisk().getFiles();
        files.rename(names.get(0), "swapped");
        files.rename(names.get(1), names.get(0));
        files.rename("swapped", names.get(1));
    }

    private static List<String> listEventFiles(GatewayNode gateway) {
        return gateway.getDisk().getFiles().list("derived-").stream()
                .filter(name -> name.contains("events"))
                .toList();
    }

    private void stopStandbyUntilJournalIsPruned() {
        standbyA.kill();
        runWithLoad(Duration.ofMillis(200), ORDER_INTERVAL);
    }

    /** Returns the number of snapshot chunks that the restarted standby receives. */
    private long countChunksAfterOutage() {
        stopStandbyUntilJournalIsPruned();
        AtomicLong chunkCount =
                countFrames(frame -> frame.hasType(WireFrame.Schema.REPLICATION, SnapshotChunkDecoder.TEMPLATE_ID));
        standbyA.start();
        cluster.runUntilSettled();
        return chunkCount.get();
    }

    private static boolean isWritten(MemoryDisk files, String segmentName, long fileOffset) {
        ByteBuffer sector = ByteBuffer.allocate(files.getSectorLength());
        try (DiskFile segment = files.open(segmentName, OpenMode.READ)) {
            segment.read(fileOffset, sector);
        }
        return !Arrays.equals(sector.array(), new byte[sector.capacity()]);
    }

    private void wipeStandby() {
        standbyA.kill();
        standbyA.getDisk().getFiles().wipe();
    }

    private void transferPrimaryTo(GatewayNode target) {
        cluster.getOperator()
                .getClient()
                .transferPrimary(group.id(), target.getIdentity().replicaId(), Duration.ofSeconds(1));
        cluster.runUntilSettled();
        assertThat(group.findPrimary()).contains(target);
    }

    /** The strategy's log compares each replayed event with the original. */
    private void replayFromFirstEvent() {
        strategy.setResumeSequenceSelector(lastSequence -> 0);
        strategy.kill();
        strategy.start();
    }
}
