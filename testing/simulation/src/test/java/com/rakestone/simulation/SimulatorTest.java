package com.rakestone.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.config.Layout;
import com.rakestone.config.VenueProtocolName;
import com.rakestone.simulation.fault.FaultInjector;
import com.rakestone.simulation.operator.Operation;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SimulatorTest {
    private static final int THREAD_COUNT = 2;

    @Test
    void fixedSeedsPassAndInjectEveryFault() {
        SimulationSummary summary = new Simulator(Layout.SHARED, THREAD_COUNT, 1).runSeeds(1, 80);

        assertThat(summary.getFailuresBySeed()).isEmpty();
        assertThat(summary.getPaths().keySet())
                .containsAll(FaultInjector.FAULTS.stream()
                        .map(fault -> "fault." + fault.name())
                        .toList())
                .containsAll(Stream.of(Operation.values())
                        .map(operation -> "admin." + operation)
                        .toList())
                .contains(
                        "durability.MEMORY",
                        "admin.DAY_ROLL",
                        "procedure.BUST",
                        "procedure.RESTORE",
                        "procedure.DATE_CORRECTION",
                        "procedure.ACCOUNT_MOVE",
                        "venue.FENCED",
                        "replication.STREAM_DIVERGED",
                        "replication.SNAPSHOT_CHUNK");
    }

    @Test
    @Tag("slow")
    void fixedSeedsPassInThePerAccountLayout() {
        assertThat(new Simulator(Layout.PER_ACCOUNT, THREAD_COUNT, 1)
                        .runSeeds(1, 10)
                        .getFailuresBySeed())
                .isEmpty();
    }

    @Test
    @Tag("slow")
    void fixedSeedsPassInThePerVenueLayout() {
        SimulationSummary summary = new Simulator(Layout.PER_VENUE, THREAD_COUNT, 1).runSeeds(1, 15);

        assertThat(summary.getFailuresBySeed()).isEmpty();
        assertThat(summary.getPaths().keySet())
                .contains(
                        "fault.PARTITION_FROM_GROUPS",
                        "fault.DURING_ALLOCATION_TRANSFER",
                        "event.DENIED.POSITION_LIMIT",
                        "event.DENIED.ALLOCATION_UNAVAILABLE");
    }

    /** A change to the code can change a seed's run, so each also has a test of its own: {@code OverdraftTest} and {@code LogonOrderTest}. */
    @ParameterizedTest
    @ValueSource(longs = {7_002_401_831L, 9_010_005_923L})
    void regressionSeedPassesInThePerVenueLayout(long seed) {
        assertThat(new Simulator(Layout.PER_VENUE, 1, 1).runSeeds(seed, 1).getFailuresBySeed())
                .isEmpty();
    }

    @Test
    void fixedSeedsPassWithFixVenues() {
        SimulationSummary summary =
                new Simulator(Layout.SHARED, VenueProtocolName.FIX, THREAD_COUNT, 1).runSeeds(1, 12);

        assertThat(summary.getFailuresBySeed()).isEmpty();
        assertThat(summary.getPaths().keySet())
                .contains("fix_from_venue.8.RESENT", "fix_to_venue.4.RESENT", "schedule.SCHEDULED_RESET");
        assertThat(SeedRun.runSeed(1, Layout.SHARED, VenueProtocolName.FIX))
                .isEqualTo(SeedRun.runSeed(1, Layout.SHARED, VenueProtocolName.FIX));
    }

    @Test
    void fixedSeedsPassWithOuchVenues() {
        SimulationSummary summary =
                new Simulator(Layout.SHARED, VenueProtocolName.OUCH, THREAD_COUNT, 1).runSeeds(1, 6);

        assertThat(summary.getFailuresBySeed()).isEmpty();
        assertThat(summary.getPaths().keySet())
                .containsAll(Stream.of("ACEJQSU".split(""))
                        .map(type -> "ouch_from_venue." + type)
                        .toList());
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void seedDeterminesEveryByteOfItsRun(long seed) {
        SeedResult result = SeedRun.runSeed(seed, Layout.SHARED);

        assertThat(SeedRun.runSeed(seed, Layout.SHARED)).isEqualTo(result);
        assertThat(SeedRun.runSeed(-seed, Layout.SHARED).hash()).isNotEqualTo(result.hash());
    }
}
