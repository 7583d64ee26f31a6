package com.rakestone.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class MemoryDurabilityTest extends GroupFixture {
    MemoryDurabilityTest() {
        super(TestGroup.createOptions().memoryDurability(true));
    }

    @Test
    void entryCommitsBeforeAnySync() {
        group.nodes.forEach(node -> node.isDiskStalled = true);

        long index = group.commitEntry();

        assertThat(group.nodes).allMatch(node -> node.getStatus().syncedIndex() < index);
    }

    @Test
    void crashedReplicaRecoversFromBothPeers() {
        standbyB.isPaused = true;
        standbyA.kill();
        standbyA.start();
        group.runFor(500);
        assertThat(standbyA.getStatus().detail()).contains("stopped uncleanly", "replica 2 is unreachable");

        standbyB.isPaused = false;
        group.awaitConvergence();
        assertThat(standbyA.syncMarker.isValid()).isFalse();
    }

    @Test
    void twoOverlappingCrashesWaitForOperator() {
        List.of(primary, standbyA).forEach(TestNode::kill);
        List.of(primary, standbyA).forEach(TestNode::start);
        group.runFor(2000);
        assertThat(getTakeoverCount()).isZero();

        primary.replica.forceJoin(false);
        group.awaitConvergence();
    }

    @Test
    void shutdownDuringLastRecoveryStepIsClean() {
        standbyA.replica.beginShutdown();
        group.runUntil(() -> !standbyA.isRunning());
        standbyA.start();
        group.runUntil(() -> !standbyA.storage.getMetadata().get().cleanStop());

        standbyA.replica.beginShutdown();
        group.runUntil(() -> !standbyA.isRunning());
        standbyA.start();

        assertThat(standbyA.getStatus().detail()).contains("recovering").doesNotContain("uncleanly");
    }

    @Test
    void cleanStopOfAllReplicasResumesUnattended() {
        long index = group.commitEntry();
        group.nodes.forEach(node -> node.replica.beginShutdown());
        group.runUntil(() -> group.nodes.stream().noneMatch(TestNode::isRunning));
        group.nodes.forEach(TestNode::start);

        assertThat(group.commitEntry()).isGreaterThan(index);
    }
}
