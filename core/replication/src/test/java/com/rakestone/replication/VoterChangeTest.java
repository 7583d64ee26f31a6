package com.rakestone.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.protocol.sbe.ReplicaRole;
import com.rakestone.storage.memory.MemoryDisk;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three voters, led by replica 0, and two former learners that have restarted as replicas without a vote. */
class VoterChangeTest {
    private final TestGroup group = TestGroup.startConverged(TestGroup.createOptions(), 3, 2);

    @BeforeEach
    void listFiveReplicas() {
        for (TestNode node : group.nodes) {
            restartWithListedCount(node, 5);
        }
        group.awaitConvergence();
        group.getPrimary().replica.transferPrimary(0, "the test needs a known primary");
        group.runUntil(getNode(0)::isActivePrimary);
        group.awaitConvergence();
        group.runFor(20);
        group.quorum = new Quorum(5);
        group.mayHaveThreeVoters = true;
    }

    @Test
    void replicasWithoutAVoteNeitherCommitNorElect() {
        long commitIndex = group.history.getLastIndex();
        listNodes(1, 2).forEach(TestNode::kill);

        group.runWithLoad(1000);

        assertThat(group.history.getLastIndex()).isEqualTo(commitIndex);
        assertThat(group.getPrimary()).isNull();
    }

    @Test
    void fiveVotersRecoverFromTwoDisksWithTheFormerSet() {
        List<MemoryDisk> oldDisks =
                List.of(getNode(0).disk.copy(), getNode(1).disk.copy());
        int takeoverCount = group.history.getTakeoverCount();
        group.changeVoters(5);
        assertThat(group.history.getTakeoverCount()).isEqualTo(takeoverCount);
        listNodes(2, 4).forEach(group::isolate);
        group.commitEntry();

        for (TestNode node : listNodes(0, 1)) {
            node.losePower();
            node.rollBackDisk(oldDisks.get(node.id));
            node.start();
        }
        setReachable(List.of(0, 1, 2));
        group.runWithLoad(500);
        assertThat(group.getPrimary()).isNull();

        setReachable(List.of(0, 1, 2, 3, 4));
        group.commitEntry();
        group.awaitConvergence();
    }

    @Test
    void changeIsIncompleteUntilEveryVoterHasSyncedIt() {
        getNode(0).replica.changeVoters(5);
        getNode(2).isDiskStalled = true;
        group.runWithLoad(200);

        assertThat(getNode(0).getStatus().voterCount()).isEqualTo(5);
        assertThat(getNode(0).replica.changeVoters(5).isAccepted()).isFalse();
    }

    @Test
    void changeStartsOnlyWhenEveryReplicaIsReady() {
        getNode(4).kill();
        restartWithListedCount(getNode(2), 3);

        assertThat(getNode(0).replica.changeVoters(5).message())
                .contains("has 3 voters", "replica 2 must restart", "replica 4 is unreachable");
    }

    /** With five voters, replicas 0, 3 and 4 could elect a primary that lacks what 1 and 2 have committed as two of three. */
    @Test
    void secondStepWaitsForAMajorityOfFour() {
        setReachable(List.of(0, 3, 4), List.of(1, 2));
        getNode(0).replica.changeVoters(5);
        assertThat(getNode(0).getStatus().voterCount()).isEqualTo(4);

        group.runWithLoad(1000);

        assertThat(group.getPrimary().id).isIn(1, 2);
        assertThat(getNode(0).getStatus().voterCount()).isEqualTo(4);
        setReachable(List.of(0, 1, 2, 3, 4));
        group.runUntil(
                () -> group.nodes.stream().allMatch(node -> node.getStatus().voterCount() == 5));
        group.awaitConvergence();
    }

    /** Replica 1 is the only other holder of an entry that two of three have committed. */
    @Test
    void recoveryDuringTheChangeNeedsEveryPeer() {
        listNodes(2, 3, 4).forEach(node -> node.isDiskStalled = true);
        getNode(0).replica.changeVoters(5);
        group.runUntil(() -> getNode(2).getStatus().voterCount() == 4);
        group.isolate(getNode(1));
        getNode(0).losePower();
        getNode(0).start();
        listNodes(2, 3, 4).forEach(node -> node.isDiskStalled = false);

        group.runFor(1000);

        assertThat(getNode(0).getRole()).isEqualTo(ReplicaRole.RECOVERING);
        setReachable(List.of(0, 1, 2, 3, 4));
        group.changeVoters(5);
    }

    @Test
    void primaryThatLearnsOfAnotherPrimarysChangeStepsDown() {
        group.isolate(getNode(0));
        getNode(0).replica.changeVoters(5);
        group.runUntil(() -> !getNode(0).replica.isPrimary() && group.getPrimary() != null);
        group.commitEntry();
        long epoch = group.getPrimary().replica.getPrimaryEpoch();

        setReachable(List.of(0, 1, 2, 3, 4));
        group.runUntil(() -> getNode(4).getStatus().voterCount() == 5);

        assertThat(group.getPrimary().replica.getPrimaryEpoch()).isGreaterThan(epoch);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3, 4})
    void fiveVotersBecomeThreeAndThenNeedOnlyTwo(int primaryId) {
        group.changeVoters(5);
        getNode(0).replica.transferPrimary(primaryId, "the test needs this primary");
        group.runUntil(getNode(primaryId)::isActivePrimary);

        group.changeVoters(3);

        listNodes(3, 4).forEach(TestNode::kill);
        listNodes(0, 1, 2).forEach(node -> restartWithListedCount(node, 3));
        getNode(0).kill();
        group.commitEntry();
        getNode(4).quorum = new Quorum(3);
        assertThatThrownBy(getNode(4)::start).hasMessageContaining("a former voter");
    }

    @Test
    void lostReplicasLoseTheirVotes() {
        group.changeVoters(5);
        listNodes(3, 4).forEach(TestNode::kill);

        group.changeVoters(3);

        getNode(0).kill();
        group.commitEntry();
    }

    private void restartWithListedCount(TestNode node, int listedCount) {
        node.kill();
        node.quorum = new Quorum(listedCount);
        node.start();
        assertThat(group.runWithLoad(200)).isLessThan(50);
    }

    /** Blocks every link except those within one of {@code sides}. */
    @SafeVarargs
    private void setReachable(List<Integer>... sides) {
        group.nodes.forEach(group::isolate);
        for (List<Integer> side : sides) {
            side.forEach(first -> side.forEach(
                    second -> group.network.setPartitioned(getNode(first).host, getNode(second).host, false)));
        }
    }

    private List<TestNode> listNodes(int... ids) {
        return IntStream.of(ids).mapToObj(this::getNode).toList();
    }

    private TestNode getNode(int id) {
        return group.nodes.get(id);
    }
}
