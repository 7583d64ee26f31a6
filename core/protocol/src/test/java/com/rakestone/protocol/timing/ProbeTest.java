package com.rakestone.protocol.timing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ProbeTest {
    private static final ProbeTimes TIMES = ProbeTimes.INSTANCE;

    @Test
    void sampledEntryGetsTimeOfFirstCallThatCoversIt() throws InterruptedException {
        runProbed(() -> {
            Probe.SYNCED.recordIndex(31, 100);
            Probe.SYNCED.recordIndex(70, 200);
            Probe.SYNCED.recordIndex(96, 300);
        });

        assertThat(LongStream.of(32, 33, 64, 96, 128).map(index -> TIMES.getTimeNs(Probe.SYNCED, index)))
                .containsExactly(200L, ProbeTimes.NO_TIME, 200L, 300L, ProbeTimes.NO_TIME);
    }

    @Test
    void entryThatReplacesTruncatedOneIsTimedAgain() throws InterruptedException {
        runProbed(() -> {
            Probe.APPENDED.recordIndex(70, 100);
            Probe.APPENDED.recordIndex(40, 200);
            Probe.APPENDED.recordIndex(70, 300);
        });

        assertThat(TIMES.getTimeNs(Probe.APPENDED, 64)).isEqualTo(300);
    }

    @Test
    void ordinaryThreadRecordsNothing() {
        Probe.APPLIED.recordIndex(64);

        assertThat(TIMES.getLastIndex(Probe.APPLIED)).isZero();
    }

    private static void runProbed(Runnable task) throws InterruptedException {
        Thread thread = new ProbedThread(task, "test");
        thread.start();
        thread.join();
    }
}
