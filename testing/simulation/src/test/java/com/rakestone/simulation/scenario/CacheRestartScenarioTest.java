package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.client.OrderCache;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.simulation.cluster.ClusterOptions;
import com.rakestone.simulation.cluster.GatewayNode;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a cache knows after its strategy or the whole group has restarted. Order 1 is working. */
class CacheRestartScenarioTest extends ClusterScenario {
    private CachingTrader trader;

    @BeforeEach
    void submitOrder() {
        startUncheckedCluster();
        trader = new CachingTrader(cluster, 1);
        trader.submitOrder("ALPHA", Side.BUY, 10, RESTING_PRICE);
        trader.awaitIdle();
    }

    @Test
    void newCacheFindsAnOrderByItsSupersededAndItsPendingReplaces() {
        for (long id = 2; id <= 4; id++) {
            venue.setPaused(id == 4);
            trader.client.replaceOrder("ALPHA", id, 1, 10, RESTING_PRICE + id * ClusterOptions.TICK_SIZE);
            trader.awaitIdle();
        }

        trader.startClient(new OrderCache());
        trader.awaitIdle();

        assertThat(trader.cache.findOrder(1).pendingRequestCount()).isOne();
        assertThat(trader.cache.findOrder(2))
                .isEqualTo(trader.cache.findOrder(4))
                .isEqualTo(trader.cache.findOrder(1));
        venue.setPaused(false);
        cluster.runUntil(() -> trader.cache.findOrder(1).clientOrderId() == 4);
        assertThat(trader.cache.findOrder(1).pendingRequestCount()).isZero();
    }

    @Test
    void newCacheFindsAnOrderByItsPendingCancel() {
        venue.setPaused(true);
        trader.client.cancelOrder("ALPHA", 2, 1);
        trader.awaitIdle();

        trader.startClient(new OrderCache());
        trader.awaitIdle();

        assertThat(trader.cache.findOrder(2)).isNotNull();
        assertThat(trader.cache.findOrder(1).pendingRequestCount()).isOne();
    }

    /** The venue fills the first replace, and so rejects the second. */
    @Test
    void newCacheKeepsAFilledOrderOpenUntilItsLargerReplaceIsRejected() {
        venue.setPaused(true);
        trader.client.replaceOrder("ALPHA", 2, 1, 10, CROSSING_PRICE);
        trader.client.replaceOrder("ALPHA", 3, 2, 20, CROSSING_PRICE);
        trader.awaitIdle();
        trader.startClient(new OrderCache());
        trader.awaitIdle();

        venue.setPaused(false);
        cluster.runUntil(() -> trader.events.stream().anyMatch(event -> event.type == EventType.REPLACE_REJECTED));

        assertThat(trader.events)
                .map(event -> event.type + " " + (event.order == null ? "" : event.order.status()))
                .endsWith("FILLED WORKING", "REPLACE_REJECTED FILLED");
    }

    /** The fill is in the last batch before the outage, and is delivered after it. */
    @Test
    void eventFromBeforeAnOutageKeepsItsTime() {
        trader.client.replaceOrder("ALPHA", 2, 1, 10, CROSSING_PRICE);
        trader.client.flush();
        trader.setPaused(true);
        cluster.getNetwork()
                .getLink(primary.getHost(), "caching-1")
                .setDelayNs(Duration.ofSeconds(1).toNanos());
        long startTimeNs = cluster.getWallClockTimeNs();
        cluster.runFor(Duration.ofMillis(50));
        group.replicas().forEach(GatewayNode::losePower);
        cluster.getNetwork().resetConnections(primary.getHost(), "caching-1");
        cluster.getNetwork().getLink(primary.getHost(), "caching-1").setDelayNs(0);
        cluster.runFor(Duration.ofSeconds(5));
        group.replicas().forEach(GatewayNode::start);

        trader.setPaused(false);
        cluster.runUntil(() -> trader.events.stream().anyMatch(event -> event.type == EventType.FILLED));

        Event fill = trader.events.stream()
                .filter(event -> event.type == EventType.FILLED)
                .findFirst()
                .orElseThrow();
        assertThat(fill.wallClockNs)
                .isBetween(startTimeNs, startTimeNs + Duration.ofMillis(50).toNanos());
    }
}
