package com.rakestone.gateway.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

class StallDetectorTest {
    private final StallDetector detector = new StallDetector(24);

    @Test
    void r10ConsecutiveSlowReadsAreOneStall() {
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

    private int countStalledTicks(int tickCount, IntPredicate hasProgressed) {
        int stalledCount = 0;
        for (int tick = 0; tick < tickCount; tick++) {
            detector.recordTick(hasProgressed.test(tick));
            stalledCount += detector.isStalled() ? 1 : 0;
        }
        return stalledCount;
    }
}
