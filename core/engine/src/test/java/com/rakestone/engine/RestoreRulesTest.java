package com.rakestone.engine;

import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.CommandResult;
import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.api.Topology;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.Versions;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.sbe.EventType;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The version 4 rules for the restore of a group whose accounts or strategies have changed since its backup. */
class RestoreRulesTest {
    private static final Topology TOPOLOGY = EngineFixture.createTopology(Capacities.DEFAULTS);

    private static final Command REMOVE_ROUTES = new Command.ApplyTopology(new Topology(
            TOPOLOGY.rulesVersion(),
            TOPOLOGY.capacities(),
            TOPOLOGY.sessions(),
            List.of(),
            List.of(),
            TOPOLOGY.sharing()));

    @ParameterizedTest
    @CsvSource({"3, false, REFUSED", "4, false, APPLIED", "4, true, REFUSED"})
    void unconfirmedRestoreAcceptsRemovalsOnAnOpenDayFromVersion4(
            int version, boolean isConfirmed, CommandResult.Status expectedStatus) {
        DayScenario scenario = new DayScenario(version);
        scenario.startRestore();
        if (isConfirmed) {
            scenario.confirmRestore();
        } else {
            scenario.finishReplay();
        }

        assertThat(scenario.fixture.sendCommand(REMOVE_ROUTES).status()).isEqualTo(expectedStatus);
    }

    @ParameterizedTest
    @CsvSource({"3, 0", "4, 1"})
    void fillIsPublishedFromVersion4IfTheBackupLacksItsStrategyAndAccount(int version, int expectedEventCount) {
        DayScenario scenario = new DayScenario(version);
        scenario.closeDay();
        scenario.startRestore();

        List<Event> events =
                scenario.reportTrade(buy(5, 10, 20).withStrategy(9).withNames("ADDED", "XYZ"), DayScenario.CORRECT_DAY);

        assertThat(events).hasSize(expectedEventCount).allMatch(event -> event.type == EventType.FILLED);
    }

    @ParameterizedTest
    @CsvSource({"3, REFUSED", "4, APPLIED"})
    void releasedAccountHasACopyFromVersion4(int version, CommandResult.Status expectedStatus) {
        DayScenario scenario = new DayScenario(version);
        EngineFixture fixture = scenario.fixture;
        fixture.getVenue(1).fillOrder(fixture.openOrder(buy(1, 10, 20)), 10, 20);
        scenario.closeDay();
        fixture.applyCommand(REMOVE_ROUTES);
        fixture.applyCommand(new Command.EndAccountExport("MAIN"));

        CommandResult result = fixture.sendCommand(new Command.QueryAccountCopy("MAIN"));

        assertThat(result.status()).isEqualTo(expectedStatus);
        if (version >= Versions.V4) {
            assertThat(((ResultData.AccountCopy) result.data()).positions())
                    .containsExactly(new OpeningPosition("MAIN", "XYZ", 10));
        }
    }

    @ParameterizedTest
    @CsvSource({"3, 0", "4, 1"})
    void moveCountIsRecordedFromVersion4(int version, int expectedRowCount) {
        EngineFixture fixture = new EngineFixture(TOPOLOGY, version);
        Command.RecordMoveCount command = new Command.RecordMoveCount("MAIN", 2);

        fixture.sendCommand(command);

        ResultData.GroupState state = (ResultData.GroupState)
                fixture.applyCommand(new Command.QueryGroupState()).data();
        assertThat(state.moveCounts()).hasSize(expectedRowCount).allMatch(command::equals);
    }
}
