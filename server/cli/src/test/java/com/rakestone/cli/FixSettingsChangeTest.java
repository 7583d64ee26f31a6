package com.rakestone.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.TextFiles;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** ALPHA and BRAVO are QuickFIX/J acceptors that refuse a ClOrdID of over 16 characters. Their sessions are 1 and 2. */
@Tag("slow")
class FixSettingsChangeTest extends ClusterTestBase {
    @Override
    ClusterBuilder configureCluster(ClusterBuilder builder) {
        return builder.fixVenues(name -> true, List.of("short_client_order_ids=true", "order_tags=['100=OLD']"))
                .addOverrides(List.of(
                        "gateway.watchdog_timeout_ms=30000",
                        "gateway.low_disk_space_mib=1",
                        "gateway.fix_log_directory='" + directory.resolve("fix-log") + "'"));
    }

    @Test
    void onlyTheChangedSessionLogsOnAgainAndItsOrderStaysCancelable() {
        submitRestingOrder(2, 1).expectDone();
        Path file = cluster.getConfigurationFile();
        String text = TextFiles.read(file);

        TextFiles.write(file, text.replace("100=OLD", "100=NEW").replace("FIRM2", "OTHER"));
        assertThat(run("config apply").expectExitCode(ExitCodes.REFUSED).errors())
                .contains("session 2 has another sender_comp_id", "nothing was changed");
        assertThat(run("fix-log").output()).doesNotContain("100=NEW");

        TextFiles.write(file, text.replaceFirst("100=OLD", "100=NEW"));
        assertThat(run("config apply").expectDone().output())
                .contains("replica 0 of group 1 has new settings for session 1", "replica 2 of group 1 has new")
                .doesNotContain("session 1, 2");
        await().atMost(TIMEOUT)
                .untilAsserted(() -> run("fix-log --session 1").expectOutput("|35=D|", "|35=5|", "|35=A|"));
        cluster.awaitTrading(TIMEOUT);
        submitRestingOrder(2, 2).expectDone();
        run("order cancel --strategy 2 --id 3 --orig-id 1 --wait 30")
                .expectDone()
                .expectOutput("CANCELED");

        await().atMost(TIMEOUT)
                .untilAsserted(() -> run("fix-log --strategy 2").expectOutput("|100=OLD|", "|100=NEW|", "|150=4|"));
        assertThat(run("config apply").expectDone().output()).doesNotContain("new settings");
        Path logFile = writeFile(
                "alpha.log", run("fix-log --session 1 --raw").expectDone().output());
        run("reconcile --fix-log", "ALPHA=" + logFile).expectDone();
    }
}
