package com.rakestone.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.sbe.ReplicaRole;
import java.util.List;
import org.junit.jupiter.api.Test;

class ForceJoinTest extends GroupFixture {
    @Test
    void twoEmptyDisksWaitForOperator() {
        long index = group.commitEntry();
        wipeAndRestart(List.of(standbyA, standbyB));
        assertThat(standbyA.getStatus().detail()).contains("replica 2 has lost data too", "force-join");

        assertThat(standbyA.replica.forceJoin(true).message()).contains("index " + index, "replica 2", "may be lost");
        group.runFor(500);
        assertThat(standbyA.getRole()).isEqualTo(ReplicaRole.RECOVERING);

        assertThat(standbyA.replica.forceJoin(false).isAccepted()).isTrue();
        group.awaitConvergence();
        assertThat(standbyB.getStatus().appliedIndex()).isGreaterThan(index);
    }

    @Test
    void forcedReplicaJoinsWithoutUnreachablePeer() {
        primary.kill();
        wipeAndRestart(List.of(standbyA));

        assertThat(standbyA.replica.forceJoin(false).message()).contains("replica 0 (unreachable)");
        group.commitEntry();
    }

    @Test
    void forceJoinDoesNotCreateNewGroup() {
        wipeAndRestart(group.nodes);

        assertThat(standbyA.replica.forceJoin(false))
                .isEqualTo(new CommandReply(false, "no reachable replica has data; only format creates a new group"));
    }

    @Test
    void forceJoinIsRefusedAfterRecoveryAndWithoutPeers() {
        assertThat(standbyA.replica.forceJoin(false).isAccepted()).isFalse();
        group.isolate(standbyA);
        wipeAndRestart(List.of(standbyA));

        assertThat(standbyA.replica.forceJoin(false).message()).contains("no peer is reachable");
    }

    @Test
    void comparisonCommitsOnlyEntriesOnBothDisks() {
        long commonIndex = group.commitEntry();
        group.awaitConvergence();
        long lastIndex = commitWithoutStandbyB();
        group.nodes.forEach(TestNode::losePower);
        standbyA.start();
        standbyB.start();
        group.runFor(500);

        for (TestNode node : List.of(standbyA, standbyB)) {
            DiskComparison comparison = node.replica.compareDisks();
            assertThat(comparison.result()).isEqualTo(DiskComparison.Result.CONSISTENT);
            assertThat(comparison.commitIndex()).isEqualTo(commonIndex);
            assertThat(comparison.highestPosition().index()).isEqualTo(lastIndex);
        }
    }

    @Test
    void comparisonNeedsTwoIntactDisksAndNoPrimary() {
        assertThat(standbyA.replica.compareDisks().result()).isEqualTo(DiskComparison.Result.GROUP_HAS_PRIMARY);
        primary.kill();
        wipeAndRestart(List.of(standbyA));

        assertThat(standbyA.replica.compareDisks().result()).isEqualTo(DiskComparison.Result.LOCAL_DATA_LOST);
        assertThat(standbyB.replica.compareDisks().result()).isEqualTo(DiskComparison.Result.NO_INTACT_PEER);
    }

    private void wipeAndRestart(List<TestNode> nodes) {
        nodes.forEach(TestNode::wipeDisk);
        nodes.forEach(TestNode::start);
        group.runFor(1000);
    }
}
