package com.rakestone.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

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
        run("limits apply", cluster.getConfiguration().limitsFile())
                .expectErrorLine(ExitCodes.BAD_INPUT, "has no reduce_only for account 'ACCOUNT2'");
        run(SUBMIT + " --strategy 2 --side BUY --quantity 5").expectRefusal("REDUCE_ONLY");

        run("limits set --account ACCOUNT2 --reduce-only false").expectDone();
        run(SUBMIT + " --strategy 2 --side BUY --quantity 5").expectDone();
    }

    @Test
    void breakerHaltsAStrategyUntilItIsResumed() {
        String order = SUBMIT + " --strategy 3 --side BUY --quantity 5";
        run("limits set --strategy 3 --max-orders-per-second 0 --max-denials-per-second 0")
                .expectDone();
        assertThat(run("limits show").expectDone().output())
                .containsPattern("STRATEGY 3 +max_orders_per_second +0 +0 +0");

        run(order).expectRefusal("the strategy has reached its max_orders_per_second 0");
        run(order).expectRefusal("HALTED");
        run("status").expectOutput("breaker", "more than 0 denials in one second");

        run("limits set --strategy 3 --max-orders-per-second none").expectDone();
        run("resume --strategy 3").expectDone();
        run(order).expectDone();
    }

    @Test
    void firmLimitBindsEveryAccount() {
        run("limits set --firm --max-open-notional 100").expectDone();
        run(SUBMIT + " --strategy 4 --side BUY --quantity 1 --id 7")
                .expectRefusal("FIRM_LIMIT", "plus 110 exceeds max_open_notional 100");
        run("limits set --firm --max-open-notional none").expectDone();

        assertThat(run("limits history").expectDone().output())
                .containsPattern("(?s)FIRM +max_open_notional +none +100 .*FIRM +max_open_notional +100 +none");
        await().untilAsserted(() -> assertThat(
                        run("order explain --strategy 4 --id 7 --replica 0").output())
                .containsPattern("DENIED +firm.max_open_notional +100 "));
    }

    @Test
    void optionOfAnotherOwnerIsRefused() {
        assertThat(run("limits set --strategy 3 --max-long-position 5").errors())
                .contains("--max-long-position does not apply to --strategy");
        assertThat(run("limits set --account ACCOUNT3 --max-long-position none").errors())
                .contains("cannot be none");
    }

    @Test
    void multiplierAndExchangeRateScaleTheNotional() {
        Path file = writeFile(
                "futures.csv",
                "symbol,reference_price,tick_size,lot_size,multiplier,currency,exchange_rate\nSYM9,100,0.01,1,50,EUR,1.1\n");
        run("symbols apply", file).expectDone();
        run("order submit --strategy 5 --venue ALPHA --symbol SYM9 --side BUY --quantity 2 --price 95")
                .expectDone();
        run("exposure --account ACCOUNT5").expectOutput("10450");

        run("symbols set-rate --currency eur --rate 1.2").expectDone();

        run("exposure --account ACCOUNT5").expectOutput("11400");
        assertThat(run("symbols show --symbol SYM9").output()).containsPattern("50 +EUR +1.2");
    }

    @Test
    void selfTradeIsDenied() {
        String order = "order submit --strategy 6 --venue ALPHA --symbol SYM2 --quantity 1 --price 95";
        run(order + " --side BUY").expectDone();
        run("limits set --account ACCOUNT6 --prevent-self-trades true").expectDone();

        run(order + " --side SELL").expectRefusal("SELF_TRADE", "price 95 crosses the account's own order at 95");
    }
}
