package com.rakestone.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.config.Layout;
import com.rakestone.config.VenueProtocolName;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WarmUpTest {
    private static final Set<VenueProtocolName> SIMULATED_ONLY = Set.of(VenueProtocolName.SIMULATED);

    private long acceptedAtLastFault;
    private long acceptedSinceLastFault;

    @Test
    void suspendedTimeDoesNotCountTowardsDuration() {
        AtomicBoolean isSuspended = new AtomicBoolean(true);
        CompletableFuture<Void> warmUp =
                WarmUp.start(Duration.ofMillis(1), Layout.SHARED, SIMULATED_ONLY, false, isSuspended::get);

        assertThat(warmUp).failsWithin(Duration.ofMillis(400)).withThrowableOfType(TimeoutException.class);
        isSuspended.set(false);
        assertThat(warmUp).succeedsWithin(Duration.ofMinutes(1));
    }

    @Test
    void clusterStartDoesNotCountTowardsDuration() {
        assertThat(WarmUp.runFor(Duration.ofMillis(1), Layout.SHARED, SIMULATED_ONLY, false, () -> false))
                .isPositive();
    }

    @ParameterizedTest
    @CsvSource({"SHARED, SIMULATED", "PER_VENUE, SIMULATED", "PER_ACCOUNT, SIMULATED", "SHARED, FIX", "SHARED, OUCH"})
    @Timeout(value = 2, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void clusterStillTradesAfterEachKindOfTakeover(Layout layout, VenueProtocolName protocol) {
        try (WarmUpCluster cluster = new WarmUpCluster(layout, Set.of(protocol), false)) {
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

    @Test
    @Timeout(value = 2, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void fixClientGetsReports() {
        try (WarmUpCluster cluster = new WarmUpCluster(Layout.SHARED, SIMULATED_ONLY, true)) {
            WarmUp.runUntil(cluster, () -> cluster.getFixClientByteCount() > 200_000 || cluster.getFaultCount() == 100);

            assertThat(cluster.getFixClientByteCount()).isGreaterThan(200_000);
        }
    }
}
