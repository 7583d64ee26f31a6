package com.rakestone.gateway.monitoring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class ResultCacheTest {
    private static final Duration MAX_AGE = Duration.ofMillis(500);

    private final List<CompletableFuture<String>> loads = new ArrayList<>();
    private long nowNs;

    @Test
    void stalledLoadTimesOutAndIsNotRepeated() {
        ResultCache<String> cache = new ResultCache<>(() -> nowNs, MAX_AGE, Duration.ZERO);

        for (; nowNs < 10 * MAX_AGE.toNanos(); nowNs += MAX_AGE.toNanos()) {
            assertThatThrownBy(cache.getResult("key", this::startLoad)::join)
                    .hasCauseInstanceOf(TimeoutException.class);
        }
        assertThat(loads).hasSize(1);
    }

    @Test
    void resultIsSharedUntilItExpires() {
        ResultCache<String> cache = new ResultCache<>(() -> nowNs, MAX_AGE, Duration.ofMinutes(1));
        assertThat(cache.getResult("key", this::startLoad)).isNotDone();
        loads.get(0).complete("value");

        nowNs = MAX_AGE.toNanos() - 1;
        assertThat(cache.getResult("key", this::startLoad)).isCompletedWithValue("value");
        nowNs++;
        assertThat(cache.getResult("key", this::startLoad)).isNotDone();
        assertThat(loads).hasSize(2);
    }

    private CompletableFuture<String> startLoad() {
        CompletableFuture<String> load = new CompletableFuture<>();
        loads.add(load);
        return load;
    }
}
