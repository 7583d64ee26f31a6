package com.rakestone.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.TextFiles;
import com.rakestone.supervisor.ChildProcess;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** ALPHA is a QuickFIX/J acceptor with FIX 4.2, and BRAVO has the simulated protocol. */
class FixClusterTest extends ClusterTestBase {
    private static final String SUBMIT =
            "order submit --strategy 1 --symbol SYM1 --side BUY --quantity 10 --price 100.05 --wait 30 --venue";

    /** The watchdog's timeout is far above any stall that the test does not cause. */
    @Override
    ClusterBuilder configureCluster(ClusterBuilder builder) {
        return builder.fixVenues("ALPHA"::equals, List.of("version='4.2'"))
                .addOverrides(List.of("gateway.watchdog_timeout_ms=3000"));
    }

    @Test
    void ordersSurviveTheWatchdogsKillOfAFrozenPrimary() {
        submitRestingOrder(2, 1).expectDone();
        run(SUBMIT, "ALPHA").expectDone();
        ChildProcess primary = cluster.getGateway(1, awaitPrimaryId()).getChild();

        primary.pause();
        assertThat(primary.getProcess().onExit()).succeedsWithin(TIMEOUT);
        cluster.awaitStatus(
                status ->
                        status.findPrimary(1).isPresent() && !status.toString().contains("SESSION_DOWN"),
                TIMEOUT);

        run("order replace --strategy 2 --id 2 --orig-id 1 --quantity 20 --price 94 --wait 30")
                .expectDone()
                .expectOutput("REPLACED");
        run("order cancel --strategy 2 --id 3 --orig-id 2 --wait 30")
                .expectDone()
                .expectOutput("CANCELED");
        run(SUBMIT, "ALPHA").expectDone();
        run(SUBMIT, "BRAVO").expectDone();
        run("day close").expectDone();
        run("reconcile").expectDone();
        openNextDay();
        submitRestingOrder(2, 4).expectDone();
    }

    @Test
    void sequenceNumbersAreShownAndNotSetWhileTheVenueAgrees() {
        run("session numbers").expectDone().expectOutput("ALPHA");

        run("session set-numbers --session 1 --inbound 5")
                .expectExitCode(ExitCodes.REFUSED)
                .expectOutput("is logged on");
        run("session set-numbers --session 2 --inbound 5").expectErrorLine(ExitCodes.BAD_INPUT, "is not a FIX session");
    }

    @Test
    void commandsThatFixCannotServeAreRefusedWithTheReason() {
        run("venue cancel-all --direct --venue ALPHA")
                .expectExitCode(ExitCodes.REFUSED)
                .expectOutput("has no cancel port");

        Path file = writeFile(
                "changed.toml",
                TextFiles.read(cluster.getConfigurationFile())
                        .replace("protocol = \"fix\"", "cancel_address = \"1\"")
                        .replaceAll("(?m)^\\[\\w+\\.fix]\n(.+\n)+", ""));
        CommandRun.execute("config apply", "--config=" + file)
                .expectErrorLine(ExitCodes.REFUSED, "session 1 cannot change its protocol");
    }
}
