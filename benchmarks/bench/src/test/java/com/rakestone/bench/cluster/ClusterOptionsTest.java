package com.rakestone.bench.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.bench.spool.TraceSplitter;
import com.rakestone.bench.spool.TraceSummary;
import com.rakestone.bench.workload.MarketOptions;
import com.rakestone.bench.workload.TrafficOptions;
import com.rakestone.bench.workload.Workload;
import com.rakestone.config.Address;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.Durability;
import com.rakestone.config.Layout;
import com.rakestone.config.VenueConfiguration;
import com.rakestone.config.VenueProtocolName;
import com.rakestone.supervisor.VenueProtocolOptions;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterOptionsTest {
    private static final TrafficOptions TRAFFIC = TrafficOptions.createSteady(50_000, 1, 1);

    @ParameterizedTest
    @CsvSource({"FIX, SHARED", "FIX, PER_VENUE", "FIX, PER_ACCOUNT", "SIMULATED, SHARED"})
    void sessionsAreDividedByTheVenuesRates(VenueProtocolName protocol, Layout layout) {
        Workload workload = Workload.generate(TRAFFIC, new MarketOptions(60, 10, 6, 0));
        TraceSummary trace = summarizeTrace(workload);

        ClusterConfiguration configuration = buildCluster(workload, protocol, layout, new SessionOptions(100, 5000));

        assertThat(configuration.sessions()).hasSize(100);
        assertThat(configuration.venues())
                .extracting(VenueConfiguration::name)
                .containsExactly("ALPHA", "BRAVO", "CHARLIE", "DELTA", "VENUE5", "VENUE6");
        for (VenueConfiguration venue : configuration.venues()) {
            long expectedCount = 100 * trace.getVenue(venue.name()).requestCount() / trace.countRequests();
            assertThat(configuration.sessions())
                    .filteredOn(session -> session.venue().equals(venue.name()))
                    .hasSizeBetween((int) expectedCount - 2, (int) expectedCount + 2);
            assertThat(venue.simulator().maxRequestsPerSecond()).isEqualTo(5000);
            if (venue.isFix()) {
                assertThat(venue.getFix().maxRequestsPerSecond()).isEqualTo(5000);
            }
        }
    }

    @Test
    void fewerSessionsThanVenuesAreRefused() {
        Workload workload = Workload.generate(TRAFFIC, new MarketOptions(3, 10, 2, 0));

        assertThatThrownBy(() -> buildCluster(workload, VenueProtocolName.FIX, Layout.SHARED, new SessionOptions(1, 0)))
                .hasMessageContaining("is less than the 2");
    }

    @Test
    void sessionsOfAVenueFormOnePool() {
        Workload workload = Workload.generate(TRAFFIC, new MarketOptions(3, 10, 1, 70));

        ClusterConfiguration configuration =
                buildCluster(workload, VenueProtocolName.FIX, Layout.SHARED, new SessionOptions(30, 0));

        assertThat(configuration.sessions())
                .hasSize(30)
                .extracting(configuration.buildRoutes()::getPoolId)
                .containsOnly(1);
    }

    @Test
    void hotAccountHasItsShareOfTheRequests() {
        TraceSummary trace = summarizeTrace(Workload.generate(TRAFFIC, new MarketOptions(60, 10, 1, 70)));

        double hotCount = trace.getVenue("ALPHA").orderCountsByAccount().get("HOT");

        assertThat(hotCount / trace.countRequests()).isBetween(0.69, 0.71);
    }

    @Test
    void onlyCapacitiesThatTheWorkloadExceedsAreRaised() {
        Workload small = Workload.generate(TRAFFIC, 60, 3000);
        Workload large = Workload.generate(TRAFFIC, 60, 140_000);

        assertThat(CapacityPlan.listOverrides(small, summarizeTrace(small))).isEmpty();
        assertThat(CapacityPlan.listOverrides(large, summarizeTrace(large)))
                .containsExactly("capacities.max_symbols=140000");
    }

    @Test
    void peaksFollowTheWorkingOrdersAndTheRate() {
        TraceSummary trace = summarizeTrace(Workload.generate(TrafficOptions.createSteady(50_000, 2, 1), 3, 10));

        assertThat(trace.peaks().getMaxWorkingOrderCount()).isBetween(5000L, 5500L);
        assertThat(trace.peaks().getMaxRate()).isBetween(49_000L, 51_000L);
    }

    @Test
    void heapGrowsOnlyBeyondTheDefaultAndWithoutTheUsersOwnSize() {
        assertThat(GatewayHeap.buildJvmOptions(1L << 30, List.of())).isEmpty();
        assertThat(GatewayHeap.buildJvmOptions(8L << 30, List.of())).containsExactly("-Xms10241m", "-Xmx10241m");
        assertThat(GatewayHeap.buildJvmOptions(8L << 30, List.of("-Xmx9g"))).isEmpty();
    }

    private static TraceSummary summarizeTrace(Workload workload) {
        return TraceSplitter.splitTrace(workload.trace(), id -> OutputStream.nullOutputStream());
    }

    private static ClusterConfiguration buildCluster(
            Workload workload, VenueProtocolName protocol, Layout layout, SessionOptions sessions) {
        AtomicInteger lastPort = new AtomicInteger();
        return new ClusterOptions(
                        layout,
                        0,
                        3,
                        0,
                        Durability.DISK,
                        List.of(),
                        List.of(),
                        new VenueProtocolOptions(protocol, List.of(), List.of(), 0, false),
                        StrategyProtocol.NATIVE,
                        sessions,
                        List.of(),
                        List.of())
                .createBuilder(workload, summarizeTrace(workload))
                .build(1, Path.of("/unused"), () -> Address.ofLoopback(lastPort.incrementAndGet()));
    }
}
