package com.rakestone.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.rakestone.config.ClusterBuilder;
import com.rakestone.storage.ReplicaIdentity;
import com.rakestone.storage.metadata.SyncMarker;
import com.rakestone.supervisor.LocalNode;
import java.util.List;
import org.junit.jupiter.api.Test;

class ForceJoinCommandTest extends ClusterTestBase {
    @Override
    ClusterBuilder configureCluster(ClusterBuilder builder) {
        return builder.venueNames(List.of("ALPHA")).addOverrides(List.of("gateway.segment_size_mib=8"));
    }

    @Test
    void oneCommandComparesAndThenJoinsTwoRebootedReplicas() {
        submitRestingOrder(1, 1).expectDone();
        run("force-join").expectErrorLine(ExitCodes.REFUSED, "no reachable replica of group 1 is recovering");
        List<LocalNode> gateways = cluster.getGateways();
        // Replica 2 stops first, so both survivors hold the second order.
        gateways.get(2).getChild().kill();
        submitRestingOrder(1, 2).expectDone();
        gateways.subList(0, 2).forEach(gateway -> gateway.getChild().kill());
        await().atMost(TIMEOUT).until(() -> gateways.stream().noneMatch(LocalNode::isRunning));
        for (int replicaId = 0; replicaId < 2; replicaId++) {
            SyncMarker.deleteFile(
                    cluster.getConfiguration().gateway().witnessDirectory(),
                    new ReplicaIdentity(cluster.getConfiguration().clusterId(), 1, replicaId));
            gateways.get(replicaId).start();
        }
        await().atMost(TIMEOUT).until(() -> run("force-join").output().contains("two disks are intact"));

        CommandRun comparison = run("force-join");
        comparison.expectExitCode(ExitCodes.REFUSED);
        assertThat(comparison.output())
                .containsPattern("AGREES +venue ALPHA, session 1, is at epoch \\d+, request 2")
                .contains("entries that no venue has seen")
                .doesNotContain("STANDBY", "INCONCLUSIVE", "DATA_LOST");

        run("force-join --accept-data-loss").expectDone();
        submitRestingOrder(1, 3).expectDone();
    }
}
