package com.rakestone.gateway.strategy;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.gateway.pipeline.EngineChannel;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class InFlightLimitTest {
    private static final int MAX_LIMIT = 4096;

    private final InFlightLimit limit = new InFlightLimit(MAX_LIMIT, 0);
    private long nowNs;

    @BeforeEach
    void reportSlowAnswer() {
        limit.onAnswer(InFlightLimit.TARGET_LATENCY_NS + 1, 0);
    }

    @Test
    void backlogWithFastAnswersKeepsLimit() {
        limit.onAnswer(InFlightLimit.TARGET_LATENCY_NS, 0);

        runIntervals(30, 0);

        assertThat(limit.getLimit()).isEqualTo(MAX_LIMIT);
    }

    @Test
    void slowCommitsRaiseTheMaximumUntilTheyEnd() {
        long latencyNs = 10 * InFlightLimit.TARGET_LATENCY_NS;
        limit.onAnswer(latencyNs, latencyNs);
        runIntervals(20, EngineChannel.NO_BACKLOG);
        assertThat(limit.getLimit()).isEqualTo(InFlightLimit.MAX_LATENCY_FACTOR * MAX_LIMIT);

        limit.onAnswer(0, 0);
        runIntervals(1, EngineChannel.NO_BACKLOG);
        assertThat(limit.getLimit()).isEqualTo(MAX_LIMIT);
    }

    @Test
    void excessLatencyIsReportedOnlyAfterAnAnswer() {
        limit.onAnswer(9, 7);

        assertThat(limit.pollExcessLatencyNs()).isEqualTo(7);
        assertThat(limit.pollExcessLatencyNs()).isZero();
    }

    @Test
    void sustainedBacklogLowersLimitUntilItEnds() {
        runIntervals(30, 0);
        assertThat(limit.getLimit()).isEqualTo(InFlightLimit.MIN_LIMIT);

        runIntervals(20, EngineChannel.NO_BACKLOG);
        assertThat(limit.getLimit()).isEqualTo(MAX_LIMIT);
    }

    @Test
    void backlogShorterThanOneIntervalKeepsLimit() {
        for (int index = 0; index < 10; index++) {
            runIntervals(1, nowNs + 1);
        }
        assertThat(limit.getLimit()).isEqualTo(MAX_LIMIT);
    }

    @Test
    void backlogWithinBurstOfSlowCommitsKeepsLimit() {
        limit.onAnswer(2 * InFlightLimit.TARGET_LATENCY_NS, 5 * InFlightLimit.ADJUSTMENT_INTERVAL_NS);

        runIntervals(10, 0);
        assertThat(limit.getLimit()).isEqualTo(2 * MAX_LIMIT);

        runIntervals(1, 0);
        assertThat(limit.getLimit()).isEqualTo(2 * MAX_LIMIT * 7 / 8);
    }

    @Test
    void limitGrowsDuringBacklogOfTakeover() {
        limit.onTakeover(nowNs);
        assertThat(limit.getLimit()).isEqualTo(InFlightLimit.TAKEOVER_LIMIT);

        runIntervals(30, 0);
        assertThat(limit.getLimit()).isEqualTo(MAX_LIMIT);

        nowNs = InFlightLimit.TAKEOVER_DURATION_NS;
        runIntervals(30, 0);
        assertThat(limit.getLimit()).isEqualTo(InFlightLimit.MIN_LIMIT);
    }

    @Test
    void oneLongDutyCycleLowersLimitLikeManyShortOnes() {
        limit.adjustLimit(0, 30 * InFlightLimit.ADJUSTMENT_INTERVAL_NS);

        assertThat(limit.getLimit()).isEqualTo(InFlightLimit.MIN_LIMIT);
    }

    @Test
    void fourFullWindowsInAStageLowerLimitWithoutABacklog() {
        assertThat(limit.getLimit(4 * MAX_LIMIT - 1)).isEqualTo(MAX_LIMIT);
        assertThat(limit.getLimit(4 * MAX_LIMIT)).isEqualTo(InFlightLimit.MIN_LIMIT);
    }

    private void runIntervals(int intervalCount, long backlogStartTimeNs) {
        for (int index = 0; index < intervalCount; index++) {
            nowNs += InFlightLimit.ADJUSTMENT_INTERVAL_NS;
            limit.adjustLimit(backlogStartTimeNs, nowNs);
        }
    }
}
