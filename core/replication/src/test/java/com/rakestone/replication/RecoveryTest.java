package com.rakestone.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.sbe.ReplicaRole;
import com.rakestone.storage.memory.MemoryDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryTest extends GroupFixture {
    /**
     * A acknowledges entry e, is wiped, and reaches only B, which lacks e. B then acknowledges, and the primary commits
     * e without its own sync and loses power.
     */
    @Test
    void wipedReplicaDoesNotFinishRecoveryWithoutCommittedEntry() {
        primary.isDiskStalled = true;
        group.setBlocked(primary, standbyB, true);
        long value = group.appendEntry(primary);
        long index = primary.replica.getLastIndex();
        group.runFor(5);
        group.partition(primary, standbyA);
        standbyA.wipeDisk();
        standbyA.start();
        group.runFor(50);
        assertThat(standbyA.getRole()).isEqualTo(ReplicaRole.RECOVERING);

        group.setBlocked(primary, standbyB, false);
        group.runUntil(() -> group.history.isCommitted(value));
        assertThat(primary.getStatus().syncedIndex()).isLessThan(index);
        primary.losePower();
        primary.start();
        group.network.unblockAllLinks();
        group.runUntil(() -> standbyA.getRole() != ReplicaRole.RECOVERING);

        assertThat(standbyA.getStatus().syncedIndex()).isGreaterThanOrEqualTo(index);
        group.awaitConvergence();
    }

    /** A acknowledges an entry and is wiped. Its new handshake reaches the primary before any second copy exists. */
    @Test
    void acknowledgementOfEarlierIncarnationDoesNotCount() {
        primary.isDiskStalled = true;
        standbyB.isPaused = true;
        long value = group.appendEntry(primary);
        group.runFor(5);
        standbyA.losePower();
        standbyA.wipeDisk();
        standbyA.start();
        group.runUntil(() -> primary.getStatus().peers().get(0).role() == ReplicaRole.RECOVERING);

        primary.isDiskStalled = false;
        group.runFor(50);

        assertThat(group.history.isCommitted(value)).isFalse();
    }

    /** A campaigns and is wiped while B's vote is in flight. The vote is released after A has restarted. */
    @Test
    void voteForEarlierIncarnationIsIgnored() {
        primary.kill();
        group.runUntil(() -> standbyA.getRole() == ReplicaRole.CANDIDATE);
        long epoch = standbyA.getStatus().promisedEpoch();
        group.setBlocked(standbyB, standbyA, true);
        group.runFor(10);
        assertThat(standbyB.getStatus().promisedEpoch()).isEqualTo(epoch);

        standbyA.wipeDisk();
        standbyA.start();
        primary.start();
        group.network.unblockAllLinks();
        group.awaitConvergence();

        assertThat(getTakeoverCount()).isEqualTo(1);
        assertThat(group.history.getLastTakeover().epoch()).isGreaterThan(epoch);
    }

    /** A restarts intact with committed entry e, the primary is wiped, and B is behind. */
    @Test
    void onlyRemainingCopyIsKeptAndCopied() {
        long index = commitWithoutStandbyB();
        standbyA.losePower();
        primary.wipeDisk();
        assertThat(standbyB.replica.getLastIndex()).isLessThan(index);

        standbyA.start();
        primary.start();
        group.network.unblockAllLinks();
        group.awaitConvergence();

        assertThat(group.nodes).allMatch(node -> node.getStatus().appliedIndex() > index);
    }

    /** A recovering replica adopts the epoch that it led before a wipe, and crashes before syncing it. */
    @Test
    void adoptedEpochIsSyncedBeforeRecoveryCompletes() {
        long ledEpoch = primary.replica.getPrimaryEpoch();
        group.partition(standbyA, standbyB);
        primary.wipeDisk();
        primary.start();
        group.runUntil(() -> primary.getStatus().promisedEpoch() == ledEpoch);
        primary.isDiskStalled = true;
        group.runFor(200);
        assertThat(primary.getRole()).isEqualTo(ReplicaRole.RECOVERING);

        primary.kill();
        primary.start();
        assertThat(primary.getStatus().promisedEpoch()).isZero();
        assertThat(primary.getRole()).isEqualTo(ReplicaRole.RECOVERING);
        group.commitEntry();

        assertThat(group.history.getLastTakeover().epoch()).isGreaterThan(ledEpoch);
    }

    /** B votes for A and is wiped. No entry has A's epoch yet, so only A's answer shows what B has promised. */
    @Test
    void wipedVoterAdoptsEpochThatHasNoEntries() {
        primary.kill();
        group.runUntil(() -> standbyA.getRole() == ReplicaRole.CANDIDATE);
        long epoch = standbyA.getStatus().promisedEpoch();
        group.runUntil(() -> standbyB.getStatus().promisedEpoch() == epoch);

        standbyB.wipeDisk();
        standbyB.start();
        group.partition(primary, standbyA);
        primary.start();
        group.runUntil(() -> standbyB.getRole() != ReplicaRole.RECOVERING);

        assertThat(standbyB.storage.getMetadata().getSynced().promisedEpoch()).isEqualTo(epoch);
        assertThat(standbyB.getStatus().lastPosition().epoch()).isLessThan(epoch);
    }

    /** A is killed between a journal write and its sync. It acknowledges that entry after its restart. */
    @ParameterizedTest(name = "crashOperation={0}")
    @ValueSource(ints = {1, 2})
    void entryFoundAtRestartIsSyncedBeforeItIsAcknowledged(int crashOperation) {
        standbyB.isPaused = true;
        standbyA.disk.crashAtOperation(crashOperation);
        long value = group.appendEntry(primary);
        group.runUntil(() -> !standbyA.isRunning());
        standbyA.start();
        group.runUntil(() -> group.history.isCommitted(value));

        standbyA.losePower();
        standbyA.start();

        assertThat(standbyA.getStatus().syncedIndex()).isEqualTo(group.history.getLastIndex());
    }

    /** Entry e is on the primary and A. The primary is down, A returns on an old or empty disk, and B lacks e. */
    @ParameterizedTest(name = "isWiped={0}")
    @ValueSource(booleans = {false, true})
    void noPrimaryUntilLastCopyReturns(boolean isWiped) {
        MemoryDisk backup = isWiped ? new MemoryDisk() : standbyA.disk.copy();
        long index = commitWithoutStandbyB();
        primary.kill();
        standbyA.rollBackDisk(backup);
        standbyA.start();
        group.network.unblockAllLinks();
        group.runFor(3000);

        assertThat(getTakeoverCount()).isZero();
        assertThat(standbyA.getStatus().detail())
                .contains(isWiped ? "disk is empty" : "older than the sync marker", "replica 0 is unreachable");
        assertThat(standbyB.getStatus().detail()).contains("no primary", "replica 1 is RECOVERING");

        primary.start();
        group.awaitConvergence();
        assertThat(standbyB.getStatus().appliedIndex()).isGreaterThan(index);
    }

    /** The primary stays down. A is killed and restarted on the same host with its disk. */
    @Test
    void syncMarkerLetsRestartedReplicaResumeWithOnePeer() {
        long index = commitWithoutStandbyB();
        primary.kill();
        standbyA.kill();
        standbyA.start();
        group.awaitConvergence();

        assertThat(standbyB.getStatus().appliedIndex()).isGreaterThan(index);
    }

    @Test
    void rebootedReplicaWaitsForBothPeers() {
        primary.kill();
        standbyA.losePower();
        standbyA.start();
        group.runFor(2000);

        assertThat(getTakeoverCount()).isZero();
        assertThat(standbyA.getStatus().detail()).contains("host reboot", "waiting for both peers");
    }

    /** All three hosts lose power under load. */
    @Test
    void groupResumesUnattendedAfterPowerLossOnAllReplicas() {
        group.runWithLoad(200);
        long committedIndex = group.history.getLastIndex();
        group.nodes.forEach(TestNode::losePower);
        group.nodes.forEach(TestNode::start);
        group.awaitConvergence();

        assertThat(group.history.getLastTakeover().epochStartIndex()).isGreaterThan(committedIndex);
    }

    /** The primary syncs an entry that reaches no standby, and restarts after another replica has taken over. */
    @Test
    void uncommittedTailIsNeverApplied() {
        group.isolate(primary);
        long value = group.appendEntry(primary);
        long index = primary.replica.getLastIndex();
        group.runUntil(standbyA::isActivePrimary);
        primary.kill();
        primary.start();
        assertThat(primary.getStatus().syncedIndex()).isEqualTo(index);

        group.network.unblockAllLinks();
        group.awaitConvergence();

        assertThat(group.history.isCommitted(value)).isFalse();
    }

    /** A wins an election while its state machine has not applied the latest committed entries. */
    @Test
    void laggingWinnerSkipsNoCommittedEntry() {
        standbyA.application.isBackPressured = true;
        group.runWithLoad(40);
        long index = commitWithoutStandbyB();
        primary.kill();
        group.runUntil(standbyA::isActivePrimary);
        assertThat(standbyA.getStatus().appliedIndex()).isLessThan(index - 30);

        standbyA.application.isBackPressured = false;
        group.awaitConvergence();

        // The epoch's start, and the offset between the two hosts' wall clocks.
        assertThat(standbyA.getStatus().appliedIndex()).isEqualTo(index + 2);
    }
}
