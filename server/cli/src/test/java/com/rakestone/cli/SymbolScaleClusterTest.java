package com.rakestone.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.TextFiles;
import com.rakestone.protocol.FixOrderId;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** ALPHA is a QuickFIX/J acceptor that validates FIX 4.4, and BRAVO has the simulated protocol. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SymbolScaleClusterTest extends ClusterTestBase {
    private static final String SYMBOLS = """
            symbol,reference_price,tick_size,lot_size,price_decimals,quantity_decimals,allow_negative_prices,price_band_amount,tick_table
            EURUSD,1.08496,0.00001,1,5,,,,
            ZN,110.515625,0.015625,1,6,,,,
            SHIB,0.00001234,0.00000001,1,8,,,,
            BTC,60000,0.01,0.001,2,8,,,61000:5
            SPREAD,-0.25,0.01,1,,,true,2,
            """;

    @Override
    ClusterBuilder configureCluster(ClusterBuilder builder) {
        return builder.fixVenues("ALPHA"::equals, List.of("security_ids=['ZN=8:42001']", "symbols=['BTC=XBT/USD']"))
                .addOverrides(List.of("gateway.watchdog_timeout_ms=3000"));
    }

    @Override
    void startNodes() {
        TextFiles.write(cluster.getConfiguration().symbolsFile(), SYMBOLS);
        super.startNodes();
    }

    /** It needs a day without other orders, and without the imported fill that the venue lacks. */
    @Test
    @Order(1)
    void loadIsVerifiedAndEachSymbolTrades() {
        verifyLoad();

        for (String venue : List.of("ALPHA", "BRAVO")) {
            fillOrder(venue, "--symbol EURUSD --quantity 1000 --price 1.08496");
            fillOrder(venue, "--symbol ZN --quantity 3 --price 110.515625");
            fillOrder(venue, "--symbol SHIB --quantity 5000 --price 0.00001234");
            fillOrder(venue, "--symbol BTC --quantity 0.001 --price 60000");
            fillOrder(venue, "--symbol SPREAD --quantity 7 --price=-0.25");
        }
        cluster.getGateway(1, awaitPrimaryId()).getChild().kill();
        cluster.awaitStatus(
                status ->
                        status.findPrimary(1).isPresent() && !status.toString().contains("SESSION_DOWN"),
                TIMEOUT);
        run("order submit --strategy 13 --venue ALPHA --side BUY --wait 30 --id 100 --symbol BTC --quantity 0.003 --price 59000.01")
                .expectOutput("ACCEPTED");
        run("order replace --strategy 13 --wait 30 --orig-id 100 --id 101 --quantity 0.002 --price 58000.99")
                .expectOutput("REPLACED", "quantity=0.002", "price=58000.99");
        run("order submit --strategy 13 --venue ALPHA --side SELL --wait 30 --symbol SPREAD --quantity 1 --price 0")
                .expectOutput("ACCEPTED");
        run("orders list --account ACCOUNT13").expectOutput("58000.99");

        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(
                                run("exposure --account ACCOUNT13 --positions").output())
                        .containsPattern("BTC +0.002 ")
                        .containsPattern("SHIB +10000 ")
                        .containsPattern("SPREAD +14 "));
        run("day close").expectDone();
        run("reconcile").expectDone();
        Path trail = directory.resolve("trail.csv");
        run("audit export --strategy 13 --output", trail).expectDone();
        CommandRun.assertContainsInOrder(
                TextFiles.read(trail),
                ",1000,1.08496,",
                ",3,110.515625,",
                ",5000,0.00001234,",
                ",0.001,60000,",
                ",7,-0.25,");
        openNextDay();
    }

    @Test
    void amountThatTheSymbolCannotHaveIsRefusedWithTheReason() {
        String submit = "order submit --strategy 12 --venue ALPHA --side BUY --symbol";

        run(submit, "EURUSD", "--quantity=1", "--price=1.084961")
                .expectErrorLine(ExitCodes.BAD_INPUT, "price_decimals 5");
        run(submit, "EURUSD", "--quantity=0.5", "--price=1.08")
                .expectErrorLine(ExitCodes.BAD_INPUT, "quantity_decimals 0");
        run(submit, "BTC", "--quantity=0.0015", "--price=60000")
                .expectRefusal("quantity 0.0015 is not a multiple of the lot size 0.001");
        run(submit, "BTC", "--quantity=0.001", "--price=61001")
                .expectRefusal("price 61001 is not a multiple of the tick size 5");
        run(submit, "SPREAD", "--quantity=1", "--price=-2.26")
                .expectRefusal("price -2.26 is below the band's bottom -2.25");
    }

    @Test
    void emptyCellDoesNotResetAScale() {
        Path file =
                writeFile("prices.csv", "symbol,reference_price,tick_size,lot_size\nNEW,1,1,1\nEURUSD,1.08,0.0001,1\n");

        run("symbols apply --reason test", file)
                .expectErrorLine(ExitCodes.BAD_INPUT, "no price_decimals for symbol 'EURUSD', for which it is 5");
    }

    /** The checker compares the strategies' events with the venues' ledgers, through the history's files. */
    private void verifyLoad() {
        Path history = directory.resolve("history");
        run("load --last-strategy 2 --rate 300 --duration 2 --history --output", history)
                .expectDone();
        run("export-ledger --output", history).expectDone();
        CommandRun.execute("verify", history).expectDone();
        assertThat(history.resolve("venue.csv")).content().contains(",0.000012");
    }

    private void fillOrder(String venue, String terms) {
        run("order submit --strategy 13 --side BUY --time-in-force FOK --wait 30 " + terms, "--venue=" + venue)
                .expectOutput("ACCEPTED");
    }

    @Test
    void appliedSymbolHasItsTermsAndItsOwnPositionLimit() {
        Path symbols = writeFile(
                "added.csv",
                "symbol,reference_price,tick_size,lot_size,price_decimals,quantity_decimals,tick_table\nETH,3000.5,0.01,0.0001,2,4,4000:0.5\n");
        run("symbols apply --reason test", symbols).expectDone();
        run("symbols show --symbol ETH").expectOutput("3000.5", "0.0001", "4000:0.5");
        run("limits set --reason test --account ACCOUNT11 --symbol ETH --max-long-position 0.5")
                .expectDone();
        run("positions set --reason test --account ACCOUNT11 --symbol ETH --position 0.25")
                .expectDone();

        run("order submit --strategy 11 --venue ALPHA --side BUY --symbol ETH --quantity 0.2501 --price 3000")
                .expectRefusal("0.25 plus 0.2501 exceeds this side's limit 0.5");
        run(
                        "symbols apply --reason test",
                        writeFile("rescaled.csv", TextFiles.read(symbols).replace(",2,4,", ",2,5,")))
                .expectRefusal("the decimals cannot change");
    }

    @Test
    void importedFillKeepsItsFractionAndCountsOnce() {
        run("order submit --strategy 10 --venue ALPHA --side BUY --wait 30 --id 1 --symbol BTC --quantity 0.005 --price 59000")
                .expectOutput("ACCEPTED");
        int tradingDay = cluster.awaitStatus(status -> status.findPrimary(1).isPresent(), TIMEOUT)
                .findPrimary(1)
                .orElseThrow()
                .engine()
                .orElseThrow()
                .tradingDay();
        Path statement = writeFile(
                "statement.csv",
                "execution_id,cl_ord_id,account,symbol,side,quantity,price\nX1," + FixOrderId.format(tradingDay, 10, 1)
                        + ",ACCOUNT10,XBT/USD,BUY,0.00125,58999.99\n");

        run("executions import --reason test", "ALPHA=" + statement).expectDone();
        run("executions import --reason test", "ALPHA=" + statement).expectDone();

        assertThat(run("exposure --account ACCOUNT10 --positions").output())
                .containsPattern("BTC +0.00125 ")
                .contains("73.75");
    }
}
