package com.rakestone.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LoadMonitorTest {
    private boolean areOrdersExpected = true;
    private long appliedIndex;
    private long nowNs;
    private final LoadMonitor monitor = new LoadMonitor(() -> areOrdersExpected, () -> appliedIndex, () -> nowNs);

    @Test
    void lowLoadEndsAtOnceAndReturnsAfterASecond() {
        applyEntries(1_100, 4);
        assertThat(monitor.isLoadLow()).isTrue();
        applyEntries(1, 400);
        assertThat(monitor.isLoadLow()).isFalse();
        applyEntries(2_000, 6);
        applyEntries(900, 0);
        assertThat(monitor.isLoadLow()).isFalse();
        applyEntries(200, 0);
        assertThat(monitor.isLoadLow()).isTrue();
    }

    @Test
    void replicaThatExpectsNoOrdersMergesNoThread() {
        applyEntries(1_100, 0);
        areOrdersExpected = false;

        applyEntries(1, 0);
        assertThat(monitor.isLoadLow()).isFalse();
        applyEntries(5_000, 0);
        assertThat(monitor.isLoadLow()).isFalse();
    }

    private void applyEntries(int durationMs, int entriesPerMs) {
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
            nowNs += TimeUnit.MILLISECONDS.toNanos(1);
            appliedIndex += entriesPerMs;
            monitor.doWork();
        }
    }
}
