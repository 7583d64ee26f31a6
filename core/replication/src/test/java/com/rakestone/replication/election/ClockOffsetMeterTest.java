package com.rakestone.replication.election;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClockOffsetMeterTest {
    private static final long STEP_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private long epoch = 3;
    private long primaryOffsetNs;
    private long localOffsetNs;
    private long timeNs;
    private final ClockOffsetMeter meter = new ClockOffsetMeter(
            () -> epoch,
            () -> primaryOffsetNs,
            (monotonicNs, wallClockNs) -> 0,
            () -> timeNs + localOffsetNs,
            () -> timeNs);

    @Test
    void offsetToAPrimaryOfUnderOneSecondIsKnown() {
        receiveHeartbeats(30);
        epoch = 4;
        primaryOffsetNs = TimeUnit.SECONDS.toNanos(60);
        receiveHeartbeats(4);

        assertThat(meter.getOffsetNs()).isEqualTo(-primaryOffsetNs);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 12, 25})
    void backwardStepOfThePrimaryClockCountsAtOnce(int heartbeatCount) {
        receiveHeartbeats(30);
        primaryOffsetNs = TimeUnit.SECONDS.toNanos(-60);
        receiveHeartbeats(heartbeatCount);

        assertThat(meter.getOffsetNs()).isEqualTo(-primaryOffsetNs);
    }

    @ParameterizedTest
    @CsvSource({"-60, 0", "-60, 1", "-60, 12", "60, 0", "60, 1", "60, 12"})
    void stepOfBothClocksIsNoOffset(int stepSeconds, int heartbeatCount) {
        receiveHeartbeats(30);
        primaryOffsetNs = TimeUnit.SECONDS.toNanos(stepSeconds);
        localOffsetNs = primaryOffsetNs;
        receiveHeartbeats(heartbeatCount);

        assertThat(meter.getOffsetNs()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"-60", "60"})
    void revertedStepOfThePrimaryClockIsNoOffset(int stepSeconds) {
        receiveHeartbeats(30);
        primaryOffsetNs = TimeUnit.SECONDS.toNanos(stepSeconds);
        receiveHeartbeats(2);
        primaryOffsetNs = 0;
        receiveHeartbeats(1);

        assertThat(meter.getOffsetNs()).isZero();
    }

    private void receiveHeartbeats(int count) {
        for (int index = 0; index < count; index++) {
            timeNs += STEP_NS;
            meter.samplePrimaryHeartbeat(epoch, timeNs, timeNs);
        }
    }
}
