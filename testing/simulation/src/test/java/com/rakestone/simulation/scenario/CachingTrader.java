package com.rakestone.simulation.scenario;

import com.rakestone.client.ClientListener;
import com.rakestone.client.ClientOptions;
import com.rakestone.client.ClientTerminatedException;
import com.rakestone.client.GatewayClient;
import com.rakestone.client.NewOrder;
import com.rakestone.client.OrderCache;
import com.rakestone.client.RiskNotice;
import com.rakestone.client.TerminationReason;
import com.rakestone.config.StrategyClients;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.OrderState;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.simulation.cluster.ClusterListener;
import com.rakestone.simulation.cluster.ClusterOptions;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.transport.Principal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** A strategy with an {@link OrderCache} that trades one symbol. */
final class CachingTrader implements ClusterListener, ClientListener {
    static final String ACCOUNT = "ACCOUNT1";
    private static final int MAX_OPEN_ORDER_COUNT = 20;

    final List<RiskNotice> notices = new ArrayList<>();
    final List<Event> events = new ArrayList<>();
    OrderCache cache;
    GatewayClient client;
    TerminationReason terminationReason;
    boolean isTrading;

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final int strategyId;
    private boolean isPaused;

    CachingTrader(SimulatedCluster cluster, int strategyId) {
        this.cluster = cluster;
        this.strategyId = strategyId;
        random = cluster.getRandom();
        cluster.getStrategies().get(strategyId - 1).kill();
        startClient(new OrderCache());
        cluster.addListener(this);
        awaitIdle();
    }

    void startClient(OrderCache newCache) {
        cluster.getNetwork().crashHost("caching-" + strategyId);
        cache = newCache;
        isPaused = false;
        terminationReason = null;
        ClientOptions options = ClientOptions.builder(
                        cluster.deriveCredential(new Principal(Role.STRATEGY, strategyId, 1)),
                        StrategyClients.buildRoutes(cluster.getConfiguration(), strategyId))
                .cache(cache)
                .build();
        client = new GatewayClient(options, this, cluster.getNetwork().createContext("caching-" + strategyId, random));
    }

    void setPaused(boolean isPaused) {
        this.isPaused = isPaused;
    }

    void awaitIdle() {
        cluster.runUntil(() -> client.isReady() && client.getPendingRequestCount() == 0);
        cluster.runFor(Duration.ofMillis(50));
    }

    long submitOrder(String venue, Side side, long quantity, long price) {
        long clientOrderId = client.allocateClientOrderId();
        client.submitOrder(new NewOrder()
                .setClientOrderId(clientOrderId)
                .setVenue(venue)
                .setAccount(ACCOUNT)
                .setSymbol("AAA")
                .setSide(side)
                .setQuantity(quantity)
                .setPrice(price));
        return clientOrderId;
    }

    long getPosition() {
        return cache.getPosition(ACCOUNT, "AAA");
    }

    @Override
    public void onStep() {
        if (isPaused) {
            return;
        }
        if (isTrading && client.isReady() && random.nextInt(4) == 0) {
            sendRandomRequest();
        }
        client.pollAt(cluster.getTimeNs());
    }

    @Override
    public void onEvent(int groupId, Event event) {
        events.add(event.copy());
    }

    @Override
    public void onRiskNotice(int groupId, RiskNotice notice) {
        notices.add(notice);
    }

    @Override
    public void onTerminated(ClientTerminatedException termination) {
        terminationReason = termination.getReason();
    }

    private void sendRandomRequest() {
        List<OrderState> orders = cache.listOpenOrders();
        int index = random.nextInt(MAX_OPEN_ORDER_COUNT);
        long price = ClusterOptions.REFERENCE_PRICE + random.nextInt(-8, 9) * ClusterOptions.TICK_SIZE;
        if (index >= orders.size()) {
            submitOrder(
                    random.nextBoolean() ? "ALPHA" : "BRAVO",
                    random.nextBoolean() ? Side.BUY : Side.SELL,
                    random.nextInt(1, 90),
                    price);
            return;
        }
        OrderState order = orders.get(index);
        long targetId = random.nextBoolean() ? order.orderId() : order.clientOrderId();
        if (random.nextInt(4) == 0) {
            client.cancelOrder(order.venue(), client.allocateClientOrderId(), targetId);
        } else {
            client.replaceOrder(order.venue(), client.allocateClientOrderId(), targetId, random.nextInt(1, 90), price);
        }
    }
}
