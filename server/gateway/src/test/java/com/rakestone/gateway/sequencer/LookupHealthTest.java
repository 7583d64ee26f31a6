package com.rakestone.gateway.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LookupHealthTest {
    private static final int TICK_MS = 5;
    private static final int NEVER = -1;

    private final LookupHealth health = new LookupHealth(0);
    private long diskLookupCount;
    private long nowNs;
    private boolean isPrimary = true;

    @Test
    void slowLookupOnThrottledDiskImpairsAtOnce() {
        assertThat(measureTimeToImpairmentMs(false, 150_000, 1000)).isEqualTo(NEVER);
        // A lookup counts as slow after 100 ms.
        assertThat(measureTimeToImpairmentMs(false, 1000, 100)).isEqualTo(NEVER);

        assertThat(measureTimeToImpairmentMs(true, 1000, 1000)).isZero();
    }

    @Test
    void repeatedBurstsOnHealthyDiskDoNotImpair() {
        for (int burstIndex = 0; burstIndex < 3; burstIndex++) {
            assertThat(measureTimeToImpairmentMs(false, 150_000, 100)).isEqualTo(NEVER);
            assertThat(measureTimeToImpairmentMs(true, 40_000, 300)).isEqualTo(NEVER);
        }
    }

    @Test
    void lastingBacklogImpairsOnHealthyDiskToo() {
        measureTimeToImpairmentMs(false, 40_000, 100);

        assertThat(measureTimeToImpairmentMs(true, 40_000, 1000)).isEqualTo(400);
    }

    @Test
    void onlyFormerPrimaryStaysImpaired() {
        assertThat(measureTimeToImpairmentMs(true, 0, 100)).isZero();
        assertThat(measureTimeToImpairmentMs(false, 0, 100)).isEqualTo(NEVER);

        isPrimary = false;
        assertThat(measureTimeToImpairmentMs(false, 0, 100)).isZero();
        nowNs += LookupHealth.HOLD_DOWN_NS;
        assertThat(measureTimeToImpairmentMs(false, 0, 100)).isEqualTo(NEVER);
    }

    private int measureTimeToImpairmentMs(boolean hasSlowLookup, int lookupsPerSecond, int durationMs) {
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += TICK_MS) {
            nowNs += TimeUnit.MILLISECONDS.toNanos(TICK_MS);
            diskLookupCount += lookupsPerSecond * TICK_MS / 1000;
            if (health.updateImpairment(hasSlowLookup, diskLookupCount, isPrimary, nowNs)) {
                return elapsedMs;
            }
        }
        return NEVER;
    }
}
