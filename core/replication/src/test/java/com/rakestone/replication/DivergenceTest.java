package com.rakestone.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DivergenceTest extends GroupFixture {
    @Test
    void divergedStandbyStopsAndIsRefusedUntilRebuilt() {
        injectDivergence(standbyA);
        group.runUntil(() -> !standbyA.isRunning());
        standbyA.losePower();

        assertThatThrownBy(standbyA::start)
                .isInstanceOf(ReplicaExcludedException.class)
                .hasMessageContaining("diverged");

        standbyA.wipeDisk();
        standbyA.start();
        group.awaitConvergence();
    }

    @Test
    void divergedPrimaryIsReplaced() {
        injectDivergence(primary);

        group.runUntil(() -> !primary.isRunning());
        group.commitEntry();
    }

    @Test
    void divergedStandbyThatReachesOnePeerIsExcluded() {
        group.partition(standbyA, standbyB);
        injectDivergence(standbyA);

        group.runUntil(() -> !standbyA.isRunning());
    }

    @Test
    void twoReplicasThatDisagreeAcceptNoEntryUntilTheThirdDecides() {
        standbyB.kill();
        injectDivergence(primary);
        assertNoEntryIsAccepted();

        for (TestNode node : List.of(primary, standbyA)) {
            node.kill();
            node.start();
        }
        assertNoEntryIsAccepted();
        assertThat(standbyA.getStatus().isCaughtUp()).isFalse();
        assertThat(standbyA.getStatus().detail()).contains("the other voters must decide");

        standbyB.start();
        group.runUntil(() -> !primary.isRunning());
        group.commitEntry();
    }

    @Test
    void threeDifferentDigestsExcludeNoReplica() {
        standbyA.application.digestError = 1;
        standbyB.application.digestError = 2;
        group.commitEntry();

        assertNoEntryIsAccepted();
        assertThat(group.nodes).allMatch(TestNode::isRunning);
    }

    @Test
    void restartedReplicaDoesNotLeadBeforeItsDigestIsCompared() {
        group.nodes.forEach(TestNode::kill);
        primary.start();
        primary.application.digestError = 1;
        standbyA.start();
        standbyA.application.isBackPressured = true;

        assertNoEntryIsAccepted();
        assertThat(primary.isActivePrimary()).isTrue();
        assertThat(getTakeoverCount()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void thirdReplicaCopiesOnlyConfirmedSnapshotAndDecides(boolean isPrimaryDiverged, boolean isDiskWiped) {
        standbyB.kill();
        if (isDiskWiped) {
            standbyB.wipeDisk();
        }
        pruneJournals();
        TestNode diverged = isPrimaryDiverged ? primary : standbyA;
        group.commitEntry();
        group.awaitConvergence();
        injectDivergence(diverged);

        standbyB.start();

        group.runUntil(() -> !diverged.isRunning());
        assertThat(standbyB.application.installCount).isPositive();
        assertThat(standbyB.application.digestError).isZero();
        group.runUntil(() -> standbyB.getStatus().isCaughtUp());
        group.commitEntry();
    }

    @Test
    void thirdReplicaAsksTheOtherPeerAfterRefusal() {
        standbyB.wipeDisk();
        pruneJournals();
        injectDivergence(primary);
        primary.kill();
        primary.start();
        group.runFor(500);

        standbyB.start();

        group.runUntil(() -> !primary.isRunning());
        assertThat(standbyB.application.digestError).isZero();
    }

    @Test
    void restartedReplicasInDisputeSendTheirOlderSnapshot() {
        standbyB.wipeDisk();
        pruneJournals();
        injectDivergence(standbyA);
        for (TestNode node : List.of(primary, standbyA)) {
            node.kill();
            node.start();
        }
        assertNoEntryIsAccepted();

        standbyB.start();

        group.runFor(3000);
        group.commitEntry();
        assertThat(standbyB.application.installCount).isOne();
        assertThat(standbyB.application.digestError).isZero();
        assertThat(group.getPrimary()).isNotSameAs(standbyA);
    }

    private void pruneJournals() {
        for (int snapshotCount = 0; snapshotCount < 3; snapshotCount++) {
            group.runWithLoad(300);
            List.of(primary, standbyA).forEach(node -> node.application.beginSnapshot());
        }
        group.runFor(500);
        assertThat(standbyA.storage.getJournal().getFirstIndex()).isGreaterThan(1);
    }

    private void injectDivergence(TestNode node) {
        node.isExclusionExpected = true;
        node.application.digestError = 1;
        node.application.beginSnapshot();
        group.runFor(100);
        group.commitEntry();
    }

    private void assertNoEntryIsAccepted() {
        for (int step = 0; step < 1000; step++) {
            group.runStep();
            if (step > 5 && group.getPrimary() != null) {
                assertThat(group.appendEntry(group.getPrimary())).isEqualTo(TestGroup.REFUSED);
            }
        }
    }
}
