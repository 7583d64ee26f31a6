package com.rakestone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.Topology;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** MAIN is routed to venue 1 only. */
class HaltCoverageTest {
    private static final Topology BASE = EngineFixture.createTopology(Capacities.DEFAULTS);

    @ParameterizedTest
    @MethodSource("streamCoveringTargets")
    void everyOrderIsHaltedOnlyAfterTheLastHalt(List<HaltTarget> targets) {
        EngineFixture fixture = new EngineFixture(new Topology(
                BASE.rulesVersion(),
                BASE.capacities(),
                BASE.sessions(),
                BASE.routes().stream()
                        .filter(route -> !route.account().equals("MAIN") || route.sessionId() == 1)
                        .toList(),
                BASE.strategies(),
                BASE.sharing()));

        for (HaltTarget target : targets) {
            assertThat(fixture.engine.getSummary().isEveryOrderHalted()).isFalse();
            fixture.applyCommand(new Command.Halt(target));
        }

        assertThat(fixture.engine.getSummary().isEveryOrderHalted()).isTrue();
    }

    static Stream<List<HaltTarget>> streamCoveringTargets() {
        List<String> accounts =
                BASE.routes().stream().map(Topology.Route::account).distinct().toList();
        return Stream.of(
                List.of(HaltTarget.ofSymbol("ABC"), HaltTarget.ofSymbol("XYZ")),
                List.of(HaltTarget.ofStrategy(1), HaltTarget.ofStrategy(2)),
                accounts.stream().map(HaltTarget::ofAccount).toList(),
                accounts.stream()
                        .map(account -> account.equals("MAIN") ? HaltTarget.ofVenue(1) : HaltTarget.ofAccount(account))
                        .toList());
    }
}
