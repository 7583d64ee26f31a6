package com.rakestone.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.rakestone.admin.AdminClient;
import com.rakestone.config.AdminRole;
import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.Layout;
import com.rakestone.config.SymbolsFile;
import com.rakestone.config.TextFiles;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.Prices;
import com.rakestone.supervisor.LocalNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** Commands in the per-account layout, while a venue or a group is down, or after a group's removal. */
@Tag("slow")
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class GroupOutageCommandsTest extends ClusterTestBase {
    @Override
    ClusterBuilder configureCluster(ClusterBuilder builder) {
        return builder.layout(Layout.PER_ACCOUNT).venueNames(List.of("ALPHA"));
    }

    @Test
    @Order(1)
    void preflightFindsAKeyChangeThatIsNotApplied() {
        Path edited = writeFile(
                "keys.toml",
                TextFiles.read(cluster.getConfigurationFile())
                        + "\n[[admin_keys]]\nid = 9\nname = \"desk\"\nrole = \"risk\"\n");

        CommandRun.execute("preflight --config", edited)
                .expectRefusal("change of key desk:ADMIN_RISK:9:1 is not in force");
    }

    @Test
    @Order(1)
    void emptyCellResetsNoValueOfASymbol() {
        String header =
                "symbol,reference_price,tick_size,lot_size,price_band_percent,multiplier,currency,exchange_rate\n";
        run("symbols apply", writeFile("future.csv", header + "SYM8,100,0.01,1,2,50,,\nSYM9,100,0.01,1,,,EUR,1.2\n"))
                .expectDone();

        Map.of(
                        "SYM8,101,0.01,1,,50,,",
                        "no price_band_percent",
                        "SYM8,101,0.01,1,2,,,",
                        "no multiplier",
                        "SYM9,101,0.01,1,,1,,",
                        "no currency")
                .forEach((row, problem) -> assertThat(run("symbols apply", writeFile("prices.csv", header + row + "\n"))
                                .errors())
                        .contains(problem));

        run("symbols apply", writeFile("stock.csv", header + "SYM8,101,0.01,1,10,1,,\n"))
                .expectDone();
    }

    @Test
    @Order(2)
    void formatRefusesAnInitialGroupThatTheOthersNoLongerList() {
        try (AdminClient client = AdminClient.open(cluster.getConfiguration(), AdminRole.OPERATE)) {
            client.execute(1, new Command.UnregisterGroup(2), TIMEOUT).requireDone();
            Path edited = writeFile(
                    "added.toml", TextFiles.read(cluster.getConfigurationFile()).replace("gateway-2-", "added-2-"));

            CommandRun.execute("format --group 2 --config", edited).expectErrorLine(ExitCodes.REFUSED, "an unused ID");

            client.execute(1, new Command.RegisterGroup(2), TIMEOUT).requireDone();
        }
    }

    @Test
    @Order(2)
    void runningFeedFailsOnceItsFileOmitsAGroup() throws IOException, InterruptedException {
        Path pipe = createPipe("outdated.pipe");
        CompletableFuture<CommandRun> feed =
                CompletableFuture.supplyAsync(() -> run("symbols feed --interval 0.05", pipe));

        try (PrintWriter prices = new PrintWriter(Files.newOutputStream(pipe), true, StandardCharsets.UTF_8);
                AdminClient client = AdminClient.open(cluster.getConfiguration(), AdminRole.OPERATE)) {
            awaitPrice(prices, client, 1, "SYM3");
            client.execute(1, new Command.RegisterGroup(3), TIMEOUT).requireDone();
            await().pollInSameThread().atMost(TIMEOUT).until(() -> {
                prices.println("SYM3,50");
                return feed.isDone();
            });
            client.execute(1, new Command.UnregisterGroup(3), TIMEOUT).requireDone();
        }

        feed.join().expectErrorLine(ExitCodes.REFUSED, "the journal lists group 3");
    }

    @Test
    @Order(3)
    void resumeOfADisconnectedVenueDoesNotReportSuccess() {
        killNodes("venue");
        await().atMost(TIMEOUT).untilAsserted(() -> run("status").expectOutput("is down"));

        assertThat(run("resume --venue ALPHA")
                        .expectOutput("repeat this command")
                        .exitCode())
                .isEqualTo(ExitCodes.UNKNOWN_OUTCOME);
    }

    /** The timeout is so long that a wait for group 2 would fail the test. */
    @Test
    @Order(4)
    void feedServesTheOtherGroupAndSymbolsThatAreAddedLater() throws IOException, InterruptedException {
        Path pipe = createPipe("prices.pipe");
        Path symbolsFile = writeFile("added.csv", "symbol,reference_price,tick_size,lot_size\nADDED,100,0.01,1\n");
        List<LocalNode> stoppedNodes = killNodes("gateway-2-");
        CompletableFuture<CommandRun> feed =
                CompletableFuture.supplyAsync(() -> run("symbols feed --interval 0.05 --timeout 300", pipe));

        try (PrintWriter prices = new PrintWriter(Files.newOutputStream(pipe), true, StandardCharsets.UTF_8);
                AdminClient client = AdminClient.open(cluster.getConfiguration(), AdminRole.RISK)) {
            awaitPrice(prices, client, 1, "SYM1");
            client.execute(1, new Command.ApplySymbols(SymbolsFile.read(symbolsFile)), TIMEOUT)
                    .requireDone();
            awaitPrice(prices, client, 1, "ADDED");
            stoppedNodes.forEach(LocalNode::start);
            awaitPrice(prices, client, 2, "SYM1");
            prices.print("SYM2," + "0".repeat(300) + "\nSYM1,5");
        }

        assertThat(feed.join().errors())
                .contains("group 2 lacks 1 symbols", "expected at most 256 characters", "'SYM1,5'; the input ended");
        assertThat(run("symbols show --symbol SYM1").output()).containsPattern("1 +SYM1 +50 ");
    }

    private Path createPipe(String name) throws IOException, InterruptedException {
        Path pipe = directory.resolve(name);
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        return pipe;
    }

    private void awaitPrice(PrintWriter prices, AdminClient client, int groupId, String symbol) {
        await().pollInSameThread().atMost(TIMEOUT).until(() -> {
            prices.println(symbol + ",50");
            return client.execute(groupId, new Command.QuerySymbols(symbol), TIMEOUT)
                            .getData(ResultData.SymbolRows.class)
                            .rows()
                            .get(0)
                            .referencePrice()
                    == Prices.parse("50");
        });
    }

    private List<LocalNode> killNodes(String namePrefix) {
        List<LocalNode> nodes = cluster.getNodes().stream()
                .filter(node -> node.getName().startsWith(namePrefix))
                .toList();
        nodes.forEach(node -> node.getChild().kill());
        return nodes;
    }
}
