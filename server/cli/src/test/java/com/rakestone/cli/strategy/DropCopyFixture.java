package com.rakestone.cli.strategy;

import com.rakestone.admin.AdminJson;
import com.rakestone.admin.GroupResult;
import com.rakestone.admin.change.ConfigurationChange;
import com.rakestone.client.ClientListener;
import com.rakestone.client.ClientOptions;
import com.rakestone.client.GatewayClient;
import com.rakestone.client.GroupRoute;
import com.rakestone.client.NewOrder;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.SessionConfiguration;
import com.rakestone.config.StrategyClients;
import com.rakestone.config.StrategyConfiguration;
import com.rakestone.engine.api.Command;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.simulation.cluster.ClusterListener;
import com.rakestone.simulation.cluster.ClusterOptions;
import com.rakestone.simulation.cluster.Operator;
import com.rakestone.simulation.cluster.ReplicaGroup;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.transport.Principal;
import com.rakestone.transport.TransportContext;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjLongConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A simulated cluster, and a drop copy of ACCOUNT1. */
final class DropCopyFixture implements ClusterListener {
    static final String ACCOUNT = "ACCOUNT1";
    static final long RESTING_PRICE = ClusterOptions.REFERENCE_PRICE - 50 * ClusterOptions.TICK_SIZE;
    static final long CROSSING_PRICE = ClusterOptions.REFERENCE_PRICE + 50 * ClusterOptions.TICK_SIZE;

    final SimulatedCluster cluster;
    int tradingDay = ClusterOptions.FIRST_TRADING_DAY;
    boolean isPaused;
    DropCopyPrinter.Filter filter = new DropCopyPrinter.Filter(Set.of(), Long.MIN_VALUE, Long.MAX_VALUE);
    DropCopyPrinter printer;
    final StringWriter errors = new StringWriter();
    final Map<Integer, Integer> keyGenerationsByStrategy = new HashMap<>();

    private final StringWriter output = new StringWriter();
    private ClusterConfiguration configuration;
    private @Nullable DropCopy dropCopy;

    DropCopyFixture(long seed, ClusterOptions options) {
        cluster = new SimulatedCluster(seed, options);
        configuration = cluster.getConfiguration();
        cluster.runUntilSettled();
        cluster.getStrategies().forEach(strategy -> strategy.kill());
        cluster.addListener(this);
    }

    static ClusterOptions createOptions(String... venueSwitches) {
        ClusterOptions options = new ClusterOptions();
        options.builder
                .venueSwitches(ClusterOptions.WITHOUT_BACKGROUND_ORDERS.withOverrides(List.of(venueSwitches)))
                .strategies(createStrategies(List.of("ACCOUNT2")));
        return options;
    }

    /** Strategy 1 trades both accounts. */
    static List<StrategyConfiguration> createStrategies(List<String> secondStrategyAccounts) {
        return List.of(
                new StrategyConfiguration(1, List.of(ACCOUNT, "ACCOUNT2")),
                new StrategyConfiguration(2, secondStrategyAccounts));
    }

    @Override
    public void onStep() {
        if (dropCopy != null && !isPaused) {
            dropCopy.poll();
        }
    }

    void startDropCopy() {
        stopDropCopy();
        printer = new DropCopyPrinter(Set.of(ACCOUNT), filter, new PrintWriter(output), new PrintWriter(errors));
        dropCopy = new DropCopy(
                Set.of(ACCOUNT),
                (strategyId, route) -> createClientOptions(Role.OBSERVER, strategyId, List.of(route)),
                printer,
                createContext("drop-copy"));
        dropCopy.addStrategies(configuration);
        awaitDropCopy();
    }

    void stopDropCopy() {
        if (dropCopy != null) {
            dropCopy.close();
            dropCopy = null;
        }
    }

    void awaitDropCopy() {
        cluster.runFor(Duration.ofMillis(200));
        cluster.runUntil(() -> dropCopy.findPendingSource().isEmpty());
    }

    List<JsonNode> listLines() {
        return output.toString().lines().map(AdminJson.MAPPER::readTree).toList();
    }

    /** Returns the type and the quantity of each line that belongs to an order. */
    List<String> listOrderEvents() {
        return listLines().stream()
                .filter(line -> line.get("client_order_id").asLong() != 0)
                .map(line -> line.get("type").asString() + " " + line.get("quantity"))
                .toList();
    }

    ClientOptions.Builder createClientOptions(Role role, int strategyId, List<GroupRoute> routes) {
        return ClientOptions.builder(
                cluster.deriveCredential(
                        new Principal(role, strategyId, keyGenerationsByStrategy.getOrDefault(strategyId, 1))),
                routes);
    }

    TransportContext createContext(String host) {
        return cluster.getNetwork().createContext(host, cluster.getRandom());
    }

    /** Returns a client that the caller polls. */
    GatewayClient createClient(int strategyId, UnaryOperator<ClientOptions.Builder> settings, ClientListener listener) {
        List<GroupRoute> routes = StrategyClients.buildRoutes(cluster.getConfiguration(), strategyId);
        return new GatewayClient(
                settings.apply(createClientOptions(Role.STRATEGY, strategyId, routes))
                        .build(),
                listener,
                createContext("trader-" + strategyId));
    }

    static NewOrder createOrder(long clientOrderId, String account, long quantity, long price) {
        return new NewOrder()
                .setClientOrderId(clientOrderId)
                .setVenue("ALPHA")
                .setAccount(account)
                .setSymbol("AAA")
                .setSide(Side.BUY)
                .setQuantity(quantity)
                .setPrice(price);
    }

    void submitOrder(int strategyId, String account, long quantity, long price) {
        sendRequest(strategyId, (client, id) -> client.submitOrder(createOrder(id, account, quantity, price)));
    }

    /** Sends one request to ALPHA's group, through a client of its own. */
    void sendRequest(int strategyId, ObjLongConsumer<GatewayClient> sender) {
        List<GroupRoute> routes = StrategyClients.buildRoutes(cluster.getConfiguration(), strategyId)
                .subList(0, 1);
        try (GatewayClient client = new GatewayClient(
                createClientOptions(Role.STRATEGY, strategyId, routes).build(),
                (groupId, event) -> {},
                createContext("trader"))) {
            cluster.runUntil(() -> client.poll() == 0 && client.isReady());
            sender.accept(client, client.allocateClientOrderId());
            cluster.runUntil(() -> client.poll() == 0 && client.getPendingRequestCount() == 0);
        }
        cluster.runFor(Duration.ofMillis(50));
    }

    void closeDay() {
        cluster.getOperator().executeInEveryGroup(new Command.CloseDay());
        cluster.runUntil(() -> cluster.getGroups().stream().allMatch(ReplicaGroup::isDayClosed));
        cluster.runFor(Duration.ofMillis(100));
    }

    void openDay(int nextDay) {
        tradingDay = nextDay;
        cluster.getOperator().executeInEveryGroup(new Command.OpenConfirmedDay(nextDay));
    }

    void rollDay() {
        closeDay();
        openDay(tradingDay + 1);
    }

    /** Only the next drop copy gets the new file. */
    void editFile(List<StrategyConfiguration> strategies, List<SessionConfiguration> sessions) {
        ClusterConfiguration base = cluster.getConfiguration();
        configuration = new ClusterConfiguration(
                base.version(),
                base.clusterId(),
                base.keyDirectory(),
                base.symbolsFile(),
                base.limitsFile(),
                base.durability(),
                base.tls(),
                base.tlsOptional(),
                base.gateway(),
                base.capacities(),
                base.groups(),
                base.venues(),
                sessions,
                base.adminKeys(),
                strategies);
    }

    /** The drop copy does not get the new file. */
    void applyConfiguration(List<StrategyConfiguration> strategies, List<SessionConfiguration> sessions) {
        editFile(strategies, sessions);
        // The simulator's own nodes cannot lose a strategy.
        if (strategies.size() == cluster.getConfiguration().strategies().size()) {
            cluster.setConfiguration(configuration);
        }
        Operator operator = cluster.getOperator();
        new ConfigurationChange(operator.createRequests(configuration), Set.of())
                .applyChange(operator.createOrigin())
                .forEach(GroupResult::requireDone);
    }
}
