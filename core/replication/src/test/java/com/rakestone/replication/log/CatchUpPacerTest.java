package com.rakestone.replication.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.replication.ReplicaOptions;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CatchUpPacerTest {
    private static final long COMMIT_INDEX = 1_000_000;

    private final CommitCongestion congestion = new CommitCongestion(1600);
    private final CatchUpPacer pacer = new CatchUpPacer(() -> 0, new ReplicaOptions(), congestion);
    private long timeMs = 1000;

    @Test
    void onlyByteRateLimitsCatchUpWhileFewEntriesAreUncommitted() {
        pacer.restartAt(0, COMMIT_INDEX);
        assertThat(pacer.pollPermit(500_000, COMMIT_INDEX, 100)).isTrue();

        pacer.recordBytes(1 << 20);

        assertThat(pacer.pollPermit(500_000, COMMIT_INDEX, 100)).isFalse();
    }

    @Test
    void commitsThatWereAlreadySlowDoNotLimitCatchUp() {
        runCommits(25, 1500);
        assertThat(isFullRatePermitted(25)).isTrue();

        runCommits(50, 100);
        assertThat(isFullRatePermitted(50)).isFalse();
    }

    @Test
    void latencyThatPersistsWithoutTheCatchUpBecomesTheBaseline() {
        runCommits(25, 1500);
        assertThat(isFullRatePermitted(25)).isTrue();

        runCommits(50, 1000);
        assertThat(isFullRatePermitted(50)).isTrue();

        runCommits(90, 2000);
        assertThat(isFullRatePermitted(90))
                .as("with over half of the window uncommitted")
                .isFalse();
    }

    @Test
    void congestedCommitsLimitCatchUpToOneQuarterAboveTheirRate() {
        runCommits(0, 1500);
        runCommits(10, 100);
        pacer.restartAt(0, COMMIT_INDEX);

        assertThat(pacer.pollPermit(500, COMMIT_INDEX + 400, 101)).isTrue();
        assertThat(pacer.pollPermit(501, COMMIT_INDEX + 400, 101)).isFalse();
    }

    /** Appends 10 entries per millisecond. */
    private void runCommits(long latencyMs, int durationMs) {
        for (int step = 0; step < durationMs; step++) {
            timeMs++;
            congestion.sampleLatency(TimeUnit.MILLISECONDS.toNanos(timeMs), 10 * (timeMs - latencyMs), 10 * timeMs);
        }
    }

    private boolean isFullRatePermitted(long latencyMs) {
        pacer.restartAt(0, COMMIT_INDEX);
        return pacer.pollPermit(500_000, COMMIT_INDEX, 10 * latencyMs);
    }
}
