package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Tests the simulator's own check: a strategy reads a fill late, although its order has reached the venue in time. */
class EventDelayScenarioTest extends ClusterScenario {
    @Test
    void exemptionOfTheStrategyCoversItsLateFill() {
        delayFill();
        invariants.getHistory().exemptFromWaitLimit(strategy, 0, "backlog");

        invariants.settleAndCheck();
    }

    @Test
    void exemptionOfAnotherStrategyDoesNotCoverALateFill() {
        delayFill();
        invariants.getHistory().exemptFromWaitLimit(otherStrategy, 0, "backlog");

        assertThatThrownBy(invariants::settleAndCheck).hasMessageStartingWith("LATE_EVENT");
    }

    private void delayFill() {
        startCluster();
        venue.setPaused(true);
        awaitOutcome(sendOrder(strategy, venue, CROSSING_PRICE));
        strategy.setPaused(true);
        venue.setPaused(false);
        cluster.runFor(Duration.ofMillis(20));
        invariants.getHistory().expectJournaledEvents();
        cluster.runFor(Duration.ofMillis(1010));
        strategy.setPaused(false);
    }
}
