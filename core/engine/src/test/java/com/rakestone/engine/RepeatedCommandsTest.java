package com.rakestone.engine;

import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Command;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.sbe.EventType;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The operator repeats a lost command in an unconfirmed restore. */
class RepeatedCommandsTest {
    private static final int FIRST_LOST_DAY = 20270115;

    @Test
    void loadThatReplacesRecoveredExecutionsBlocksTheConfirmation() {
        DayScenario scenario = restoreTwoDays();

        loadPosition(scenario, 3);

        assertThat(scenario.fixture.sendCommand(new Command.ConfirmRestore()).detail())
                .contains("RECONCILIATION_NEEDED");
        scenario.fixture.applyCommand(new Command.ClearBreaks());
        scenario.fixture.applyCommand(new Command.ConfirmRestore());
    }

    @Test
    void loadThatAgreesWithTheRecoveredExecutionsDoesNotBlockIt() {
        DayScenario scenario = restoreTwoDays();

        loadPosition(scenario, 10);

        scenario.fixture.applyCommand(new Command.ConfirmRestore());
    }

    @Test
    void correctionContinuesTheWrongDateThatOnlyASlowerSessionShows() {
        DayScenario scenario = startRestore();
        scenario.reportTrade(buy(1, 100, 20), FIRST_LOST_DAY);
        scenario.reportTrade(buy(1, 1, 20), FIRST_LOST_DAY + 2);
        scenario.reportTrade(buy(1, 10, 20).withVenue(2), FIRST_LOST_DAY + 1);

        scenario.fixture.applyCommand(new Command.CorrectDay(FIRST_LOST_DAY + 2, true));

        assertThat(scenario.getFilledNotional()).isEqualTo(220);
    }

    /** The lost load of 10 preceded the bust. */
    @Test
    @ExpectedToFail(
            value = "a repeated load replaces the recovered executions of earlier days",
            withExceptions = AssertionError.class)
    void repeatedLoadKeepsABustThatFollowedTheLostOne() {
        DayScenario scenario = startRestore();
        scenario.reportTrade(buy(1, 10, 20), FIRST_LOST_DAY);
        scenario.reportTrade(buy(1, 5, 20), FIRST_LOST_DAY + 1);
        scenario.reportExecution(buy(1, 4, 20), FIRST_LOST_DAY, EventType.BUSTED);
        scenario.finishReplay();

        loadPosition(scenario, 10);

        assertThat(scenario.fixture.getExposure().positions().get(0).position()).isEqualTo(10 + 5 - 4);
    }

    private static DayScenario restoreTwoDays() {
        DayScenario scenario = startRestore();
        scenario.reportTrade(buy(1, 10, 20), FIRST_LOST_DAY);
        scenario.reportTrade(buy(1, 5, 20), FIRST_LOST_DAY + 1);
        scenario.finishReplay();
        return scenario;
    }

    private static DayScenario startRestore() {
        DayScenario scenario = new DayScenario();
        scenario.closeDay();
        scenario.startRestore();
        return scenario;
    }

    private static void loadPosition(DayScenario scenario, long position) {
        scenario.fixture.applyCommand(
                new Command.LoadPositions(List.of(new OpeningPosition("MAIN", "XYZ", position)), FIRST_LOST_DAY + 1));
    }
}
