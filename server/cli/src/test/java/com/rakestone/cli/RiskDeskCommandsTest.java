package com.rakestone.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.Layout;
import com.rakestone.config.TextFiles;
import com.rakestone.examples.MarketMaker;
import com.rakestone.supervisor.ChildProcess;
import com.rakestone.supervisor.JavaCommand;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RiskDeskCommandsTest extends ClusterTestBase {
    @Override
    ClusterBuilder configureCluster(ClusterBuilder builder) {
        return builder.layout(Layout.PER_VENUE).addOverrides(List.of("gateway.spin=off"));
    }

    @Test
    void ordersListShowsTheOpenOrdersOfItsScope() {
        submitRestingOrder(2, 1).expectDone();
        submitRestingOrder(3, 1).expectDone();
        run("order replace --strategy 2 --venue ALPHA --orig-id 1 --quantity 20 --price 95.5 --wait 30")
                .expectDone();

        assertThat(run("orders list --strategy 2").expectDone().output())
                .hasLineCount(2)
                .containsPattern("2 +1 +2 +ALPHA +ACCOUNT2 +SYM2 +BUY +20 +0 +95.5 +false");
        run("orders list").expectDone().expectOutput("ACCOUNT2", "ACCOUNT3");
    }

    @Test
    void feedMovesTheBandToTheLastValidPrice() {
        Path file = writeFile("prices.txt", "SYM7,150\r\n\nNOSUCH,5\nSYM7 200.00\nSYM7,1,5\nSYM7,0\n");

        CommandRun feed = run("symbols feed --interval 0.01", file);

        feed.expectRefusal("skipped_line_count: 3");
        assertThat(feed.errors()).contains("prices.txt:3: skipped 'NOSUCH,5'");
        assertThat(run("symbols show --symbol SYM7").expectDone().output())
                .containsPattern("2 +SYM7 +200 +180 +220 +0.01 +1");
        run("order submit --strategy 4 --venue BRAVO --symbol SYM7 --side BUY --quantity 1 --price 100")
                .expectRefusal("price 100 is below the band's bottom 180");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "SYM1 | 1 | 125 | price 125 is above the band's top 110",
                "SYM1 | 1 | 100.005 | price 100.005 is not a multiple of the tick size 0.01",
                "SYM1 | 0 | 100 | the quantity or price is not positive",
                "NOSUCH | 1 | 100 | the symbol is unknown"
            })
    void invalidOrderNamesItsCause(String symbol, long quantity, String price, String expectedCause) {
        run(
                        "order submit --strategy 5 --venue ALPHA --side BUY",
                        "--symbol=" + symbol,
                        "--quantity=" + quantity,
                        "--price=" + price)
                .expectRefusal("INVALID_ORDER", expectedCause);
    }

    @Test
    void requiredLimitsNameTheirCauses() {
        run("limits set --account ACCOUNT11 --max-orders-per-second 0").expectDone();
        submitRestingOrder(11, 1).expectRefusal("the account has reached its max_orders_per_second 0");
        run("limits set --account ACCOUNT11 --max-orders-per-second 100 --max-gross-notional 900.5")
                .expectDone();
        submitRestingOrder(11, 2).expectRefusal("gross notional 0 plus 950 exceeds max_gross_notional 900.5");
        run("limits set --account ACCOUNT11 --max-gross-notional 9000 --max-long-position 9")
                .expectDone();
        submitRestingOrder(11, 3).expectRefusal("position with working orders 0 plus 10 exceeds this side's limit 9");
    }

    @Test
    void wrongSideListsOnlyTheValidSides() {
        run("order submit --strategy 5 --venue ALPHA --symbol SYM1 --side SHORT --quantity 1 --price 100")
                .expectErrorLine(2, "'SHORT' is not BUY or SELL or SELL_SHORT");
    }

    @Test
    void dryRunNamesTheAccountsThatWouldBeOverTheirLimits() {
        submitRestingOrder(6, 1).expectDone();
        run("order submit --strategy 6 --venue BRAVO --symbol SYM2 --side BUY --quantity 10 --price 95")
                .expectDone();
        submitRestingOrder(7, 1).expectDone();
        Path file = writeFile("cut.csv", """
                account,symbol,max_gross_notional,max_long_position,max_short_position,max_orders_per_second,max_order_quantity,max_order_notional
                ACCOUNT6,*,1000,100,100,100,100,1000
                ACCOUNT6,SYM2,,15,15,,,
                ACCOUNT7,*,950,10,100,100,100,1000
                """);

        assertThat(run("limits apply --dry-run --json", file)
                        .expectDone()
                        .getJson("/over_limit")
                        .toString())
                .contains("\"max_gross_notional\",\"new_value\":1000,\"in_use\":1900")
                .contains("\"SYM2\",\"limit\":\"max_long_position\",\"new_value\":15,\"in_use\":20")
                .doesNotContain("ACCOUNT7");
    }

    @Test
    void checksFindAStrategyThatIsNeitherAppliedNorLimited() {
        run("config check").expectDone();
        String dayOption = "--day=" + run("status --json").getJson("/groups/0").findValue("trading_day");
        run("preflight", dayOption).expectDone().expectOutput("ready: true");
        Path edited = writeFile(
                "edited.toml",
                TextFiles.read(cluster.getConfigurationFile()) + "\n[[strategies]]\nid = 99\naccounts = [\"ADDED\"]\n");

        CommandRun.execute("config check --config", edited).expectRefusal("account 'ADDED' has no row");
        CommandRun.execute("preflight --day 20200102 --config", edited)
                .expectRefusal("ready: false", "expected 20200102 to be OPEN", "config apply", "'ADDED' lacks a limit");
    }

    @Test
    void preflightFindsAMultiplierOrCurrencyThatIsNotApplied() {
        writeFile("valued.csv", """
                symbol,reference_price,tick_size,lot_size,multiplier,currency,exchange_rate
                SYM1,100,0.01,1,50,,
                SYM2,100,0.01,1,1,EUR,1.08
                SYM3,120,0.01,1,1,,
                """);
        Path edited = writeFile(
                "valued.toml", TextFiles.read(cluster.getConfigurationFile()).replace("symbols.csv", "valued.csv"));

        CommandRun preflight = CommandRun.execute("preflight --config", edited);

        preflight.expectRefusal("symbol 'SYM1'", "symbol 'SYM2'");
        assertThat(preflight.output()).doesNotContain("SYM3");
    }

    @Test
    void dropCopyHasTheEventsOfItsAccountsInEveryGroup() {
        run("order submit --strategy 8 --venue ALPHA --symbol SYM3 --side BUY --quantity 3 --price 101 --wait 30")
                .expectDone();
        run("order submit --strategy 9 --venue BRAVO --symbol SYM4 --side SELL --quantity 4 --price 99 --wait 30")
                .expectDone();
        submitRestingOrder(10, 1).expectDone();
        run("kill --strategy 8").expectDone();
        run("kill --strategy 9").expectDone();
        run("resume --strategy 8").expectDone();
        run("resume --strategy 9").expectDone();

        assertThat(run("drop-copy --account ACCOUNT8,ACCOUNT9").expectDone().output())
                .contains("ACKED", "{\"account\":\"ACCOUNT8\",\"symbol\":\"SYM3\",\"side\":\"BUY\"}", "\"SYM4\"")
                .doesNotContain("\"strategy\":10");

        run("order cancel --strategy 10 --orig-id 1 --venue ALPHA --wait 30").expectDone();
        assertThat(run("drop-copy --account ACCOUNT10").expectDone().output().lines())
                .hasSize(4)
                .allMatch(line -> line.contains("\"time\":\"20")
                        && line.contains("\"order\":{\"order_id\":1,\"venue\":\"ALPHA\",\"account\":\"ACCOUNT10\""))
                .last()
                .asString()
                .contains("\"remaining_quantity\":0,\"status\":\"CANCELED\"");
    }

    @Test
    void eventsHaveTheirOrderAndTimeWithAnObserverKey() {
        submitRestingOrder(12, 1).expectDone();
        run("order cancel --strategy 12 --orig-id 1 --venue ALPHA --wait 30").expectDone();
        Path keyFile = cluster.getConfigurationFile().resolveSibling("keys/observer-12.key");

        assertThat(run("events --strategy 12 --key", keyFile)
                        .expectDone()
                        .output()
                        .lines())
                .hasSize(4)
                .allMatch(line -> line.matches(".* order_id=1 .*account=ACCOUNT12 .* time=20.*"));
        assertThat(run("events --strategy 12 --json --key", keyFile)
                        .expectDone()
                        .output()
                        .lines())
                .hasSize(4)
                .allMatch(line -> line.contains("\"time\":\"20") && line.contains("\"order\":{\"order_id\":1,"));
    }

    @Test
    void marketMakerQuotes() {
        List<String> command = JavaCommand.build(
                List.of(),
                MarketMaker.class.getName(),
                List.of(cluster.getConfigurationFile().toString(), "20"));
        try (ChildProcess strategy = ChildProcess.start(new ProcessBuilder(command).redirectErrorStream(true))) {
            assertThat(strategy.getProcess().getInputStream())
                    .asString(StandardCharsets.UTF_8)
                    .containsPattern("REPLACED .* account=ACCOUNT1 symbol=SYM1 side=SELL venue=ALPHA");
            assertThat(strategy.getProcess().onExit().join().exitValue()).isZero();
        }
    }
}
