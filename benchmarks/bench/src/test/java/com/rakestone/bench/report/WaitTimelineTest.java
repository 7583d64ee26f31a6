package com.rakestone.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WaitTimelineTest {
    private static final long MS = 1_000_000;

    private final WaitTimeline timeline = new WaitTimeline(3_000 * MS);

    /** An outage from 1,000 to 1,200 ms, whose backlog is worked off by 1,400 ms, and a later unrelated delay. */
    @BeforeEach
    void recordOutage() {
        for (long dueMs = 0; dueMs <= 3_000; dueMs++) {
            long waitMs = dueMs >= 1_000 && dueMs < 1_400 ? (1_400 - dueMs) / 2 : 1;
            timeline.recordWait(dueMs * MS, waitMs * MS);
        }
        timeline.recordWait(2_500 * MS, 30 * MS);
    }

    @Test
    void maxWaitCoversOnlyTheRequestsDueInTheRange() {
        assertThat(timeline.getMaxWaitNs(-100 * MS, 1_000 * MS)).isEqualTo(MS);
        assertThat(timeline.getMaxWaitNs(900 * MS, 2_000 * MS)).isEqualTo(200 * MS);
        assertThat(timeline.getMaxWaitNs(2_000 * MS, Long.MAX_VALUE)).isEqualTo(30 * MS);
        assertThat(timeline.getMaxWaitNs(9_000 * MS, Long.MAX_VALUE)).isZero();
    }

    @Test
    void backlogClearsWhenWaitsAreFirstNormalAgain() {
        assertThat(timeline.getClearedTimeNs(900 * MS, Long.MAX_VALUE)).isEqualTo(1_390 * MS);
        assertThat(timeline.getClearedTimeNs(100 * MS, 900 * MS)).isEqualTo(100 * MS);
    }
}
