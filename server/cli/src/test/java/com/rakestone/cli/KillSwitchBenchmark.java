package com.rakestone.cli;

import com.rakestone.admin.AdminClient;
import com.rakestone.admin.AdminRequest;
import com.rakestone.admin.CommandOrigin;
import com.rakestone.admin.GroupResult;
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
import java.util.function.BooleanSupplier;
import org.agrona.concurrent.SystemEpochNanoClock;

/**
 * Times kills of one strategy with many working orders, on a one-group cluster that runs on this host.
 * Arguments: {@code CLUSTER_TOML STRATEGY_ID}.
 */
public final class KillSwitchBenchmark {
    private static final int ROUND_COUNT = 5;
    private static final int ORDER_COUNT = 100_000;
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final Map<EventType, Integer> eventCounts = new EnumMap<>(EventType.class);
    private final ClusterConfiguration configuration;
    private final int strategyId;
    private final AdminClient admin;
    private final GatewayClient client;

    private KillSwitchBenchmark(ClusterConfiguration configuration, int strategyId) {
        this.configuration = configuration;
        this.strategyId = strategyId;
        admin = AdminClient.open(configuration, AdminRole.RISK);
        client = GatewayClient.connect(
                StrategyClients.buildOptions(configuration, strategyId).build(),
                (groupId, event) -> eventCounts.merge(event.type, 1, Integer::sum));
    }

    public static void main(String[] arguments) {
        KillSwitchBenchmark benchmark = new KillSwitchBenchmark(
                ClusterConfiguration.read(Path.of(arguments[0])), Integer.parseInt(arguments[1]));
        try (benchmark.admin;
                benchmark.client) {
            benchmark.pollUntil(benchmark.client::isReady);
            for (int round = 0; round < ROUND_COUNT; round++) {
                benchmark.runRound();
            }
        }
    }

    private void runRound() {
        HaltTarget target = HaltTarget.ofStrategy(strategyId);
        executeCommand(new Command.Resume(target));
        submitRestingOrders();
        int groupId = configuration.groups().get(0).id();
        int primaryId =
                admin.getStatus(TIMEOUT).findPrimary(groupId).orElseThrow().replicaId();
        AdminRequest kill = new AdminRequest.Execute(
                CommandOrigin.generate(new SplittableRandom(), "", ""), new Command.Kill(target));
        long sendTimeNs = new SystemEpochNanoClock().nanoTime();
        long killTimeNs = System.nanoTime();
        admin.sendToReplica(groupId, primaryId, kill, TIMEOUT).getData(ResultData.class);
        double replyMs = getElapsedMs(killTimeNs);
        pollUntil(() -> eventCounts.getOrDefault(EventType.CANCELED, 0) == ORDER_COUNT);
        double confirmedMs = getElapsedMs(killTimeNs);
        System.out.printf(
                "kill journaled %.1f ms, reply %.1f ms, last of %d cancels confirmed %.0f ms%n",
                (queryJournalingTimeNs(target) - sendTimeNs) / 1e6, replyMs, ORDER_COUNT, confirmedMs);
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
            while (client.submitOrder(order) == SendResult.BACK_PRESSURED) {
                client.poll();
            }
        }
        pollUntil(() -> eventCounts.getOrDefault(EventType.ACCEPTED, 0) == ORDER_COUNT);
    }

    private GroupResult executeCommand(Command command) {
        return admin.execute(configuration.groups().get(0).id(), command, TIMEOUT);
    }

    private void pollUntil(BooleanSupplier condition) {
        if (!client.pollUntil(condition, TIMEOUT)) {
            throw new IllegalStateException(
                    "timeout with event counts " + eventCounts + ": " + client.describeStatus());
        }
    }

    private static double getElapsedMs(long startTimeNs) {
        return (System.nanoTime() - startTimeNs) / 1e6;
    }
}
