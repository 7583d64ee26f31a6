package com.rakestone.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class CallTimeoutTest {
    private static final long MS = 1_000_000;

    private final CallTimeout timeout = new CallTimeout(0, Duration.ofMillis(700));

    @Test
    void clientsOwnHandshakeDoesNotCount() {
        assertThat(timeout.pollExpiry(1000 * MS, true)).isFalse();
        assertThat(timeout.pollExpiry(1699 * MS, false)).isFalse();
        assertThat(timeout.pollExpiry(1700 * MS, false)).isTrue();
    }

    @Test
    void repeatedHandshakesExtendTheTimeoutByThreeSecondsAtMost() {
        assertThat(timeout.pollExpiry(3700 * MS, true)).isTrue();
    }
}
