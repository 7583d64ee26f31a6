package com.rakestone.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.config.ClusterBuilder;
import com.rakestone.supervisor.ChildProcess;
import com.rakestone.supervisor.FileTrees;
import com.rakestone.supervisor.LocalNode;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** ALPHA is a QuickFIX/J acceptor, and the gateways have the default sequence reset and watchdog. */
@Tag("slow")
class FixDefaultsClusterTest extends ClusterTestBase {
    @Override
    ClusterBuilder configureCluster(ClusterBuilder builder) {
        return builder.fixVenues("ALPHA"::equals, List.of("sequence_reset=scheduled"));
    }

    @Test
    void sessionSurvivesTheVenuesNightlyResetAndAFrozenPrimary() {
        submitRestingOrder(2, 1).expectDone();
        run("day close").expectDone();
        LocalNode venue = cluster.getVenues().get(0);
        venue.getChild().terminate();
        assertThat(venue.getChild().getProcess().onExit()).succeedsWithin(TIMEOUT);
        FileTrees.delete(venue.getDataDirectory().resolve("fix-store"));
        venue.start();

        cluster.awaitStatus(status -> status.toString().contains("RECONCILIATION_NEEDED"), TIMEOUT);
        openNextDay();
        run("clear-breaks").expectDone();
        cluster.awaitTrading(TIMEOUT);
        submitRestingOrder(2, 2).expectDone();

        ChildProcess primary = cluster.getGateway(1, awaitPrimaryId()).getChild();
        primary.pause();
        assertThat(primary.getProcess().onExit()).succeedsWithin(TIMEOUT);
        run("order cancel --strategy 2 --id 3 --orig-id 2 --wait 30")
                .expectDone()
                .expectOutput("CANCELED");
    }
}
