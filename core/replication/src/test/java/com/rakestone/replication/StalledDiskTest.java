package com.rakestone.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.sbe.ReplicaRole;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StalledDiskTest extends GroupFixture {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void snapshotIsCopiedFromTheOtherPeer(boolean isStallKnown) {
        standbyB.kill();
        pruneJournalsOfPeers();
        group.awaitConvergence();
        standbyA.isDiskStalled = true;
        if (isStallKnown) {
            group.runWithLoad(300);
        }
        standbyB.start();

        assertThat(group.runUntil(() -> standbyB.application.installCount == 1)).isLessThan(isStallKnown ? 1000 : 3000);
        group.commitEntry();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void recoveryCopiesTheJournalFromTheOtherPeer(int stalledId) {
        standbyB.wipeDisk();
        group.runWithLoad(500);
        group.awaitConvergence();
        group.nodes.get(stalledId).areReadsStalled = true;
        standbyB.start();

        group.runUntil(() -> standbyB.getRole() == ReplicaRole.STANDBY);
    }

    @Test
    void statusShowsTheStalledDiskAndThenTheStalledCommits() {
        standbyA.isDiskStalled = true;
        for (int i = 0; i < 15; i++) {
            group.commitEntry();
            group.runFor(100);
        }
        assertThat(standbyA.getStatus().isCaughtUp()).isFalse();
        assertThat(standbyA.getStatus().detail()).isEqualTo("the disk is stalled");
        assertThat(primary.getStatus().isCommitStalled()).isFalse();

        standbyB.kill();
        group.runWithLoad(1100);
        assertThat(primary.getStatus().isCommitStalled()).isTrue();

        standbyA.isDiskStalled = false;
        group.awaitConvergence();
        assertThat(primary.getStatus().isCommitStalled()).isFalse();
    }

    @Test
    void forceJoinTreatsAPeerThatCannotSyncAsUnreachable() {
        standbyA.isDiskStalled = true;
        group.commitEntry();
        standbyB.losePower();
        standbyB.start();
        group.runUntil(() -> standbyB.getStatus().detail().contains("replica 1 is unable to sync"));

        assertThat(standbyB.replica.forceJoin(false).isAccepted()).isTrue();
        group.commitEntry();
    }
}
