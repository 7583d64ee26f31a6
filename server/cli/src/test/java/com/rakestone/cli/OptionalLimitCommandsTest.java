package com.rakestone.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.LimitsFile;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class OptionalLimitCommandsTest extends ClusterTestBase {
    private static final String SUBMIT = "order submit --venue ALPHA --symbol SYM1 --price 100";

    @Override
    ClusterBuilder configureCluster(ClusterBuilder builder) {
        return builder.addOverrides(List.of("gateway.spin=off"));
    }

    @Test
    void openNotionalCountsALoadedPosition() {
        run("positions set", writeFile("positions.csv", "account,symbol,position\nACCOUNT1,SYM1,1000\n"))
                .expectDone();
        Path file = writeFile(
                "cut.csv",
                String.join(",", LimitsFile.COLUMNS.required())
                        + ",max_open_notional\nACCOUNT1,*,none,5000,5000,100,5000,500000,100000\n");
        assertThat(run("limits apply --dry-run --json", file)
                        .expectDone()
                        .getJson("/over_limit")
                        .toString())
                .contains("\"max_open_notional\",\"new_value\":100000,\"in_use\":110000");

        run("limits set --account ACCOUNT1 --max-open-notional 150000 --max-gross-notional none")
                .expectDone();

        assertThat(run("exposure --account ACCOUNT1").expectDone().output())
                .containsPattern("ACCOUNT1 +110000 +150000 +0 +0 +none");
        run(SUBMIT + " --strategy 1 --side BUY --quantity 500")
                .expectRefusal(
                        "OPEN_NOTIONAL_LIMIT", "open notional 110000 plus 55000 exceeds max_open_notional 150000");
        run(SUBMIT + " --strategy 1 --side SELL --quantity 1000").expectDone();
    }

    @Test
    void reduceOnlyDeniesAnOpeningOrderUntilItEnds() {
        run("limits set --account ACCOUNT2 --reduce-only true").expectDone();
        run(SUBMIT + " --strategy 2 --side BUY --quantity 5")
                .expectRefusal("REDUCE_ONLY", "exceeds the 0 left to reduce");

        run("limits set --account ACCOUNT2 --reduce-only false").expectDone();
        run(SUBMIT + " --strategy 2 --side BUY --quantity 5").expectDone();
    }
}
