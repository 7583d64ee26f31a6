package com.rakestone.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.protocol.sbe.ReplicaRole;
import com.rakestone.storage.memory.MemoryDisk;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LearnerTest {
    private final TestGroup group = TestGroup.startConverged(TestGroup.createOptions(), 3, 2);
    private final List<TestNode> voters = group.nodes.subList(0, 3);
    private final TestNode primary = voters.get(0);
    private final TestNode learner = group.nodes.get(3);
    private final TestNode otherLearner = group.nodes.get(4);

    @Test
    void learnersCompleteNoCommitAndNoElection() {
        voters.get(1).kill();
        voters.get(2).kill();
        long commitIndex = group.history.getLastIndex();
        assertThat(group.appendEntry(primary)).isNotEqualTo(TestGroup.REFUSED);

        group.runFor(3000);

        assertThat(group.history.getLastIndex()).isEqualTo(commitIndex);
        assertThat(group.getPrimary()).isNull();
        assertThat(learner.replica.getLastIndex()).isEqualTo(commitIndex);
        assertThat(learner.getRole()).isEqualTo(ReplicaRole.LEARNER);
        assertThat(learner.getStatus().detail()).contains("no primary is known");
    }

    @Test
    void stalledLearnersDelayNoCommit() {
        int gapMs = group.runWithLoad(500);
        learner.isPaused = true;
        otherLearner.isDiskStalled = true;

        assertThat(group.runWithLoad(2000)).isLessThanOrEqualTo(gapMs);

        learner.isPaused = false;
        otherLearner.isDiskStalled = false;
        group.awaitConvergence();
    }

    @Test
    void voterRecoversWithoutLearnersAndNotFromThem() {
        otherLearner.kill();
        voters.get(1).kill();
        voters.get(2).wipeDisk();
        voters.get(2).start();
        group.runFor(1000);
        assertThat(voters.get(2).getRole()).isEqualTo(ReplicaRole.RECOVERING);

        learner.kill();
        voters.get(1).start();

        group.awaitConvergence();
    }

    @Test
    void learnerFollowsWhicheverVoterFails() {
        for (TestNode voter : voters) {
            voter.isPaused = true;
            group.runWithLoad(600);
            assertThat(learner.application.appliedPosition.index()).isGreaterThan(group.history.getLastIndex() - 20);
            voter.isPaused = false;
            group.awaitConvergence();
        }
    }

    @Test
    void learnerThatReachesOneStandbyCatchesUp() {
        group.partition(learner, primary);
        group.partition(learner, voters.get(1));

        group.runWithLoad(2000);

        group.awaitConvergence();
    }

    @Test
    void emptyLearnerCopiesSnapshotOverLinkThatIsSlowerThanTheFailureTimeout() {
        learner.wipeDisk();
        for (int round = 0; round < 3; round++) {
            group.runWithLoad(200);
            voters.forEach(voter -> voter.application.beginSnapshot());
        }
        group.runUntil(() ->
                voters.stream().allMatch(voter -> voter.storage.getJournal().getFirstIndex() > 200));
        group.runWithLoad(100);
        for (TestNode voter : voters) {
            group.network.getLink(voter.host, learner.host).setDelayNs(TimeUnit.MILLISECONDS.toNanos(150));
            group.network.getLink(learner.host, voter.host).setDelayNs(TimeUnit.MILLISECONDS.toNanos(150));
        }

        learner.start();
        group.runUntil(() -> learner.application.installCount > 0);

        group.awaitConvergence();
    }

    @Test
    void learnerAtRoundTripOf30MsIsUnder30MsBehind() {
        for (TestNode voter : voters) {
            group.network.getLink(voter.host, learner.host).setDelayNs(TimeUnit.MILLISECONDS.toNanos(15));
            group.network.getLink(learner.host, voter.host).setDelayNs(TimeUnit.MILLISECONDS.toNanos(15));
        }
        for (int sample = 0; sample < 100; sample++) {
            // One entry per millisecond.
            group.runWithLoad(10);
            assertThat(group.history.getLastIndex() - learner.application.appliedPosition.index())
                    .isLessThan(30);
        }
    }

    @Test
    void lagIsReportedByLearnerAndPrimary() {
        learner.application.isBackPressured = true;

        group.runWithLoad(1000);

        assertThat(learner.getStatus().isCaughtUp()).isFalse();
        assertThat(TimeUnit.NANOSECONDS.toMillis(learner.getStatus().lagNs())).isBetween(900L, 1050L);
        PeerStatus status = primary.getStatus().peers().get(2);
        assertThat(status.role()).isEqualTo(ReplicaRole.LEARNER);
        assertThat(status.lagEntries()).isGreaterThan(900);
    }

    @Test
    void restartedLearnerAppliesItsJournalWithoutVoters() {
        long index = group.commitEntry();
        group.awaitConvergence();
        group.nodes.forEach(TestNode::losePower);

        learner.start();

        group.runUntil(() -> learner.application.appliedPosition.index() == index);
        assertThat(learner.getStatus().isCaughtUp()).isFalse();
    }

    @Test
    void divergedLearnerIsExcludedAndDisputesNoVoter() {
        int takeoverCount = group.history.getTakeoverCount();
        voters.get(2).kill();
        List.of(learner, otherLearner).forEach(node -> {
            node.isExclusionExpected = true;
            node.application.digestError = 1;
        });

        group.commitEntry();
        group.runUntil(() -> !learner.isRunning() && !otherLearner.isRunning());

        group.commitEntry();
        assertThat(group.history.getTakeoverCount()).isEqualTo(takeoverCount);
        assertThatThrownBy(learner::start).isInstanceOf(ReplicaExcludedException.class);
    }

    @Test
    void learnerConfirmsNoVoter() {
        voters.get(2).kill();
        voters.get(1).application.isBackPressured = true;

        long index = group.commitEntry();
        group.runUntil(() -> learner.replica.getConfirmedIndex() == index);
        group.runFor(100);

        assertThat(primary.replica.getConfirmedIndex()).isLessThan(index);
    }

    @Test
    void learnerKeepsEntriesThatRolledBackVotersLack() {
        List<MemoryDisk> copies =
                voters.stream().map(voter -> voter.disk.copy()).toList();
        group.runWithLoad(50);
        group.awaitConvergence();
        long lastIndex = learner.replica.getLastIndex();
        for (TestNode voter : voters) {
            voter.losePower();
            voter.rollBackDisk(copies.get(voter.id));
            voter.start();
            // Their next entries differ from the recorded history.
            voter.application.isBackPressured = true;
        }

        group.runFor(2000);

        assertThat(learner.replica.getLastIndex()).isEqualTo(lastIndex);
        assertThat(learner.getStatus().isCaughtUp()).isFalse();
        assertThat(learner.getStatus().detail()).contains("no voter has committed");
    }

    @Test
    void learnerLeavesTheFormerProcessOfAMovedVoter() {
        learner.replica.setPeerAddress(2, InetSocketAddress.createUnresolved("moved", 7000));

        group.runFor(100);

        assertThat(learner.getStatus().peers())
                .extracting(PeerStatus::role)
                .containsExactly(ReplicaRole.PRIMARY, ReplicaRole.STANDBY, null);
    }

    @Test
    void handoverToLearnerIsRefused() {
        assertThat(primary.replica.transferPrimary(learner.id, "test").isAccepted())
                .isFalse();
    }
}
