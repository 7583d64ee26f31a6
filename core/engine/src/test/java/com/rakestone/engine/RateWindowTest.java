package com.rakestone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Capacities;
import org.junit.jupiter.api.Test;

class RateWindowTest {
    @Test
    void largeWindowRequestsTicksUntilItHasExpired() {
        SyntheticLoad load = new SyntheticLoad(Capacities.MINIMAL, 4096);
        load.runBatches(4200, 0);
        int tickCount = 0;

        while (load.engine.getNextTimerNs() != Long.MAX_VALUE && tickCount < 100) {
            load.engine.beginBatch(1, load.engine.getNextTimerNs(), 0);
            tickCount++;
        }

        assertThat(tickCount).isBetween(2, 50);
    }
}
