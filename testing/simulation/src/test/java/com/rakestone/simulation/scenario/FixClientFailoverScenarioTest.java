package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.simulation.cluster.ClusterOptions;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A strategy's FIX session under faults. {@code -Dfix.client.seeds=N} runs more seeds. */
class FixClientFailoverScenarioTest extends FixClientScenario {
    private static final int FAULT_COUNT = 8;

    private final List<String> orderIds = new ArrayList<>();
    private final List<String> amendmentIds = new ArrayList<>();

    @Test
    void connectionToAStandbyOutlivesThePrimary() {
        startFixCluster();
        logOn(standbyA, "108=30");
        peer.send("D", "11=A|" + RESTING);
        primary.kill();
        long killTimeNs = cluster.getTimeNs();

        peer.expect("8", "34=2|150=A|11=A");

        assertThat(Duration.ofNanos(cluster.getTimeNs() - killTimeNs)).isLessThan(Duration.ofSeconds(1));
    }

    @Test
    void replicaWithoutAPrimaryClosesItsPort() {
        startFixCluster();
        logOn(standbyA, "108=30");
        cluster.setPartitioned(standbyA, group.listPeers(standbyA), true);
        peer.expectDisconnect();
        sendLogon(standbyA, "108=30");
        peer.expectDisconnect();
        assertThat(peer.wasConnected()).isFalse();

        cluster.setPartitioned(standbyA, group.listPeers(standbyA), false);
        cluster.runFor(Duration.ofSeconds(2));
        logOn(standbyA, "108=30");
    }

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("fix.client.seeds", 2));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void everyRequestHasOneOutcomeAndEveryReplicaResendsTheSameMessages(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        fixSettings.add(random.nextBoolean() ? "begin_string='FIX.4.2'" : "begin_string='FIX.4.4'");
        configureFixClient();
        options.threadSkipProbability = random.nextDouble(0.5);
        options.snapshotIntervalEntries = random.nextLong(200, 2000);
        options.builder.venueSwitches(ClusterOptions.WITHOUT_BACKGROUND_ORDERS.withOverrides(List.of(
                "partial_fill_probability=0.3",
                "fill_before_accept_probability=0.2",
                "reject_probability=0.05",
                "report_latency_us=" + random.nextInt(5000))));
        cluster = new SimulatedCluster(seed, options);
        cluster.runUntilSettled();
        group = cluster.getGroup(1);
        venue = cluster.getVenues().get(0);
        peer = new FixPeer(cluster, FIX_STRATEGY_ID);
        FixInitiator client = new FixInitiator(cluster, peer);
        cluster.addListener(client);
        cluster.runUntil(client::isCaughtUp);

        for (int index = 0; index < FAULT_COUNT; index++) {
            sendRequests(client, random, Duration.ofMillis(random.nextInt(20, 200)));
            sendBurst(client, random);
            Runnable undo = injectFault(client, random);
            sendRequests(client, random, Duration.ofMillis(random.nextInt(50, 2500)));
            undo.run();
        }
        cluster.runUntilSettled();
        cluster.runUntil(() -> client.isCaughtUp()
                && listAnsweredIds(client).containsAll(amendmentIds)
                && listAnsweredIds(client).containsAll(orderIds));
        cluster.runFor(Duration.ofSeconds(4));

        checkReports(client.reports);
        for (int replicaCount = 0; replicaCount < 3; replicaCount++) {
            client.moveToNextReplica();
            cluster.runUntil(client::isCaughtUp);
            int expectedCount = client.getDuplicateCount() + client.reports.size();
            client.requestEveryMessage();
            cluster.runUntil(() -> client.getDuplicateCount() >= expectedCount);
        }
    }

    private void sendRequests(FixInitiator client, SplittableRandom random, Duration duration) {
        long endTimeNs = cluster.getTimeNs() + duration.toNanos();
        while (cluster.getTimeNs() < endTimeNs) {
            sendRequest(client, random);
            cluster.runFor(Duration.ofMillis(random.nextInt(40)));
        }
    }

    /** Leaves requests at every step between the socket and the venue. */
    private void sendBurst(FixInitiator client, SplittableRandom random) {
        for (int count = random.nextInt(300); count > 0; count--) {
            sendRequest(client, random);
        }
        cluster.runFor(Duration.ofNanos(random.nextLong(2_000_000)));
    }

    private void sendRequest(FixInitiator client, SplittableRandom random) {
        String clientId = "ID" + (orderIds.size() + amendmentIds.size());
        if (orderIds.isEmpty() || random.nextBoolean()) {
            orderIds.add(clientId);
            client.sendRequest("D", "11=" + clientId + "|" + (random.nextBoolean() ? RESTING : CROSSING));
            return;
        }
        amendmentIds.add(clientId);
        String ids = "11=" + clientId + "|41="
                + orderIds.get(random.nextInt(Math.max(0, orderIds.size() - 5), orderIds.size()));
        if (random.nextBoolean()) {
            client.sendRequest("F", ids);
        } else {
            client.sendRequest(
                    "G",
                    ids + "|"
                            + (random.nextBoolean() ? RESTING : CROSSING)
                                    .replace("38=10", "38=" + random.nextInt(1, 20)));
        }
    }

    private Runnable injectFault(FixInitiator client, SplittableRandom random) {
        GatewayNode acceptor = group.replicas().get(client.getReplicaId());
        GatewayNode target =
                random.nextBoolean() ? acceptor : group.findPrimary().orElse(acceptor);
        switch (random.nextInt(6)) {
            case 0 -> target.kill();
            case 1 -> target.setPaused(true);
            case 2 -> cluster.setPartitioned(target, group.listPeers(target), true);
            case 3 -> target.beginCleanStop();
            case 4 -> group.replicas().forEach(GatewayNode::kill);
            default -> client.moveToNextReplica();
        }
        return () -> {
            cluster.getNetwork().unblockAllLinks();
            target.setPaused(false);
            group.replicas().forEach(GatewayNode::start);
        };
    }

    private static Set<String> listAnsweredIds(FixInitiator client) {
        return client.reports.stream().map(report -> report.get(11)).collect(Collectors.toSet());
    }

    private void checkReports(List<Map<Integer, String>> reports) {
        Map<String, List<Map<Integer, String>>> reportsByClientId =
                reports.stream().collect(Collectors.groupingBy(report -> report.get(11)));
        for (String orderId : orderIds) {
            assertThat(listTypes(reportsByClientId.get(orderId))).as(orderId).matches("8|A[^A]*");
        }
        for (String amendmentId : amendmentIds) {
            assertThat(listTypes(reportsByClientId.get(amendmentId)))
                    .as(amendmentId)
                    .matches("9|6[49]|E9|E5[^5E9]*");
        }
        assertThat(reports)
                .filteredOn(report -> report.containsKey(17))
                .extracting(report -> report.get(17))
                .doesNotHaveDuplicates();
        assertThat(venue.listRows(LedgerRowType.NEW))
                .extracting(LedgerRow::getClientOrderId)
                .doesNotHaveDuplicates()
                .isSubsetOf(reports.stream()
                        .filter(report -> "A".equals(report.get(150)))
                        .map(FixClientFailoverScenarioTest::getNativeId)
                        .toList());
        Map<Long, Long> filledQuantities = venue.listRows(LedgerRowType.FILLED).stream()
                .collect(Collectors.toMap(LedgerRow::getOrderId, LedgerRow::getQuantity, Long::sum));
        List<Map<Integer, String>> fills =
                reports.stream().filter(report -> report.containsKey(32)).toList();
        assertThat(fills.stream()
                        .collect(Collectors.toMap(
                                FixClientFailoverScenarioTest::getNativeId,
                                fill -> Long.valueOf(fill.get(32)),
                                Long::sum)))
                .isNotEmpty()
                .isEqualTo(filledQuantities);
        assertThat(fills.stream()
                        .collect(Collectors.toMap(
                                FixClientFailoverScenarioTest::getNativeId,
                                fill -> Long.valueOf(fill.get(14)),
                                Math::max)))
                .isEqualTo(filledQuantities);
    }

    private static long getNativeId(Map<Integer, String> report) {
        return Long.parseLong(report.get(37).replace("20300107-", ""));
    }

    /** Returns each ExecType, and 9 for a cancel reject. */
    private static String listTypes(List<Map<Integer, String>> reports) {
        return reports.stream().map(report -> report.getOrDefault(150, "9")).collect(Collectors.joining());
    }
}
