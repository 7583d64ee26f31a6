package com.rakestone.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.rakestone.config.ClusterBuilder;
import com.rakestone.supervisor.LocalNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The stop deletes the sync marker, so the next start is that of a rebooted host. */
class PlannedRebootDrillTest extends ClusterTestBase {
    @Override
    ClusterBuilder configureCluster(ClusterBuilder builder) {
        return builder.venueNames(List.of("ALPHA")).addOverrides(List.of("gateway.segment_size_mib=8"));
    }

    @Test
    void replicaRejoinsWithOnePeer() {
        LocalNode gateway = cluster.getGateway(1, 1);
        cluster.getGateway(1, 2).getChild().kill();
        submitRestingOrder(1, 1).expectDone();

        run("prepare-reboot --replica 1").expectDone();
        gateway.getChild().terminate();
        await().atMost(TIMEOUT).until(() -> !gateway.isRunning());
        gateway.start();

        submitRestingOrder(1, 2).expectDone();
        assertThat(gateway.getLogFile()).content().contains("matches the ticket at replica 0");
    }
}
