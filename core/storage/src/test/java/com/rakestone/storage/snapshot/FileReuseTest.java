package com.rakestone.storage.snapshot;

import static com.rakestone.storage.snapshot.SnapshotFixture.FILE_LENGTH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.storage.memory.SimulatedCrashException;
import java.io.IOException;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class FileReuseTest {
    private static final String LOCAL_NAME = "local.run";
    private static final String PEER_NAME = "peer.run";
    private static final long FILE_SEED = 7;
    private static final int SEEDS_PER_OPERATION = 6;

    private final SnapshotFixture peer = createReplica(PEER_NAME, FILE_SEED, 4);
    private final SnapshotFixture replica = createReplica(LOCAL_NAME, FILE_SEED, 2);
    private final int fullStreamLength = peer.readStream(peer.openSender()).length;

    @Test
    void equalFileIsNotSentAndSurvivesTheDeletionOfItsOldName() throws IOException {
        assertThat(replica.installFrom(peer)).isEqualTo(fullStreamLength - FILE_LENGTH);

        assertThat(replica.disk.list(SnapshotFiles.DERIVED_PREFIX)).hasSize(2);
        assertThat(replica.restartAndVerify()).isEqualTo(40);
        replica.verifyFile(PEER_NAME, FILE_SEED);
    }

    @Test
    void fileWithEqualNameAndLengthButOtherContentsIsSent() {
        SnapshotFixture diverged = createReplica(PEER_NAME, FILE_SEED + 1, 2);

        assertThat(diverged.installFrom(peer)).isEqualTo(fullStreamLength);
        diverged.verifyFile(PEER_NAME, FILE_SEED);
    }

    @Test
    void fileThatWasOverwrittenAfterItsSnapshotIsSent() {
        replica.createFile(LOCAL_NAME, FILE_SEED + 1);

        assertThat(replica.installFrom(peer)).isEqualTo(fullStreamLength);
        replica.verifyFile(PEER_NAME, FILE_SEED);
    }

    @Test
    void missingFileIsSent() {
        replica.derivedDisk.delete(LOCAL_NAME);

        assertThat(replica.installFrom(peer)).isEqualTo(fullStreamLength);
    }

    @Test
    void flippedBitInReusedFileStopsTheReplica() {
        long generation = replica.getStore().getLatest().generation();
        replica.disk.flipBit(SnapshotFiles.getDerivedPrefix(generation) + LOCAL_NAME, FILE_LENGTH / 2, 1);

        assertThatThrownBy(() -> replica.installFrom(peer))
                .isInstanceOf(DerivedFileCorruptedException.class)
                .hasMessageContaining(PEER_NAME);
    }

    @Test
    void installedFileIsReusedByTheNextInstallation() {
        SnapshotFixture rebuilt = new SnapshotFixture();
        rebuilt.installFrom(replica);

        assertThat(rebuilt.installFrom(peer)).isEqualTo(fullStreamLength - FILE_LENGTH);
        rebuilt.verifyFile(PEER_NAME, FILE_SEED);
    }

    @Test
    void crashAtEachStepLeavesACompleteSnapshotWithTheReusedFile() throws IOException {
        long firstOperation = replica.disk.getOperationCount();
        replica.installFrom(peer);
        long operationCount = replica.disk.getOperationCount() - firstOperation;

        Set<Long> restartIndexes = new TreeSet<>();
        for (long seed = 0; seed < operationCount * SEEDS_PER_OPERATION; seed++) {
            SnapshotFixture crashing = createReplica(LOCAL_NAME, FILE_SEED, 2);
            crashing.disk.crashAtOperation(1 + seed / SEEDS_PER_OPERATION);
            assertThatThrownBy(() -> crashing.installFrom(peer)).isInstanceOf(SimulatedCrashException.class);
            if (seed % SEEDS_PER_OPERATION > 0) {
                crashing.disk.losePower(new SplittableRandom(seed));
            }
            long index = crashing.restartAndVerify();
            crashing.storage.runUntilIdle();
            crashing.verifyFile(index == 20 ? LOCAL_NAME : PEER_NAME, FILE_SEED);
            restartIndexes.add(index);
        }
        assertThat(restartIndexes).containsExactly(20L, 40L);
    }

    private static SnapshotFixture createReplica(String fileName, long fileSeed, int snapshotCount) {
        SnapshotFixture fixture = new SnapshotFixture();
        DerivedFile file = fixture.createFile(fileName, fileSeed);
        for (int i = 0; i < snapshotCount; i++) {
            fixture.advanceAndSnapshot(file);
        }
        return fixture;
    }
}
