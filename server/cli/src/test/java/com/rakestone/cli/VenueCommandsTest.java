package com.rakestone.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.GroupConfiguration;
import com.rakestone.config.TextFiles;
import com.rakestone.supervisor.FileTrees;
import com.rakestone.supervisor.LocalCluster;
import com.rakestone.supervisor.LocalNode;
import com.rakestone.supervisor.LoopbackPorts;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class VenueCommandsTest extends ClusterTestBase {
    private static final String SUBMIT =
            "order submit --strategy 1 --venue BRAVO --symbol SYM1 --side BUY --quantity 10 --price 100.05 --wait 30";
    private static final String ADDED_VENUE = """

            [[venues]]
            id = 2
            name = "BRAVO"
            address = "%s"
            cancel_address = "%s"
            data_directory = "data/venue-BRAVO"

            [[sessions]]
            id = 2
            venue = "BRAVO"
            group = 1
            """;

    @Override
    ClusterBuilder configureCluster(ClusterBuilder builder) {
        return builder.venueNames(List.of("ALPHA"));
    }

    @Test
    void venueIsAddedResynchronizedAndDetachedWithoutARestart() {
        LocalNode venue = addVenue();
        run(SUBMIT).expectDone();
        transferPrimary("--to", (awaitPrimaryId() + 1) % GroupConfiguration.DEFAULT_VOTER_COUNT);
        run(SUBMIT).expectDone();
        run("reconcile").expectDone();

        stopVenue(venue);
        FileTrees.delete(venue.getDataDirectory());
        venue.start();
        cluster.awaitStatus(status -> status.reasons().toString().contains("VENUE_BREAK"), TIMEOUT);
        run("clear-breaks").expectExitCode(ExitCodes.REFUSED).expectOutput("session resync");
        submitRestingOrder(2, 1).expectDone();
        run("session resync --venue BRAVO").expectDone();
        cluster.awaitTrading(TIMEOUT);
        run(SUBMIT).expectDone();
        assertThat(run("reconcile --json").getJson("/breaks").findValuesAsString("kind"))
                .containsOnly("REPORT_MISSING_AT_VENUE", "ENGINE_ALARM");

        stopVenue(venue);
        run("day close --timeout 1")
                .expectExitCode(ExitCodes.UNKNOWN_OUTCOME)
                .expectOutput("BRAVO", "session detach --venue");
        run("session detach --venue BRAVO").expectDone();
        openNextDay();
        submitRestingOrder(2, 2).expectDone();
        run("status").expectOutput("session 2 (BRAVO) is detached");
    }

    /** The running gateways have read the file without this venue. */
    private LocalNode addVenue() {
        Path file = cluster.getConfigurationFile();
        TextFiles.write(
                file,
                TextFiles.read(file)
                        + ADDED_VENUE.formatted(LoopbackPorts.allocateAddress(), LoopbackPorts.allocateAddress()));
        run("keys issue").expectDone();
        run("config apply").expectDone();
        cluster = LocalCluster.open(directory);
        startNodes();
        return cluster.getVenues().get(1);
    }

    private static void stopVenue(LocalNode venue) {
        venue.getChild().terminate();
        venue.getChild().getProcess().onExit().join();
    }
}
