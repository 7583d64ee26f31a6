package com.rakestone.engine;

import static com.rakestone.engine.DayScenario.CORRECT_DAY;
import static com.rakestone.engine.DayScenario.MISTYPED_DAY;
import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Command;
import com.rakestone.protocol.reference.OpeningPosition;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * In a restore, venue 1 replays a mistyped date and then {@link #LAST_DAY}, which looks like that date's correction. Only
 * the slower venue 2 has orders of a third day.
 */
class PassedCorrectionTest {
    private static final int LAST_DAY = CORRECT_DAY + 1;

    private final DayScenario scenario = new DayScenario();

    @BeforeEach
    void replayFasterSession() {
        scenario.closeDay();
        scenario.startRestore();
        scenario.reportTrade(buy(1, 100, 20), MISTYPED_DAY);
        scenario.reportTrade(buy(1, 1, 20), LAST_DAY);
    }

    @Test
    void dayThatFollowsTheMistypedDateTakesItsFilledNotional() {
        replaySlowerSession(MISTYPED_DAY, CORRECT_DAY);
        confirmRestore();

        assertThat(scenario.getFilledNotional()).isEqualTo(20);
    }

    @Test
    void dayThatPrecedesTheMistypedDateLeavesItsFilledNotional() {
        replaySlowerSession(CORRECT_DAY, MISTYPED_DAY);
        confirmRestore();

        assertThat(scenario.getFilledNotional()).isEqualTo((100 + 10 + 1) * 20);
    }

    @Test
    void repeatedCorrectionOfThatDayContinuesBothWrongDates() {
        replaySlowerSession(MISTYPED_DAY, CORRECT_DAY);

        scenario.fixture.applyCommand(new Command.CorrectDay(LAST_DAY, true));

        assertThat(scenario.getFilledNotional()).isEqualTo((100 + 10 + 10 + 1) * 20);
    }

    /** The lost history has corrected the mistyped date to that day. */
    @Test
    @ExpectedToFail(value = "no session shows the order of the two dates", withExceptions = AssertionError.class)
    void dayOfASessionWithoutAnOrderOfTheMistypedDateTakesItsFilledNotional() {
        replaySlowerSession(CORRECT_DAY);
        confirmRestore();

        assertThat(scenario.getFilledNotional()).isEqualTo(20);
    }

    @Test
    void openingPositionReplacesTheMistypedDatesFills() {
        replaySlowerSession(MISTYPED_DAY, CORRECT_DAY);
        confirmRestore();

        scenario.fixture.applyCommand(
                new Command.LoadPositions(List.of(new OpeningPosition("MAIN", "XYZ", 100 + 10 + 10)), LAST_DAY));

        assertThat(scenario.fixture.getExposure().positions().get(0).position()).isEqualTo(100 + 10 + 10 + 1);
    }

    private void confirmRestore() {
        scenario.fixture.applyCommand(new Command.OpenConfirmedDay(LAST_DAY));
        scenario.confirmRestore();
    }

    private void replaySlowerSession(int... tradingDays) {
        for (int tradingDay : tradingDays) {
            scenario.reportTrade(buy(2, 10, 20).withVenue(2), tradingDay);
        }
    }
}
