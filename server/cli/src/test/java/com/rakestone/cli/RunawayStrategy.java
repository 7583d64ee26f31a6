package com.rakestone.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.client.GatewayClient;
import com.rakestone.client.NewOrder;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.StrategyClients;
import com.rakestone.protocol.Prices;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Side;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Sends resting orders on its own thread, as fast as they are answered, until it is closed. */
final class RunawayStrategy implements AutoCloseable {
    private static final int MAX_PENDING_COUNT = 10;

    private final Map<String, Integer> eventCounts = new ConcurrentHashMap<>();
    private final CompletableFuture<Void> termination;
    private volatile boolean isClosed;

    RunawayStrategy(ClusterConfiguration configuration, int strategyId) {
        termination = CompletableFuture.runAsync(
                () -> sendOrders(configuration, strategyId), task -> new Thread(task).start());
    }

    int getEventCount(EventType type, Reason reason) {
        return eventCounts.getOrDefault(type + " " + reason, 0);
    }

    @Override
    public void close() {
        isClosed = true;
        termination.join();
    }

    private void sendOrders(ClusterConfiguration configuration, int strategyId) {
        NewOrder order = new NewOrder()
                .setVenue("ALPHA")
                .setAccount("ACCOUNT" + strategyId)
                .setSymbol("SYM3")
                .setSide(Side.BUY)
                .setQuantity(1)
                .setPrice(Prices.parse("95"));
        try (GatewayClient client = GatewayClient.connect(
                StrategyClients.buildOptions(configuration, strategyId).build(),
                (groupId, event) -> eventCounts.merge(event.type + " " + event.reason, 1, Integer::sum))) {
            assertThat(client.awaitReady(ClusterTestBase.TIMEOUT)).isTrue();
            while (!isClosed) {
                if (client.getPendingRequestCount() < MAX_PENDING_COUNT) {
                    client.submitOrder(order.setClientOrderId(client.allocateClientOrderId()));
                }
                client.poll(Duration.ofMillis(1));
            }
        }
    }
}
