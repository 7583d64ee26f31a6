package com.rakestone.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CatchUpPacingTest extends GroupFixture {
    /** A batch of one entry has about 250 bytes, so this is 400 entries per second. */
    private static final long CATCH_UP_BYTES_PER_SECOND = 100_000;

    private static final int MISSED_ENTRY_COUNT = 1_000;

    CatchUpPacingTest() {
        super(TestGroup.createOptions().catchUpBytesPerSecond(CATCH_UP_BYTES_PER_SECOND));
    }

    @BeforeEach
    void restartLaggingStandby() {
        standbyB.kill();
        group.runWithLoad(MISSED_ENTRY_COUNT);
        standbyB.start();
    }

    @Test
    void laggingStandbyReceivesEntriesAtTheCatchUpRateAndDelaysNoCommit() {
        long startIndex = standbyB.replica.getLastIndex();

        assertThat(group.runWithLoad(500)).isLessThanOrEqualTo(2);

        assertThat(standbyB.replica.getLastIndex() - startIndex).isBetween(150L, 250L);
        assertThat(standbyB.replica.isLagging()).isTrue();
        group.awaitConvergence();
        assertThat(standbyB.replica.isLagging()).isFalse();
    }

    @Test
    void catchUpIsUnpacedAfterTheOtherStandbyCrashes() {
        assertCatchUpIsUnpacedAfter(standbyA::kill);
    }

    @Test
    void catchUpIsUnpacedWhileTheDiskOfTheOtherStandbyIsStalled() {
        assertCatchUpIsUnpacedAfter(() -> standbyA.isDiskStalled = true);
    }

    /** At the paced rate, the next commit would take over two seconds. */
    private void assertCatchUpIsUnpacedAfter(Runnable fault) {
        group.runWithLoad(100);

        fault.run();

        assertThat(group.runWithLoad(1_500)).isLessThan(1_000);
        assertThat(getTakeoverCount()).isZero();
    }
}
