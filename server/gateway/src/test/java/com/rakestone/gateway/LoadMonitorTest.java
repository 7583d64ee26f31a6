package com.rakestone.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.gateway.LoadMonitor.Level;
import com.rakestone.gateway.pipeline.Pipeline;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LoadMonitorTest {
    private boolean areOrdersExpected = true;
    private long appliedIndex;
    private long backlogStartTimeNs = Pipeline.NO_BACKLOG;
    private long nowNs;
    private final LoadMonitor monitor =
            new LoadMonitor(() -> areOrdersExpected, () -> appliedIndex, () -> backlogStartTimeNs, () -> nowNs);

    @Test
    void levelRisesWithinAWindowAndFallsAfterASecond() {
        assertThat(applyEntries(1_100, 5)).isEqualTo(Level.LOW);
        assertThat(applyEntries(1, 400)).isEqualTo(Level.MEDIUM);
        assertThat(applyEntries(1_999, 400)).isEqualTo(Level.MEDIUM);
        assertThat(applyEntries(4, 4_000)).isEqualTo(Level.HIGH);
        assertThat(applyEntries(900, 400)).isEqualTo(Level.HIGH);
        assertThat(applyEntries(200, 400)).isEqualTo(Level.MEDIUM);
        assertThat(applyEntries(900, 0)).isEqualTo(Level.MEDIUM);
        assertThat(applyEntries(200, 0)).isEqualTo(Level.LOW);
    }

    @Test
    void persistentBacklogIsAHighLoadAtAnyRate() {
        applyEntries(1_100, 0);
        backlogStartTimeNs = nowNs;

        assertThat(applyEntries(4, 0)).isEqualTo(Level.LOW);
        assertThat(applyEntries(2, 0)).isEqualTo(Level.HIGH);
    }

    @Test
    void replicaThatExpectsNoOrdersMergesNoThread() {
        assertThat(applyEntries(1_100, 0)).isEqualTo(Level.LOW);
        areOrdersExpected = false;

        assertThat(applyEntries(1, 0)).isEqualTo(Level.HIGH);
        assertThat(applyEntries(5_000, 0)).isEqualTo(Level.HIGH);
    }

    private Level applyEntries(int durationMs, int entriesPerMs) {
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
            nowNs += TimeUnit.MILLISECONDS.toNanos(1);
            appliedIndex += entriesPerMs;
            monitor.doWork();
        }
        return monitor.getLevel();
    }
}
