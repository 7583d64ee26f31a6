package com.rakestone.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CatchUpPacerTest {
    private static final long COMMIT_INDEX = 1_000_000;

    private final CatchUpPacer pacer = new CatchUpPacer(() -> 0, new ReplicaOptions().maxUnappliedEntries(1600));

    @Test
    void onlyByteRateLimitsCatchUpWhileFewEntriesAreUncommitted() {
        pacer.restartAt(0, COMMIT_INDEX);
        assertThat(pacer.pollPermit(500_000, COMMIT_INDEX, 100)).isTrue();

        pacer.recordBytes(1 << 20);

        assertThat(pacer.pollPermit(500_000, COMMIT_INDEX, 100)).isFalse();
    }

    @Test
    void congestedCommitsLimitCatchUpToOneQuarterAboveTheirRate() {
        pacer.restartAt(0, COMMIT_INDEX);

        assertThat(pacer.pollPermit(500, COMMIT_INDEX + 400, 101)).isTrue();
        assertThat(pacer.pollPermit(501, COMMIT_INDEX + 400, 101)).isFalse();
    }
}
