package com.rakestone.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every duration is simulated time. */
class ElectionTest extends GroupFixture {
    @Test
    void closedConnectionElectsLowerReplicaWithoutWaitingForTimeout() {
        primary.kill();

        assertThat(group.runUntil(standbyA::isActivePrimary)).isLessThan(10);
        group.runFor(1000);
        assertThat(getTakeoverCount()).isEqualTo(1);
        assertThat(group.history.getLastTakeover().detection().reason()).contains("closed");
    }

    @Test
    void pausedPrimaryIsReplacedAndCommitsNothingWhenItResumes() {
        primary.isPaused = true;
        assertThat(group.runUntil(standbyA::isActivePrimary)).isBetween(80, 100);

        primary.isPaused = false;
        long value = group.appendEntry(primary);
        group.awaitConvergence();

        assertThat(value).isNotEqualTo(TestGroup.REFUSED);
        assertThat(group.history.isCommitted(value)).isFalse();
        assertThat(getTakeoverCount()).isEqualTo(1);
    }

    @Test
    void pauseOfAllReplicasCausesNoElection() {
        primary.isPaused = true;
        group.timeNs += TimeUnit.SECONDS.toNanos(30);
        group.runFor(30);
        primary.isPaused = false;
        group.runFor(500);

        assertThat(getTakeoverCount()).isZero();
    }

    @Test
    void isolatedStandbyRejoinsWithoutElection() {
        group.isolate(standbyA);
        group.runFor(2000);
        group.network.unblockAllLinks();
        group.awaitConvergence();

        assertThat(getTakeoverCount()).isZero();
    }

    @Test
    void primaryWithoutQuorumStepsDown() {
        group.isolate(primary);

        assertThat(group.runUntil(() -> !primary.replica.isPrimary())).isLessThan(300);
        assertThat(primary.application.stepDownReason).contains("quorum timeout");
    }

    @Test
    void stalledPipelineStopsHeartbeats() {
        primary.replica.setPipelineStalled(true);

        assertThat(group.runUntil(standbyA::isActivePrimary)).isLessThan(100);
    }

    @Test
    void electionAfterRefusedLogonExceedsVenueEpoch() {
        primary.replica.stepDown(101, "the venue has seen epoch 100");
        assertThat(primary.application.stepDownReason).isEqualTo("the venue has seen epoch 100");
        group.awaitConvergence();

        assertThat(group.history.getLastTakeover().epoch()).isBetween(101L, 103L);
        assertThat(getTakeoverCount()).isEqualTo(1);
    }

    @Test
    void electionCompletesWhenEverySyncExceedsFailureTimeout() {
        primary.kill();
        for (int step = 1; step <= 3000; step++) {
            standbyA.isDiskStalled = step % 500 != 0;
            standbyB.isDiskStalled = standbyA.isDiskStalled;
            group.runStep();
        }

        assertThat(getTakeoverCount()).isEqualTo(1);
        assertThat(standbyB.getStatus().isCaughtUp()).isTrue();
    }

    /** Every set of one-way partitions that leaves two replicas connected, such as a primary that reaches only A. */
    @ParameterizedTest(name = "blockedLinkMask={0}")
    @MethodSource("listMasksWithQuorum")
    void partialPartitionCausesNoElectionLoop(int blockedLinkMask) {
        for (TestNode node : group.nodes) {
            TestNode next = group.nodes.get((node.id + 1) % 3);
            group.setBlocked(node, next, (blockedLinkMask & (1 << (2 * node.id))) != 0);
            group.setBlocked(next, node, (blockedLinkMask & (2 << (2 * node.id))) != 0);
        }

        assertThat(group.runWithLoad(2000)).isLessThan(500);
        assertThat(getTakeoverCount()).isLessThanOrEqualTo(1);
    }

    static IntStream listMasksWithQuorum() {
        return IntStream.range(1, 64)
                .filter(mask -> (mask & 0b11) == 0 || (mask & 0b1100) == 0 || (mask & 0b110000) == 0);
    }
}
