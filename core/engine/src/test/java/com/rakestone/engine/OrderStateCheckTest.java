package com.rakestone.engine;

import static com.rakestone.engine.EngineFixture.FIRST_DAY;
import static com.rakestone.engine.EventAssertions.assertEvents;
import static com.rakestone.engine.TestOrder.buy;
import static com.rakestone.protocol.sbe.InboundType.ACCEPTED;
import static com.rakestone.protocol.sbe.InboundType.BUSTED;
import static com.rakestone.protocol.sbe.InboundType.CANCELED;
import static com.rakestone.protocol.sbe.InboundType.CORRECTED;
import static com.rakestone.protocol.sbe.InboundType.FILLED;
import static com.rakestone.protocol.sbe.InboundType.REPLACED;
import static com.rakestone.protocol.sbe.InboundType.RESTATED;
import static com.rakestone.protocol.sbe.VenueOrderStatus.WORKING;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.TimeInForce;
import com.rakestone.protocol.sbe.VenueOrderStatus;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The order's state in a FIX venue's reports. Each test starts with the accepted order 1, for 100 at 20. */
class OrderStateCheckTest {
    private final ReportingVenue venue = new ReportingVenue();
    private final EngineFixture fixture = venue.fixture;

    @BeforeEach
    void openOrder() {
        venue.openOrder(1, 100);
    }

    @Test
    void bustThatRestoresQuantityRaisesTheReservationAndCancelsTheOrder() {
        venue.sendFill(1, 71, 60, 60, 40);
        venue.sendReport(BUSTED, 1, WORKING, 0, 100, venue.setTerms(72, 71, 60));
        assertDisputed(2000, "CANCEL 0 of 1");

        venue.sendFill(1, 73, 40, 40, 60);
        assertThat(venue.getWorkingNotional()).isEqualTo(1200);
        assertEvents(venue.confirmCancel(), "CANCELED 1 VENUE_BREAK");
        assertThat(venue.getWorkingNotional()).isZero();
    }

    @Test
    void bustThatReopensAFilledOrderIsReservedUntilItsCancelIsConfirmed() {
        venue.sendFill(1, 71, 100, 100, 0);
        venue.sendReport(
                BUSTED, 1, WORKING, 0, 100, venue.setTerms(72, 71, 100).andThen(message -> message.orderPrice = 20));
        assertReopened(2000, "CANCEL 0 of 1");
    }

    @Test
    void fillThatLeavesQuantityAtTheVenueDoesNotReleaseIt() {
        venue.sendReport(FILLED, 1, WORKING, 100, 10, venue.setTerms(71, 0, 100));
        assertReopened(300, "CANCEL 0 of 1");
    }

    @Test
    void orderThatTheVenueAcceptsAfterItCalledItUnknownIsReservedAndCanceled() {
        venue.sendFill(1, 71, 100, 100, 0);
        fixture.submitOrder(buy(2, 10, 20));
        fixture.cancelOrder(3, 2);
        assertEvents(
                venue.rejectCancel(VenueOrderStatus.REJECTED, Reason.UNKNOWN_ORDER), "CANCELED 2 CANCEL_REQUESTED");
        venue.sendReport(ACCEPTED, 2, WORKING, 0, 10, message -> message.orderPrice = 20);
        assertReopened(200, "CANCEL 0 of 2");
    }

    @Test
    void bustThatRestoresNoQuantityChangesNoOrder() {
        venue.sendFill(1, 71, 60, 60, 40);
        venue.sendReport(BUSTED, 1, WORKING, 0, 40, venue.setTerms(72, 71, 60));
        assertEvents(venue.sendReport(CANCELED, 1, VenueOrderStatus.CANCELED, 0, 0), "CANCELED 1 VENUE_UNSOLICITED");
        venue.assertNothingRemains();
    }

    @Test
    void reportsOutOfOrderAreNoContradiction() {
        venue.sendFill(1, 72, 30, 70, 30);
        venue.sendFill(1, 73, 30, 100, 0);
        venue.sendReport(ACCEPTED, 1, WORKING, 0, 100);
        venue.sendFill(1, 71, 40, 40, 60);
        venue.sendReport(ACCEPTED, 1, WORKING, 0, 100);
        venue.rejectCancel(VenueOrderStatus.FILLED, Reason.TOO_LATE);
        venue.assertNothingRemains();
    }

    @Test
    void repeatedRestatementReleasesNothing() {
        assertEvents(venue.sendReport(RESTATED, 1, WORKING, 0, 50), "REPLACED 1");
        replaceOrder(200);
        assertEvents(venue.sendReport(RESTATED, 1, WORKING, 0, 50, message -> message.isPossibleResend = true));
        assertEvents(venue.sendReport(RESTATED, 2, WORKING, 0, 50, message -> message.isPossibleResend = true));
        assertThat(venue.getWorkingNotional()).isEqualTo(4000);
        assertThat(venue.takeRequests()).isEmpty();
    }

    @Test
    void restatementOfLeavesQuantityLowersTheOrder() {
        assertEvents(venue.sendReport(RESTATED, 1, WORKING, 0, 60, message -> message.quantity = 100), "REPLACED 1");
        venue.sendFill(1, 71, 60, 60, 0);
        venue.assertNothingRemains();
    }

    @Test
    void upwardRestatementIsReserved() {
        venue.sendReport(RESTATED, 1, WORKING, 0, 150, message -> message.price = 21);
        assertDisputed(150 * 21, "CANCEL 0 of 1");
    }

    @Test
    void cancelOfAnUpwardRestatementFollowsARefusedOne() {
        fixture.cancelOrder(2, 1);
        venue.sendReport(RESTATED, 1, WORKING, 0, 150);
        venue.rejectCancel(WORKING, Reason.VENUE_REJECTED);
        assertDisputed(3000, "CANCEL 0 of 1");
    }

    @Test
    void cancelWithUnreportedFillsKeepsTheReservation() {
        venue.sendReport(CANCELED, 1, VenueOrderStatus.CANCELED, 40, 0);
        assertDisputed(2000, "CANCEL 0 of 1");
    }

    @Test
    void cancelOfAPartLowersTheOrder() {
        assertEvents(venue.sendReport(CANCELED, 1, WORKING, 0, 60), "REPLACED 1");
        assertThat(venue.getWorkingNotional()).isEqualTo(1200);
    }

    @Test
    void replaceThatIsConfirmedWithAHigherQuantityIsReserved() {
        venue.sendFill(1, 71, 40, 40, 60);
        fixture.replaceOrder(buy(2, 80, 20), 1);
        venue.takeRequests();
        venue.sendReport(REPLACED, 2, WORKING, 40, 80);
        assertDisputed(1600, "CANCEL 0 of 2");
    }

    @Test
    void correctionThatRaisesAFillLowersTheOrder() {
        venue.sendFill(1, 71, 40, 40, 60);
        venue.sendReport(CORRECTED, 1, WORKING, 60, 40, venue.setTerms(72, 71, 60));
        assertThat(venue.getWorkingNotional()).isEqualTo(800);
        venue.sendFill(1, 73, 40, 100, 0);
        venue.assertNothingRemains();
    }

    @Test
    void rejectUnderTheCurrentIdEndsAReplacedOrder() {
        replaceOrder(100);
        assertEvents(
                venue.sendReport(InboundType.REJECTED, 2, VenueOrderStatus.REJECTED, 0, 0),
                "CANCELED 2 VENUE_REJECTED");
        venue.assertNothingRemains();
    }

    @Test
    void cancelOfASupersededVersionReleasesNothingUntilTheVenueAnswersACancel() {
        replaceOrder(100);
        assertEvents(venue.sendReport(CANCELED, 1, VenueOrderStatus.CANCELED, 0, 0));
        assertThat(venue.getWorkingNotional()).isEqualTo(2000);
        assertEvents(venue.rejectCancel(VenueOrderStatus.CANCELED, Reason.TOO_LATE), "CANCELED 2 VENUE_UNSOLICITED");
        venue.assertNothingRemains();
    }

    @Test
    void fillUnderThePendingCancelsIdReducesItsOrder() {
        fixture.cancelOrder(2, 1);
        assertEvents(
                venue.sendReport(
                        FILLED,
                        2,
                        VenueOrderStatus.FILLED,
                        100,
                        0,
                        venue.setTerms(71, 0, 100).andThen(message -> message.originalId.setId(FIRST_DAY, 1, 1))),
                "FILLED 1");
        assertEvents(venue.rejectCancel(VenueOrderStatus.FILLED, Reason.TOO_LATE), "CANCEL_REJECTED 2 TOO_LATE");
        venue.assertNothingRemains();
    }

    @Test
    void rejectWithoutAnOriginalIdAnswersItsCancel() {
        fixture.cancelOrder(2, 1);
        assertEvents(
                venue.sendReport(InboundType.CANCEL_REJECTED, 2, WORKING, InboundMessage.ABSENT, InboundMessage.ABSENT),
                "CANCEL_REJECTED 2 VENUE_REJECTED");
    }

    @Test
    void unsolicitedCancelDoesNotConfirmTheSlotOfAnUnreadCancel() {
        replaceOrder(100);
        long cancelSlot = venue.link.queue.getNextSlot();
        fixture.cancelOrder(3, 2);
        assertEvents(
                venue.sendReport(CANCELED, 1, VenueOrderStatus.CANCELED, 0, 0, message -> {
                    message.requestId.setId(FIRST_DAY, 1, 2);
                    message.originalId.setId(FIRST_DAY, 1, 1);
                }),
                "CANCELED 2 CANCEL_REQUESTED");
        venue.link.receive(InboundType.RESEND_REQUEST, cancelSlot);
        assertThat(venue.link.queue.getConfirmedSlot()).isLessThan(cancelSlot);
        assertThat(fixture.getActiveAlarms()).isEmpty();
    }

    @Test
    void cancelThatIsConfirmedUnderTheOrdersIdIsNotRejectedLater() {
        fixture.cancelOrder(2, 1);
        assertEvents(sendCancelUnderOrderId(), "CANCELED 1 CANCEL_REQUESTED");

        venue.passTimeouts(3);

        assertThat(fixture.output.events).noneMatch(event -> event.type == EventType.CANCEL_REJECTED);
        venue.assertNothingRemains();
    }

    @Test
    void cancelThatCrossedTheVenuesOwnStillGetsItsReject() {
        fixture.cancelOrder(2, 1);
        sendCancelUnderOrderId();

        assertEvents(venue.rejectCancel(VenueOrderStatus.CANCELED, Reason.TOO_LATE), "CANCEL_REJECTED 2 TOO_LATE");
    }

    @Test
    void replaceMayBeConfirmedAfterItsLastFill() {
        fixture.replaceOrder(buy(2, 100, 21), 1);
        venue.sendFill(2, 71, 100, 100, 0);
        assertEvents(venue.sendReport(REPLACED, 2, VenueOrderStatus.FILLED, 100, 0), "REPLACED 2");
        venue.assertNothingRemains();
    }

    @Test
    void immediateOrderExpiresWhateverTheReportsTimeInForce() {
        fixture.applyRequest(fixture.prepareOrder(buy(2, 10, 20)).timeInForce(TimeInForce.FOK));
        assertEvents(
                venue.sendReport(
                        CANCELED, 2, VenueOrderStatus.EXPIRED, 0, 0, message -> message.reason = Reason.DAY_EXPIRED),
                "ACCEPTED 2",
                "CANCELED 2 IOC_EXPIRED");
    }

    @Test
    void lastFillMayAlsoEndItsOrder() {
        assertEvents(
                venue.sendReport(FILLED, 1, VenueOrderStatus.CANCELED, 40, 0, venue.setTerms(71, 0, 40)),
                "FILLED 1",
                "CANCELED 1 VENUE_UNSOLICITED");
        venue.assertNothingRemains();
    }

    @Test
    void lastFillEndsItsOrderBehindAPendingCancelAndReplace() {
        fixture.replaceOrder(buy(2, 200, 20), 1);
        fixture.cancelOrder(3, 1);
        assertEvents(
                venue.sendReport(FILLED, 1, VenueOrderStatus.CANCELED, 40, 0, venue.setTerms(71, 0, 40)),
                "FILLED 1",
                "CANCELED 1 VENUE_UNSOLICITED");
        assertThat(venue.getWorkingNotional()).isZero();
    }

    @Test
    void correctionBeforeTheActivationIsNoContradiction() {
        ReportingVenue oldVenue = new ReportingVenue();
        oldVenue.openOrder(1, 100);
        oldVenue.link.receiveExecution(FILLED, 1, 71, 0, 30);
        oldVenue.link.receiveExecution(CORRECTED, 1, 72, 71, 40);
        oldVenue.markFillsUntracked();

        assertEvents(
                oldVenue.sendReport(CANCELED, 1, VenueOrderStatus.CANCELED, 40, 0), "CANCELED 1 VENUE_UNSOLICITED");
    }

    @Test
    void cancelWaitsForItsFillWhileAnExecutionIsHeld() {
        venue.sendReport(
                FILLED,
                9,
                WORKING,
                1,
                1,
                venue.setTerms(99, 0, 1).andThen(message -> message.tradingDay = FIRST_DAY + 1));
        assertThat(fixture.engine.getHeldExecutionNumber()).isPositive();
        fixture.cancelOrder(2, 1);

        assertEvents(venue.sendReport(CANCELED, 2, VenueOrderStatus.CANCELED, 10, 0));
        assertThat(venue.getWorkingNotional()).isEqualTo(2000);
        assertEvents(venue.sendFill(1, 71, 10, 10, 90), "FILLED 1", "CANCELED 1 CANCEL_REQUESTED");
        venue.assertNothingRemains();
    }

    @Test
    void bustDoesNotCancelAFilledOrderWithAPendingReplace() {
        fixture.replaceOrder(buy(2, 200, 20), 1);
        venue.sendFill(1, 71, 100, 100, 0);
        assertEvents(
                venue.sendReport(BUSTED, 1, VenueOrderStatus.EXPIRED, 0, 0, venue.setTerms(72, 71, 100)), "BUSTED 1");
    }

    @Test
    void pendingReplaceDoesNotHideWhatABustRestores() {
        venue.sendFill(1, 71, 60, 60, 40);
        fixture.replaceOrder(buy(2, 200, 20), 1);
        venue.sendReport(BUSTED, 1, WORKING, 0, 100, venue.setTerms(72, 71, 60));
        venue.link.receive(InboundType.REPLACE_REJECTED, 2);
        assertThat(venue.getWorkingNotional()).isGreaterThanOrEqualTo(2000);
    }

    @Test
    void restoredQuantityIsFoundAfterTheAdjustmentsHaveFilledTheirTable() {
        for (long orderId = 2; orderId <= (1 << 17) + 1; orderId++) {
            fixture.applyEntry(fixture.prepareOrder(buy(orderId, 1, 20)));
            venue.sendFill(orderId, 2 * orderId, 1, 1, 0);
            venue.sendReport(
                    BUSTED, orderId, VenueOrderStatus.FILLED, 0, 0, venue.setTerms(2 * orderId + 1, 2 * orderId, 1));
            fixture.journalTimeNs += EngineFixture.SECOND_NS / 100;
        }
        venue.takeRequests();
        venue.sendFill(1, 1, 60, 60, 40);
        venue.sendReport(BUSTED, 1, WORKING, 0, 100, venue.setTerms(2, 1, 60));
        assertDisputed(2000, "CANCEL 0 of 1");
    }

    @Test
    void quantityThatOverflowsIsABreakWithoutAReservation() {
        venue.sendReport(InboundType.STATUS, 1, WORKING, 0, Long.MAX_VALUE / 2);
        assertDisputed(2000, "CANCEL 0 of 1");
    }

    private void replaceOrder(long quantity) {
        fixture.replaceOrder(buy(2, quantity, 20), 1);
        venue.sendReport(REPLACED, 2, WORKING, 0, quantity);
        venue.takeRequests();
    }

    private void assertDisputed(long workingNotional, String cancel) {
        assertThat(venue.getWorkingNotional()).isEqualTo(workingNotional);
        assertThat(venue.takeRequests()).containsExactly(cancel);
        assertThat(fixture.getActiveAlarms()).containsExactly(Alarm.Kind.VENUE_BREAK);
    }

    private void assertReopened(long workingNotional, String cancel) {
        venue.link.fireTimer(200);
        assertDisputed(workingNotional, cancel);
        assertThat(fixture.applyCommand(new Command.QueryOpenOrders(HaltTarget.FIRM))
                        .data())
                .isInstanceOfSatisfying(
                        ResultData.OpenOrders.class,
                        orders -> assertThat(orders.orderCount()).isOne());

        venue.rejectCancel(WORKING, Reason.TOO_LATE);
        venue.link.confirmSlots();
        assertThat(venue.passTimeouts(2)).containsExactly(cancel);
        assertThat(venue.getWorkingNotional()).isEqualTo(workingNotional);
        venue.confirmCancel();
        venue.link.fireTimer(200);
        assertThat(venue.getWorkingNotional()).isZero();
    }

    private List<Event> sendCancelUnderOrderId() {
        return venue.sendReport(
                CANCELED, 1, VenueOrderStatus.CANCELED, 0, 0, message -> message.reason = Reason.VENUE_UNSOLICITED);
    }
}
