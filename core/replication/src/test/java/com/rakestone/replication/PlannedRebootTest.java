package com.rakestone.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.sbe.ReplicaRole;
import com.rakestone.storage.memory.MemoryDisk;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlannedRebootTest extends GroupFixture {
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void eitherSurvivorRejoinsWithoutTheThirdReplica(int replicaId) {
        TestNode node = group.nodes.get(replicaId);
        standbyB.kill();
        group.commitEntry();
        long coldStartEpoch = group.history.getLastTakeover().coldStartEpoch();

        stopWithTicket(node);
        node.losePower();
        group.runFor(1000);
        node.start();

        group.commitEntry();
        assertThat(group.history.getLastTakeover().coldStartEpoch()).isEqualTo(coldStartEpoch);
        standbyB.start();
        group.awaitConvergence();
    }

    @Test
    void diskThatIsOlderThanTheTicketWaitsForBothPeers() {
        MemoryDisk oldDisk = standbyA.disk.copy();
        standbyB.kill();
        group.commitEntry();
        stopWithTicket(standbyA);

        assertThat(rebootOnDisk(standbyA, oldDisk)).isEqualTo(ReplicaRole.RECOVERING);
    }

    /** The disk matches the ticket, but the replica has committed an entry with standby B since. */
    @Test
    void usedTicketVouchesForNoRolledBackDisk() {
        stopWithTicket(standbyA);
        MemoryDisk oldDisk = standbyA.disk.copy();
        standbyA.start();
        group.awaitConvergence();
        group.isolate(primary);
        group.runUntil(() -> !primary.replica.isPrimary());
        group.commitEntry();
        standbyB.kill();
        group.network.setPartitioned(primary.host, standbyA.host, false);

        assertThat(rebootOnDisk(standbyA, oldDisk)).isEqualTo(ReplicaRole.RECOVERING);
    }

    @Test
    void restartWithoutARebootNeedsTheHolderToo() {
        stopWithTicket(standbyA);
        group.isolate(primary);

        standbyA.start();
        group.runFor(1000);

        assertThat(standbyA.getRole()).isEqualTo(ReplicaRole.RECOVERING);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void ticketEndsWithItsHoldersProcessOrAfterHalfAnHour(boolean isHolderRestarted) {
        standbyB.kill();
        stopWithTicket(standbyA);
        if (isHolderRestarted) {
            primary.kill();
            primary.start();
        } else {
            group.timeNs += TimeUnit.MINUTES.toNanos(30);
        }

        assertThat(rebootOnDisk(standbyA, standbyA.disk.copy())).isEqualTo(ReplicaRole.RECOVERING);
    }

    @Test
    void replicaWithoutAPeerOrAmongFiveIsRefused() {
        group.isolate(standbyA);
        group.runFor(500);

        assertThat(standbyA.replica.prepareReboot().isAccepted()).isFalse();
        assertThat(TestGroup.startConverged(TestGroup.createOptions(), 5, 0)
                        .getPrimary()
                        .replica
                        .prepareReboot()
                        .isAccepted())
                .isFalse();
    }

    private void stopWithTicket(TestNode node) {
        assertThat(node.replica.prepareReboot().isAccepted()).isTrue();
        node.replica.beginShutdown();
        assertThat(group.runUntil(() -> !node.isRunning())).isLessThan(50);
    }

    /** Returns the replica's role after one second. */
    private ReplicaRole rebootOnDisk(TestNode node, MemoryDisk disk) {
        node.losePower();
        node.rollBackDisk(disk);
        node.start();
        group.runFor(1000);
        return node.getRole();
    }
}
