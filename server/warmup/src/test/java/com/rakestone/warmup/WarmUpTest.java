package com.rakestone.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.config.Layout;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class WarmUpTest {
    private long acceptedAtLastFault;
    private long acceptedSinceLastFault;

    @Test
    void suspendedTimeDoesNotCountTowardsDuration() {
        AtomicBoolean isSuspended = new AtomicBoolean(true);
        CompletableFuture<Void> warmUp = WarmUp.start(Duration.ofMillis(1), Layout.SHARED, isSuspended::get);

        assertThat(warmUp).failsWithin(Duration.ofMillis(400)).withThrowableOfType(TimeoutException.class);
        isSuspended.set(false);
        assertThat(warmUp).succeedsWithin(Duration.ofMinutes(1));
    }

    @Test
    void clusterStartDoesNotCountTowardsDuration() {
        assertThat(WarmUp.runFor(Duration.ofMillis(1), Layout.SHARED, () -> false))
                .isPositive();
    }

    @ParameterizedTest
    @EnumSource(Layout.class)
    @Timeout(value = 2, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void clusterStillTradesAfterEachKindOfTakeover(Layout layout) {
        try (WarmUpCluster cluster = new WarmUpCluster(layout)) {
            WarmUp.runUntil(cluster, () -> {
                if (cluster.getFaultCount() <= 3) {
                    acceptedAtLastFault = cluster.getAcceptedOrderCount();
                }
                acceptedSinceLastFault = cluster.getAcceptedOrderCount() - acceptedAtLastFault;
                return acceptedSinceLastFault > 1000 || cluster.getFaultCount() == 100;
            });
        }
        assertThat(acceptedSinceLastFault).isGreaterThan(1000);
    }
}
