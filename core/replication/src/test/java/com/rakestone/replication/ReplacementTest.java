package com.rakestone.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.protocol.sbe.ReplicaRole;
import com.rakestone.storage.memory.MemoryDisk;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A second process takes over the replica ID of standby B, which has no inbound connections. */
class ReplacementTest extends GroupFixture {
    private static final InetSocketAddress NEW_ADDRESS = InetSocketAddress.createUnresolved("newhost", 7000);

    private final TestNode replacement = new TestNode(group, standbyB.id, NEW_ADDRESS);

    @BeforeEach
    void addReplacementHost() {
        replacement.disk.wipe();
        group.nodes.add(replacement);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replacedProcessFormsNoQuorumWithRestartedPeer(boolean isDataDirectoryCopied) {
        if (isDataDirectoryCopied) {
            replacement.disk.rollBackTo(standbyB.disk.copy());
        }
        replaceStandby();
        standbyA.kill();
        long index = group.commitEntry();
        List.of(primary, replacement).forEach(TestNode::kill);
        standbyA.start();

        assertOldProcessIsExcluded();
        assertThat(group.history.getLastIndex()).isEqualTo(index);
    }

    @Test
    void peerThatLostItsDiskLearnsTheReplacementAgain() {
        replaceStandby();
        standbyA.wipeDisk();
        standbyA.start();
        group.runUntil(() -> standbyA.getStatus().isCaughtUp());
        List.of(primary, replacement).forEach(TestNode::kill);

        assertOldProcessIsExcluded();
    }

    @Test
    void peerThatLostItsDiskDoesNotRecoverFromReplacedProcess() {
        replaceStandby();
        replacement.kill();
        standbyA.wipeDisk();
        standbyA.start();
        group.partition(primary, standbyB);

        assertOldProcessIsExcluded();
        assertThat(standbyA.getRole()).isEqualTo(ReplicaRole.RECOVERING);
    }

    @Test
    void syncMarkerDetectsDiskFromBeforeTheReplacement() {
        MemoryDisk backup = standbyA.disk.copy();
        replaceStandby();
        replacement.kill();
        standbyA.rollBackDisk(backup);
        standbyA.start();

        assertThat(standbyA.getStatus().detail()).contains("older than the sync marker");
    }

    @Test
    void replacementWaitsForPeerThatWasDownDuringTheMove() {
        standbyA.kill();
        standbyB.losePower();
        group.runFor(200);
        assertThat(primary.replica.setPeerAddress(standbyB.id, NEW_ADDRESS).isAccepted())
                .isTrue();
        replacement.start();
        group.runFor(500);
        assertThat(replacement.getRole()).isEqualTo(ReplicaRole.RECOVERING);

        standbyA.start();
        group.awaitConvergence();
        List.of(primary, standbyA, replacement).forEach(TestNode::kill);
        List.of(primary, standbyA, standbyB).forEach(TestNode::start);
        group.runFor(500);

        assertThat(standbyB.getRole()).isEqualTo(ReplicaRole.RECOVERING);
        assertThat(standbyA.getStatus().peers().get(1).connectionProblem()).contains("move-replica");
    }

    @Test
    void repeatedMoveKeepsTheReplacement() {
        primary.replica.setPeerAddress(standbyB.id, NEW_ADDRESS);
        replacement.start();
        standbyB.isExclusionExpected = true;
        group.runUntil(() -> replacement.getStatus().isCaughtUp());
        standbyA.kill();

        assertThat(primary.replica.setPeerAddress(standbyB.id, NEW_ADDRESS).isAccepted())
                .isTrue();

        assertThat(group.runWithLoad(500)).isLessThanOrEqualTo(2);
    }

    @Test
    void moveThatWouldRemoveTheQuorumIsRefused() {
        standbyA.kill();
        group.runFor(10);

        assertThat(primary.replica.setPeerAddress(standbyB.id, NEW_ADDRESS).message())
                .contains("still needs the running replica 2");
        assertThat(primary.replica.setPeerAddress(primary.id, NEW_ADDRESS).isAccepted())
                .isFalse();
        assertThat(primary.replica.setPeerAddress(5, NEW_ADDRESS).message())
                .isEqualTo("replica 5 is not a voting peer of replica 0");
        group.commitEntry();
    }

    @Test
    void secondProcessDoesNotDisplaceRunningReplica() {
        replacement.disk.rollBackTo(standbyB.disk.copy());
        replacement.start();

        assertThat(group.runWithLoad(1000)).isLessThanOrEqualTo(2);

        assertThat(standbyB.getStatus().isCaughtUp()).isTrue();
        assertThat(replacement.getRole()).isEqualTo(ReplicaRole.RECOVERING);
        assertThat(replacement.getStatus().detail()).contains("another process is connected as replica 2");
    }

    @Test
    void rebootOfTheOldProcessDoesNotExcludeTheReplacement() {
        standbyB.losePower();
        replacement.start();
        group.runUntil(() -> replacement.getStatus().isCaughtUp());
        replacement.isPaused = true;
        replacement.isExclusionExpected = true;
        standbyB.isExclusionExpected = true;

        standbyB.start();
        group.runFor(4000);
        standbyB.kill();
        replacement.isPaused = false;
        group.runFor(4000);

        assertThat(replacement.isRunning()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void forcedJoinAtANewAddressFormsNoSecondQuorum(boolean isDataDirectoryCopied) {
        long index = group.commitEntry();
        List.of(standbyA, standbyB).forEach(TestNode::kill);
        if (isDataDirectoryCopied) {
            replacement.disk.rollBackTo(standbyB.disk.copy());
        }
        replacement.start();
        group.runFor(500);

        CommandReply reply = replacement.replica.forceJoin(false);
        group.runWithLoad(1000);

        assertThat(reply.isAccepted()).isFalse();
        assertThat(reply.message()).contains("new replication_address");
        assertThat(group.history.getLastIndex()).isEqualTo(index);
        List.of(primary, replacement).forEach(TestNode::kill);
        List.of(standbyA, standbyB).forEach(TestNode::start);
        group.commitEntry();
    }

    @Test
    void movedReplicaCanBeForcedToJoinOnceBothPeersKnowIt() {
        replaceStandby();
        List.of(standbyA, standbyB).forEach(TestNode::kill);
        replacement.wipeDisk();
        replacement.start();
        group.runFor(500);

        assertThat(replacement.replica.forceJoin(false).isAccepted()).isTrue();
        group.commitEntry();
    }

    private void replaceStandby() {
        standbyB.isPaused = true;
        replacement.start();
        group.runUntil(() -> replacement.getStatus().isCaughtUp());
    }

    private void assertOldProcessIsExcluded() {
        standbyB.isPaused = false;
        standbyB.isExclusionExpected = true;
        group.runUntil(() -> !standbyB.isRunning());
        assertThatThrownBy(standbyB::start).hasMessageContaining("another process has replaced it");
    }
}
