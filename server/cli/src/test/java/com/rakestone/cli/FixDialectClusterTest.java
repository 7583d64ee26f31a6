package com.rakestone.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.rakestone.config.ClusterBuilder;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** ALPHA is a QuickFIX/J acceptor with FIX 5.0 SP2, microseconds and parties, and the gateways log its messages. */
@Tag("slow")
class FixDialectClusterTest extends ClusterTestBase {
    private static final String SUBMIT =
            "order submit --strategy 2 --venue ALPHA --symbol SYM1 --side BUY --quantity 10"
                    + " --trader-tag TRADER7 --wait 30 --price";

    @Override
    ClusterBuilder configureCluster(ClusterBuilder builder) {
        return builder.fixVenues(
                        "ALPHA"::equals,
                        List.of(
                                "version='5.0SP2'",
                                "timestamp_precision=microseconds",
                                "logon_tags=['554=hunter2']",
                                "order_tags=['453=1', '448={trader_tag}', '447=D', '452=11']"))
                .addOverrides(List.of(
                        "gateway.watchdog_timeout_ms=3000",
                        "gateway.low_disk_space_mib=1",
                        "gateway.fix_log_directory='" + directory.resolve("fix-log") + "'"));
    }

    @Test
    void orderIsCanceledAfterAHandoverAndTheLogHasBothPrimariesMessages() {
        run(SUBMIT, "95", "--id", "1").expectDone();
        transferPrimary("--to", (awaitPrimaryId() + 1) % 3);
        cluster.awaitTrading(TIMEOUT);
        run("order cancel --strategy 2 --id 2 --orig-id 1 --wait 30")
                .expectDone()
                .expectOutput("CANCELED");
        run(SUBMIT, "100.05", "--id", "3").expectDone();
        run(SUBMIT, "95", "--id", "4", "--peg=MIDPOINT", "--peg-offset=-0.01", "--display-quantity=5")
                .expectDone();
        run("day close").expectDone();

        await().atMost(TIMEOUT)
                .untilAsserted(() -> run("fix-log --strategy 2")
                        .expectOutput(
                                "OUT 8=FIXT.1.1|", "|35=D|", "|448=TRADER7|", "|150=0|", "|35=F|", "|448=TRADER7|")
                        .expectOutput("|150=4|", "|150=F|"));
        String log = run("fix-log --raw").expectDone().output();
        assertThat(log).contains("554=***", "1137=9").doesNotContain("hunter2", "\00135=3\001");
        Path logFile = writeFile("alpha.log", log);
        run("reconcile").expectDone();
        run("reconcile --fix-log", "ALPHA=" + logFile).expectDone();
    }
}
