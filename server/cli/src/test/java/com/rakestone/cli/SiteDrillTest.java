package com.rakestone.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.GroupConfiguration;
import com.rakestone.config.ReplicaConfiguration;
import com.rakestone.supervisor.LocalCluster;
import com.rakestone.supervisor.LocalNode;
import com.rakestone.supervisor.LoopbackPorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The drill of docs/operating/sites.md. */
class SiteDrillTest extends ClusterTestBase {
    private static final String CROSSING_ORDER =
            "order submit --strategy 1 --venue ALPHA --symbol SYM1 --side BUY --quantity 1 --price 100.05 --wait 30 --id";

    @Override
    ClusterBuilder configureCluster(ClusterBuilder builder) {
        return builder.memberCounts(3, 1)
                .venueNames(List.of("ALPHA"))
                .addOverrides(List.of("gateway.segment_size_mib=8"));
    }

    @Test
    void learnersSiteTradesWithEveryLimitAndFillAndTheFormerSiteStops() throws IOException {
        List<LocalNode> formerVoters = cluster.getGateways().subList(0, 3);
        LocalNode learner = cluster.getGateway(1, 3);
        Path formerFile = Files.copy(cluster.getConfigurationFile(), directory.resolve("former.toml"));
        formerVoters.forEach(voter -> voter.setConfigurationFile(formerFile));
        run(CROSSING_ORDER, 1).expectDone();
        run("backup --replica 3 --timeout 60 --output", directory.resolve("nightly"))
                .expectDone();
        run("limits set --account ACCOUNT1 --symbol SYM1 --max-long-position 2").expectDone();
        long limitIndex = run("status --json")
                .getJson("/groups/0/replicas/" + awaitPrimaryId() + "/journal/commit_index")
                .asLong();
        await().atMost(TIMEOUT)
                .until(() -> run("status --json")
                                .getJson("/groups/0/replicas/3/journal/applied_index")
                                .asLong()
                        >= limitIndex);
        run("status").expectOutput("LEARNER");
        await().atMost(TIMEOUT).untilAsserted(() -> {
            assertThat(fetchMetrics(3)).containsPattern("rakestone_lag_seconds\\{.*replica=\"3\"");
            assertThat(fetchMetrics(0)).containsPattern("rakestone_peer_lag_entries\\{.*peer=\"3\"");
        });
        learner.getChild().terminate();
        await().atMost(TIMEOUT).until(() -> !learner.isRunning());
        run("audit export --replica 3 --output", directory.resolve("learner.csv"))
                .expectDone();
        assertThat(Files.readAllLines(directory.resolve("learner.csv")))
                .filteredOn(row -> row.contains(",FILLED,"))
                .hasSize(1);
        run(CROSSING_ORDER, 2).expectDone();

        Path backup = directory.resolve("promoted");
        Object[] options = {"--former-config", formerFile, "--output", backup};
        run("promote --learner 3", options).expectErrorLine(ExitCodes.BAD_INPUT, "fenced_addresses = [");
        writeSiteConfiguration();
        run("promote --learner 2", options).expectErrorLine(ExitCodes.BAD_INPUT, "is a voter");
        run("promote --learner 3", options).expectErrorLine(ExitCodes.REFUSED, "are a quorum");
        formerVoters.forEach(voter -> voter.getChild().kill());
        await().atMost(TIMEOUT).until(() -> formerVoters.stream().noneMatch(LocalNode::isRunning));

        run("promote --learner 3 --replica 0", options)
                .expectDone()
                .expectOutput("may_be_missing: every entry from index");
        run("restore --replica 1 --from", backup).expectDone();
        run("restore --replica 2 --from", backup).expectDone();
        cluster = LocalCluster.open(directory);
        cluster.getGateways().forEach(gateway -> {
            gateway.addJvmOptions(NODE_JVM_OPTIONS);
            gateway.start();
        });
        await().atMost(TIMEOUT).until(() -> run("status").output().matches("(?s).*from index \\d+\\. Repeat.*"));
        run(CROSSING_ORDER, 3).expectRefusal("HALTED");
        run(formatRestoreConfirmation() + " --commands-repeated").expectDone();

        run(CROSSING_ORDER, 2).expectRefusal("ID_CONFLICT");
        run(CROSSING_ORDER, 4).expectRefusal("POSITION_LIMIT");
        run(CROSSING_ORDER.replace("SYM1", "SYM2"), 5).expectDone();
        run("audit export --output", directory.resolve("audit.csv")).expectDone();
        assertThat(Files.readAllLines(directory.resolve("audit.csv")))
                .filteredOn(row -> row.contains(",FILLED,"))
                .hasSize(3);

        LocalNode formerVoter = formerVoters.get(0);
        formerVoter.start();
        await().atMost(TIMEOUT).until(() -> !formerVoter.getChild().getProcess().isAlive());
        assertThat(formerVoter.getLogFile()).content().contains("the group has moved to another site");
    }

    private void writeSiteConfiguration() {
        ClusterConfiguration former = cluster.getConfiguration();
        List<ReplicaConfiguration> voters = IntStream.range(0, 3)
                .mapToObj(replicaId -> new ReplicaConfiguration(
                        LoopbackPorts.allocateAddress(),
                        LoopbackPorts.allocateAddress(),
                        LoopbackPorts.allocateAddress(),
                        LoopbackPorts.allocateAddress(),
                        Optional.empty(),
                        directory.resolve("data/site-b-" + replicaId),
                        0))
                .toList();
        former.withGroup(new GroupConfiguration(
                        1,
                        voters,
                        List.of(),
                        former.getGroup(1).replicas().stream()
                                .map(ReplicaConfiguration::replicationAddress)
                                .toList()))
                .write(cluster.getConfigurationFile());
    }

    private String fetchMetrics(int replicaId) {
        return sendGet(cluster.getConfiguration().getPageUrl(1, replicaId) + "/metrics")
                .body();
    }
}
