package com.rakestone.engine;

import static com.rakestone.engine.EngineFixture.FIRST_DAY;
import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Command;
import com.rakestone.protocol.Versions;
import com.rakestone.protocol.sbe.EventType;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A late bust in a group that has never had a position load. */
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
