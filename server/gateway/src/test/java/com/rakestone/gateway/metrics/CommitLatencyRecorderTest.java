package com.rakestone.gateway.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CommitLatencyRecorderTest {
    private static final long NOW_NS = 10_000_000_000L;

    private final CommitLatencyRecorder recorder = new CommitLatencyRecorder(() -> NOW_NS);

    @Test
    void everyEntryOfCycleCountsWithItsOldestBatch() {
        recorder.addBatch(NOW_NS - 1_000_000, 2);
        recorder.addBatch(NOW_NS - 10_000, 3);
        recorder.endCycle();
        recorder.endCycle();

        LatencyHistogram histogram = recorder.copyHistogram();
        assertThat(histogram.counts().get(histogram.upperBoundsUs().indexOf(1_000L)))
                .isEqualTo(5);
        assertThat(histogram.sumUs()).isEqualTo(5_000);
    }

    @Test
    void clockStepsFallIntoTheOuterBuckets() {
        recorder.addBatch(NOW_NS + 1_000_000, 1);
        recorder.endCycle();
        recorder.addBatch(0, 2);
        recorder.endCycle();

        assertThat(recorder.copyHistogram().counts()).startsWith(1L).endsWith(2L);
        assertThat(recorder.copyHistogram().sumUs()).isEqualTo(20_000_000);
    }
}
