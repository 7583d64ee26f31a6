package com.rakestone.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.rakestone.admin.status.ClusterStatus;
import com.rakestone.admin.status.ReplicaStatus;
import com.rakestone.admin.status.SessionState;
import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.KeyDirectory;
import com.rakestone.config.TextFiles;
import com.rakestone.engine.api.EngineSummary;
import com.rakestone.protocol.TradingDays;
import com.rakestone.supervisor.ChildProcess;
import com.rakestone.supervisor.LocalCluster;
import com.rakestone.supervisor.LocalNode;
import com.rakestone.supervisor.ReferenceData;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Runs one cluster of real processes, with two venues, for all the tests of a class. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class ClusterTestBase {
    static final Duration TIMEOUT = Duration.ofSeconds(60);

    /** On two cores, the optimizing compiler, touching the heap and verifying bytecode would dominate a short test. */
    static final List<String> NODE_JVM_OPTIONS =
            List.of("-XX:TieredStopAtLevel=1", "-XX:-AlwaysPreTouch", "-XX:-BytecodeVerificationRemote");

    /** Small tables shorten the start of each gateway. */
    static final List<String> SETTINGS = List.of(
            "gateway.warm_up=off",
            "capacities.max_open_orders=200000",
            "capacities.max_replace_aliases=10000",
            "capacities.max_positions=50000",
            "capacities.max_orders_per_second=200000");

    private static final int SYMBOL_COUNT = 100;

    private final HttpClient httpClient =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    Path directory;
    LocalCluster cluster;

    @BeforeAll
    void startCluster(@TempDir Path temporaryDirectory) {
        directory = temporaryDirectory.resolve("cluster");
        cluster = createCluster(
                directory,
                configureCluster(new ClusterBuilder()
                        .addOverrides(SETTINGS)
                        .venueNames(List.of("ALPHA", "BRAVO"))
                        .strategies(ClusterBuilder.createStrategies(13))));
        startNodes();
    }

    static LocalCluster createCluster(Path directory, ClusterBuilder builder) {
        return LocalCluster.create(
                directory,
                builder,
                new ReferenceData(
                        ReferenceData.createDefaultSymbols().subList(0, SYMBOL_COUNT),
                        ReferenceData.createDefaultLimits(builder.getStrategies())));
    }

    void startNodes() {
        cluster.getNodes().forEach(node -> node.addJvmOptions(NODE_JVM_OPTIONS));
        cluster.getNodes().stream().filter(node -> !node.isRunning()).forEach(LocalNode::start);
        cluster.awaitTrading(TIMEOUT);
    }

    @AfterAll
    void deleteCluster() {
        cluster.delete();
    }

    ClusterBuilder configureCluster(ClusterBuilder builder) {
        return builder;
    }

    CommandRun run(String commandText, Object... moreArguments) {
        return CommandRun.execute(
                commandText,
                Stream.concat(Stream.of(moreArguments), Stream.of("--config=" + cluster.getConfigurationFile()))
                        .toArray());
    }

    /** Repeats the command while it is refused because the target is behind, as after a short stall of its disk. */
    CommandRun transferPrimary(String options, Object... moreArguments) {
        return await().pollDelay(Duration.ZERO)
                .atMost(TIMEOUT)
                .until(
                        () -> run("transfer-primary " + options, moreArguments),
                        result -> !result.output().contains("a healthy, caught-up standby"))
                .expectDone();
    }

    CommandRun openNextDay() {
        return run(
                        "day open --json --date",
                        TradingDays.toDate(awaitTradingDay()).plusDays(1))
                .expectDone();
    }

    /** Waits until the primary of group 1 has opened a trading day, and returns the latest one. */
    int awaitTradingDay() {
        return getTradingDay(cluster.awaitStatus(status -> getTradingDay(status) != 0, TIMEOUT));
    }

    private static int getTradingDay(ClusterStatus status) {
        return status.findPrimary(1)
                .flatMap(ReplicaStatus::engine)
                .map(EngineSummary::tradingDay)
                .orElse(0);
    }

    /** Submits a buy of 10 at 95, which no background order reaches. */
    CommandRun submitRestingOrder(int strategyId, long clientOrderId) {
        return run(
                "order submit --venue ALPHA --symbol SYM2 --side BUY --quantity 10 --price 95 --wait 30",
                "--strategy=" + strategyId,
                "--id=" + clientOrderId);
    }

    /** Waits until group 1 has a primary, and returns its replica ID. */
    int awaitPrimaryId() {
        return cluster.awaitStatus(status -> status.findPrimary(1).isPresent(), TIMEOUT)
                .findPrimary(1)
                .orElseThrow()
                .replicaId();
    }

    /** Waits until group 1 has a primary on which every configured session takes new orders. */
    void awaitSessionsUp() {
        cluster.awaitStatus(
                status -> status.findPrimary(1)
                        .filter(primary -> cluster.getConfiguration().sessions().stream()
                                .allMatch(session -> primary.getSessionState(session.id()) == SessionState.UP))
                        .isPresent(),
                TIMEOUT);
    }

    /** Kills the primary of group 1, and waits until its successor trades on every session. */
    void failOverPrimary() {
        ChildProcess primary = cluster.getGateway(1, awaitPrimaryId()).getChild();
        primary.kill();
        assertThat(primary.getProcess().onExit()).succeedsWithin(TIMEOUT);
        awaitSessionsUp();
    }

    /** {@code order submit} ends with the venue's first report, which the fill can follow. */
    void awaitOrderEvent(int strategyId, long clientOrderId, String eventType) {
        await().atMost(TIMEOUT)
                .untilAsserted(() -> run("order show", "--strategy=" + strategyId, "--id=" + clientOrderId)
                        .expectOutput(eventType));
    }

    Path writeFile(String name, String text) {
        TextFiles.write(directory.resolve(name), text);
        return directory.resolve(name);
    }

    /** A primary times each session's first order. All three replicas must be running. */
    void awaitRoundTripSample(String venue) {
        Pattern series = Pattern.compile("venue_round_trip_seconds_count\\{\\S*\"" + venue + "\"} [1-9]");
        await().atMost(TIMEOUT)
                .until(() -> IntStream.range(0, 3)
                        .mapToObj(
                                replicaId -> sendGet(cluster.getConfiguration().getPageUrl(1, replicaId) + "/metrics"))
                        .anyMatch(response -> series.matcher(response.body()).find()));
    }

    HttpResponse<String> sendGet(String url, String... headers) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url)).timeout(TIMEOUT);
        if (headers.length > 0) {
            request.headers(headers);
        }
        return httpClient
                .sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                .join();
    }

    String readKey(String name) {
        return TextFiles.read(new KeyDirectory(cluster.getConfiguration()).getAdminKeyFile(name))
                .strip();
    }

    /** Returns the command with the current trading day's date, and without {@code --commands-repeated}. */
    final String formatRestoreConfirmation() {
        return formatRestoreConfirmation(cluster);
    }

    static String formatRestoreConfirmation(LocalCluster cluster) {
        int tradingDay = cluster.awaitStatus(
                        status -> status.streamPrimaryEngines().findAny().isPresent(), TIMEOUT)
                .streamPrimaryEngines()
                .findFirst()
                .orElseThrow()
                .tradingDay();
        return "confirm-restore --date " + TradingDays.toDate(tradingDay);
    }
}
