package com.rakestone.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class SpinKeepaliveAgentTest {
    private long nowNs;
    private boolean areOrdersExpected;
    private final SpinKeepaliveAgent agent =
            new SpinKeepaliveAgent(() -> areOrdersExpected, () -> nowNs, Duration.ofNanos(200));

    @Test
    void reportsWorkWithinSpinDurationOnlyWhileOrdersAreExpected() {
        nowNs = 100;
        assertThat(agent.doWork()).isZero();

        areOrdersExpected = true;
        nowNs = 200;
        assertThat(agent.doWork()).isOne();
        assertThat(agent.doWork()).isZero();
    }
}
