package com.rakestone.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.TextFiles;
import com.rakestone.supervisor.LocalNode;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** ALPHA is a QuickFIX/J acceptor, which must restart to accept another CompID. */
@Tag("slow")
class FixPoolClusterTest extends ClusterTestBase {
    @Override
    ClusterBuilder configureCluster(ClusterBuilder builder) {
        return builder.fixVenues("ALPHA"::equals, List.of());
    }

    @Test
    void sessionJoinsAndLeavesAPoolWithoutARestartOfTheGateways() {
        Path file = cluster.getConfigurationFile();
        String original = TextFiles.read(file);
        String member = "\n[[sessions]]\nid = 9\nvenue = \"ALPHA\"\ngroup = 1\nfix = { sender_comp_id = \"ADDED\" }\n";
        TextFiles.write(file, original + member);
        LocalNode venue = cluster.getVenues().get(0);
        venue.getChild().terminate();
        assertThat(venue.getChild().getProcess().onExit()).succeedsWithin(TIMEOUT);
        venue.start();

        run("config apply").expectDone();
        TextFiles.write(file, original.replaceFirst("draining = false", "draining = true") + member);
        run("config apply").expectDone();
        cluster.awaitTrading(TIMEOUT);

        submitRestingOrder(3, 1).expectDone();
        run("order cancel --strategy 3 --id 2 --orig-id 1 --wait 30")
                .expectDone()
                .expectOutput("CANCELED");
    }
}
