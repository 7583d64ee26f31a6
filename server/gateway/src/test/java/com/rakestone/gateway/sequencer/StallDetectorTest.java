package com.rakestone.gateway.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.gateway.pipeline.ProgressFlag;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

class StallDetectorTest {
    private final ProgressFlag progress = new ProgressFlag();
    private long timeNs;
    private long tickIntervalNs = TimeUnit.MILLISECONDS.toNanos(10);
    private StallDetector detector = new StallDetector(24, tickIntervalNs, timeNs);

    @Test
    void consecutiveSlowReadsAreOneStall() {
        countStalledTicks(40, tick -> tick % 10 >= 8);

        assertThat(countStalledTicks(100, tick -> tick % 10 >= 8)).isEqualTo(100);
    }

    @Test
    void occasionalSlowReadsAreNoStall() {
        assertThat(countStalledTicks(1000, tick -> tick % 50 >= 20)).isZero();
    }

    @Test
    void longStallEndsSoonAfterProgressResumes() {
        assertThat(countStalledTicks(1000, tick -> false)).isEqualTo(1000 - 24);
        assertThat(countStalledTicks(1000, tick -> true)).isEqualTo(5);
    }

    /** With failure_timeout_ms=10, a tick is shorter than the idle stage's blocking poll. */
    @Test
    void idleStageIsNoStallWithShortTickInterval() {
        tickIntervalNs = TimeUnit.MILLISECONDS.toNanos(1);
        detector = new StallDetector(40, tickIntervalNs, timeNs);

        assertThat(countStalledTicks(1000, tick -> tick % 3 == 0)).isZero();
        assertThat(countStalledTicks(200, tick -> false)).isPositive();
    }

    private int countStalledTicks(int tickCount, IntPredicate hasProgressed) {
        int stalledCount = 0;
        for (int tick = 0; tick < tickCount; tick++) {
            if (hasProgressed.test(tick)) {
                progress.recordProgress();
            }
            timeNs += tickIntervalNs;
            detector.pollProgress(progress, timeNs);
            stalledCount += detector.isStalled() ? 1 : 0;
        }
        return stalledCount;
    }
}
