package com.rakestone.engine;

import static com.rakestone.engine.EngineFixture.SECOND_NS;
import static com.rakestone.engine.EventAssertions.assertAcked;
import static com.rakestone.engine.EventAssertions.assertDenied;
import static com.rakestone.engine.EventAssertions.assertEvents;
import static com.rakestone.engine.TestOrder.buy;
import static com.rakestone.engine.TestOrder.sell;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.TimeInForce;
import com.rakestone.protocol.sbe.VenueCancelOrderDecoder;
import com.rakestone.protocol.sbe.VenueNewOrderDecoder;
import com.rakestone.protocol.sbe.VenueReplaceOrderDecoder;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VenueSessionTest {
    private final EngineFixture fixture = new EngineFixture();
    private final FakeVenue venue = fixture.getVenue(1);

    /** Three logons in one epoch; the first two entries commit late. They do not end an order that was sent since. */
    @Test
    void staleReconciliationIsIgnored() {
        fixture.submitOrder(buy(1, 10, 20));
        fixture.applyEntry(venue.prepareReconciled(0).logonNumber(3));
        fixture.cancelOrder(2, 1);
        fixture.applyEntry(venue.prepareReconciled(0).logonNumber(1));
        fixture.applyEntry(venue.prepareReconciled(0).logonNumber(2));
        assertThat(fixture.output.reconciledLogonNumbers).containsExactly(3L);
        assertThat(venue.listRequests()).hasSize(2);
    }

    /** An order fills completely during a takeover, and the status answer overtakes the fill, which is then replayed. */
    @Test
    void fillDuringTakeoverIsBookedOnce() {
        TestOrder order = buy(1, 10, 20);
        fixture.submitOrder(order);
        fixture.cancelOrder(2, 1);
        fixture.failOver();
        assertThat(venue.reconcileSession(1)).isEmpty();
        assertThat(venue.queue.findNextRequestNumber(1)).isEqualTo(2);
        assertEvents(venue.fillOrder(order, 10, 19), "FILLED 1");
        venue.lastSequence--;
        assertThat(venue.fillOrder(order, 10, 19)).isEmpty();
        assertEvents(venue.answerRequest(true), "ACCEPTED 1");
        assertEvents(venue.answerRequest(false), "CANCEL_REJECTED 2 VENUE_REJECTED");
        assertThat(fixture.getExposure().filledNotional()).isEqualTo(190);
        assertThat(fixture.getExposure().workingNotional()).isZero();
        assertThat(fixture.getActiveAlarms()).isEmpty();
    }

    /** A venue accepts an order and goes silent for minutes. The exposure stays reserved and other venues trade on. */
    @Test
    void silenceReleasesNoExposure() {
        fixture.openOrder(buy(1, 10, 20));
        assertEvents(venue.markDown(), "SESSION_DOWN 0", "SESSION_DOWN 0");
        assertAcked(fixture.cancelOrder(2, 1));
        fixture.advanceTime(600 * SECOND_NS);
        assertThat(fixture.getExposure().workingNotional()).isEqualTo(200);
        assertDenied(fixture.submitOrder(buy(3, 10, 20)), Reason.SESSION_DOWN);
        assertAcked(fixture.submitOrder(buy(4, 10, 20).withVenue(2)));
    }

    /** Acked, unsent orders are canceled, killed or expire during an outage. They end without reaching the venue. */
    @Test
    void unsentOrdersEndAtReconciliation() {
        fixture.submitOrder(buy(1, 10, 20).withNames("MAIN", "ABC"));
        fixture.submitOrder(buy(2, 10, 20));
        fixture.replaceOrder(buy(3, 20, 20), 2);
        fixture.submitOrder(buy(4, 10, 20).withNames("MAIN", "ABC"));
        fixture.submitOrder(buy(5, 10, 20), fixture.wallClockNs + SECOND_NS);
        fixture.submitOrder(buy(6, 10, 20), fixture.wallClockNs + 9 * SECOND_NS);
        venue.markDown();
        fixture.cancelOrder(7, 3);
        fixture.applyCommand(new Command.Kill(HaltTarget.ofSymbol("ABC")));
        fixture.advanceTime(2 * SECOND_NS);
        assertEvents(
                venue.reconcileSession(1),
                "CANCELED 2 CANCEL_REQUESTED",
                "CANCELED 4 KILL_SWITCH",
                "CANCELED 5 SEND_DEADLINE",
                "SESSION_UP 0",
                "SESSION_UP 0");
        assertThat(fixture.getExposure().workingNotional()).isEqualTo(400);
        assertEvents(venue.confirmRequests(), "ACCEPTED 1", "ACCEPTED 6", "CANCELED 1 KILL_SWITCH");
        assertThat(fixture.getActiveAlarms()).isEmpty();
    }

    /** The venue cancels everything on disconnect. The strategies get the cancels and nothing is entered again. */
    @Test
    void cancelOnDisconnectIsBookedAndNotReentered() {
        TestOrder first = fixture.openOrder(buy(1, 10, 20));
        TestOrder second = fixture.openOrder(sell(8, 10, 20).withStrategy(2));
        fixture.failOver();
        assertEvents(venue.cancelUnsolicited(first, Reason.VENUE_DISCONNECT), "CANCELED 1 VENUE_DISCONNECT");
        assertEvents(venue.cancelUnsolicited(second, Reason.VENUE_DISCONNECT), "CANCELED 8 VENUE_DISCONNECT");
        venue.reconcileSession(2);
        assertThat(venue.listRequests()).isEmpty();
        assertThat(fixture.getExposure().workingNotional()).isZero();
    }

    @Test
    void requestsAreEncodedAsVenueFrames() {
        fixture.applyRequest(fixture.prepareOrder(sell(5, 10, 20)).timeInForce(TimeInForce.IOC));
        fixture.replaceOrder(sell(6, 11, 21), 5);
        fixture.cancelOrder(7, 6);
        assertThat(new VenueNewOrderDecoder()
                        .wrap(venue.encodeRequest(1), Frame.HEADER_LENGTH, 0, 0)
                        .toString())
                .endsWith("requestNumber=1|clientOrderId=5|quantity=10|price=20|account=MAIN|symbol=XYZ"
                        + "|tradingDay=20270108|strategyId=1|side=SELL|timeInForce=IOC");
        assertThat(new VenueReplaceOrderDecoder()
                        .wrap(venue.encodeRequest(2), Frame.HEADER_LENGTH, 0, 0)
                        .toString())
                .endsWith(
                        "requestNumber=2|clientOrderId=6|orderId=5|quantity=11|price=21|tradingDay=20270108|strategyId=1");
        assertThat(new VenueCancelOrderDecoder()
                        .wrap(venue.encodeRequest(3), Frame.HEADER_LENGTH, 0, 0)
                        .toString())
                .endsWith("requestNumber=3|clientOrderId=7|orderId=5|tradingDay=20270108|strategyId=1");
    }

    @Test
    void reportGapDeniesOrdersUntilTheSessionIsResynchronized() {
        TestOrder order = fixture.openOrder(buy(1, 10, 20));
        assertEvents(
                fixture.applyEntry(venue.prepareFill(order, 1, 20).sequence(3)), "SESSION_DOWN 0", "SESSION_DOWN 0");
        assertDenied(fixture.submitOrder(buy(2, 10, 20)), Reason.VENUE_BREAK);
        assertThat(fixture.output.alarms.get(0).detail()).contains("session 1 (VENUE1): REPORT_GAP at number 2");
        venue.lastSequence = venue.queue.getLastReportSequence();
        assertEvents(venue.fillOrder(order, 1, 20), "FILLED 1");
        assertAcked(fixture.cancelOrder(3, 1));
        fixture.applyCommand(new Command.ResyncSessions(1));
        venue.resetSession(1);
        assertAcked(fixture.submitOrder(buy(4, 10, 20)));
    }

    @Test
    void answerForAnotherOrderIsBreakAndReleasesNothing() {
        fixture.submitOrder(buy(1, 10, 20));
        assertEvents(
                venue.sendReport(new FakeVenue.Request(1, 0, 1, 99), EventType.REJECTED, Reason.NONE),
                "SESSION_DOWN 0",
                "SESSION_DOWN 0");
        assertThat(fixture.getActiveAlarms()).containsExactly(Alarm.Kind.VENUE_BREAK);
        assertThat(fixture.getExposure().workingNotional()).isEqualTo(200);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 50})
    void venueRequestNumberOutsideJournalIsBreak(long venueRequestNumber) {
        fixture.openOrder(buy(1, 10, 20));
        venue.reconcileSession(venueRequestNumber);
        assertThat(fixture.getActiveAlarms()).containsExactly(Alarm.Kind.VENUE_BREAK);
        fixture.cancelOrder(2, 1);
        assertThat(venue.queue.getClientOrderId(venue.queue.findNextRequestNumber(venueRequestNumber)))
                .isEqualTo(2);
    }

    @Test
    void orderThatWouldWaitTooLongForThrottleIsDenied() {
        fixture.applyEntry(venue.prepareReconciled(0).maxRequestsPerSecond(4));
        LongStream.rangeClosed(1, 3).forEach(id -> assertAcked(fixture.submitOrder(buy(id, 1, 20))));
        assertDenied(fixture.submitOrder(buy(4, 1, 20)), Reason.VENUE_THROTTLE, 3, 3, 1);
        assertAcked(fixture.cancelOrder(5, 1));
    }

    @Test
    void orderPastItsSendDeadlineIsDenied() {
        assertDenied(fixture.submitOrder(buy(1, 1, 20), fixture.wallClockNs - 1), Reason.SEND_DEADLINE);
    }
}
