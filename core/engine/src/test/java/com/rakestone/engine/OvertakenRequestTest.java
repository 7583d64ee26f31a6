package com.rakestone.engine;

import static com.rakestone.engine.EventAssertions.assertAcked;
import static com.rakestone.engine.EventAssertions.assertDenied;
import static com.rakestone.engine.EventAssertions.assertEvents;
import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Capacities;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.OvertakenRequestEntryEncoder;
import com.rakestone.protocol.sbe.OvertakenShedRunEntryEncoder;
import com.rakestone.protocol.sbe.Reason;
import org.agrona.ExpandableArrayBuffer;
import org.junit.jupiter.api.Test;

class OvertakenRequestTest {
    private EngineFixture fixture = new EngineFixture();

    @Test
    void orderThatACancelAllHasOvertakenIsDeniedUnderTheNextLogon() {
        fixture = new EngineFixture(EngineFixture.createTopology(Capacities.DEFAULTS));
        recordOvertaking(5, 0);
        fixture.cancelAll(1, 11);
        fixture.applyEntry(fixture.prepareLogon(1).instanceId(9));

        assertThat(fixture.submitOrder(buy(5, 10, 20)).reason).isEqualTo(Reason.ORDER_TOO_OLD);
    }

    @Test
    void overtakenReplacesAreAppliedInTheirOrder() {
        fixture.openOrder(buy(10, 10, 20));
        recordOvertaking(5, 10);
        recordOvertaking(6, 5);

        assertAcked(fixture.replaceOrder(buy(5, 9, 20), 10));
        assertAcked(fixture.replaceOrder(buy(6, 12, 20), 5));
        assertAcked(fixture.cancelOrder(11, 6));
    }

    @Test
    void overtakenReplacesDoNotUndoALaterOneUnderTheNextLogon() {
        fixture.openOrder(buy(10, 10, 20));
        recordOvertaking(5, 10);
        recordOvertaking(6, 5);
        assertAcked(fixture.replaceOrder(buy(11, 15, 20), 10));
        fixture.applyEntry(fixture.prepareLogon(1).instanceId(9));
        recordOvertaking(5, 10);
        recordOvertaking(7, 11);

        assertDenied(fixture.replaceOrder(buy(5, 9, 20), 10), Reason.REPLACE_SUPERSEDED);
        assertDenied(fixture.replaceOrder(buy(6, 8, 20), 5), Reason.REPLACE_SUPERSEDED);
        assertAcked(fixture.replaceOrder(buy(7, 7, 20), 11));
        assertAcked(fixture.cancelOrder(12, 6));
    }

    @Test
    void deniedReplaceAndOneOfAnotherOrderSupersedeNothing() {
        fixture.openOrder(buy(10, 10, 20));
        fixture.openOrder(buy(11, 10, 20));
        recordOvertaking(5, 10);
        assertDenied(fixture.replaceOrder(buy(12, 0, 20), 10), Reason.INVALID_ORDER);
        assertAcked(fixture.replaceOrder(buy(13, 15, 20), 11));

        assertAcked(fixture.replaceOrder(buy(5, 9, 20), 10));
    }

    @Test
    void orderBelowTheIdOfAnotherOvertakenRequestIsDenied() {
        recordOvertaking(20, 0);
        recordOvertaking(5, 0);

        assertDenied(fixture.submitOrder(buy(5, 10, 20)), Reason.ORDER_TOO_OLD);
    }

    @Test
    void overtakenCancelAllCancelsNoLaterOrderUnderTheNextLogon() {
        fixture.openOrder(buy(9, 10, 20));
        recordCancelAll(5);
        fixture.openOrder(buy(10, 10, 20));
        fixture.applyEntry(fixture.prepareLogon(1).instanceId(9));
        recordCancelAll(5);

        assertAcked(fixture.cancelAll(1, 5));
        assertEvents(fixture.getVenue(1).confirmRequests(), "CANCELED 9 CANCEL_ALL");
        fixture.openOrder(buy(11, 10, 20));
        fixture.cancelAll(1, 12);
        assertEvents(fixture.getVenue(1).confirmRequests(), "CANCELED 11 CANCEL_ALL", "CANCELED 10 CANCEL_ALL");
    }

    @Test
    void eachOvertakenCancelAllCoversTheOrdersBeforeIt() {
        fixture.openOrder(buy(9, 10, 20));
        recordCancelAll(5);
        fixture.openOrder(buy(10, 10, 20));
        recordCancelAll(6);

        fixture.cancelAll(1, 5);
        assertEvents(fixture.getVenue(1).confirmRequests(), "CANCELED 9 CANCEL_ALL");
        fixture.openOrder(buy(11, 10, 20));
        fixture.cancelAll(1, 6);
        assertEvents(fixture.getVenue(1).confirmRequests(), "CANCELED 10 CANCEL_ALL");
    }

    @Test
    void laterCancelAllCoversTheOrdersThatOvertookAnEarlierOne() {
        recordCancelAll(5);
        fixture.openOrder(buy(10, 10, 20));
        fixture.cancelAll(1, 11);
        assertEvents(fixture.getVenue(1).confirmRequests(), "CANCELED 10 CANCEL_ALL");
        fixture.openOrder(buy(12, 10, 20));

        assertAcked(fixture.cancelAll(1, 5));
        assertEvents(fixture.getVenue(1).confirmRequests());
    }

    @Test
    void overtakenCancelAllCoversAnOrderThatAwaitsItsAllocation() {
        GroupsFixture groups = createGroups();
        groups.sendOrder(2, buy(9, 300, 20));
        recordCancelAll(5);
        groups.sendOrder(2, buy(10, 1, 20));
        groups.exchangeMessages();

        fixture.cancelAll(1, 5);

        assertEvents(fixture.getVenue(1).confirmRequests(), "ACCEPTED 9", "ACCEPTED 10", "CANCELED 9 CANCEL_ALL");
    }

    @Test
    void earlierReplaceThatAwaitsItsAllocationSupersedesNothing() {
        GroupsFixture groups = createGroups();
        fixture.submitOrder(buy(9, 10, 20));
        fixture.applyEntry(fixture.prepareReplace(buy(10, 300, 20), 9));
        recordOvertaking(5, 9);
        groups.exchangeMessages();

        assertAcked(fixture.replaceOrder(buy(5, 9, 20), 9));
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
        assertDenied(fixture.replaceOrder(buy(5, 0, 20), 10), Reason.INVALID_ORDER);
        fixture.applyEntry(fixture.prepareLogon(1).instanceId(9));

        assertThat(fixture.cancelOrder(11, 5).type).isEqualTo(EventType.ACKED);
    }

    @Test
    void overtakenShedRunDeniesItsIdsBeforeItsOwnEntry() {
        fixture = new EngineFixture(EngineFixture.createTopology(Capacities.DEFAULTS));
        recordOvertakenShedRun(5, 8);

        assertThat(fixture.submitOrder(buy(6, 10, 20)).reason).isEqualTo(Reason.ORDER_TOO_OLD);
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
    void cancelOfAnEndedOrderIgnoresAnOvertakenReplaceWithItsId() {
        fixture.getVenue(1).fillOrder(fixture.openOrder(buy(5, 10, 20)), 10, 20);
        fixture.openOrder(buy(10, 10, 20));
        recordOvertaking(5, 10);

        assertThat(fixture.cancelOrder(11, 5).reason).isEqualTo(Reason.UNKNOWN_ORDER);
    }

    @Test
    void overtakenCancelAllIsNotDenied() {
        fixture.openOrder(buy(10, 10, 20));
        recordCancelAll(5);

        assertThat(fixture.cancelAll(1, 5).reason).isEqualTo(Reason.NONE);
    }

    @Test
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

    /** Selects a member group in which an order for 300 waits until messages are exchanged. */
    private GroupsFixture createGroups() {
        GroupsFixture groups = new GroupsFixture();
        groups.setLimit(LimitType.MAX_LONG_POSITION, 400);
        fixture = groups.getGroup(2);
        return groups;
    }

    private void recordOvertaking(long clientOrderId, long targetId) {
        fixture.applyEntry(prepareRecord(clientOrderId).origClientOrderId(targetId));
    }

    private void recordCancelAll(long clientOrderId) {
        fixture.applyEntry(prepareRecord(clientOrderId).isCancelAll((short) 1));
    }

    private OvertakenRequestEntryEncoder prepareRecord(long clientOrderId) {
        return new OvertakenRequestEntryEncoder()
                .wrap(new ExpandableArrayBuffer(), 0)
                .clientOrderId(clientOrderId)
                .strategyId(1)
                .logonNumber(fixture.getLogonNumber(1));
    }
}
