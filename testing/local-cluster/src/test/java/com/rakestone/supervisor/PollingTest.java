package com.rakestone.supervisor;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class PollingTest {
    private final AtomicInteger callCount = new AtomicInteger();

    @Test
    void returnsFirstValueThatSatisfiesCondition() {
        int value = Polling.pollUntil(callCount::incrementAndGet, count -> count >= 3, Duration.ofMinutes(1));

        assertThat(value).isEqualTo(3);
    }

    @Test
    void expiredTimeoutChecksConditionOnce() {
        assertThat(Polling.pollUntil(() -> callCount.incrementAndGet() > 1, Duration.ZERO))
                .isFalse();
        assertThat(callCount).hasValue(1);
    }
}
