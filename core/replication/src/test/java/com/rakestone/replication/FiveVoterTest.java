package com.rakestone.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.protocol.sbe.ReplicaRole;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FiveVoterTest {
    private final TestGroup group = TestGroup.startConverged(TestGroup.createOptions(), 5, 0);
    private final TestNode primary = getNode(0);

    @ParameterizedTest
    @CsvSource({"0, 1", "0, 4", "2, 3"})
    void twoHostsLosePowerAndRecoverSeparately(int firstId, int secondId) {
        group.runWithLoad(50);
        getNode(firstId).losePower();
        getNode(secondId).losePower();

        assertThat(group.runWithLoad(1000)).isLessThan(150);

        getNode(firstId).start();
        group.awaitConvergence();
        getNode(secondId).wipeDisk();
        getNode(secondId).start();
        group.awaitConvergence();
        group.nodes.forEach(
                node -> assertThat(node.storage.getMetadata().get().members().getColdStartEpoch())
                        .isZero());
    }

    @Test
    void twoVotersCommitNothingAndElectNobody() {
        listNodes(2, 3, 4).forEach(TestNode::kill);
        long commitIndex = group.history.getLastIndex();

        group.runWithLoad(2000);

        assertThat(group.history.getLastIndex()).isEqualTo(commitIndex);
        assertThat(group.getPrimary()).isNull();
    }

    @Test
    void oneVoteElectsNoSuccessor() {
        cutLinks(primary, 1, 2);

        for (int stepCount = 0; stepCount < 2000; stepCount++) {
            group.runStep();
            assertThat(listNodes(1, 2)).noneMatch(node -> node.getRole() == ReplicaRole.PRIMARY);
        }
    }

    @Test
    void secondVoterOfUnknownAgeIsNoRecoverySource() {
        cutLinks(primary, 3, 4);
        long index = group.commitEntry();
        primary.kill();
        listNodes(1, 2).forEach(TestNode::wipeDisk);
        listNodes(1, 2).forEach(TestNode::start);

        group.runFor(2000);
        assertThat(listNodes(1, 2)).allMatch(node -> node.getRole() == ReplicaRole.RECOVERING);
        assertThat(getNode(1).getStatus().detail()).contains("waiting for 3 recovered peers, or all peers");

        group.network.unblockAllLinks();
        primary.start();
        assertThat(group.commitEntry()).isGreaterThan(index);
    }

    /** The primary never learns that replica 1 has lost its disk, except from replica 2's member table. */
    @Test
    void acknowledgementOfReplacedProcessCompletesNoCommit() {
        IntStream.of(2, 3, 4).forEach(id -> group.setBlocked(primary, getNode(id), true));
        IntStream.of(2, 3, 4).forEach(id -> getNode(id).replica.setPipelineStalled(true));
        long value = group.appendEntry(primary);
        group.runFor(5);
        primary.isPaused = true;
        cutLinks(primary, 1);
        getNode(1).losePower();
        getNode(1).wipeDisk();
        getNode(1).start();
        getNode(1).replica.setPipelineStalled(true);
        group.runUntil(() -> getNode(1).getRole() == ReplicaRole.STANDBY);

        group.setBlocked(primary, getNode(2), false);
        group.runFor(5);
        primary.isPaused = false;
        group.runFor(30);

        assertThat(getNode(2).getStatus().syncedIndex()).isEqualTo(primary.replica.getLastIndex());
        assertThat(group.history.isCommitted(value)).isFalse();
    }

    @Test
    void twoEquallyDivergedVotersAreExcluded() {
        for (TestNode node : listNodes(0, 1)) {
            node.isExclusionExpected = true;
            node.application.digestError = 1;
        }

        group.commitEntry();
        group.runUntil(() -> listNodes(0, 1).stream().noneMatch(TestNode::isRunning));

        group.commitEntry();
        group.awaitConvergence();
    }

    @Test
    void forcedJoinNeedsTwoPeers() {
        group.nodes.forEach(TestNode::losePower);
        listNodes(0, 1).forEach(TestNode::start);
        group.runFor(200);
        assertThat(primary.replica.forceJoin(false).isAccepted()).isFalse();

        getNode(2).start();
        group.runFor(200);
        listNodes(0, 1, 2)
                .forEach(node ->
                        assertThat(node.replica.forceJoin(false).isAccepted()).isTrue());

        group.commitEntry();
    }

    @Test
    void configurationThatLacksVotersIsRefused() {
        getNode(1).kill();
        getNode(1).quorum = new Quorum(3);

        assertThatThrownBy(getNode(1)::start).hasMessageContaining("a group of 5 voters, but the configuration has 3");
    }

    @Test
    void peerWithAnotherVoterCountIsRefused() {
        TestNode node = getNode(2);
        node.wipeDisk();
        node.quorum = new Quorum(3);

        node.start();
        group.runFor(500);

        assertThat(node.getRole()).isEqualTo(ReplicaRole.RECOVERING);
        assertThat(node.getStatus().detail()).contains("lists 3 replicas", "5 voters");
    }

    private void cutLinks(TestNode node, int... otherIds) {
        listNodes(otherIds).forEach(other -> group.partition(node, other));
    }

    private List<TestNode> listNodes(int... ids) {
        return IntStream.of(ids).mapToObj(this::getNode).toList();
    }

    private TestNode getNode(int id) {
        return group.nodes.get(id);
    }
}
