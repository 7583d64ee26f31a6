package com.rakestone.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The minimum failure timeout is 90 ms. Every duration is simulated time. */
class FailureDetectionTest extends GroupFixture {
    @Test
    void shortStallsRaiseTimeoutUpToItsLimit() {
        stallPrimary(70, 120, 200, 200);

        assertThat(getTakeoverCount()).isZero();
        assertThat(measureFreezeTakeoverMs()).isBetween(240, 260);
    }

    @Test
    void timeoutReturnsToMinimumWithoutStalls() {
        stallPrimary(70);
        group.runFor(20_000);

        assertThat(measureFreezeTakeoverMs()).isBetween(80, 100);
    }

    @Test
    void outageDoesNotRaiseTimeout() {
        group.partition(primary, standbyA);
        group.runFor(200);
        group.network.unblockAllLinks();
        group.runFor(100);

        assertThat(measureFreezeTakeoverMs()).isBetween(80, 100);
    }

    private void stallPrimary(int... durationsMs) {
        for (int durationMs : durationsMs) {
            primary.isPaused = true;
            group.runFor(durationMs);
            primary.isPaused = false;
            group.runFor(300);
        }
    }

    private int measureFreezeTakeoverMs() {
        primary.isPaused = true;
        return group.runUntil(() -> group.getPrimary() != null);
    }
}
