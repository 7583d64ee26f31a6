package com.rakestone.cli.strategy;

import static com.rakestone.cli.strategy.DropCopyFixture.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.audit.replay.GroupJournal;
import com.rakestone.audit.replay.ReplayOptions;
import com.rakestone.audit.replay.ReplicaJournal;
import com.rakestone.audit.trail.ReplayedTrail;
import com.rakestone.audit.trail.TrailExport;
import com.rakestone.audit.trail.TrailFilter;
import com.rakestone.client.ClientListener;
import com.rakestone.client.ClientTerminatedException;
import com.rakestone.client.GatewayClient;
import com.rakestone.client.GroupRoute;
import com.rakestone.client.OrderCache;
import com.rakestone.client.PositionCheckpoint;
import com.rakestone.client.TerminationReason;
import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.Layout;
import com.rakestone.config.SessionConfiguration;
import com.rakestone.config.StrategyClients;
import com.rakestone.config.csv.CsvWriter;
import com.rakestone.eventstore.EventStoreOptions;
import com.rakestone.gateway.Backup;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.TradingDays;
import com.rakestone.simulation.cluster.ClusterListener;
import com.rakestone.simulation.cluster.ClusterOptions;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.ReplicaGroup;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.storage.memory.MemoryDisk;
import java.io.StringWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Compares the drop copy, an observer's replays, the audit export and the cache with the venues' ledgers. Strategy 1
 * trades between disruptions, whose order the seed selects.
 */
class ExecutionComparisonTest implements ClusterListener, ClientListener {
    private enum Disruption {
        DAY_ROLL,
        DAY_ROLL_WITHOUT_THE_STRATEGY,
        CORRECTED_DATE,
        PRIMARY_RESTART,
        GROUP_RESTART,
        STRATEGY_RESTART,
        ACCOUNT_MOVE,
        RESTORE
    }

    private record Execution(String type, long executionId, long quantity) {}

    private static final int MISTYPED_DAY = 20_400_107;

    private final List<Execution> replayedExecutions = new ArrayList<>();
    private DropCopyFixture fixture;
    private SimulatedCluster cluster;
    private Random random;
    private OrderCache cache = new OrderCache();
    private GatewayClient client;
    private boolean isTrading;

    @ParameterizedTest
    @CsvSource({"1, SHARED", "2, PER_VENUE", "3, PER_ACCOUNT"})
    void everySourceHasTheExecutionsOfTheLedgers(long seed, Layout layout) {
        ClusterOptions options = DropCopyFixture.createOptions(
                "background_orders_per_second=50", "partial_fill_probability=0.5", "bust_probability=0.2");
        options.builder.layout(layout).strategies(ClusterBuilder.createStrategies(2));
        fixture = new DropCopyFixture(seed, options);
        cluster = fixture.cluster;
        random = new Random(seed);
        fixture.startDropCopy();
        startClient(cache);
        cluster.addListener(this);
        List<Disruption> disruptions = new ArrayList<>(List.of(Disruption.values()));
        disruptions.removeIf(disruption -> disruption == Disruption.ACCOUNT_MOVE && layout != Layout.PER_ACCOUNT);
        Collections.shuffle(disruptions, random);

        for (Disruption disruption : disruptions) {
            tradeRandomly();
            applyDisruption(disruption);
        }
        tradeRandomly();
        closeDay();

        List<Execution> expected = readLedgers();
        assertThat(expected)
                .hasSizeGreaterThan(50)
                .anyMatch(execution -> execution.type().equals("BUSTED"));
        assertThat(readDropCopy()).as("drop copy after %s", disruptions).containsExactlyInAnyOrderElementsOf(expected);
        assertThat(fixture.printer.listOmissions()).isEmpty();
        assertThat(replayedExecutions)
                .as("replays after %s", disruptions)
                .containsExactlyInAnyOrderElementsOf(expected);
        assertThat(readAuditExport()).as("export after %s", disruptions).containsExactlyInAnyOrderElementsOf(expected);
        assertThat(cache.getPosition(ACCOUNT, "AAA"))
                .as("position after %s", disruptions)
                .isEqualTo(sumQuantities(expected));
    }

    @Override
    public void onStep() {
        if (isTrading && client.isReady() && random.nextInt(8) == 0) {
            long price = ClusterOptions.REFERENCE_PRICE + random.nextInt(-4, 9) * ClusterOptions.TICK_SIZE;
            client.submitOrder(
                    DropCopyFixture.createOrder(client.allocateClientOrderId(), ACCOUNT, random.nextInt(1, 90), price)
                            .setVenue(random.nextBoolean() ? "ALPHA" : "BRAVO"));
        }
        client.poll();
    }

    @Override
    public void onEvent(int groupId, Event event) {}

    @Override
    public void onTerminated(ClientTerminatedException termination) {
        assertThat(termination.getReason()).isEqualTo(TerminationReason.WRONG_TRADING_DAY);
    }

    private void applyDisruption(Disruption disruption) {
        ReplicaGroup group = cluster.getGroup(listRoutes().get(0).groupId());
        int nextDay = fixture.tradingDay + 1;
        switch (disruption) {
            case DAY_ROLL -> rollDay(nextDay);
            case DAY_ROLL_WITHOUT_THE_STRATEGY -> {
                PositionCheckpoint checkpoint = cache.createCheckpoint();
                tradeRandomly();
                client.close();
                closeDay();
                fixture.openDay(nextDay);
                startClient(new OrderCache(checkpoint));
            }
            case CORRECTED_DATE -> {
                rollDay(MISTYPED_DAY);
                tradeRandomly();
                rollDay(nextDay);
            }
            case PRIMARY_RESTART -> group.findPrimary().orElseThrow().restart();
            case GROUP_RESTART -> group.replicas().forEach(GatewayNode::restart);
            case STRATEGY_RESTART -> startClient(new OrderCache(cache.createCheckpoint()));
            case ACCOUNT_MOVE -> moveAccount(nextDay);
            case RESTORE -> restoreGroup(group);
        }
        fixture.awaitDropCopy();
    }

    private void rollDay(int nextDay) {
        closeDay();
        fixture.openDay(nextDay);
        cluster.runUntil(client::isClosed);
        startClient(cache);
    }

    /** The clients end with their routes, and the cache continues from its positions, as the manual says. */
    private void moveAccount(int nextDay) {
        closeDay();
        fixture.stopDropCopy();
        client.close();
        fixture.applyConfiguration(
                cluster.getConfiguration().strategies(),
                cluster.getConfiguration().sessions().stream()
                        .map(session -> new SessionConfiguration(
                                session.id(),
                                session.venue(),
                                session.group(),
                                session.group() == 1 ? List.of("SPARE") : List.of(ACCOUNT, "ACCOUNT2")))
                        .toList());
        fixture.openDay(nextDay);
        fixture.startDropCopy();
        startClient(new OrderCache(
                PositionCheckpoint.ofOpeningPositions(cache.createCheckpoint().positions())));
    }

    /** The backup is of the day's start. Every client starts that day again. */
    private void restoreGroup(ReplicaGroup group) {
        rollDay(fixture.tradingDay + 1);
        fixture.awaitDropCopy();
        PositionCheckpoint openingPositions =
                PositionCheckpoint.ofOpeningPositions(cache.createCheckpoint().positions());
        fixture.stopDropCopy();
        Backup backup = cluster.getOperator()
                .takeBackup(group.listPeers(group.findPrimary().orElseThrow()).get(0));
        tradeRandomly();
        client.close();
        group.replicas().forEach(replica -> replica.restoreBackup(backup));
        group.replicas().forEach(GatewayNode::start);
        cluster.getOperator().confirmRestore(group.id());
        fixture.startDropCopy();
        startClient(new OrderCache(openingPositions));
    }

    private void startClient(OrderCache newCache) {
        if (client != null) {
            client.close();
        }
        cache = newCache;
        client = fixture.createClient(1, builder -> builder.cache(newCache), this);
        cluster.runUntil(() -> client.poll() == 0 && client.isReady());
    }

    private void tradeRandomly() {
        cluster.runUntil(client::isReady);
        isTrading = true;
        cluster.runFor(Duration.ofMillis(100));
        isTrading = false;
    }

    /** Replays the day once its last bust has arrived, as the command 'events' does. */
    private void closeDay() {
        cluster.runUntil(() -> client.isClosed() || (client.isReady() && client.getPendingRequestCount() == 0));
        fixture.closeDay();
        cluster.runFor(Duration.ofSeconds(1));
        ClientListener recorder = (groupId, event) -> {
            if (event.executionId != 0) {
                replayedExecutions.add(new Execution(event.type.name(), event.executionId, event.quantity));
            }
        };
        try (GatewayClient observer =
                fixture.createClient(1, builder -> builder.observer(true).replayFromStartOfDay(), recorder)) {
            cluster.runUntil(() -> observer.poll() == 0 && observer.isReady());
        }
    }

    private List<GroupRoute> listRoutes() {
        return StrategyClients.buildRoutes(cluster.getConfiguration(), 1);
    }

    private List<Execution> readLedgers() {
        return cluster.getVenues().stream()
                .flatMap(venue -> venue.getRows().stream())
                .filter(row -> row.getStrategyId() == 1 && row.getExecutionId() != 0)
                .map(row -> new Execution(row.getType().name(), row.getExecutionId(), row.getQuantity()))
                .toList();
    }

    private List<Execution> readDropCopy() {
        return fixture.listLines().stream()
                .filter(line -> line.get("execution_id").asLong() != 0)
                .map(line -> new Execution(
                        line.get("type").asString(),
                        line.get("execution_id").asLong(),
                        line.get("quantity").asLong()))
                .toList();
    }

    private List<Execution> readAuditExport() {
        List<GroupJournal> journals = cluster.getGroups().stream()
                .map(group -> new GroupJournal(
                        group.id(),
                        group.replicas().stream()
                                .map(replica -> replica.getDisk().getFiles().copy())
                                .map(disk -> new ReplicaJournal(disk, disk))
                                .toList()))
                .toList();
        StringWriter text = new StringWriter();
        try (CsvWriter csv = new CsvWriter(text, TrailExport.COLUMNS)) {
            ReplayOptions options = new ReplayOptions(
                    TradingDays.ALL,
                    new MemoryDisk(),
                    null,
                    new EventStoreOptions(4096, 16, 1, 4, 4, 32),
                    (journal, index) -> {});
            TrailExport.writeRows(ReplayedTrail.ofJournals(journals, options), TrailFilter.ofStrategy(1), csv);
        }
        List<List<String>> rows = text.toString()
                .lines()
                .map(line -> List.of(line.split(",", -1)))
                .toList();
        List<String> header = rows.get(0);
        return rows.stream()
                .filter(row -> row.get(header.indexOf("category")).equals("EVENT")
                        && !row.get(header.indexOf("execution_id")).isEmpty())
                .map(row -> new Execution(
                        row.get(header.indexOf("type")),
                        Long.parseLong(row.get(header.indexOf("execution_id"))),
                        Long.parseLong(row.get(header.indexOf("quantity")))))
                .toList();
    }

    /** Every order is a buy. */
    private static long sumQuantities(List<Execution> executions) {
        return executions.stream()
                .mapToLong(
                        execution -> execution.type().equals("FILLED") ? execution.quantity() : -execution.quantity())
                .sum();
    }
}
