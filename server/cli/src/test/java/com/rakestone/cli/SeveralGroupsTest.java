package com.rakestone.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.Layout;
import com.rakestone.config.TextFiles;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Admin commands in the per-account layout, in which odd strategies use group 1 and even ones group 2. */
@Tag("slow")
class SeveralGroupsTest extends ClusterTestBase {

    @Override
    ClusterBuilder configureCluster(ClusterBuilder builder) {
        return builder.layout(Layout.PER_ACCOUNT).venueNames(List.of("ALPHA"));
    }

    @Test
    void strategyMovesToAnotherGroupOnlyBetweenTradingDays() {
        submitRestingOrder(1, 1).expectDone().expectOutput("group=1");
        submitRestingOrder(2, 7).expectDone();
        writeFile(
                "cluster.toml",
                TextFiles.read(cluster.getConfigurationFile()).replace("[\"ACCOUNT1\"]", "[\"ACCOUNT2\"]"));

        run("config apply").expectErrorLine(ExitCodes.REFUSED, "strategy 1 can leave group 1 only after 'day close'");
        run("day close").expectDone().expectOutput("day_state: CLOSED");
        run("config apply").expectDone();
        run("day open").expectErrorLine(ExitCodes.REFUSED, "'day open --date");
        assertThat(openNextDay().getJson("/groups").size()).isEqualTo(2);

        submitRestingOrder(1, 1).expectRefusal("group=1");
        run("events --strategy 1 --day previous").expectDone().expectOutput("ACKED", "group=1", "DAY_CLOSED");
        run("order submit --strategy 1 --venue ALPHA --symbol SYM2 --side BUY --quantity 10 --price 95 --wait 30")
                .expectDone()
                .expectOutput("ACKED sequence=1", "group=2");
        submitRestingOrder(2, 7).expectRefusal("ACKED sequence=1");
        run("events --strategy 2 --day previous").expectDone().expectOutput("ACKED", "DAY_EXPIRED", "DAY_CLOSED");
        run("reconcile").expectDone().expectOutput("break_count: 0");
        assertThat(run("order explain --strategy 1 --id 1 --json")
                        .getJson("/orders")
                        .findValuesAsString("group"))
                .containsExactly("1", "2");

        run("day close --yes").expectDone();
        run("day open --correct-date").expectErrorLine(ExitCodes.BAD_INPUT, "--correct-date needs --date");
        run("day open --correct-date --date", LocalDate.now(ZoneOffset.UTC).plusDays(3))
                .expectDone();
    }
}
