package com.rakestone.gateway.metrics;

import static com.rakestone.gateway.metrics.CapacityMargin.MIN_INTERVAL_NS;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.timing.ProbedThread;
import java.util.List;
import org.junit.jupiter.api.Test;

class CapacityMarginTest {
    @Test
    void marginFollowsTheBusiestComputingThreadOfEachInterval() {
        ProbedThread engine = new ProbedThread(() -> {}, "engine");
        ProbedThread events = new ProbedThread(() -> {}, "events");
        ProbedThread journal = new ProbedThread(() -> {}, "journal");
        List<ProbedThread> threads = List.of(engine, events, journal);
        CapacityMargin margin = new CapacityMargin(0);

        journal.addWorkingTime(MIN_INTERVAL_NS);
        engine.addWorkingTime(MIN_INTERVAL_NS / 2);
        assertThat(margin.measureRatio(threads, MIN_INTERVAL_NS)).isEqualTo(0.5);

        events.addWorkingTime(MIN_INTERVAL_NS / 4);
        assertThat(margin.measureRatio(threads, MIN_INTERVAL_NS + 1)).isEqualTo(0.5);
        assertThat(margin.measureRatio(threads, 2 * MIN_INTERVAL_NS)).isEqualTo(0.75);
    }
}
