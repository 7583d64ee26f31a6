package com.rakestone.engine;

import static com.rakestone.engine.EngineFixture.FIRST_DAY;
import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Command;
import com.rakestone.protocol.Versions;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.sbe.EventType;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which busts the activation of version 4 puts in doubt, since earlier versions record no position load. */
class AssumedLoadTest {
    @Test
    void groupThatStartedWithVersion4ReservesNoBust() {
        DayScenario scenario = startWithFill(Versions.V4);
        scenario.rollDay(FIRST_DAY + 1);

        assertThat(bustAndGetReservedQuantity(scenario)).isZero();
    }

    @Test
    void bustOfTheDayOfTheActivationIsNotReserved() {
        DayScenario scenario = startWithFill(Versions.V3);
        scenario.fixture.applyCommand(new Command.ActivateVersion(Versions.V4));
        scenario.rollDay(FIRST_DAY + 1);

        assertThat(bustAndGetReservedQuantity(scenario)).isZero();
    }

    @Test
    void bustOfADayThatWasReopenedBeforeTheActivationIsReserved() {
        DayScenario scenario = startWithFill(Versions.V3);
        scenario.closeDay();
        scenario.fixture.applyCommand(
                new Command.LoadClosingPositions(List.of(new OpeningPosition("MAIN", "XYZ", 6)), FIRST_DAY));
        scenario.fixture.applyCommand(new Command.ReopenDay(FIRST_DAY));
        scenario.fixture.applyCommand(new Command.ActivateVersion(Versions.V4));

        assertThat(bustAndGetReservedQuantity(scenario)).isEqualTo(4);
    }

    @Test
    void reopenOfAnOpenDayReservesNoBust() {
        DayScenario scenario = startWithFill(Versions.V3);
        scenario.fixture.applyCommand(new Command.ReopenDay(FIRST_DAY));
        scenario.fixture.applyCommand(new Command.ActivateVersion(Versions.V4));

        assertThat(bustAndGetReservedQuantity(scenario)).isZero();
    }

    @Test
    @ExpectedToFail(value = "version 3 does not record 'positions set'", withExceptions = AssertionError.class)
    void bustThatASetPositionOfVersion3IncludesIsReserved() {
        DayScenario scenario = startWithFill(Versions.V3);
        scenario.fixture.applyCommand(
                new Command.LoadPositions(List.of(new OpeningPosition("MAIN", "XYZ", -4)), FIRST_DAY));
        scenario.fixture.applyCommand(new Command.ActivateVersion(Versions.V4));

        assertThat(bustAndGetReservedQuantity(scenario))
                .as("the reserved quantity")
                .isEqualTo(4);
    }

    @Test
    @ExpectedToFail(value = "version 3 does not record whether a load has run", withExceptions = AssertionError.class)
    void bustOfADayBeforeTheActivationIsNotReserved() {
        DayScenario scenario = startWithFill(Versions.V3);
        scenario.rollDay(FIRST_DAY + 1);
        scenario.fixture.applyCommand(new Command.ActivateVersion(Versions.V4));

        assertThat(bustAndGetReservedQuantity(scenario))
                .as("the reserved quantity")
                .isZero();
    }

    private static DayScenario startWithFill(int version) {
        DayScenario scenario = new DayScenario(version);
        scenario.fixture.getVenue(1).fillOrder(scenario.fixture.openOrder(buy(1, 10, 20)), 10, 20);
        return scenario;
    }

    private static long bustAndGetReservedQuantity(DayScenario scenario) {
        scenario.reportExecution(buy(1, 4, 20), FIRST_DAY, EventType.BUSTED);
        return scenario.fixture.getExposure().positions().get(0).workingBuyQuantity();
    }
}
