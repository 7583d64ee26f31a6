package com.rakestone.cli;

import com.rakestone.config.Address;
import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.SymbolsFile;
import com.rakestone.config.TextFiles;
import com.rakestone.config.VenueConfiguration;
import com.rakestone.ouchvenue.NassauServer;
import com.rakestone.ouchvenue.OuchExchange;
import com.rakestone.ouchvenue.OuchVenueOptions;
import com.rakestone.protocol.Prices;
import com.rakestone.storage.disk.FileSystemDisk;
import com.rakestone.venue.VenueSizes;
import com.rakestone.venue.ledger.LedgerReader;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.agrona.concurrent.SystemEpochNanoClock;
import org.agrona.concurrent.SystemNanoClock;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;

/** Both venues speak OUCH. ALPHA is the venue's own process, and Nassau is the SoupBinTCP layer of BRAVO. */
class OuchClusterTest extends ClusterTestBase {
    private static final List<String> VENUES = List.of("ALPHA", "BRAVO");

    private NassauServer nassau;

    /** The watchdog's timeout is far above any stall that the test does not cause. */
    @Override
    ClusterBuilder configureCluster(ClusterBuilder builder) {
        return builder.ouchVenues(name -> true, List.of()).addOverrides(List.of("gateway.watchdog_timeout_ms=30000"));
    }

    @Override
    void startNodes() {
        Stream.concat(Stream.of(cluster.getVenues().get(0)), cluster.getGateways().stream())
                .forEach(node -> {
                    node.addJvmOptions(NODE_JVM_OPTIONS);
                    node.start();
                });
        // Nassau's ledger needs the group's trading day, and the UTC date can change while the gateways start.
        nassau = startNassau(cluster.getConfiguration().getVenue("BRAVO"), awaitTradingDay());
        cluster.awaitTrading(TIMEOUT);
        awaitSessionsUp();
    }

    @AfterAll
    void stopNassau() throws Exception {
        nassau.close();
    }

    @Test
    void ordersSurviveATakeoverAndADayRollAndAgreeWithTheLedgers() {
        for (String venue : VENUES) {
            submitOrder(venue, 1, "95", "ACCEPTED");
            submitOrder(venue, 2, "100.05", "FILLED");
            awaitRoundTripSample(venue);
        }

        failOverPrimary();

        for (String venue : VENUES) {
            run("order replace --id 3 --orig-id 1 --quantity 20 --price 94 --wait 30", selectStrategy(venue))
                    .expectDone()
                    .expectOutput("REPLACED");
            run("order cancel --id 4 --orig-id 3 --wait 30", selectStrategy(venue))
                    .expectDone()
                    .expectOutput("CANCELED");
        }
        run("day close").expectDone();
        run("reconcile").expectDone();
        Path trail = directory.resolve("audit.csv");
        run("audit export --output", trail).expectDone();
        CommandRun.assertContainsInOrder(TextFiles.read(trail), "ACCEPTED", "FILLED", "REPLACED", "CANCELED");

        // Nassau ignores the packet that names the day, so only ALPHA's ledger has the second one.
        openNextDay();
        awaitSessionsUp();
        submitOrder("ALPHA", 5, "100.05", "FILLED");
        run("day close").expectDone();
        run("reconcile").expectDone();
        assertStatementIsCompared();
    }

    /** The statement has the fills of order 5 of strategy 1 from ALPHA's ledger. */
    private void assertStatementIsCompared() {
        StringBuilder rows = new StringBuilder();
        int tradingDay = 0;
        Path ledgerPath = LedgerReader.getLedgerPath(
                cluster.getConfiguration().getVenue("ALPHA").getDataDirectory());
        try (LedgerReader reader = LedgerReader.open(ledgerPath)) {
            for (LedgerRow row = reader.readRow(); row != null; row = reader.readRow()) {
                if (row.getType() == LedgerRowType.FILLED && row.getClientOrderId() == 5) {
                    tradingDay = row.getTradingDay();
                    rows.append("%d,00100000000005,SYM1,BUY,%d,%s\n"
                            .formatted(row.getExecutionId(), row.getQuantity(), Prices.format(row.getPrice())));
                }
            }
        }
        String header = "execution_id,cl_ord_id,symbol,side,quantity,price\n";
        String source = "ALPHA=" + writeFile("statement.csv", header + rows);
        String command = "reconcile --settle 0 --venue ALPHA --day " + tradingDay + " --executions";

        run(command, source).expectDone();
        run("reconcile --venue ALPHA --executions", source).expectErrorLine(ExitCodes.BAD_INPUT, "needs --day");
        writeFile("statement.csv", header + rows.toString().replace(",001000", ",002000"));
        run(command, source).expectRefusal("strategy is 1 in the journal and 2 at the venue");
    }

    private void submitOrder(String venue, long clientOrderId, String price, String expectedEvent) {
        run(
                        "order submit --symbol SYM1 --side BUY --quantity 10 --wait 30",
                        selectStrategy(venue),
                        "--venue=" + venue,
                        "--id=" + clientOrderId,
                        "--price=" + price)
                .expectDone()
                .expectOutput("ACCEPTED");
        awaitOrderEvent(getStrategyId(venue), clientOrderId, expectedEvent);
    }

    private static int getStrategyId(String venue) {
        return 1 + VENUES.indexOf(venue);
    }

    private static String selectStrategy(String venue) {
        return "--strategy=" + getStrategyId(venue);
    }

    private NassauServer startNassau(VenueConfiguration venue, int tradingDay) {
        OuchExchange exchange = new OuchExchange(
                OuchVenueOptions.create(cluster.getConfiguration(), venue.name(), tradingDay, VenueSizes.MINIMAL),
                FileSystemDisk.create(venue.getDataDirectory()),
                SystemNanoClock.INSTANCE,
                new SplittableRandom(1),
                new SystemEpochNanoClock().nanoTime());
        exchange.setSymbols(SymbolsFile.read(cluster.getConfiguration().symbolsFile()));
        Address address = venue.address();
        try {
            return new NassauServer(exchange, new InetSocketAddress(address.host(), address.port()));
        } catch (IOException cause) {
            throw new UncheckedIOException(cause);
        }
    }
}
