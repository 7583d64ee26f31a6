package com.rakestone.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.rakestone.admin.status.ReplicaStatus;
import com.rakestone.config.TextFiles;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.supervisor.LocalNode;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** One whole trading day, and the start of the next, as an operator runs it. */
class TradingDayTest extends ClusterTestBase {
    private static final String BUY_AT_BRAVO =
            "order submit --strategy 1 --venue BRAVO --symbol SYM1 --side BUY --quantity 1 --wait 30";
    private static final int RUNAWAY_POSITION_LIMIT = 200;

    @Test
    void dayWithRunawayStrategyFailoverAndVenueOutageReconciles() throws IOException {
        int firstDay = getPrimary().engine().orElseThrow().tradingDay();
        openPositionAndCutLimit();
        killRunawayStrategyAcrossFailover();
        cancelOrderDuringVenueOutage();
        run("day close").expectDone().expectOutput("day_state: CLOSED");
        auditCopiedArchives(firstDay);
        submitRestingOrder(1, 10).expectRefusal("DAY_CLOSED");
        run("reconcile").expectDone().expectOutput("break_count: 0", "ALPHA", "BRAVO");
        startNextDay();
        cluster.stop();
        auditStoppedCluster(firstDay);
        exportLedgerOfEachDay(firstDay);
    }

    private void openPositionAndCutLimit() {
        run(BUY_AT_BRAVO + " --id 1 --price 100.05").expectDone();
        run(BUY_AT_BRAVO + " --id 2 --price 95").expectDone();
        submitRestingOrder(1, 3).expectDone();
        run("limits set --account ACCOUNT1 --symbol SYM1 --max-long-position 2 --reason", "=volatile")
                .expectDone();
        run(BUY_AT_BRAVO + " --id 4 --price 95").expectRefusal("POSITION_LIMIT");
    }

    private void killRunawayStrategyAcrossFailover() {
        run("limits set --account ACCOUNT2 --max-long-position " + RUNAWAY_POSITION_LIMIT)
                .expectDone();
        LocalNode primary = cluster.getGateway(1, getPrimary().replicaId());
        try (RunawayStrategy runaway = new RunawayStrategy(cluster.getConfiguration(), 2)) {
            await().atMost(TIMEOUT).until(() -> runaway.getEventCount(EventType.DENIED, Reason.POSITION_LIMIT) > 0);
            primary.getChild().kill();
            run("kill --strategy 2 --author risk-desk --reason runaway --wait 30")
                    .expectDone();
            await().atMost(TIMEOUT)
                    .until(() -> runaway.getEventCount(EventType.DENIED, Reason.HALTED) > 0
                            && runaway.getEventCount(EventType.CANCELED, Reason.KILL_SWITCH) == RUNAWAY_POSITION_LIMIT);
            assertThat(runaway.getEventCount(EventType.ACKED, Reason.NONE)).isEqualTo(RUNAWAY_POSITION_LIMIT);
        }
        submitRestingOrder(1, 3).expectDone().expectOutput("ACKED client_order_id=3");
        primary.start();
    }

    private void cancelOrderDuringVenueOutage() {
        LocalNode bravo = cluster.getVenues().get(1);
        // A venue that started late has already caused a SESSION_DOWN event.
        long lastSequence =
                run("events --strategy 1").expectDone().output().lines().count();
        bravo.getChild().kill();
        awaitEvent("SESSION_DOWN", lastSequence);
        run(BUY_AT_BRAVO + " --id 5 --price 95").expectRefusal("SESSION_DOWN");
        run("order cancel --strategy 1 --id 6 --orig-id 2 --wait 0").expectOutput("ACKED");
        submitRestingOrder(1, 7).expectDone().expectOutput("ACCEPTED");
        bravo.start();
        awaitEvent("CANCEL_REQUESTED", lastSequence);
    }

    /** The position, the limit and the kill carry over, and IDs are free again. */
    private void startNextDay() {
        String day = "--day=" + openNextDay().getJson("/trading_day").asString();
        run(BUY_AT_BRAVO + " --id 1 --price 95").expectRefusal("ACKED");
        run(BUY_AT_BRAVO + " --id 1 --price 95", day).expectDone().expectOutput("ACKED sequence=1");
        run(BUY_AT_BRAVO + " --id 2 --price 95", day).expectRefusal("POSITION_LIMIT");
        String submit =
                "order submit --strategy 2 --venue ALPHA --symbol SYM2 --side BUY --quantity 10 --price 95 --wait 30";
        run(submit + " --id 1", day).expectRefusal("HALTED");
        run("resume --strategy 2").expectDone();
        run(submit + " --id 2", day).expectDone();
    }

    /** The documented copy of the archives is enough to audit the day. */
    private void auditCopiedArchives(int tradingDay) throws IOException {
        Path copy = Files.createDirectory(directory.resolve("archive-copy"));
        try (DirectoryStream<Path> archives =
                Files.newDirectoryStream(cluster.getGateway(1, 0).getDataDirectory(), "archive-*")) {
            for (Path archive : archives) {
                Files.copy(archive, copy.resolve(archive.getFileName()));
            }
        }
        run("order explain --strategy 1 --id 3 --day=" + tradingDay, "--dir=" + copy)
                .expectDone()
                .expectOutput("ACKED", "DAY_EXPIRED");
    }

    private void auditStoppedCluster(int firstDay) {
        String day = "--day=" + firstDay;
        assertThat(run("reconcile --settle 0 --json")
                        .expectDone()
                        .getJson("/sessions/0/requests")
                        .asInt())
                .as("three orders, the runaway orders with their cancels, and the end of day")
                .isEqualTo(3 + 2 * RUNAWAY_POSITION_LIMIT + 1);
        run("order explain --strategy 1 --id 3", day)
                .expectDone()
                .expectOutput("ACKED", "ACCEPTED", "EpochStarted", "DAY_EXPIRED");
        run("order explain --strategy 1 --id 4", day).expectOutput("POSITION_LIMIT", "limit 2, used 2, requested 1");
        run("order explain --strategy 2 --id 1", day)
                .expectOutput("KILL_SWITCH", "by risk-desk (key risk:ADMIN_RISK:2:1): runaway");
        run("order explain --strategy 1 --id 99").expectErrorLine(ExitCodes.REFUSED, "no request of strategy 1");

        String index = "--index-dir=" + directory.resolve("index");
        run("order explain --strategy 2 --id 1 --no-update", day, index).expectErrorLine(ExitCodes.BAD_INPUT, "index");
        run("audit index", day, index).expectDone();
        run("order explain --strategy 2 --id 1 --no-update", day, index)
                .expectOutput("KILL_SWITCH", "by risk-desk (key risk:ADMIN_RISK:2:1): runaway");

        Path export = directory.resolve("audit.csv");
        run("audit export --account ACCOUNT2 --from 2000-01-01T00:00:00Z", day, index, "--output=" + export)
                .expectDone();
        assertThat(TextFiles.read(export)).contains("KILL_SWITCH").doesNotContain(",EVENT,ACKED,1,");
        run("audit export --from 2000-01-01T00:00:00Z --to 2000-01-01T00:00:00Z", "--output=" + export)
                .expectErrorLine(ExitCodes.BAD_INPUT, "must be before --to");
        run("audit export", day, "--output=" + export).expectDone();
        run("audit export --day 2000-01-01", "--output=" + export)
                .expectErrorLine(ExitCodes.BAD_INPUT, "no trading day");
        CommandRun.assertContainsInOrder(
                TextFiles.read(export), "FILLED", "'=volatile", "KILL", "SessionDownEntry", "CLOSE_DAY", "DAY_EXPIRED");
        assertThat(export).content().contains("RetryCountsEntry", "retryCount=1");
    }

    private void exportLedgerOfEachDay(int firstDay) {
        Path ledger = directory.resolve("venue.csv");
        run("export-ledger --output", directory).expectDone();
        assertThat(TextFiles.read(ledger).lines())
                .anyMatch(row -> row.contains(",LOGON,"))
                .filteredOn(row -> row.contains(",NEW,"))
                .hasSize(2);
        assertThat(ledger).content().contains(",ACCEPTED,").doesNotContain(",FILLED,", ",CANCELED,");
        run("export-ledger --day " + firstDay + " --output", directory).expectDone();
        assertThat(ledger).content().contains(",FILLED,", ",CANCELED,");
    }

    private void awaitEvent(String text, long afterSequence) {
        await().atMost(TIMEOUT)
                .until(() -> run("events --strategy 1 --after", afterSequence)
                        .output()
                        .contains(text));
    }

    private ReplicaStatus getPrimary() {
        return cluster.awaitTrading(TIMEOUT).findPrimary(1).orElseThrow();
    }
}
