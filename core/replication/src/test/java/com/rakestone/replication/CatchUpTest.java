package com.rakestone.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.sbe.ReplicaRole;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CatchUpTest extends GroupFixture {
    @Test
    void restartedStandbyCatchesUpUnderContinuousLoad() {
        standbyB.kill();
        group.runWithLoad(1_000);
        standbyB.start();

        group.runWithLoad(2_000);

        long lastIndex = primary.replica.getLastIndex();
        assertThat(standbyB.replica.getLastIndex()).isEqualTo(lastIndex);
        // A standby that never stopped also learns of a commit two or three steps after the append.
        assertThat(lastIndex - standbyB.getStatus().appliedIndex()).isBetween(2L, 3L);
    }

    @Test
    void wipedReplicaCopiesSnapshotFromOtherStandbyAndCanLead() {
        startSnapshotTransfer();
        assertThat(standbyB.getStatus().detail()).contains("snapshot from replica 1");

        assertThat(group.runWithLoad(300)).isLessThanOrEqualTo(2);
        assertThat(standbyB.application.installCount).isEqualTo(1);
        primary.replica.transferPrimary(standbyB.id, "maintenance");
        group.runUntil(standbyB::isActivePrimary);
        group.awaitConvergence();
    }

    @Test
    void snapshotTransferRestartsWhenItsSourceDoes() {
        startSnapshotTransfer();
        standbyA.kill();
        standbyA.start();
        group.awaitConvergence();

        assertThat(standbyB.application.installCount).isEqualTo(1);
    }

    @Test
    void partlyRebuiltDiskStaysMarkedEmpty() {
        startSnapshotTransfer();
        group.runUntil(() -> standbyB.application.installCount == 1);
        standbyB.kill();
        standbyB.start();

        assertThat(standbyB.getStatus().detail()).contains("partly rebuilt");
        group.awaitConvergence();
    }

    @Test
    void standbyBehindPrunedJournalInstallsSnapshot() {
        standbyB.kill();
        pruneJournalsOfPeers();
        standbyB.start();
        assertThat(standbyB.getRole()).isEqualTo(ReplicaRole.STANDBY);
        group.awaitConvergence();

        assertThat(standbyB.application.installCount).isEqualTo(1);
    }

    /** The source has many uncommitted entries, and nothing commits until a peer has copied them. */
    @Test
    void uncommittedEntriesDoNotStopCatchUpOfBothPeers() {
        standbyB.losePower();
        group.runWithLoad(200);
        standbyA.wipeDisk();
        group.runWithLoad(20);

        standbyA.start();
        standbyB.start();

        group.awaitConvergence();
        assertThat(standbyA.replica.getLastIndex()).isEqualTo(primary.replica.getLastIndex());
    }

    @Test
    void standbyCatchesUpAfterItsJournalBufferOverflows() {
        standbyB.isDiskStalled = true;
        group.runWithLoad(1000);
        assertThat(standbyB.getStatus().primaryId()).isEqualTo(primary.id);

        standbyB.isDiskStalled = false;
        group.awaitConvergence();
        assertThat(getTakeoverCount()).isZero();
    }

    /** A bit flips in the middle of A's journal, and A reads it when it replays after a restart. */
    @Test
    void damagedJournalIsRepairedFromPeer() {
        damageJournal(standbyA);
        standbyA.kill();
        standbyA.start();
        group.runUntil(() -> standbyA.getRole() == ReplicaRole.RECOVERING);
        group.awaitConvergence();

        primary.kill();
        standbyA.kill();
        standbyA.start();
        group.awaitConvergence();
        assertThat(standbyA.storage.getJournal().getDamage()).isNull();
    }

    /** A's journal is damaged before entry e, whose other copy is on the stopped primary. */
    @Test
    void damageIsNeverTreatedAsAbsence() {
        damageJournal(standbyA);
        long index = commitWithoutStandbyB();
        primary.kill();
        standbyA.kill();
        standbyA.start();
        group.runFor(2000);
        assertThat(standbyA.replica.getLastIndex()).isGreaterThanOrEqualTo(index);
        assertThat(standbyA.getStatus().detail()).contains("journal is damaged");

        group.network.unblockAllLinks();
        primary.start();
        group.awaitConvergence();
    }

    /** The primary finds damage in its own journal while it serves a wiped replica. */
    @Test
    void damagedPrimaryHandsOverAndIsRepairedWithoutOperator() {
        damageJournal(primary);
        // Under load the delay keeps the primary's position strictly highest, which makes it the source.
        group.network.getLink(primary.host, standbyA.host).setDelayNs(TimeUnit.MILLISECONDS.toNanos(3));
        standbyB.wipeDisk();
        standbyB.start();
        group.runWithLoad(200);
        assertThat(primary.getStatus().detail()).contains("journal is damaged");

        group.runWithLoad(1000);
        group.awaitConvergence();
        assertThat(group.getPrimary()).isSameAs(standbyA);
    }

    /** The only reachable standby needs the primary's damaged entry, so neither a commit nor a handover is possible. */
    @Test
    void damagedPrimaryStepsDownIfNoStandbyCanFollowIt() {
        standbyB.kill();
        damageJournal(primary);
        standbyA.kill();
        standbyB.start();
        group.runUntil(() -> primary.getStatus().detail().contains("journal is damaged"));
        assertThat(primary.getRole()).isEqualTo(ReplicaRole.PRIMARY);

        group.runFor(1000);
        assertThat(primary.getRole()).isEqualTo(ReplicaRole.STANDBY);

        standbyA.start();
        group.awaitConvergence();
    }

    @Test
    void damageThatLaterSnapshotCoversNeedsNoRepair() {
        standbyB.kill();
        damageJournal(primary);
        standbyB.start();
        group.runUntil(() -> primary.getStatus().detail().contains("journal is damaged"));

        primary.application.beginSnapshot();
        group.awaitConvergence();

        assertThat(getTakeoverCount()).isZero();
        assertThat(standbyB.application.installCount).isEqualTo(1);
    }

    private void damageJournal(TestNode node) {
        group.runWithLoad(400);
        node.disk.flipBit(node.disk.list("journal-").get(1), 5000, 3);
    }

    private void startSnapshotTransfer() {
        standbyB.wipeDisk();
        pruneJournalsOfPeers();
        standbyB.start();
        group.runUntil(() -> standbyB.getStatus().detail().contains("copying a snapshot"));
    }
}
