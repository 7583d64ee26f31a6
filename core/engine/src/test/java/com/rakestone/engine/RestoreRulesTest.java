package com.rakestone.engine;

import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.CommandResult;
import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.api.Topology;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.sbe.EventType;
import java.util.List;
import org.junit.jupiter.api.Test;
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
    @CsvSource({"false, APPLIED", "true, REFUSED"})
    void unconfirmedRestoreAcceptsRemovalsOnAnOpenDay(boolean isConfirmed, CommandResult.Status expectedStatus) {
        DayScenario scenario = new DayScenario();
        scenario.startRestore();
        if (isConfirmed) {
            scenario.confirmRestore();
        } else {
            scenario.finishReplay();
        }

        assertThat(scenario.fixture.sendCommand(REMOVE_ROUTES).status()).isEqualTo(expectedStatus);
    }

    @Test
    void fillIsPublishedIfTheBackupLacksItsStrategyAndAccount() {
        DayScenario scenario = new DayScenario();
        scenario.closeDay();
        scenario.startRestore();
        scenario.openLostDay(DayScenario.CORRECT_DAY, false);

        List<Event> events =
                scenario.reportTrade(buy(5, 10, 20).withStrategy(9).withNames("ADDED", "XYZ"), DayScenario.CORRECT_DAY);

        assertThat(events).hasSize(1).allMatch(event -> event.type == EventType.FILLED);
    }

    @Test
    void releasedAccountHasACopy() {
        DayScenario scenario = new DayScenario();
        EngineFixture fixture = scenario.fixture;
        fixture.getVenue(1).fillOrder(fixture.openOrder(buy(1, 10, 20)), 10, 20);
        scenario.closeDay();
        fixture.applyCommand(REMOVE_ROUTES);
        fixture.applyCommand(new Command.EndAccountExport("MAIN"));

        CommandResult result = fixture.sendCommand(new Command.QueryAccountCopy("MAIN"));

        assertThat(result.status()).isEqualTo(CommandResult.Status.APPLIED);
        assertThat(((ResultData.AccountCopy) result.data()).positions())
                .containsExactly(new OpeningPosition("MAIN", "XYZ", 10));
    }

    @Test
    void moveCountIsRecorded() {
        EngineFixture fixture = new EngineFixture(TOPOLOGY);
        Command.RecordMoveCount command = new Command.RecordMoveCount("MAIN", 2);

        fixture.sendCommand(command);

        ResultData.GroupState state = (ResultData.GroupState)
                fixture.applyCommand(new Command.QueryGroupState()).data();
        assertThat(state.moveCounts()).hasSize(1).allMatch(command::equals);
    }
}
