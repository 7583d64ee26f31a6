package com.rakestone.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.GroupConfiguration;
import com.rakestone.supervisor.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The procedure in docs/operating/sites.md that changes the number of voters. */
class VoterChangeDrillTest extends ClusterTestBase {
    @Override
    ClusterBuilder configureCluster(ClusterBuilder builder) {
        return builder.memberCounts(3, 2)
                .venueNames(List.of("ALPHA"))
                .addOverrides(List.of("gateway.segment_size_mib=8"));
    }

    @Test
    void twoLearnersBecomeVotersAndLoseTheirVotesAgain() throws IOException {
        run("change-voters --count 5").expectErrorLine(ExitCodes.BAD_INPUT, "group 1 lists 3");
        ClusterConfiguration former = cluster.getConfiguration();
        former.withGroup(new GroupConfiguration(1, former.getGroup(1).listMembers(), List.of(), List.of()))
                .write(cluster.getConfigurationFile());
        run("change-voters --count 5").expectOutput("is neither 3 nor the 3 replicas");
        for (int replicaId = 0; replicaId < 5; replicaId++) {
            restartGateway(replicaId);
            submitRestingOrder(1, replicaId + 1).expectDone();
        }
        run("status").expectOutput("the group has 3 voters, and the configuration lists 5 replicas");

        run("change-voters --count 5 --timeout 60").expectDone();

        killGateways(0, 1);
        submitRestingOrder(1, 6).expectDone();
        cluster.getGateway(1, 0).start();
        cluster.getGateway(1, 1).start();
        run("change-voters --count 3 --timeout 60").expectDone();
        killGateways(2, 3, 4);
        submitRestingOrder(1, 7).expectDone();
        killGateways(0, 1);
        Path export = directory.resolve("orders.csv");
        run("audit export --output", export).expectDone();
        assertThat(Files.readAllLines(export))
                .filteredOn(row -> row.contains(",ACKED,"))
                .hasSize(7);
    }

    private void restartGateway(int replicaId) {
        LocalNode gateway = cluster.getGateway(1, replicaId);
        gateway.getChild().terminate();
        await().atMost(TIMEOUT).until(() -> !gateway.isRunning());
        gateway.start();
        cluster.awaitStatus(
                status -> status.groups()
                        .get(0)
                        .replicas()
                        .get(replicaId)
                        .replication()
                        .isCaughtUp(),
                TIMEOUT);
    }

    private void killGateways(int... replicaIds) {
        for (int replicaId : replicaIds) {
            LocalNode gateway = cluster.getGateway(1, replicaId);
            gateway.getChild().kill();
            await().atMost(TIMEOUT).until(() -> !gateway.isRunning());
        }
    }
}
