package com.rakestone.engine;

import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Capacities;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.OvertakenRequestEntryEncoder;
import com.rakestone.protocol.sbe.OvertakenShedRunEntryEncoder;
import com.rakestone.protocol.sbe.Reason;
import org.agrona.ExpandableArrayBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class OvertakenRequestTest {
    private EngineFixture fixture = new EngineFixture();

    @ParameterizedTest
    @CsvSource({"3, NONE", "4, ORDER_TOO_OLD"})
    void orderThatACancelAllHasOvertakenIsDeniedUnderTheNextLogon(int version, Reason expectedReason) {
        fixture = new EngineFixture(EngineFixture.createTopology(Capacities.DEFAULTS), version);
        recordOvertaking(5, 0);
        fixture.cancelAll(1, 11);
        fixture.applyEntry(fixture.prepareLogon(1).instanceId(9));

        assertThat(fixture.submitOrder(buy(5, 10, 20)).reason).isEqualTo(expectedReason);
    }

    @Test
    void overtakenReplacesAreDeniedAtAnyQuantityAndStayValidTargets() {
        fixture.openOrder(buy(10, 10, 20));
        recordOvertaking(5, 10);
        recordOvertaking(6, 5);

        assertThat(fixture.replaceOrder(buy(5, 9, 20), 10).reason).isEqualTo(Reason.ORDER_TOO_OLD);
        assertThat(fixture.cancelOrder(11, 6).type).isEqualTo(EventType.ACKED);
    }

    @Test
    void overtakenCancelAllCancelsNoLaterOrder() {
        recordOvertaking(5, 0);
        fixture.openOrder(buy(10, 10, 20));

        assertThat(fixture.cancelAll(1, 5).reason).isEqualTo(Reason.ORDER_TOO_OLD);
        assertThat(fixture.cancelOrder(11, 10).type).isEqualTo(EventType.ACKED);
    }

    @Test
    void unansweredReplaceIsNoTargetUnderTheNextLogon() {
        fixture.openOrder(buy(10, 10, 20));
        recordOvertaking(5, 10);
        fixture.applyEntry(fixture.prepareLogon(1).instanceId(9));

        assertThat(fixture.cancelOrder(11, 5).reason).isEqualTo(Reason.UNKNOWN_ORDER);
    }

    @Test
    void deniedReplaceStaysATargetUnderTheNextLogon() {
        fixture.openOrder(buy(10, 10, 20));
        recordOvertaking(5, 10);
        fixture.replaceOrder(buy(5, 9, 20), 10);
        fixture.applyEntry(fixture.prepareLogon(1).instanceId(9));

        assertThat(fixture.cancelOrder(11, 5).type).isEqualTo(EventType.ACKED);
    }

    @Test
    void replaceWithAUsedIdIsNoTarget() {
        fixture.openOrder(buy(10, 10, 20));
        recordOvertaking(5, 10);
        recordOvertaking(5, 0);

        assertThat(fixture.cancelOrder(11, 5).reason).isEqualTo(Reason.UNKNOWN_ORDER);
    }

    @ParameterizedTest
    @CsvSource({"3, NONE", "4, ORDER_TOO_OLD"})
    void overtakenShedRunDeniesItsIdsBeforeItsOwnEntry(int version, Reason expectedReason) {
        fixture = new EngineFixture(EngineFixture.createTopology(Capacities.DEFAULTS), version);
        recordOvertakenShedRun(5, 8);

        assertThat(fixture.submitOrder(buy(6, 10, 20)).reason).isEqualTo(expectedReason);
    }

    @Test
    void cancelThatAShedRunHasOvertakenIsApplied() {
        fixture.openOrder(buy(1, 10, 20));
        recordOvertaking(6, 0);
        recordOvertakenShedRun(5, 8);

        assertThat(fixture.cancelOrder(6, 1).type).isEqualTo(EventType.ACKED);
    }

    /** The lookup has yet to show that the replace's ID 5 belongs to an order that has ended. */
    @Test
    @ExpectedToFail(
            value = "an overtaken replace's ID names its target until the lookup ends",
            withExceptions = AssertionError.class)
    void cancelOfAnEndedOrderIgnoresAnOvertakenReplaceWithItsId() {
        fixture.getVenue(1).fillOrder(fixture.openOrder(buy(5, 10, 20)), 10, 20);
        fixture.openOrder(buy(10, 10, 20));
        recordOvertaking(5, 10);

        assertThat(fixture.cancelOrder(11, 5).reason).isEqualTo(Reason.UNKNOWN_ORDER);
    }

    @Test
    @ExpectedToFail(value = "an overtaken cancel-all gets ORDER_TOO_OLD", withExceptions = AssertionError.class)
    void overtakenCancelAllIsNotDenied() {
        fixture.openOrder(buy(10, 10, 20));
        recordOvertaking(5, 0);

        assertThat(fixture.cancelAll(1, 5).reason).isEqualTo(Reason.NONE);
    }

    @Test
    @ExpectedToFail(value = "an overtaken replace gets ORDER_TOO_OLD", withExceptions = AssertionError.class)
    void overtakenReplaceThatLowersTheQuantityIsNotDenied() {
        fixture.openOrder(buy(10, 10, 20));
        recordOvertaking(5, 10);

        assertThat(fixture.replaceOrder(buy(5, 9, 20), 10).reason).isEqualTo(Reason.NONE);
    }

    private void recordOvertakenShedRun(long firstId, long lastId) {
        fixture.applyEntry(new OvertakenShedRunEntryEncoder()
                .wrap(new ExpandableArrayBuffer(), 0)
                .clientOrderId(lastId)
                .strategyId(1)
                .logonNumber(fixture.getLogonNumber(1))
                .firstClientOrderId(firstId));
    }

    private void recordOvertaking(long clientOrderId, long targetId) {
        fixture.applyEntry(new OvertakenRequestEntryEncoder()
                .wrap(new ExpandableArrayBuffer(), 0)
                .clientOrderId(clientOrderId)
                .strategyId(1)
                .logonNumber(fixture.getLogonNumber(1))
                .origClientOrderId(targetId));
    }
}
