package com.rakestone.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.rakestone.admin.AdminJson;
import com.rakestone.admin.status.ReplicaStatus;
import com.rakestone.config.KeyDirectory;
import com.rakestone.config.TextFiles;
import com.rakestone.examples.ExampleStrategy;
import com.rakestone.supervisor.ChildProcess;
import com.rakestone.supervisor.JavaCommand;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test uses its own strategy and account, so their order does not matter. */
class TradingCommandsTest extends ClusterTestBase {
    /** If a venue starts late, every strategy has session events. A new day has none. */
    @BeforeAll
    void startDayWithoutEvents() {
        run("day close").expectDone();
        openNextDay();
    }

    @Test
    void orderIsReplacedCanceledAndReplayed() {
        submitRestingOrder(1, 1).expectDone().expectOutput("ACKED sequence=1", "ACCEPTED sequence=2");
        run("order replace --strategy 1 --orig-id 1 --quantity 20 --price 96.5 --wait 30")
                .expectDone()
                .expectOutput("REPLACED");
        run("order show --strategy 1 --id 1")
                .expectDone()
                .expectOutput("ACCEPTED", "REPLACED", "OPEN", "quantity=20", "price=96.5");
        run("order cancel --strategy 1 --orig-id 1 --wait 30").expectDone().expectOutput("CANCELED");

        assertThat(run("events --strategy 1 --after 3 --json")
                        .expectDone()
                        .output()
                        .lines())
                .map(line -> AdminJson.MAPPER.readTree(line).get("type").asString())
                .containsExactly("REPLACED", "ACKED", "CANCELED");
    }

    @Test
    void optionalTermsReachTheVenueAndTheAuditTrail() {
        String order = "order submit --strategy 13 --venue ALPHA --symbol SYM2 --side SELL --quantity 1 --price 105";
        run(order, "--user-tag=0123456789abcdefg").expectErrorLine(ExitCodes.BAD_INPUT, "at most 16 printable");
        run(order, "--wait=30", "--trader-tag=ana", "--algorithm-tag==1+1", "--user-tag=a,b")
                .expectOutput("ACCEPTED");
        run(order.replace("105", "95"), "--wait=30", "--post-only").expectOutput("REJECTED", "VENUE_POST_ONLY");
        run(order, "--wait=30", "--time-in-force=fok").expectDone().expectOutput("ACCEPTED");
        run(order.replace("SELL", "SELL_SHORT").replace("105", "95"), "--wait=30")
                .expectDone();
        await().atMost(TIMEOUT)
                .until(() -> run("exposure --account ACCOUNT13 --json")
                                .getJson("/positions/0/position")
                                .asLong()
                        == -1);
        run("order show --strategy 13 --id 1").expectOutput("time_in_force=DAY trader_tag=ana");
        run("order explain --strategy 13 --id 1").expectOutput("trader_tag=ana algorithm_tag==1+1 user_tag=a,b");
        Path file = writeFile("audit.csv", "");
        run("audit export --strategy 13 --output", file).expectDone();
        assertThat(TextFiles.read(file))
                .contains(
                        ",trader_tag,algorithm_tag,user_tag",
                        ",SELL,DAY,1,105,",
                        ",SELL_SHORT,DAY,1,95,",
                        ",SELL,FOK,1,105,",
                        ",ana,'=1+1,\"a,b\"");
    }

    @Test
    void finishedOrderIsShownUnderEachOfItsIds() {
        submitRestingOrder(9, 1).expectDone();
        submitRestingOrder(9, 7).expectDone();
        run("order replace --strategy 9 --id 2 --orig-id 1 --quantity 20 --price 96 --wait 30")
                .expectDone();
        run("order replace --strategy 9 --id 8 --orig-id 7 --quantity 20 --price 96 --wait 30")
                .expectDone();
        run("order replace --strategy 9 --id 3 --orig-id 2 --quantity 30 --price 95 --wait 30")
                .expectDone();
        run("order cancel --strategy 9 --id 4 --orig-id 1 --wait 30").expectDone();

        for (int id = 1; id <= 3; id++) {
            assertThat(run("order show --strategy 9 --id", id).expectDone().output())
                    .containsSubsequence(
                            "ACCEPTED", "client_order_id=2 order_id=1", "client_order_id=3 order_id=1", "CANCELED")
                    .doesNotContain("order_id=7", "order_id=8", "OPEN");
        }
    }

    @Test
    void denialPrintsNotionalAsDecimalAndQuantityAsInteger() {
        run("limits set --account ACCOUNT10 --max-gross-notional 900.25").expectDone();
        submitRestingOrder(10, 1).expectRefusal("NOTIONAL_LIMIT limit=900.25 requested=950 ");
        run("limits set --account ACCOUNT10 --max-order-notional 800.5").expectDone();
        submitRestingOrder(10, 2).expectRefusal("ORDER_LIMIT limit=800.5 requested=950 ");
        run("limits set --account ACCOUNT10 --max-order-quantity 9").expectDone();
        submitRestingOrder(10, 3).expectRefusal("ORDER_LIMIT limit=9 requested=10 ");

        submitRestingOrder(10, 2).expectRefusal("ORDER_LIMIT limit=800.5 requested=950 ");
        assertThat(run("events --strategy 10 --json").output().lines())
                .map(line -> AdminJson.MAPPER.readTree(line).get("limit_amount").asDouble())
                .containsExactly(900.25, 800.5, 9.0);
    }

    @Test
    void addedSymbolTradesOnceTheVenuesFileListsIt() {
        Path venueFile = cluster.getConfiguration().symbolsFile();
        String symbols = TextFiles.read(venueFile) + "ADDED,100,0.01,1,10\n";

        run("symbols apply", writeFile("added.csv", symbols))
                .expectErrorLine(ExitCodes.DONE, venueFile + ", in which 1 of these rows (first: ADDED)");
        TextFiles.write(venueFile, symbols);

        assertThat(run("symbols apply", venueFile).expectDone().errors()).isEmpty();
        await().atMost(TIMEOUT)
                .untilAsserted(() ->
                        run("order submit --strategy 11 --venue ALPHA --symbol ADDED --side BUY --quantity 1 --price 95")
                                .expectOutput("ACCEPTED"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"submit", "cancel", "replace", "cancel-all"})
    void helpWarnsThatRequestSupersedesRunningStrategy(String subcommand) {
        run("order", subcommand, "--help").expectDone().expectOutput("SESSION_SUPERSEDED");
    }

    @Test
    void exampleStrategyTrades() {
        List<String> command = JavaCommand.build(
                List.of(),
                ExampleStrategy.class.getName(),
                List.of(cluster.getConfigurationFile().toString(), "2"));
        try (ChildProcess strategy = ChildProcess.start(new ProcessBuilder(command).redirectErrorStream(true))) {
            assertThat(strategy.getProcess().getInputStream())
                    .asString(StandardCharsets.UTF_8)
                    .containsSubsequence("REPLACED", "CANCELED", "FILLED");
            assertThat(strategy.getProcess().onExit().join().exitValue()).isZero();
        }
        assertThat(run("exposure --account ACCOUNT2 --json")
                        .getJson("/positions/0/position")
                        .asLong())
                .isOne();
    }

    @Test
    void killCancelsOrdersAndBlocksUntilResume() {
        submitRestingOrder(3, 1).expectDone();

        CommandRun kill = run("kill --account ACCOUNT3 --author risk-desk --reason runaway --wait 30 --json")
                .expectDone();

        assertThat(kill.getJson("/groups/0/affected").asLong()).isOne();
        run("order show --strategy 3 --id 1").expectOutput("CANCELED", "KILL_SWITCH");
        run("status --timeout 30").expectOutput("DEGRADED", "ACCOUNT ACCOUNT3 killed by risk-desk", "runaway");
        submitRestingOrder(3, 2).expectRefusal("DENIED", "HALTED");
        run("resume --account ACCOUNT3").expectDone();
        submitRestingOrder(3, 3).expectDone();
    }

    @Test
    void retriedCommandAppliesOnce() {
        run("halt --strategy 4 --command-id 1234").expectDone();
        run("resume --strategy 4").expectDone();

        assertThat(run("halt --strategy 4 --command-id 1234 --json")
                        .expectDone()
                        .getJson("/groups/0/retry")
                        .asBoolean())
                .isTrue();
        submitRestingOrder(4, 1).expectDone();
    }

    @Test
    void limitChangeTakesEffectAndIsRecorded() {
        run("limits set --account ACCOUNT5 --max-gross-notional 1000.5 --reason volatile")
                .expectDone();
        run("limits apply --dry-run", cluster.getConfiguration().limitsFile())
                .expectDone()
                .expectOutput("ACCOUNT5", "max_gross_notional", "1000.5", "100000000000");

        submitRestingOrder(5, 1).expectDone();
        submitRestingOrder(5, 2).expectRefusal("NOTIONAL_LIMIT");
        assertThat(run("exposure --account ACCOUNT5 --json")
                        .getJson("/accounts/0/notional_headroom")
                        .asDouble())
                .isEqualTo(50.5);
        run("limits show --account ACCOUNT5").expectDone().expectOutput("1000.5");
        run("limits history --account ACCOUNT5").expectDone().expectOutput("1000.5", "volatile");
    }

    @Test
    void openingPositionCountsAgainstLimit() {
        run("positions load --opening", writeFile("positions.csv", "account,symbol,position\nACCOUNT6,SYM2,9999995\n"))
                .expectDone();

        submitRestingOrder(6, 1).expectRefusal("POSITION_LIMIT");
    }

    @Test
    void positionLoadOverTheDaysFillsNeedsOpening() {
        run("order submit --strategy 12 --id 900 --venue ALPHA --symbol SYM9 --side BUY --quantity 1 --price 101 --wait 30")
                .expectDone();
        await().atMost(TIMEOUT).until(() -> run("events --strategy 12").output().contains("FILLED"));
        Path file = writeFile("current.csv", "account,symbol,position\nACCOUNT12,SYM9,1\n");

        run("positions load --partial", file).expectErrorLine(ExitCodes.REFUSED, "position would be 2");
        run("positions load", file).expectErrorLine(ExitCodes.REFUSED, "'positions set'");

        assertThat(run("positions load --partial --opening --json", file)
                        .expectDone()
                        .getJson("/positions/0/old_position")
                        .asInt())
                .isEqualTo(1);
    }

    @Test
    void positionLoadStatesItsCutoff() {
        Path file = writeFile("as-of.csv", "account,symbol,position\nACCOUNT12,SYM8,7\n");

        run("positions load --partial --as-of 2026-01-08T21:00:00", file)
                .expectErrorLine(
                        ExitCodes.BAD_INPUT, "--as-of '2026-01-08T21:00:00' must be a time with its UTC offset");
        run("positions load --partial --as-of 2200-01-08T21:00:00Z", file)
                .expectErrorLine(ExitCodes.REFUSED, "is not in the past");

        assertThat(run("positions load --partial --as-of 2026-01-08T21:00:00-05:00 --json", file)
                        .expectDone()
                        .getJson("/positions/0/new_position")
                        .asInt())
                .isEqualTo(7);
    }

    @Test
    void positionWithAWorkingOrderIsSetOnlyWithConfirmation() {
        run("order submit --strategy 12 --id 901 --venue ALPHA --symbol SYM7 --side BUY --quantity 1 --price 95 --wait 30")
                .expectDone();
        String command = "positions set --account ACCOUNT12 --symbol SYM7 --position 5 --command-id 7701";

        run(command).expectErrorLine(ExitCodes.REFUSED, "has a working quantity in SYM7");
        run(command + " --booked-only").expectDone();
        run(command).expectDone();
    }

    @Test
    void retryAfterTransferReturnsOriginalOutcome() {
        submitRestingOrder(7, 1).expectDone();

        int replicaId = transferPrimary("--json").getJson("/target_replica").asInt();

        assertThat(cluster.awaitTrading(TIMEOUT).findPrimary(1))
                .map(ReplicaStatus::replicaId)
                .contains(replicaId);
        submitRestingOrder(7, 1).expectDone().expectOutput("ACKED client_order_id=1");
        run("order cancel --strategy 7 --id 1 --orig-id 1").expectRefusal("ID_CONFLICT");
    }

    @Test
    void revokedKeyIsRefusedAndItsReplacementTrades() throws IOException {
        Path oldKey = Files.copy(
                new KeyDirectory(cluster.getConfiguration()).getStrategyKeyFile(8), directory.resolve("old.key"));
        Path otherKey = new KeyDirectory(cluster.getConfiguration()).getObserverKeyFile(13);
        Path movedKey = Files.move(otherKey, directory.resolve("moved.key"));

        run("keys revoke --strategy 8").expectDone();

        assertThat(otherKey).as("a key that this host does not hold").doesNotExist();
        Files.move(movedKey, otherKey);
        run("events --strategy 8 --key", oldKey).expectErrorLine(ExitCodes.REFUSED, "KEY_REVOKED");
        submitRestingOrder(8, 1).expectDone();
    }

    @Test
    void strategyAndAccountAreAddedWhileTrading() {
        writeFile(
                "cluster.toml",
                TextFiles.read(cluster.getConfigurationFile()) + "\n[[strategies]]\nid = 99\naccounts = ['NEW']\n");

        run("keys issue").expectDone().expectOutput("strategy-99.key");
        run("config apply").expectDone();
        submitRestingOrder(99, 1).expectRefusal("DENIED");
        run("limits set --account NEW --max-gross-notional 5000 --max-long-position 50 --max-short-position 50"
                        + " --max-orders-per-second 5 --max-order-quantity 50 --max-order-notional 5000")
                .expectDone();

        submitRestingOrder(99, 2).expectDone();
    }

    @Test
    void snapshotAndJournalAreReadWhileRunning() {
        long index = run("snapshot take --reason inspection --json")
                .expectDone()
                .getJson("/groups/0/journal_index")
                .asLong();

        await().atMost(TIMEOUT)
                .until(() -> run("snapshot list --replica 1 --json")
                                .getJson("/snapshot_count")
                                .asInt()
                        == 1);
        assertThat(run("snapshot verify --replica 1 --json")
                        .expectDone()
                        .getJson("/snapshots/0/index")
                        .asLong())
                .isGreaterThanOrEqualTo(index);
        run("journal verify --replica 1").expectDone().expectOutput("first_index: 1", "intact: true");
        run("journal dump --replica 1", "--from=" + index, "--to=" + index)
                .expectDone()
                .expectOutput(index + " epoch=", "TAKE_SNAPSHOT", "inspection");
    }
}
