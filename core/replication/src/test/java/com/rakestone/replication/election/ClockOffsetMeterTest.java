package com.rakestone.replication.election;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ClockOffsetMeterTest {
    private static final long STEP_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private long epoch = 3;
    private long primaryOffsetNs;
    private long timeNs;
    private final ClockOffsetMeter meter =
            new ClockOffsetMeter(() -> epoch, () -> primaryOffsetNs, () -> timeNs, () -> timeNs);

    @Test
    void offsetToAPrimaryOfUnderOneSecondIsKnown() {
        receiveHeartbeats(30);
        epoch = 4;
        primaryOffsetNs = TimeUnit.SECONDS.toNanos(60);
        receiveHeartbeats(4);

        assertThat(meter.getOffsetNs()).isEqualTo(-primaryOffsetNs);
    }

    private void receiveHeartbeats(int count) {
        for (int index = 0; index < count; index++) {
            timeNs += STEP_NS;
            meter.samplePrimaryHeartbeat(epoch, timeNs, timeNs);
        }
    }
}
