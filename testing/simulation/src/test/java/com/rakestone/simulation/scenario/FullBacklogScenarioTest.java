package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.checker.history.Action;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.protocol.sbe.EventType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FullBacklogScenarioTest extends ClusterScenario {
    /** The flood's IDs have gaps, so its client sheds nothing. The burst drains within the maximum age. */
    @Test
    void burstLosesNoOrderWhileAnotherStrategyFillsTheBacklogMemory() {
        options.bufferScale = 1;
        options.strategyStageCount = 1;
        startUncheckedCluster();
        strategy.setClientSettings(builder -> builder.maxPendingRequests(65_536));
        otherStrategy.setClientSettings(builder -> builder.maxPendingRequests(1024));
        strategy.restart();
        otherStrategy.restart();
        cluster.runUntilSettled();
        group.replicas().forEach(replica -> replica.getDisk().setLatency(Duration.ofMillis(20)));
        List<TraceRow> burst = new ArrayList<>();
        while (burst.size() < 250) {
            burst.add(sendOrder(otherStrategy, venue, RESTING_PRICE));
        }
        for (int count = 0; count < 20_000; count++) {
            createRequest(Action.NEW, venue.getName());
            sendOrder();
        }
        while (burst.size() < 350) {
            cluster.runFor(Duration.ofMillis(5));
            burst.add(sendOrder(otherStrategy, venue, RESTING_PRICE));
        }

        cluster.runUntil(otherStrategy::isIdle);
        assertThat(burst).allMatch(order -> awaitOutcome(order).type == EventType.ACKED);
    }
}
