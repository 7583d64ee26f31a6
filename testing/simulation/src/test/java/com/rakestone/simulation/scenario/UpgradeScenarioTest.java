package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.admin.GroupResult;
import com.rakestone.admin.Outcome;
import com.rakestone.engine.api.Command;
import com.rakestone.protocol.VersionRange;
import com.rakestone.protocol.Versions;
import com.rakestone.replication.PeerStatus;
import com.rakestone.simulation.cluster.ClusterListener;
import com.rakestone.simulation.cluster.GatewayNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Replicas of this build and of a next one, under load. */
class UpgradeScenarioTest extends ClusterScenario {
    private static final int NEXT_VERSION = Versions.SUPPORTED.max() + 1;
    private static final VersionRange NEXT_BUILD = new VersionRange(Versions.MIN_ACTIVE, NEXT_VERSION);

    private final List<String> failures = new ArrayList<>();

    @BeforeEach
    void startWithFrequentSnapshots() {
        options.snapshotIntervalEntries = 60;
        startCluster();
        cluster.addListener(new ClusterListener() {
            @Override
            public void onGatewayFailed(GatewayNode gateway, Throwable cause) {
                failures.add(gateway + ": " + cause.getMessage());
            }
        });
    }

    @AfterEach
    void checkHistory() {
        invariants.settleAndCheck();
    }

    @Test
    void replicasUpgradeAndRollBackOneAtATimeUntilActivation() {
        for (VersionRange build : List.of(NEXT_BUILD, Versions.SUPPORTED, NEXT_BUILD)) {
            group.replicas().forEach(replica -> restartWithBuild(replica, build));
            assertActiveVersion(Versions.SUPPORTED.max());
        }

        executeCommand(new Command.ActivateVersion(NEXT_VERSION));
        restartWithBuild(group.findPrimary().orElseThrow(), NEXT_BUILD);

        assertActiveVersion(NEXT_VERSION);
        assertThat(failures).isEmpty();
    }

    @Test
    void activationIsRefusedUntilEveryReplicaSupportsVersion() {
        String replica = "replica " + standbyB.getIdentity().replicaId();
        restartWithBuild(standbyA, NEXT_BUILD);
        restartWithBuild(primary, NEXT_BUILD);
        assertActivationIsRefused(NEXT_VERSION, "but " + replica + " supports " + Versions.SUPPORTED);

        standbyB.kill();
        sendOrders();
        assertActivationIsRefused(NEXT_VERSION, "but " + replica + " is unreachable");

        standbyB.installBuild(NEXT_BUILD);
        standbyB.start();
        sendOrders();
        assertActivationIsRefused(Integer.MAX_VALUE, replica + " supports " + NEXT_BUILD);
        assertActivationIsRefused(-1, "below the active version");
        assertThat(failures).isEmpty();
    }

    @Test
    void earlierBuildHaltsAfterActivationAndLosesNoData() {
        group.replicas().forEach(replica -> restartWithBuild(replica, NEXT_BUILD));
        executeCommand(new Command.ActivateVersion(NEXT_VERSION));

        restartWithBuild(standbyA, Versions.SUPPORTED);

        assertThat(failures)
                .isNotEmpty()
                .allSatisfy(failure ->
                        assertThat(failure).contains(standbyA.toString(), "version " + NEXT_VERSION + " is active"));
        restartWithBuild(standbyA, NEXT_BUILD);
        assertActiveVersion(NEXT_VERSION);
    }

    @Test
    void buildWithoutCommonVersionStaysOutOfGroup() {
        restartWithBuild(standbyA, new VersionRange(NEXT_VERSION, NEXT_VERSION));

        assertThat(standbyA.getReplica().getStatus().peers())
                .map(PeerStatus::connectionProblem)
                .allMatch(problem -> problem.contains("UNSUPPORTED_VERSION"));
        assertThat(cluster.getOperator()
                        .getClient()
                        .getStatus(Duration.ofSeconds(1))
                        .reasons())
                .anyMatch(reason -> reason.contains("no common version"));
        restartWithBuild(standbyA, Versions.SUPPORTED);
        assertActiveVersion(Versions.SUPPORTED.max());
    }

    /** The node restarts its process when that has exited. */
    private void restartWithBuild(GatewayNode replica, VersionRange build) {
        replica.installBuild(build);
        if (replica.isRunning()) {
            replica.getReplica().beginShutdown();
        }
        sendOrders();
    }

    private void sendOrders() {
        runWithLoad(Duration.ofMillis(400), Duration.ofMillis(5));
    }

    private void assertActiveVersion(int expected) {
        cluster.runUntilSettled();
        assertThat(group.replicas())
                .map(replica -> replica.getEngine().getActiveVersion())
                .containsOnly(expected);
    }

    private void assertActivationIsRefused(int version, String expectedReason) {
        GroupResult result = cluster.getOperator()
                .getClient()
                .execute(group.id(), new Command.ActivateVersion(version), Duration.ofSeconds(5));
        assertThat(result.outcome()).isEqualTo(Outcome.REFUSED);
        assertThat(result.message()).contains(expectedReason);
    }
}
