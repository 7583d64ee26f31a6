package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.Reason;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** One strategy sends 20,000 requests a second. Its round trip of 20 ms exceeds what the minimum send window covers. */
class DistantClientScenarioTest extends ClusterScenario {
    private static final Duration LINK_DELAY = Duration.ofMillis(10);

    @Test
    void sheddingEndsWithTheOverload() {
        options.bufferScale = 16;
        startUncheckedCluster();
        strategy.setClientSettings(builder -> builder.maxPendingRequests(65_536));
        strategy.restart();
        cluster.getLink(strategy, primary).setDelayNs(LINK_DELAY.toNanos());
        cluster.getLink(primary, strategy).setDelayNs(LINK_DELAY.toNanos());

        setDiskLatency(Duration.ofMillis(45));
        sendRequests(6_000);
        assertThat(sendRequests(200)).anyMatch(event -> event.sequence == 0 && event.reason == Reason.ORDER_TOO_OLD);
        setDiskLatency(Duration.ZERO);
        sendRequests(1_000);

        assertThat(sendRequests(200))
                .hasSizeGreaterThan(3_000)
                .noneMatch(event -> event.reason == Reason.ORDER_TOO_OLD);
    }

    private void setDiskLatency(Duration latency) {
        Stream.of(primary, standbyA, standbyB).forEach(node -> node.getDisk().setLatency(latency));
    }

    /** Returns the outcomes that arrived meanwhile. */
    private List<Event> sendRequests(int durationMs) {
        int earlierCount = strategy.getLog().getEvents().size();
        for (int timeMs = 0; timeMs < durationMs; timeMs++) {
            for (int count = 0; count < 10; count++) {
                sendCancel(sendOrder());
            }
            cluster.runFor(Duration.ofMillis(1));
        }
        return strategy.getLog().getEvents().stream()
                .skip(earlierCount)
                .map(row -> row.event)
                .filter(Event::isOutcome)
                .toList();
    }
}
