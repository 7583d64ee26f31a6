package com.rakestone.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.LimitsFile;
import com.rakestone.config.TextFiles;
import com.rakestone.supervisor.LocalCluster;
import com.rakestone.supervisor.LocalNode;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs the benchmark commands against real gateway, venue and strategy processes. */
class BenchEndToEndTest {
    private static final List<String> SETTINGS = Stream.concat(
                    ClusterTestBase.SETTINGS.stream(), Stream.of("gateway.spin=off"))
            .toList();
    private static final String LOAD =
            "load --strategy-jvm-option=" + String.join(" --strategy-jvm-option=", ClusterTestBase.NODE_JVM_OPTIONS);

    @TempDir
    Path directory;

    @Test
    void promisesHoldUnderEachTakeoverFaultAndTheHistoryVerifies() {
        Path faults = writeFile("faults.csv", """
                time_us,action,target,duration_us
                2000000,PAUSE,primary:ALPHA,1000000
                4000000,PARTITION,primary:ALPHA,1000000
                6000000,STALL_THEN_PAUSE,primary:ALPHA,1300000
                8500000,ISOLATE_FROM_VENUE,primary:BRAVO,1000000
                10500000,TRANSFER_PRIMARY,primary:ALPHA,0
                11500000,KILL,primary:ALPHA,1000000
                """);

        JsonNode report =
                runBench("--rate=1000", "--duration=12", "--strategies=12", "--faults=" + faults, "--history");

        assertThat(report.get("faults").values())
                .hasSize(6)
                .allMatch(fault -> fault.get("takeover_ms").isNumber()
                        && fault.get("rejoin_ms").isNumber());
        assertThat(report.at("/faults/2/in_doubt").longValue()).isPositive();
        assertThat(report.get("epoch_changes").longValue()).isGreaterThanOrEqualTo(6);
        assertThat(report.get("fenced_messages").longValue()).isPositive();
        assertThat(report.get("reached_venue_share").doubleValue()).isGreaterThan(0.9);
        assertThat(report.get("denied").propertyNames())
                .contains("NOTIONAL_LIMIT", "POSITION_LIMIT", "RATE_LIMIT", "ORDER_LIMIT");
        assertThat(getOutputDirectory().resolve("report.html")).content().contains("data-chart", "STALL_THEN_PAUSE");
        assertThat(getOutputDirectory()).isDirectoryNotContaining("glob:**/rakestone-*");
        CommandRun.execute("verify", getOutputDirectory()).expectDone();

        Path ledger = getOutputDirectory().resolve("venue.csv");
        TextFiles.write(ledger, TextFiles.read(ledger).replaceFirst("(?m)^.*,NEW,.*\\R", "$0$0"));
        CommandRun.execute("verify", getOutputDirectory()).expectRefusal("BROKEN    2.", "DUPLICATE_ARRIVAL");
    }

    @Test
    @Tag("slow")
    void fixStrategiesPassEveryCheck() {
        JsonNode report = runBench("--strategy-protocol=fix", "--rate=100", "--duration=6", "--strategies=3");

        assertThat(report.get("acked").longValue()).isGreaterThan(400);
    }

    @Test
    @Tag("slow")
    void traceIsReplayedWithItsDiskFaultsInThePerAccountLayout() {
        writeWorkload("""
                0,1,NEW,1,,ALPHA,A,XYZ,BUY,10,99.00,DAY
                10,7,NEW,1,,BRAVO,B,XYZ,SELL,10,99.00,IOC
                2000000,1,NEW,1,,ALPHA,A,XYZ,BUY,10,99.00,DAY
                2000010,1,REPLACE,2,1,ALPHA,A,XYZ,BUY,20,98.00,DAY
                2000020,1,CANCEL,3,2,ALPHA,A,XYZ,BUY,20,98.00,DAY
                2000030,7,NEW,2,,BRAVO,B,XYZ,SELL,95,101.00,DAY
                """);
        writeFile("faults.csv", """
                time_us,action,target,duration_us,group
                1000000,WIPE_DISK,primary:ALPHA,1500000,1
                1000000,ROLL_BACK_DISK,primary:ALPHA,1500000,2
                """);

        JsonNode report = runBench("--workload=" + directory, "--layout=per-account", "--strategy-processes=2");

        assertThat(report.get("acked").longValue()).isEqualTo(4);
        assertThat(report.get("retries").longValue()).isEqualTo(1);
        assertThat(report.at("/denied/POSITION_LIMIT").longValue()).isEqualTo(1);
        assertThat(report.get("strategy_processes").longValue()).isEqualTo(2);
        assertThat(report.get("faults").values())
                .hasSize(2)
                .allMatch(fault -> fault.get("rejoin_ms").isNumber());
    }

    @Test
    @Tag("slow")
    void latencyIsReportedSeparatelyDuringSnapshotsAndReplays() {
        JsonNode report = runBench(
                "--rate=5000",
                "--duration=3",
                "--strategies=3",
                "--replay-at=1,2",
                "--set=gateway.snapshot_interval_entries=15000");

        assertThat(report.get("activities").findValuesAsString("activity"))
                .containsExactly("NONE", "SNAPSHOT", "REPLAY");
        assertThat(report.at("/activities/2/count").longValue()).isEqualTo(2);
        assertThat(report.get("activities")
                        .valueStream()
                        .mapToLong(activity -> activity.at("/to_venue_us/count").longValue())
                        .sum())
                .isEqualTo(report.at("/latency_us/to_venue/count").longValue());
    }

    @Test
    @Tag("slow")
    void promisesHoldUnderChaos() {
        JsonNode report = runBench("--rate=500", "--duration=8", "--strategies=12", "--random-ids", "--chaos");

        assertThat(report.get("faults").values()).isNotEmpty();
        assertThat(report.get("epoch_changes").longValue()).isPositive();
    }

    @Test
    @Tag("slow")
    void loadRecordsAVerifiableHistoryAndCanRunAgainOnTheSameDay() {
        LocalCluster cluster = ClusterTestBase.createCluster(
                directory.resolve("cluster"),
                new ClusterBuilder()
                        .addOverrides(SETTINGS)
                        .venueNames(List.of("ALPHA"))
                        .strategies(ClusterBuilder.createStrategies(3)));
        try {
            cluster.getNodes().forEach(node -> node.addJvmOptions(ClusterTestBase.NODE_JVM_OPTIONS));
            // The late venue gives each strategy events before its first logon.
            cluster.getGateways().forEach(LocalNode::start);
            cluster.awaitStatus(status -> status.toString().contains("SESSION_DOWN"), Duration.ofMinutes(2));
            cluster.getVenues().forEach(LocalNode::start);
            cluster.awaitTrading(Duration.ofMinutes(2));
            String configuration = "--config=" + cluster.getConfigurationFile();
            String output = "--output=" + getOutputDirectory();

            CommandRun.execute(LOAD, configuration, "--rate=500", "--duration=1", "--start-at=2020-01-01T00:00:00Z")
                    .expectErrorLine(ExitCodes.BAD_INPUT, "--start-at 2020-01-01T00:00:00Z passed");
            CommandRun.execute(LOAD, configuration, output, "--rate=500", "--duration=1", "--history")
                    .expectDone();
            CommandRun.execute("export-ledger", configuration, output).expectDone();
            CommandRun.execute("verify", getOutputDirectory()).expectDone();
            assertThat(getOutputDirectory().resolve("events.csv")).content().contains("SESSION_DOWN");
            // Every row precedes this instant, by less than the test's duration.
            CommandRun.execute("export-ledger", configuration, output, "--start-at=" + Instant.now())
                    .expectDone();
            assertThat(TextFiles.read(getOutputDirectory().resolve("venue.csv"))
                            .lines()
                            .skip(1))
                    .isNotEmpty()
                    .allMatch(row -> row.matches("-\\d{1,12},.*"));

            CommandRun.execute(LOAD, configuration, output, "--rate=500", "--duration=1")
                    .expectDone();

            assertThat(readReport().get("acked").longValue()).isGreaterThan(400);

            CommandRun.execute("halt", "--firm", "--reason=test", configuration).expectDone();
            CommandRun.execute(LOAD, configuration, output, "--rate=50", "--duration=1")
                    .expectRefusal("FAILED: no request was acked");
            checkFailedReportInNarrowBrowser();
        } finally {
            cluster.delete();
        }
    }

    @Test
    void invalidTraceRowIsReportedBeforeAnythingIsWritten() {
        writeWorkload("0,1,NEW,1,,ALPHA,A,XYZ,HOLD,10,99.00,DAY\n");

        CommandRun.execute("bench", "--output=" + getOutputDirectory(), "--workload=" + directory)
                .expectErrorLine(ExitCodes.BAD_INPUT, "trace.csv: line 2: side 'HOLD'");
        assertThat(getOutputDirectory()).doesNotExist();
    }

    private void checkFailedReportInNarrowBrowser() {
        try (Browser browser = new Browser()) {
            browser.setViewportWidth(390);
            browser.openPage(getOutputDirectory().resolve("report.html").toUri().toString());

            browser.awaitText(".verdict.failed", "no request was acked");
            browser.awaitText("[data-chart]:last-of-type .u-legend", "offered");
            assertThat(browser.evaluateScript("document.body.scrollWidth <= document.body.clientWidth"))
                    .isEqualTo("true");
        }
    }

    private void writeWorkload(String traceRows) {
        writeFile("symbols.csv", "symbol,reference_price,tick_size,lot_size\nXYZ,100,0.01,1\n");
        writeFile(
                "limits.csv",
                String.join(",", LimitsFile.COLUMNS.required())
                        + "\nA,*,100000,100,100,100,100,100000\nB,*,100000,100,100,100,100,100000\n");
        writeFile(
                "trace.csv",
                "time_us,strategy,action,client_order_id,orig_client_order_id,venue,account,symbol,side,quantity,price,"
                        + "time_in_force\n" + traceRows);
    }

    private Path writeFile(String name, String text) {
        TextFiles.write(directory.resolve(name), text);
        return directory.resolve(name);
    }

    private Path getOutputDirectory() {
        return directory.resolve("output");
    }

    private JsonNode runBench(String... options) {
        List<String> arguments = new ArrayList<>(List.of(options));
        arguments.add("--output=" + getOutputDirectory());
        SETTINGS.forEach(setting -> arguments.add("--set=" + setting));
        for (String option : ClusterTestBase.NODE_JVM_OPTIONS) {
            arguments.addAll(List.of(
                    "--gateway-jvm-option=" + option,
                    "--venue-jvm-option=" + option,
                    "--strategy-jvm-option=" + option));
        }
        CommandRun.execute("bench --strategy-spin=off", arguments.toArray()).expectDone();
        JsonNode report = readReport();
        assertThat(report.get("violations").values()).isEmpty();
        assertThat(report.get("skipped_checks").values()).isEmpty();
        return report;
    }

    private JsonNode readReport() {
        return new JsonMapper().readTree(getOutputDirectory().resolve("report.json"));
    }
}
