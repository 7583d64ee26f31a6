package com.rakestone.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.storage.disk.StorageException;
import org.junit.jupiter.api.Test;

/** Every duration is simulated time. */
class HandoverTest extends GroupFixture {
    @Test
    void transferKeepsEveryAppendedEntry() {
        long value = group.appendEntry(primary);

        assertThat(primary.replica.transferPrimary(standbyB.id, "maintenance").isAccepted())
                .isTrue();

        assertThat(group.appendEntry(primary)).isEqualTo(TestGroup.REFUSED);
        assertThat(group.runWithLoad(200)).isLessThan(10);
        assertThat(group.getPrimary()).isSameAs(standbyB);
        assertThat(group.history.isCommitted(value)).isTrue();
        assertThat(getTakeoverCount()).isEqualTo(1);
    }

    @Test
    void transferToUnavailableReplicaIsRefused() {
        standbyB.kill();
        group.runFor(5);

        assertThat(primary.replica.transferPrimary(standbyB.id, "maintenance"))
                .isEqualTo(new CommandReply(false, "replica 2 is not a healthy, caught-up standby"));
        assertThat(standbyA.replica
                        .transferPrimary(Replica.NO_REPLICA, "maintenance")
                        .isAccepted())
                .isFalse();
    }

    @Test
    void primaryResumesWhenTargetDoesNotCampaign() {
        standbyB.isPaused = true;
        primary.replica.transferPrimary(standbyB.id, "maintenance");

        assertThat(group.runWithLoad(500)).isBetween(80, 100);
        assertThat(getTakeoverCount()).isZero();
    }

    @Test
    void shutdownHandsOverFirst() {
        primary.replica.beginShutdown();

        assertThat(group.runWithLoad(30)).isLessThan(10);
        assertThat(primary.isRunning()).isFalse();
        assertThat(group.history.getLastTakeover().detection().isHandover()).isTrue();
    }

    /** The primary's disk stalls while its network works. */
    @Test
    void primaryWithStalledDiskHandsOver() {
        primary.isDiskStalled = true;

        assertThat(group.runWithLoad(3000)).isLessThan(500);
        assertThat(getTakeoverCount()).isEqualTo(1);
    }

    /** Each write completes before the stall timeout and the handover delay have both passed. */
    @Test
    void primaryWithSlowDiskHandsOver() {
        for (int timeMs = 1; timeMs <= 500; timeMs++) {
            primary.isDiskStalled = timeMs % 300 != 0;
            group.runWithLoad(1);
        }

        assertThat(getTakeoverCount()).isEqualTo(1);
    }

    @Test
    void singleSlowWriteCausesNoHandover() {
        primary.isDiskStalled = true;
        group.runWithLoad(400);
        primary.isDiskStalled = false;
        group.runWithLoad(1000);

        assertThat(getTakeoverCount()).isZero();
    }

    /** The primary's disk fills while its network works. The failed write stops the process. */
    @Test
    void primaryWithFullDiskStopsAndIsReplaced() {
        primary.disk.setCapacityBytes(primary.disk.getUsedBytes());
        assertThatThrownBy(() -> group.runWithLoad(1000)).isInstanceOf(StorageException.class);
        primary.kill();

        assertThat(group.runWithLoad(1000)).isLessThan(20);
        assertThat(getTakeoverCount()).isEqualTo(1);
    }

    @Test
    void stallOfAllDisksCausesNoHandover() {
        group.nodes.forEach(node -> node.isDiskStalled = true);
        group.runWithLoad(2000);
        group.nodes.forEach(node -> node.isDiskStalled = false);
        group.runWithLoad(1000);

        assertThat(getTakeoverCount()).isZero();
    }

    @Test
    void eachPrimaryThatLosesVenueHandsOver() {
        for (int round = 1; round <= 3; round++) {
            group.nodes.forEach(node -> node.replica.setReachability(4, true));
            TestNode isolatedNode = group.getPrimary();
            isolatedNode.replica.setReachability(3, true);

            assertThat(group.runUntil(() -> !isolatedNode.replica.isPrimary())).isLessThan(250);
            group.runFor(2000);
            assertThat(getTakeoverCount()).isEqualTo(round);
        }
    }

    @Test
    void impairedPrimaryHandsOverAfterTheImpairmentDelay() {
        group.runFor(500);
        primary.replica.setImpaired(true);

        assertThat(group.runUntil(() -> !primary.replica.isPrimary())).isBetween(50, 70);
    }

    @Test
    void impairmentThatReachesThePrimaryFirstCausesNoHandover() {
        group.runFor(500);
        primary.replica.setImpaired(true);
        group.runFor(25);
        group.nodes.forEach(node -> node.replica.setImpaired(true));
        group.runFor(1000);

        assertThat(getTakeoverCount()).isZero();
    }

    @Test
    void shortImpairmentAfterACrashCausesNoSecondTakeover() {
        primary.kill();
        group.runUntil(() -> standbyA.isActivePrimary() || standbyB.isActivePrimary());
        TestNode successor = group.getPrimary();

        successor.replica.setImpaired(true);
        group.runFor(150);
        successor.replica.setImpaired(false);
        group.runFor(1000);

        assertThat(getTakeoverCount()).isEqualTo(1);
    }

    /** A fault that directly follows a handover must also be resolved within one second. */
    @Test
    void holdDownDelaysSecondHandover() {
        standbyA.replica.setReachability(1, false);
        group.runUntil(standbyA::isActivePrimary);
        standbyB.replica.setReachability(1, true);

        assertThat(group.runUntil(standbyB::isActivePrimary)).isBetween(500, 520);
    }

    @Test
    void standbyWithMoreVenuesButNoStrategiesGetsNoHandover() {
        primary.replica.setReachability(3, true);
        standbyA.replica.setReachability(4, false);
        standbyB.replica.setReachability(3, true);
        group.runFor(2000);

        assertThat(getTakeoverCount()).isZero();
    }
}
