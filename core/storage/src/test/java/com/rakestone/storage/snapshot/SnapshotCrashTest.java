package com.rakestone.storage.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.storage.memory.SimulatedCrashException;
import java.io.IOException;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class SnapshotCrashTest {
    private static final int SEEDS_PER_OPERATION = 6;

    /** A replica crashes at each disk operation of its third snapshot. It restarts from the second or the third. */
    @Test
    void crashAtEachStepOfWritingLeavesACompleteSnapshot() throws IOException {
        assertThat(crashAtEachOperation(SnapshotFixture::advanceAndSnapshot, 30))
                .containsExactly(20L, 30L);
    }

    /** A replica crashes at each disk operation of an installation. It restarts from its own snapshot or the peer's. */
    @Test
    void crashAtEachStepOfInstallingLeavesACompleteSnapshot() throws IOException {
        SnapshotFixture peer = new SnapshotFixture();
        for (int i = 0; i < 4; i++) {
            peer.advanceAndSnapshot();
        }
        byte[] stream = peer.readStream(peer.openSender());

        assertThat(crashAtEachOperation(replica -> replica.installStream(stream), 40))
                .containsExactly(20L, 40L);
    }

    /** Returns the snapshot indexes that the crashed replicas restarted from. */
    private static Set<Long> crashAtEachOperation(Consumer<SnapshotFixture> action, long completedIndex)
            throws IOException {
        SnapshotFixture reference = createReplicaWithTwoSnapshots();
        long firstOperation = reference.disk.getOperationCount();
        action.accept(reference);
        long operationCount = reference.disk.getOperationCount() - firstOperation;
        reference.disk.losePower(new SplittableRandom(0));
        assertThat(reference.restartAndVerify()).isEqualTo(completedIndex);

        Set<Long> restartIndexes = new TreeSet<>();
        for (long seed = 0; seed < operationCount * SEEDS_PER_OPERATION; seed++) {
            SnapshotFixture replica = createReplicaWithTwoSnapshots();
            replica.disk.crashAtOperation(1 + seed / SEEDS_PER_OPERATION);
            assertThatThrownBy(() -> action.accept(replica)).isInstanceOf(SimulatedCrashException.class);
            if (seed % SEEDS_PER_OPERATION > 0) {
                replica.disk.losePower(new SplittableRandom(seed));
            }
            restartIndexes.add(replica.restartAndVerify());
        }
        return restartIndexes;
    }

    private static SnapshotFixture createReplicaWithTwoSnapshots() {
        SnapshotFixture replica = new SnapshotFixture();
        replica.advanceAndSnapshot();
        replica.advanceAndSnapshot();
        return replica;
    }
}
