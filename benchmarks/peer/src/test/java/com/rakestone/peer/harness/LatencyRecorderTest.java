package com.rakestone.peer.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class LatencyRecorderTest {
    private static final LoadSettings LOAD = new LoadSettings(
            LoadSettings.Durability.DISK, 10, 1, 1, new CpuPlan(Threading.SHARED, Map.of(), List.of()));

    private final SendSchedule schedule = new SendSchedule(LOAD, 0);
    private final LatencyRecorder recorder = new LatencyRecorder(LOAD, 0);
    private final UnsafeBuffer message = new UnsafeBuffer(new byte[LoadSettings.MESSAGE_LENGTH]);

    @Test
    void stalledSenderIsMeasuredFromTheIntendedTimesAfterTheWarmup() {
        deliverDueMessages(3_000_000_000L);

        Measurement measurement = recorder.toMeasurement(3_000_000_000L);
        assertThat(measurement.latencyUs().max()).isBetween(2_000_000.0, 2_002_000.0);
        assertThat(measurement.achievedRate()).isEqualTo(5);
        assertThat(measurement.outageMs()).isEqualTo(2000);
    }

    @Test
    void outageWithoutRecoveryLastsUntilTheEndOfTheRun() {
        deliverDueMessages(1_000_000_000L);

        Measurement measurement = recorder.toMeasurement(7_000_000_000L);
        assertThat(measurement.unanswered()).isEqualTo(9);
        assertThat(measurement.outageMs()).isEqualTo(6000);
    }

    @Test
    void repeatedMessageFailsTheRun() {
        deliverDueMessages(0);
        assertThatThrownBy(() -> recorder.recordMessage(message, 0, 0))
                .hasMessage("message 0 was received after message 0");
    }

    private void deliverDueMessages(long nowNs) {
        while (schedule.isMessageDue(nowNs)) {
            schedule.encodeMessage(message, 0);
            schedule.markSent();
            recorder.recordMessage(message, 0, nowNs);
        }
    }
}
