package com.rakestone.engine;

import static com.rakestone.engine.EventAssertions.assertAcked;
import static com.rakestone.engine.EventAssertions.assertDenied;
import static com.rakestone.engine.EventAssertions.assertEvents;
import static com.rakestone.engine.TestOrder.buy;
import static com.rakestone.engine.TestOrder.sell;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.Topology;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.SessionControlType;
import com.rakestone.protocol.sbe.SessionDownEntryEncoder;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Session 5 is a standby in the pool of session 1. Each test starts after its first logon, with order 1 sent on session 1. */
class StandbySessionTest {
    static final int STANDBY_ID = 5;

    private final EngineFixture fixture = new EngineFixture(createTopology());
    private final SequencedLink main = new SequencedLink(fixture);
    private final SequencedLink spare = new SequencedLink(fixture, STANDBY_ID);

    static Topology createTopology() {
        return SessionPoolTest.createTopology(List.of(new Topology.PoolMember(STANDBY_ID, 1, true, false)));
    }

    @BeforeEach
    void logOnBothSessions() {
        main.logOn();
        spare.logOn();
        spare.fireTimer(200);
        assertThat(spare.takeMessages()).containsExactly("3 LOGOUT");
        spare.applyControl(SessionControlType.DISCONNECT);
        fixture.submitOrder(buy(1, 10, 20));
    }

    @Test
    void spareConnectsOnlyForABlockedLogonOrItsPeriodicCheck() {
        fixture.failOver();
        main.fireTimer(50);
        assertThat(spare.queue.mayConnect()).isFalse();
        main.fireTimer(50);
        assertThat(spare.queue.mayConnect()).isTrue();

        main.logOn();
        spare.fireTimer(200);
        assertThat(spare.queue.isStandingBy()).isTrue();
        spare.fireTimer(60_000);
        assertThat(spare.queue.mayConnect()).isTrue();
    }

    @Test
    void openSpareTakesTheNewOrdersWhileItsMainSessionIsSilent() {
        EngineFixture current = new EngineFixture(createTopology());
        SequencedLink silentMain = new SequencedLink(current);
        SequencedLink openSpare = new SequencedLink(current, STANDBY_ID);
        silentMain.logOn();
        silentMain.applyControl(SessionControlType.DISCONNECT);
        openSpare.logOn();
        current.submitOrder(buy(9, 10, 20));
        assertThat(openSpare.takeMessages()).containsExactly("3 NEW_ORDER 9");
        silentMain.logOn();
        current.submitOrder(buy(1, 10, 20));
        silentMain.takeMessages();

        silentMain.applyControl(SessionControlType.SILENT_TIMER);
        current.submitOrder(buy(2, 10, 20));
        current.cancelOrder(3, 1);
        current.cancelOrder(4, 2);
        assertThat(openSpare.takeMessages()).containsExactly("4 NEW_ORDER 2", "5 CANCEL 4 of 2");
        assertThat(silentMain.takeMessages()).containsExactly("6 CANCEL 3 of 1");

        silentMain.fireTimer(200);
        current.submitOrder(buy(5, 10, 20));
        assertThat(silentMain.takeMessages()).containsExactly("7 NEW_ORDER 5");
    }

    @Test
    void spareThatHasAFillFetchesItsBustsWithinASecond() {
        openOrderOnSpare(buy(2, 10, 20));
        main.logOn();
        spare.receiveExecution(InboundType.FILLED, 2, 71, 0, 10);
        spare.fireTimer(200);
        spare.applyControl(SessionControlType.DISCONNECT);

        spare.fireTimer(1000);

        assertThat(spare.queue.mayConnect()).isTrue();
    }

    @Test
    @ExpectedToFail(
            value = "a spare polls less often if its logon is slow, because a frozen host would keep it",
            withExceptions = AssertionError.class)
    void spareOfADistantVenueFetchesItsBustsWithinASecond() {
        fixture.failOver();
        spare.connect();
        fixture.advanceTime(TimeUnit.MILLISECONDS.toNanos(50));
        spare.receive(InboundType.LOGON, 0);
        spare.confirmSlots();
        fixture.submitOrder(buy(2, 10, 20));
        main.logOn();
        spare.receiveExecution(InboundType.FILLED, 2, 71, 0, 10);
        spare.fireTimer(200);
        spare.applyControl(SessionControlType.DISCONNECT);

        spare.fireTimer(1000);

        assertThat(spare.queue.mayConnect()).isTrue();
    }

    @Test
    void orderGoesToTheSpareUntilADetachedSessionIsReleased() {
        main.applyControl(SessionControlType.DISCONNECT);
        fixture.applyCommand(new Command.CloseDay());
        IntStream.rangeClosed(2, 4).forEach(venueId -> fixture.getVenue(venueId).confirmRequests());
        fixture.applyCommand(new Command.DetachSessions(1));
        fixture.applyCommand(new Command.OpenDay(EngineFixture.FIRST_DAY + 1));
        fixture.logOnStrategies();
        spare.fireTimer(200);
        spare.logOn();
        spare.fireTimer(0);
        spare.fireTimer(0);
        fixture.submitOrder(buy(2, 10, 20));
        main.logOn();

        fixture.submitOrder(buy(3, 10, 20));

        assertThat(main.takeMessages()).isEmpty();
        assertThat(spare.takeMessages()).anyMatch(message -> message.endsWith("NEW_ORDER 3"));
    }

    @Test
    void onlyOrdersWithoutASlotMoveAndTheirRequestsFollow() {
        fixture.failOver();
        fixture.cancelOrder(2, 1);
        fixture.submitOrder(buy(3, 10, 20));
        fixture.replaceOrder(buy(4, 5, 20), 3);
        spare.connect();
        spare.receive(InboundType.LOGON, 0);
        spare.takeMessages();
        spare.confirmSlots();
        fixture.submitOrder(buy(5, 10, 20));
        assertThat(spare.takeMessages()).containsExactly("6 NEW_ORDER 3", "7 REPLACE 4 of 3", "8 NEW_ORDER 5");

        main.connect();
        main.receive(InboundType.LOGON, 0);
        main.takeMessages();
        main.confirmSlots();
        fixture.submitOrder(buy(6, 10, 20));
        fixture.cancelOrder(7, 5);
        assertThat(main.takeMessages()).containsExactly("6 CANCEL 2 of 1", "7 NEW_ORDER 6");
        assertThat(spare.takeMessages()).containsExactly("9 CANCEL 7 of 5");
    }

    @Test
    void spareStaysLoggedOnUntilItsLastOrderEnds() {
        openOrderOnSpare(buy(2, 10, 20));
        main.logOn();
        spare.fireTimer(200);
        assertThat(spare.queue.isStandingBy()).isFalse();

        spare.receiveExecution(InboundType.FILLED, 2, 71, 0, 10);
        spare.fireTimer(200);
        assertThat(spare.queue.isStandingBy()).isTrue();
    }

    @Test
    void venueIsDownForStrategiesOnlyWhileBothSessionsAre() {
        fixture.failOver();
        assertEvents(markDown(main), "SESSION_DOWN 0", "SESSION_DOWN 0");
        spare.connect();
        spare.receive(InboundType.LOGON, 0);
        assertEvents(spare.receive(InboundType.HEARTBEAT, 5), "SESSION_UP 0", "SESSION_UP 0");
        assertAcked(fixture.submitOrder(buy(2, 10, 20)));
        assertDenied(fixture.replaceOrder(buy(3, 20, 20), 1), Reason.SESSION_DOWN);

        assertEvents(spare.applyControl(SessionControlType.DISCONNECT), "SESSION_DOWN 0", "SESSION_DOWN 0");
        assertEvents(markDown(spare));
        assertDenied(fixture.submitOrder(buy(4, 10, 20)), Reason.SESSION_DOWN);
    }

    @Test
    void selfTradeCheckCoversBothSessions() {
        openOrderOnSpare(sell(2, 10, 25));
        fixture.setLimit(LimitType.PREVENT_SELF_TRADES, 1);
        fixture.finishPendingWork();
        assertDenied(fixture.submitOrder(buy(3, 10, 25)), Reason.SELF_TRADE);
        assertDenied(fixture.replaceOrder(sell(4, 10, 20), 2), Reason.SELF_TRADE);
    }

    @Test
    void sessionBecomesASpareWhileTheDayIsClosing() {
        EngineFixture closingGroup = new EngineFixture(createTopology());
        SequencedLink lateSpare = new SequencedLink(closingGroup, STANDBY_ID);
        closingGroup.applyCommand(new Command.CloseDay());

        lateSpare.logOn();
        lateSpare.fireTimer(200);

        assertThat(closingGroup.getActiveAlarms()).isEmpty();
        assertThat(lateSpare.queue.isStandingBy()).isTrue();
    }

    @Test
    void detachedSpareWithExposureStaysInTheTopology() {
        openOrderOnSpare(buy(2, 10, 20));
        fixture.applyCommand(new Command.CloseDay());
        IntStream.rangeClosed(2, 4).forEach(venueId -> fixture.getVenue(venueId).confirmRequests());
        fixture.applyCommand(new Command.DetachSessions(1));

        Command removal = new Command.ApplyTopology(EngineFixture.createTopology(Capacities.DEFAULTS));

        assertThat(fixture.sendCommand(removal).detail()).contains("session 5 (VENUE1) is detached");
    }

    private void openOrderOnSpare(TestOrder order) {
        fixture.failOver();
        spare.logOn();
        fixture.submitOrder(order);
        assertEvents(spare.receive(InboundType.ACCEPTED, order.id()), "ACCEPTED " + order.id());
    }

    private List<Event> markDown(SequencedLink link) {
        return fixture.applyEntry(
                new SessionDownEntryEncoder().wrap(fixture.body, 0).sessionId(link.sessionId));
    }
}
