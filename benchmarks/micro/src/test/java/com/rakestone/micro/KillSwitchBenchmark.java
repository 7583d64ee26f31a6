package com.rakestone.micro;

import com.rakestone.admin.AdminClient;
import com.rakestone.admin.AdminRequest;
import com.rakestone.admin.CommandOrigin;
import com.rakestone.admin.status.ReplicaStatus;
import com.rakestone.client.GatewayClient;
import com.rakestone.client.NewOrder;
import com.rakestone.client.SendResult;
import com.rakestone.config.AdminRole;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.StrategyClients;
import com.rakestone.config.SymbolsFile;
import com.rakestone.config.VenueConfiguration;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Side;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.agrona.concurrent.SystemEpochNanoClock;
import org.openjdk.jmh.annotations.AuxCounters;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Level;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Warmup;

/**
 * The time from a kill of one strategy with 100,000 working orders to its last confirmed cancel, plus one status query. It
 * trades on the running one-group cluster of {@code -p configurationPath=FILE}, which must be on this host.
 * The account's {@code max_orders_per_second} must be at least 1,000,000.
 */
@State(Scope.Thread)
@BenchmarkMode(Mode.SingleShotTime)
@OutputTimeUnit(TimeUnit.MILLISECONDS)
@Warmup(iterations = 0)
@Measurement(iterations = 5)
@Fork(1)
public class KillSwitchBenchmark {
    private static final int ORDER_COUNT = 100_000;

    /** A larger backlog can be denied as an overload on a busy host. */
    private static final int MAX_UNACCEPTED_COUNT = 100;

    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    @Param("")
    public String configurationPath = "";

    @Param("1")
    public int strategyId;

    private final Map<EventType, Integer> eventCounts = new EnumMap<>(EventType.class);
    private ClusterConfiguration configuration;
    private AdminClient admin;
    private GatewayClient client;
    private int groupId;
    private int primaryId;

    /** The times from the kill to its journal entry and to its reply. */
    @State(Scope.Thread)
    @AuxCounters(AuxCounters.Type.EVENTS)
    public static class Totals {
        public double journalingTimeMs;
        public double replyTimeMs;
    }

    @Setup
    public void connectClients() {
        if (configurationPath.isEmpty()) {
            throw new IllegalArgumentException("-p configurationPath must name the cluster.toml of a running cluster");
        }
        configuration = ClusterConfiguration.read(Path.of(configurationPath));
        groupId = configuration.groups().get(0).id();
        admin = AdminClient.open(configuration, AdminRole.RISK);
        client = GatewayClient.connect(
                StrategyClients.buildOptions(configuration, strategyId).build(),
                (eventGroupId, event) -> eventCounts.merge(event.type, 1, Integer::sum));
        pollUntil(client::isReady);
    }

    @TearDown
    public void closeClients() {
        client.close();
        admin.close();
    }

    @Setup(Level.Iteration)
    public void prepareKill() {
        admin.execute(groupId, new Command.Resume(HaltTarget.ofStrategy(strategyId)), TIMEOUT);
        submitRestingOrders();
        primaryId = admin.getStatus(TIMEOUT).findPrimary(groupId).orElseThrow().replicaId();
    }

    @Benchmark
    public void killStrategy(Totals totals) {
        HaltTarget target = HaltTarget.ofStrategy(strategyId);
        AdminRequest kill = new AdminRequest.Execute(
                CommandOrigin.generate(new SplittableRandom(), "", ""), new Command.Kill(target));
        long sendTimeNs = new SystemEpochNanoClock().nanoTime();
        long startNs = System.nanoTime();
        admin.sendToReplica(groupId, primaryId, kill, TIMEOUT).getData(ResultData.class);
        totals.replyTimeMs = (System.nanoTime() - startNs) / 1e6;
        pollUntil(() -> eventCounts.getOrDefault(EventType.CANCELED, 0) == ORDER_COUNT);
        totals.journalingTimeMs = (queryJournalingTimeNs(target) - sendTimeNs) / 1e6;
    }

    /** Every order that is journaled after this wall-clock time is denied. */
    private long queryJournalingTimeNs(HaltTarget target) {
        return admin
                .getStatus(TIMEOUT)
                .groups()
                .get(0)
                .findPrimary()
                .flatMap(ReplicaStatus::engine)
                .orElseThrow()
                .halts()
                .stream()
                .filter(halt -> halt.target().equals(target))
                .findFirst()
                .orElseThrow()
                .attribution()
                .wallClockNs();
    }

    private void submitRestingOrders() {
        List<SymbolDefinition> symbols = SymbolsFile.read(configuration.symbolsFile());
        List<VenueConfiguration> venues = configuration.venues();
        NewOrder order = new NewOrder()
                .setAccount(configuration.getStrategy(strategyId).accounts().get(0))
                .setSide(Side.BUY);
        eventCounts.clear();
        for (int index = 0; index < ORDER_COUNT; index++) {
            SymbolDefinition symbol = symbols.get(index % symbols.size());
            order.setClientOrderId(client.allocateClientOrderId())
                    .setVenue(venues.get(index % venues.size()).name())
                    .setSymbol(symbol.symbol())
                    .setQuantity(symbol.lotSize())
                    .setPrice(symbol.referencePrice() - 500 * symbol.tickSize());
            int minAcceptedCount = index - MAX_UNACCEPTED_COUNT;
            pollUntil(() -> eventCounts.getOrDefault(EventType.ACCEPTED, 0) >= minAcceptedCount);
            while (client.submitOrder(order) == SendResult.BACK_PRESSURED) {
                client.poll();
            }
        }
        pollUntil(() -> eventCounts.getOrDefault(EventType.ACCEPTED, 0) == ORDER_COUNT);
    }

    private void pollUntil(BooleanSupplier condition) {
        if (!client.pollUntil(condition, TIMEOUT)) {
            throw new IllegalStateException(
                    "timeout with event counts " + eventCounts + ": " + client.describeStatus());
        }
    }
}
