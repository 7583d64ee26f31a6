package com.rakestone.gateway.strategy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClockProbeTest {
    private static final long INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long DELAY_NS = TimeUnit.SECONDS.toNanos(2);

    private final ClockOffset clockOffset = new ClockOffset(false);
    private long clientTimeNs = Long.MAX_VALUE - DELAY_NS;
    private long gatewayTimeNs = -DELAY_NS;

    @Test
    void uplinkDelayFromTheStartCountsAsAge() {
        assertThat(measureAge(DELAY_NS, 0)).isEqualTo(DELAY_NS - ClockOffset.MAX_TRANSIT_TIME_NS);
    }

    @Test
    void backlogOfEventsDoesNotCountAsAge() {
        measureAge(0, 0);

        assertThat(measureAge(0, DELAY_NS)).isZero();
    }

    @Test
    void boundFollowsAStepOfEitherClock() {
        measureAge(0, 0);
        gatewayTimeNs += DELAY_NS;
        assertThat(measureAge(0, 0)).isZero();
        clientTimeNs += DELAY_NS;
        assertThat(measureAge(0, 0)).isZero();

        assertThat(measureAge(DELAY_NS, 0)).isEqualTo(DELAY_NS - ClockOffset.MAX_TRANSIT_TIME_NS);
    }

    /** The client has sent {@code heartbeatCount} heartbeats before its pause, and sends one before the reply. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void pauseOfTheClientBeforeItsFirstReplyDoesNotCountAsAge(int heartbeatCount) {
        for (int count = 0; count < heartbeatCount; count++) {
            clockOffset.addSample(clientTimeNs, gatewayTimeNs);
        }
        long probeTimeNs = gatewayTimeNs;
        clientTimeNs += DELAY_NS;
        gatewayTimeNs += DELAY_NS;

        clockOffset.addSample(clientTimeNs, gatewayTimeNs);
        clockOffset.addReply(probeTimeNs, clientTimeNs, 0);

        assertThat(clockOffset.convertToLocalTime(clientTimeNs)).isEqualTo(gatewayTimeNs);
    }

    /** Exchanges heartbeats and probes for 10 s, and returns the age of an order that arrives with the last heartbeat. */
    private long measureAge(long uplinkDelayNs, long downlinkDelayNs) {
        for (int count = 0; count < 200; count++) {
            clientTimeNs += INTERVAL_NS;
            gatewayTimeNs += INTERVAL_NS;
            clockOffset.addReply(gatewayTimeNs - downlinkDelayNs - uplinkDelayNs, clientTimeNs - uplinkDelayNs, 0);
            clockOffset.addSample(clientTimeNs - uplinkDelayNs, gatewayTimeNs);
            clockOffset.onDrained();
        }
        return gatewayTimeNs - clockOffset.convertToLocalTime(clientTimeNs - uplinkDelayNs);
    }
}
