package com.rakestone.engine;

import static com.rakestone.engine.EngineFixture.FIRST_DAY;
import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.ReferenceSnapshot.Permission;
import com.rakestone.engine.api.Topology;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.LogonEntryEncoder;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Strategy 1 has a fill in account MAIN. After the day's close, it is removed or loses that account. */
class FormerStrategyRulesTest {
    private static final Topology TOPOLOGY = EngineFixture.createTopology(Capacities.DEFAULTS);
    private static final Topology.Strategy REMAINING_STRATEGY =
            TOPOLOGY.strategies().get(1);
    private static final TestOrder ORDER = buy(1, 10, 20);
    private static final long CONNECTION_TOKEN = 77;

    @ParameterizedTest
    @CsvSource({"true, true", "false, false"})
    void observerLogsOnAsARemovedStrategy(boolean isObserver, boolean expectsAcceptance) {
        EngineFixture fixture = fillOrderAndApplyStrategies(REMAINING_STRATEGY).fixture;
        LogonEntryEncoder logon = fixture.prepareLogon(1).connectionToken(CONNECTION_TOKEN);
        logon.flags().observer(isObserver);

        fixture.applyEntry(logon);

        assertThat(fixture.output.logons.stream().anyMatch(accepted -> accepted.connectionToken() == CONNECTION_TOKEN))
                .isEqualTo(expectsAcceptance);
    }

    @Test
    void previousDayBustOfARemovedStrategyHasAnEvent() {
        DayScenario scenario = fillOrderAndApplyStrategies(REMAINING_STRATEGY);
        scenario.fixture.applyCommand(new Command.OpenDay(FIRST_DAY + 1));

        List<Event> events = scenario.reportExecution(ORDER, FIRST_DAY, EventType.BUSTED);

        assertThat(events).filteredOn(event -> event.type == EventType.BUSTED).hasSize(1);
    }

    @Test
    void previousDayBustListsTheFormerPermission() {
        DayScenario scenario =
                fillOrderAndApplyStrategies(new Topology.Strategy(1, List.of("OTHER")), REMAINING_STRATEGY);
        scenario.fixture.applyCommand(new Command.OpenDay(FIRST_DAY + 1));
        Permission formerPermission = new Permission(1, "MAIN");
        assertThat(scenario.fixture.output.referenceData.permissions()).doesNotContain(formerPermission);

        scenario.reportExecution(ORDER, FIRST_DAY, EventType.BUSTED);

        assertThat(scenario.fixture.output.referenceData.permissions().contains(formerPermission))
                .isTrue();
    }

    private static DayScenario fillOrderAndApplyStrategies(Topology.Strategy... strategies) {
        DayScenario scenario = new DayScenario();
        scenario.fixture.getVenue(1).fillOrder(scenario.fixture.openOrder(ORDER), 10, 20);
        scenario.closeDay();
        scenario.fixture.applyCommand(new Command.ApplyTopology(new Topology(
                TOPOLOGY.rulesVersion(),
                TOPOLOGY.capacities(),
                TOPOLOGY.sessions(),
                TOPOLOGY.routes(),
                List.of(strategies),
                TOPOLOGY.sharing())));
        return scenario;
    }
}
