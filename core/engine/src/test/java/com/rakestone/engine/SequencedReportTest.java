package com.rakestone.engine;

import static com.rakestone.engine.EventAssertions.assertEvents;
import static com.rakestone.engine.SequencedLink.REPORT_TIMEOUT_MS;
import static com.rakestone.engine.TestOrder.buy;
import static com.rakestone.protocol.sbe.InboundType.ACCEPTED;
import static com.rakestone.protocol.sbe.InboundType.BUSTED;
import static com.rakestone.protocol.sbe.InboundType.CANCELED;
import static com.rakestone.protocol.sbe.InboundType.CANCEL_REJECTED;
import static com.rakestone.protocol.sbe.InboundType.CORRECTED;
import static com.rakestone.protocol.sbe.InboundType.FILLED;
import static com.rakestone.protocol.sbe.InboundType.LOGON;
import static com.rakestone.protocol.sbe.InboundType.MESSAGE_REJECT;
import static com.rakestone.protocol.sbe.InboundType.REPLACED;
import static com.rakestone.protocol.sbe.InboundType.REPLACE_REJECTED;
import static com.rakestone.protocol.sbe.InboundType.RESEND_REQUEST;
import static com.rakestone.protocol.sbe.InboundType.RESTATED;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Reason;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What ends the orders of a sequenced session. Each test starts with order 1, for 10 at 20, unanswered in slot 3. */
class SequencedReportTest {
    private final EngineFixture fixture = new EngineFixture();
    private final SequencedLink link = new SequencedLink(fixture);

    @BeforeEach
    void sendOrder() {
        link.logOn();
        fixture.submitOrder(buy(1, 10, 20));
        link.takeMessages();
    }

    @Test
    void gapFilledOrderEndsWhenTheVenueLacksIt() {
        haltAndRecover();
        assertThat(getWorkingNotional()).isEqualTo(200);
        assertEvents(link.receive(CANCEL_REJECTED, 1, Reason.UNKNOWN_ORDER), "CANCELED 1 HALTED");
        assertNothingRemains();
    }

    @Test
    void gapFillThatADeposedPrimaryCouldNotJournalIsResolvedAtTheNextLogon() {
        fixture.submitOrder(buy(2, 10, 20), fixture.wallClockNs + 20_000_000);
        link.fireTimer(30);
        fixture.failOver();
        link.connect();
        link.receive(LOGON, 0);
        link.confirmSlots();

        // Order 1 has no deadline, so its answer may only be late.
        assertThat(takeRequests()).containsExactly("CANCEL 0 of 2");
        assertEvents(link.receive(CANCEL_REJECTED, 2, Reason.UNKNOWN_ORDER), "CANCELED 2 SEND_DEADLINE");
    }

    /** Counterexample A of journal/fix-sessions.md: a deposed primary delivers the order that its successor skipped. */
    @Test
    void gapFilledOrderMayStillExecute() {
        haltAndRecover();
        assertEvents(link.receive(ACCEPTED, 1), "ACCEPTED 1");
        assertEvents(link.receiveExecution(FILLED, 1, 71, 0, 4), "FILLED 1");
        assertEvents(link.receive(CANCELED, 1), "CANCELED 1 UNANSWERED_REQUEST");
        assertNothingRemains();
    }

    /** Counterexample B: the venue reads the order from the old socket after it has requested the order again. */
    @Test
    void resendRequestProvesNoOrderUnsent() {
        fixture.applyCommand(new Command.Kill(HaltTarget.FIRM));
        fixture.failOver();
        link.connect();
        link.receive(LOGON, 0);
        assertEvents(link.receive(RESEND_REQUEST, 3));
        assertThat(link.takeMessages()).contains("3 GAP_FILL", "4 CANCEL 0 of 1 resent");
        link.fireTimer(0);
        assertEvents(link.receiveExecution(FILLED, 1, 71, 0, 10), "ACCEPTED 1", "FILLED 1");
    }

    /** Counterexample D: the Reject of the order is gap-filled on replay, so nothing ever answers the order. */
    @Test
    void orderThatStaysUnansweredAfterItsConfirmationIsCanceled() {
        link.fireTimer(10 * REPORT_TIMEOUT_MS);
        link.fireTimer(10 * REPORT_TIMEOUT_MS);
        assertThat(takeRequests()).isEmpty();

        expireRequests();
        assertThat(takeRequests()).containsExactly("CANCEL 0 of 1");
        assertEvents(link.receive(CANCEL_REJECTED, 1, Reason.UNKNOWN_ORDER), "CANCELED 1 UNSENT");
        assertNothingRemains();
    }

    @Test
    void unknownOrderRejectEndsNoOrderThatHadAReport() {
        link.receive(InboundType.PENDING, 1);
        fixture.cancelOrder(2, 1);
        assertEvents(link.receive(CANCEL_REJECTED, 1, Reason.UNKNOWN_ORDER), "CANCEL_REJECTED 2 UNKNOWN_ORDER");
        link.receive(ACCEPTED, 1);
        fixture.cancelOrder(3, 1);
        assertEvents(link.receive(CANCEL_REJECTED, 1, Reason.UNKNOWN_ORDER), "CANCEL_REJECTED 3 UNKNOWN_ORDER");
        assertThat(getWorkingNotional()).isEqualTo(200);
    }

    @Test
    void duplicateIdRejectKeepsTheExposure() {
        assertEvents(link.receive(InboundType.DUPLICATE_ORDER, 1));
        assertThat(takeRequests()).containsExactly("CANCEL 0 of 1");
        assertThat(getWorkingNotional()).isEqualTo(200);
    }

    @Test
    void messageRejectAnswersTheRequestInItsSlot() {
        fixture.submitOrder(buy(2, 10, 20));
        fixture.replaceOrder(buy(3, 5, 20), 2);
        fixture.cancelOrder(4, 2);
        assertEvents(link.receive(MESSAGE_REJECT, 3), "REJECTED 1 VENUE_REJECTED");
        link.receive(ACCEPTED, 2);
        assertEvents(link.receive(MESSAGE_REJECT, 5), "REPLACE_REJECTED 3 VENUE_REJECTED");
        assertEvents(link.receive(MESSAGE_REJECT, 6), "CANCEL_REJECTED 4 VENUE_REJECTED");
    }

    @Test
    void messageRejectOfAResentOrderOnlyCancelsIt() {
        link.receive(RESEND_REQUEST, 3);
        link.takeMessages();
        assertEvents(link.receive(MESSAGE_REJECT, 3));
        assertThat(takeRequests()).containsExactly("CANCEL 0 of 1");
    }

    @Test
    void requestsNameTheLatestReplaceAndReportsAnyVersion() {
        link.receive(ACCEPTED, 1);
        fixture.replaceOrder(buy(2, 8, 20), 1);
        fixture.replaceOrder(buy(3, 6, 20), 1);
        fixture.cancelOrder(4, 1);
        assertThat(takeRequests()).containsExactly("REPLACE 2 of 1", "REPLACE 3 of 2", "CANCEL 4 of 3");
        assertEvents(link.receive(REPLACED, 2), "REPLACED 2");
        assertEvents(link.receiveExecution(FILLED, 2, 71, 0, 1), "FILLED 2");
        assertEvents(link.receive(REPLACED, 3), "REPLACED 3");
        assertEvents(link.receive(CANCELED, 3), "CANCELED 3 CANCEL_REQUESTED");
        assertNothingRemains();
    }

    @Test
    void cancelThatNamedARejectedReplaceIsRepeatedUnderAnotherId() {
        link.receive(ACCEPTED, 1);
        fixture.replaceOrder(buy(2, 8, 20), 1);
        fixture.cancelOrder(3, 1);
        link.takeMessages();
        link.receive(REPLACE_REJECTED, 2);
        assertEvents(link.receive(CANCEL_REJECTED, 2, Reason.UNKNOWN_ORDER));
        assertThat(takeRequests()).containsExactly("CANCEL 0 of 1");
        assertEvents(link.receive(CANCELED, 1), "CANCELED 1 CANCEL_REQUESTED");
    }

    @Test
    void gapFilledReplaceCancelsItsOrder() {
        link.receive(ACCEPTED, 1);
        fixture.replaceOrder(buy(2, 30, 20), 1);
        haltBeforeResend();
        assertThat(link.takeMessages()).containsExactly("4 GAP_FILL", "5 TEST_REQUEST", "6 CANCEL 0 of 1");
        assertThat(getWorkingNotional()).isEqualTo(600);
        assertEvents(
                link.receive(CANCELED, 1), "REPLACE_REJECTED 2 UNANSWERED_REQUEST", "CANCELED 1 UNANSWERED_REQUEST");
        assertNothingRemains();
    }

    @Test
    void lostReplaceOfAFilledOrderEndsWithTheRejectOfTheCancel() {
        fixture.replaceOrder(buy(2, 30, 20), 1);
        link.receiveExecution(FILLED, 1, 71, 0, 10);
        expireRequests();
        assertEvents(link.receive(CANCEL_REJECTED, 1, Reason.TOO_LATE), "REPLACE_REJECTED 2 UNANSWERED_REQUEST");
        assertNothingRemains();
    }

    @Test
    void filledOrderWithALostReplaceDoesNotExpireAtTheClose() {
        fixture.replaceOrder(buy(2, 30, 20), 1);
        link.receiveExecution(FILLED, 1, 71, 0, 10);
        expireRequests();
        fixture.applyCommand(new Command.CloseDay());
        link.fireTimer(0);
        assertEvents(link.receive(CANCEL_REJECTED, 1, Reason.TOO_LATE), "REPLACE_REJECTED 2 UNANSWERED_REQUEST");
        assertThat(getWorkingNotional()).isZero();
    }

    @Test
    void cancelIsRepeatedIfAGapFilledReplaceTakesEffect() {
        link.receive(ACCEPTED, 1);
        fixture.replaceOrder(buy(2, 30, 20), 1);
        haltBeforeResend();
        assertThat(takeRequests()).containsExactly("CANCEL 0 of 1");
        fixture.applyCommand(new Command.CloseDay());

        assertEvents(link.receive(REPLACED, 2), "REPLACED 2");
        assertEvents(link.receive(CANCEL_REJECTED, 1, Reason.UNKNOWN_ORDER));
        assertThat(getWorkingNotional()).isEqualTo(600);
        assertThat(takeRequests()).containsExactly("CANCEL 0 of 2");
    }

    @Test
    void refusedCancelOfAKillIsRepeatedAfterTheReportTimeout() {
        link.receive(ACCEPTED, 1);
        fixture.applyCommand(new Command.Kill(HaltTarget.FIRM));
        assertThat(link.takeMessages()).containsExactly("4 CANCEL 0 of 1");

        link.receive(MESSAGE_REJECT, 4);
        expireRequests();
        assertThat(takeRequests()).containsExactly("CANCEL 0 of 1");

        link.receive(CANCEL_REJECTED, 1, Reason.VENUE_REJECTED);
        assertThat(takeRequests()).isEmpty();
        expireRequests();
        assertThat(takeRequests()).containsExactly("CANCEL 0 of 1");
        assertEvents(link.receive(CANCELED, 1), "CANCELED 1 KILL_SWITCH");
        assertNothingRemains();
    }

    @Test
    void killCancelsAPendingOrderWhoseEarlierCancelIsRefused() {
        link.receive(InboundType.PENDING, 1);
        fixture.cancelOrder(2, 1);
        link.takeMessages();
        fixture.applyCommand(new Command.Kill(HaltTarget.FIRM));

        assertEvents(link.receive(CANCEL_REJECTED, 1, Reason.UNKNOWN_ORDER), "CANCEL_REJECTED 2 UNKNOWN_ORDER");
        assertThat(takeRequests()).containsExactly("CANCEL 0 of 1");
        assertEvents(link.receive(CANCELED, 1), "ACCEPTED 1", "CANCELED 1 KILL_SWITCH");
    }

    @Test
    void unansweredCancelIsRepeatedWhileItsOrderIsOpen() {
        link.receive(ACCEPTED, 1);
        fixture.cancelOrder(2, 1);
        link.takeMessages();
        expireRequests();
        assertThat(takeRequests()).containsExactly("CANCEL 0 of 1");

        link.receiveExecution(FILLED, 1, 71, 0, 10);
        assertEvents(expireRequests(), "CANCEL_REJECTED 2 UNANSWERED_REQUEST");
        assertNothingRemains();
    }

    @Test
    void unsolicitedCancelImpliesTheAcceptanceAndMayRepeat() {
        assertEvents(link.receive(CANCELED, 1, Reason.IOC_EXPIRED), "ACCEPTED 1", "CANCELED 1 IOC_EXPIRED");
        assertEvents(link.receive(CANCELED, 1, Reason.IOC_EXPIRED));
        assertNothingRemains();
    }

    @Test
    void reportOfAnUnusedIdIsABreak() {
        link.receive(ACCEPTED, 2);
        assertThat(fixture.getActiveAlarms()).containsExactly(Alarm.Kind.VENUE_BREAK);
    }

    @Test
    void executionsCountOnceUnderNewNumbers() {
        assertEvents(link.receiveExecution(FILLED, 1, 71, 0, 10), "ACCEPTED 1", "FILLED 1");
        assertEvents(link.receiveExecution(FILLED, 1, 71, 0, 10));
        assertThat(fixture.getExposure().filledNotional()).isEqualTo(200);

        assertEvents(link.receiveExecution(BUSTED, 1, 72, 71, 0), "BUSTED 1");
        assertEvents(link.receiveExecution(BUSTED, 1, 72, 71, 0));
        assertEvents(link.receiveExecution(FILLED, 1, 71, 0, 10));
        assertThat(fixture.getExposure().filledNotional()).isZero();
        assertNothingRemains();
    }

    @Test
    void fillsOfTwoOrdersMayShareAnExecutionId() {
        fixture.submitOrder(buy(2, 10, 20));
        link.receiveExecution(FILLED, 1, 71, 0, 10);
        assertEvents(link.receiveExecution(FILLED, 2, 71, 0, 10), "ACCEPTED 2", "FILLED 2");
    }

    @Test
    void acceptanceOfAnOrderThatTheVenueDidNotKnowIsABreak() {
        fixture.cancelOrder(2, 1);
        link.receive(CANCEL_REJECTED, 1, Reason.UNKNOWN_ORDER);
        link.receive(ACCEPTED, 1);
        assertThat(fixture.getActiveAlarms()).containsExactly(Alarm.Kind.VENUE_BREAK);
    }

    @Test
    void correctionChangesThePositionButNotTheOrder() {
        link.receiveExecution(FILLED, 1, 71, 0, 6);
        assertEvents(link.receiveExecution(CORRECTED, 1, 72, 71, 5), "BUSTED 1", "FILLED -1 CORRECTION");
        assertEvents(link.receiveExecution(CORRECTED, 1, 72, 71, 5));
        assertThat(fixture.getExposure().filledNotional()).isEqualTo(100);
        // No report has stated whether the correction has restored its difference of 1.
        assertThat(getWorkingNotional()).isEqualTo(80 + 20);
        assertThat(link.receiveExecution(BUSTED, 1, 73, 71, 0))
                .extracting(event -> List.of(event.executionId, event.quantity))
                .containsExactly(List.of(72L, 5L));
        assertThat(fixture.getActiveAlarms()).isEmpty();
    }

    @Test
    void correctionOfAnUnknownExecutionIsABreak() {
        link.receiveExecution(CORRECTED, 1, 72, 71, 5);
        assertThat(fixture.getExposure().filledNotional()).isZero();
        assertThat(fixture.getActiveAlarms()).containsExactly(Alarm.Kind.VENUE_BREAK);
    }

    @Test
    void restatementLowersTheReservationOrCancelsTheOrder() {
        link.receive(ACCEPTED, 1);
        assertEvents(link.receive(RESTATED, 1, message -> message.quantity = 4), "REPLACED 1");
        assertThat(getWorkingNotional()).isEqualTo(80);

        link.receive(RESTATED, 1, message -> message.price = 21);
        assertThat(takeRequests()).containsExactly("CANCEL 0 of 1");
        assertThat(fixture.getActiveAlarms()).containsExactly(Alarm.Kind.VENUE_BREAK);
    }

    private void haltAndRecover() {
        fixture.failOver();
        fixture.applyCommand(new Command.Halt(HaltTarget.FIRM));
        link.connect();
        link.receive(LOGON, 0);
        link.receive(RESEND_REQUEST, 3);
        assertThat(link.takeMessages()).contains("3 GAP_FILL");
        link.confirmSlots();
        assertThat(takeRequests()).containsExactly("CANCEL 0 of 1");
    }

    /** Has the venue confirm every slot, and then answer nothing for two timeouts. */
    private List<Event> expireRequests() {
        link.fireTimer(1000);
        link.confirmSlots();
        List<Event> events = new ArrayList<>(link.fireTimer(REPORT_TIMEOUT_MS));
        events.addAll(link.fireTimer(REPORT_TIMEOUT_MS));
        return events;
    }

    private List<String> takeRequests() {
        return link.takeMessages().stream()
                .map(message -> message.replaceFirst("\\d+ ", ""))
                .filter(message -> message.matches("(NEW_ORDER|CANCEL|REPLACE).*"))
                .toList();
    }

    private long getWorkingNotional() {
        return fixture.getExposure().workingNotional();
    }

    /** Slot 4 has been written, so the venue may hold it in spite of its gap fill. */
    private void haltBeforeResend() {
        link.takeMessages();
        fixture.applyCommand(new Command.Halt(HaltTarget.FIRM));
        link.receive(InboundType.RESEND_REQUEST, 4);
    }

    private void assertNothingRemains() {
        assertThat(getWorkingNotional()).isZero();
        assertThat(fixture.engine.getVenueQueue(SequencedLink.SESSION_ID).getUnansweredCount())
                .isZero();
        assertThat(fixture.getActiveAlarms()).isEmpty();
    }
}
