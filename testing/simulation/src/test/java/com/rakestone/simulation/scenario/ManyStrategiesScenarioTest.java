package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.config.ClusterBuilder;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.RelayRequestDecoder;
import com.rakestone.simulation.cluster.StrategyNode;
import com.rakestone.simulation.cluster.WireFrame;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** So many connections double the heartbeat interval. */
class ManyStrategiesScenarioTest extends ClusterScenario {
    private static final int STRATEGY_COUNT = 256;

    @BeforeEach
    void startIdleStrategies() {
        options.builder.strategies(ClusterBuilder.createStrategies(STRATEGY_COUNT));
        startCluster();
        cluster.runFor(Duration.ofMillis(100));
    }

    @Test
    void idleStrategiesExchangeFewerHeartbeatsAndKeepTheirPrimary() {
        AtomicLong sentCount = countFrames(frame -> frame.source().equals(strategy));
        AtomicLong receivedCount = countFrames(frame -> frame.destination().equals(strategy));
        AtomicLong relayCount = countFrames(frame -> frame.source() instanceof StrategyNode
                && frame.hasType(WireFrame.Schema.STRATEGY, RelayRequestDecoder.TEMPLATE_ID));

        cluster.runFor(Duration.ofSeconds(1));

        // Each of three connections has 10 heartbeats, and 4 clock probes or replies.
        assertThat(sentCount).hasValueBetween(30, 45);
        assertThat(receivedCount).hasValueBetween(30, 45);
        assertThat(relayCount).hasValue(0);
        assertThat(group.findPrimary()).contains(primary);
    }

    @Test
    void strategiesLeaveBrokenPathsAndFollowATakeover() {
        cluster.getLink(strategy, primary).setBlocked(true);
        assertThat(awaitEvent(sendOrder(), EventType.ACKED)).isLessThan(Duration.ofMillis(500));

        cluster.getLink(primary, otherStrategy).setBlocked(true);
        assertThat(awaitEvent(sendOrder(otherStrategy, venue, RESTING_PRICE), EventType.ACKED))
                .isLessThan(Duration.ofMillis(500));

        cluster.setPartitioned(primary, List.of(strategy, otherStrategy), false);
        primary.kill();
        assertThat(awaitEvent(sendOrder(), EventType.ACKED)).isLessThan(Duration.ofMillis(500));
        invariants.settleAndCheck();
    }
}
