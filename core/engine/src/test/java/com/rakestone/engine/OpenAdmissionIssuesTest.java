package com.rakestone.engine;

import static com.rakestone.engine.EngineFixture.SECOND_NS;
import static com.rakestone.engine.TestOrder.buy;
import static com.rakestone.engine.TestOrder.sell;
import static com.rakestone.protocol.reference.LimitType.MAX_GROSS_NOTIONAL;
import static com.rakestone.protocol.reference.LimitType.MAX_LONG_POSITION;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Orders that are admitted, denied or withheld against a promise. See journal/inherent-limits.md. */
class OpenAdmissionIssuesTest {
    private static final long GROSS_LIMIT = 1000;

    private final DayScenario scenario = new DayScenario();
    private final EngineFixture fixture = scenario.fixture;

    @Test
    @ExpectedToFail(value = "a sell reserves only the band's top", withExceptions = AssertionError.class)
    void sellThatFillsAboveTheBandStaysWithinTheGrossLimit() {
        fixture.setLimit(MAX_GROSS_NOTIONAL, GROSS_LIMIT);

        fixture.getVenue(1).fillOrder(fixture.openOrder(sell(1, 30, 20)), 30, 40);

        assertThat(scenario.getFilledNotional()).as("filledNotional").isLessThanOrEqualTo(GROSS_LIMIT);
    }

    @Test
    @ExpectedToFail(value = "the default send deadline cancels an acked order", withExceptions = AssertionError.class)
    void ackedOrderIsSentAfterAnOutageOfFourSeconds() {
        fixture.submitOrder(buy(1, 10, 20));
        fixture.getVenue(1).markDown();
        fixture.advanceTime(4 * SECOND_NS);

        assertThat(fixture.getVenue(1).reconcileSession(0))
                .extracting(event -> event.reason)
                .as("the events' reasons at the next logon")
                .doesNotContain(Reason.SEND_DEADLINE);
    }

    @Test
    @ExpectedToFail(
            value = "a slow transfer denies an order that fits, without a failover",
            withExceptions = AssertionError.class)
    void orderWithinTheSharedLimitIsAckedAfterASlowTransfer() {
        GroupsFixture groups = new GroupsFixture();
        groups.setLimit(MAX_LONG_POSITION, 400);
        groups.sendOrder(2, buy(1, 300, 20));

        groups.advanceTime(GroupsFixture.MAX_WAIT_NS);

        assertThat(groups.getOutcome(2, 1).type).as("the outcome").isEqualTo(EventType.ACKED);
    }

    @Test
    @ExpectedToFail(
            value = "without --correct-date, a correction of a date that was not past resets the filled notional",
            withExceptions = AssertionError.class)
    void correctionOfAFutureDateWithoutTheOptionKeepsTheFilledNotional() {
        fixture.setLimit(MAX_GROSS_NOTIONAL, GROSS_LIMIT);
        scenario.rollDay(DayScenario.CORRECT_DAY + 1);
        fixture.getVenue(1).fillOrder(fixture.openOrder(buy(1, 45, 20)), 45, 20);

        scenario.rollDay(DayScenario.CORRECT_DAY + 2);

        assertThat(fixture.submitOrder(buy(2, 45, 20)).reason)
                .as("the reason for a buy of 900 after fills of 900")
                .isEqualTo(Reason.NOTIONAL_LIMIT);
    }
}
