package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.admin.AdminRequest;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.replication.Replica;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.storage.memory.MemoryDisk;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A host reboots while another is gone, with and without {@code trust_disk_after_reboot}. */
class TrustedDiskScenarioTest extends ClusterScenario {
    private static final Duration ONE_ATTEMPT = Duration.ofMillis(2500);
    private static final Duration SEVERAL_ATTEMPTS = Duration.ofSeconds(7);

    @Test
    void rebootedReplicaWaitsForOperatorByDefault() {
        startCluster();
        rebootPrimaryWithoutStandbyB();

        assertNoPrimaryIsElected();
    }

    @Test
    void rebootedReplicaJoinsOnceEveryVenueAgrees() {
        startTrustingCluster();
        cluster.setPartitioned(otherVenue, group.replicas(), true);
        rebootPrimaryWithoutStandbyB();
        assertNoPrimaryIsElected();

        cluster.setPartitioned(otherVenue, group.replicas(), false);
        cluster.runFor(ONE_ATTEMPT);
        awaitEvent(sendOrder(), EventType.ACCEPTED);
    }

    @Test
    void twoReplicasResumeAfterPowerLoss() {
        startTrustingCluster();
        group.replicas().forEach(GatewayNode::losePower);
        standbyA.start();
        standbyB.start();
        cluster.runFor(ONE_ATTEMPT);

        awaitEvent(sendOrder(), EventType.ACCEPTED);
    }

    @Test
    void disksThatLackRequestAreNotTrusted() {
        startTrustingCluster();
        List<MemoryDisk> copies = copyDisks();
        awaitEvent(sendOrder(), EventType.ACCEPTED);
        restoreWithoutStandbyB(copies);

        assertNoPrimaryIsElected();
    }

    @Test
    void disksThatLackEpochAreNotTrusted() {
        startTrustingCluster();
        List<MemoryDisk> copies = copyDisks();
        primary.getReplica().transferPrimary(Replica.NO_REPLICA, "test");
        cluster.runFor(Duration.ofSeconds(1));
        restoreWithoutStandbyB(copies);

        assertNoPrimaryIsElected();
    }

    @ParameterizedTest
    @CsvSource({"1, INCONCLUSIVE", "1000, DATA_LOST"})
    void venueBeyondWhatUnappliedEntriesCanSendShowsDataLoss(int lostOrderCount, String expectedVerdict) {
        startCluster();
        cluster.setPartitioned(primary, group.listPeers(primary), true);
        TraceRow order = sendOrder();
        cluster.runUntil(() ->
                primary.getReplica().getLastIndex() > standbyA.getReplica().getLastIndex());
        cluster.runFor(Duration.ofMillis(5));
        List<MemoryDisk> copies = copyDisks();
        cluster.setPartitioned(primary, group.listPeers(primary), false);
        for (int count = 1; count < lostOrderCount; count++) {
            order = sendOrder();
        }
        awaitEvent(order, EventType.ACCEPTED);
        restoreWithoutStandbyB(copies);
        cluster.runFor(Duration.ofMillis(200));

        String findings = cluster.getOperator()
                .getClient()
                .sendToReplica(
                        1, primary.getIdentity().replicaId(), new AdminRequest.CompareJournal(), SEVERAL_ATTEMPTS)
                .message();

        assertThat(findings).contains(expectedVerdict + ": venue ALPHA");
    }

    private void startTrustingCluster() {
        options.builder.addOverrides(List.of("gateway.trust_disk_after_reboot=true"));
        startCluster();
        awaitEvent(sendOrder(), EventType.ACCEPTED);
        cluster.runUntilSettled();
    }

    private void rebootPrimaryWithoutStandbyB() {
        standbyB.losePower();
        awaitEvent(sendOrder(), EventType.ACCEPTED);
        primary.losePower();
        primary.start();
    }

    /** Two old disks are outside the fault model, so the invariants are detached. */
    private void restoreWithoutStandbyB(List<MemoryDisk> copies) {
        invariants.detachListeners();
        group.replicas().forEach(GatewayNode::losePower);
        startOnDisks(copies);
        standbyB.losePower();
    }

    private void assertNoPrimaryIsElected() {
        cluster.runFor(SEVERAL_ATTEMPTS);
        assertThat(group.findPrimary()).isEmpty();
    }
}
