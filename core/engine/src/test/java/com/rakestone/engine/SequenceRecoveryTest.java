package com.rakestone.engine;

import static com.rakestone.engine.TestOrder.buy;
import static com.rakestone.protocol.sbe.InboundType.ACCEPTED;
import static com.rakestone.protocol.sbe.InboundType.LOGON;
import static com.rakestone.protocol.sbe.InboundType.LOGOUT;
import static com.rakestone.protocol.sbe.InboundType.RESEND_REQUEST;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.OutboundQueue.Phase;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.reference.SymbolTerms;
import com.rakestone.protocol.sbe.ColdStartEntryEncoder;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.RestoreEntryEncoder;
import com.rakestone.protocol.sbe.SequenceResetPolicy;
import com.rakestone.protocol.sbe.SessionControlType;
import com.rakestone.protocol.sbe.VenueOrderStatus;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Sessions whose venue resets, repeats or garbles a number. After the setup, the next slot is 4 and the next number 20. */
class SequenceRecoveryTest {
    private EngineFixture fixture;
    private SequencedLink link;

    @Test
    void requestForTheLastConfirmedSlotGetsGapFillsAndNoOrder() {
        startWithOrder(ACCEPTED);
        fixture.submitOrder(buy(2, 10, 20));
        link.connect();
        link.receive(LOGON, 0);
        link.takeMessages();

        link.receive(RESEND_REQUEST, 3);
        assertThat(link.takeMessages())
                .containsExactly("3 GAP_FILL", "4 GAP_FILL", "5 GAP_FILL", "6 GAP_FILL", "7 TEST_REQUEST");
        link.confirmSlots();
        assertThat(link.takeMessages()).containsExactly("8 CANCEL 0 of 2");
        assertThat(fixture.getActiveAlarms()).isEmpty();
    }

    @Test
    void orderThatACrashedVenueMayHaveExecutedIsNotResent() {
        startWithOrder(ACCEPTED);
        fixture.submitOrder(buy(2, 10, 20));
        fixture.submitOrder(buy(3, 10, 20));
        link.applyControl(SessionControlType.REFUSED);
        answerLogon(LOGON, 20, 0);
        link.takeMessages();

        link.receive(RESEND_REQUEST, 4);

        assertThat(link.takeMessages()).startsWith("4 GAP_FILL", "5 NEW_ORDER 3 resent");
    }

    @Test
    @ExpectedToFail(
            value = "a venue's reset discards a bust that it made while disconnected",
            withExceptions = AssertionError.class)
    void bustBetweenTheLogoutAndAScheduledResetIsBooked() {
        startWithOrder(ACCEPTED);
        link.receiveExecution(InboundType.FILLED, 1, 71, 0, 10);
        link.receive(LOGOUT, 0);

        // The bust had number 22.
        answerLogon(LOGON, 1, 0);
        answerLogon(LOGON, 1, 0);
        link.confirmSlots();

        assertThat(fixture.output.events).anyMatch(event -> event.type == EventType.BUSTED);
    }

    @Test
    void venueThatIsFurtherBehindHasABreakButKeepsItsNumbers() {
        startWithOrder(ACCEPTED);
        link.logOn();

        link.receive(RESEND_REQUEST, 3);
        fixture.applyCommand(new Command.ResyncSessions(1));

        assertThat(fixture.getActiveAlarms()).containsExactly(Alarm.Kind.VENUE_BREAK);
        assertThat(connect()).isEqualTo("7 LOGON");
    }

    @Test
    void requestedSlotThatAReportConfirmsMeanwhileIsStillFilled() {
        startWithOrder(ACCEPTED);
        fixture.submitOrder(buy(2, 10, 20));
        link.takeMessages();

        link.receive(RESEND_REQUEST, 4);
        link.receive(ACCEPTED, 2);

        assertThat(link.takeMessages()).containsExactly("4 GAP_FILL", "5 TEST_REQUEST");
    }

    @Test
    void messageThatIsGarbledOnThreeConnectionsIsSkipped() {
        startWithOrder(ACCEPTED);

        assertThat(receiveGarbledMessage(20, 1)).endsWith("RESEND_REQUEST 20");
        assertThat(receiveGarbledMessage(20, 1)).endsWith("RESEND_REQUEST 20");
        assertThat(receiveGarbledMessage(21, 1)).endsWith("RESEND_REQUEST 20");
        assertThat(receiveGarbledMessage(20, 1)).endsWith("RESEND_REQUEST 21");
        assertThat(fixture.getActiveAlarms()).containsExactly(Alarm.Kind.MALFORMED_ENTRY);
    }

    @Test
    void skippedMessageThatMayAffectAnOrderIsABreak() {
        startWithOrder(ACCEPTED);

        IntStream.range(0, 3).forEach(count -> receiveGarbledMessage(20, 0));

        assertThat(fixture.getActiveAlarms()).contains(Alarm.Kind.VENUE_BREAK);
        assertThat(link.queue.getNextInboundNumber()).isEqualTo(21);
    }

    @Test
    void scheduledResetBetweenConnectionsNamesTheFirstUnreadNumber() {
        startWithOrder(InboundType.REJECTED);
        openNextDay();

        answerLogon(LOGON, 1, 0);

        assertThat(fixture.output.alarms)
                .filteredOn(alarm -> alarm.detail().endsWith("discarded any report from MsgSeqNum 20 on"))
                .hasSize(1);
    }

    @Test
    void scheduledResetOfAnIdleSessionIsAcceptedDuringTheDay() {
        startWithOrder(InboundType.REJECTED);
        link.applyControl(SessionControlType.DISCONNECT);
        fixture.submitOrder(buy(2, 10, 20));

        answerLogon(LOGON, 1, 0);

        assertThat(link.queue.mayConnect()).isTrue();
    }

    @Test
    void replyToADelayedResetBeforeTheFirstOrderRepeatsTheReset() {
        startWithOrder(InboundType.REJECTED);
        link.resetPolicy = SequenceResetPolicy.LOGON_FLAG;
        openNextDay();

        link.nextInboundNumber = 1;
        link.receive(LOGON, 1);

        assertThat(connect()).isEqualTo("1 LOGON 1");
    }

    @Test
    void lowNumberThatStartsNoNumberingIsABreakOfAnIdleSession() {
        startWithOrder(InboundType.REJECTED);

        answerLogon(LOGON, 15, 0);

        assertThat(link.queue.mayConnect()).isFalse();
    }

    @Test
    void scheduledResetIsRecognizedFromTheNumberOfALogout() {
        startWithOrder(InboundType.REJECTED);

        answerLogon(LOGOUT, 1, 0);

        assertThat(answerLogon(LOGOUT, 2, 0)).isEqualTo("1 LOGON");
        assertThat(answerLogon(LOGON, 3, 0)).isEqualTo("1 LOGON");
        assertThat(link.takeMessages()).containsExactly("2 RESEND_REQUEST 1");
        assertThat(fixture.getActiveAlarms()).containsExactly(Alarm.Kind.RECONCILIATION_NEEDED);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 13})
    void oldNumbersReturnIfEveryRefusalHasNumberOne(long expectedNumber) {
        startWithOrder(InboundType.REJECTED);
        IntStream.range(0, 9).forEach(count -> link.receive(InboundType.TEST_REQUEST, 0));
        answerLogon(LOGOUT, 1, 0);
        assertThat(answerLogon(LOGOUT, 1, expectedNumber)).isEqualTo("1 LOGON");

        assertThat(answerLogon(LOGON, 29, 0)).isEqualTo("14 LOGON");
        assertThat(fixture.getActiveAlarms()).isEmpty();
    }

    @Test
    void oldNumbersReturnIfALowLogoutWasNoReset() {
        startWithOrder(InboundType.REJECTED);
        answerLogon(LOGOUT, 1, 0);

        answerLogon(LOGOUT, 20, 4);

        assertThat(answerLogon(LOGON, 21, 0)).isEqualTo("5 LOGON");
        link.receive(RESEND_REQUEST, 4);
        assertThat(link.takeMessages()).startsWith("6 RESEND_REQUEST 20", "4 GAP_FILL");
        assertThat(fixture.getActiveAlarms()).isEmpty();
    }

    @Test
    void lowLogoutWithAnOpenOrderResetsTheNumbersOnlyAtAResync() {
        startWithOrder(ACCEPTED);
        answerLogon(LOGOUT, 1, 0);
        assertThat(answerLogon(LOGOUT, 2, 0)).isEqualTo("5 LOGON");

        fixture.applyCommand(new Command.ResyncSessions(1));

        assertThat(connect()).isEqualTo("1 LOGON 1");
    }

    @Test
    void venuesResetOnTheOpenConnectionIsAnsweredWithoutAnAlarm() {
        startWithOrder(InboundType.REJECTED);

        for (int count = 0; count < 2; count++) {
            link.nextInboundNumber = 1;
            link.receive(LOGON, 1);
            assertThat(link.takeMessages()).containsExactly("1 LOGON 1", "2 TEST_REQUEST");
            link.confirmSlots();
        }

        assertThat(link.queue.getPhase()).isEqualTo(Phase.OPEN);
        assertThat(fixture.getActiveAlarms()).isEmpty();
    }

    @Test
    void venueThatInsistsOnTheFlagGetsItAfterAColdStart() {
        startSecondDayAfterColdStart();

        answerLogon(LOGOUT, 22, 0);

        assertThat(connect()).isEqualTo("1 LOGON 1");
    }

    @Test
    void venueWithManyUnreadMessagesIsResetOnlyAfterTheJournalIsAccepted() {
        startSecondDayAfterColdStart();
        answerLogon(LOGOUT, 500, 0);
        fixture.applyCommand(new Command.AcceptJournal());

        assertThat(answerLogon(LOGOUT, 501, 0)).isEqualTo("5 LOGON");
        assertThat(connect()).isEqualTo("1 LOGON 1");
    }

    @Test
    void resyncBooksTheFillsThatItsResetHasDiscarded() {
        startResyncWithReset();

        List<Event> events = link.receive(InboundType.CANCELED, 1, message -> {
            addOrderState(message, VenueOrderStatus.CANCELED);
            message.cumulativeQuantity = 4;
            message.averagePrice = 19;
        });

        assertThat(events.get(events.size() - 1).type).isEqualTo(EventType.CANCELED);
        assertThat(fixture.getExposure().filledNotional()).isEqualTo(4 * 19);
        assertThat(fixture.getExposure().workingNotional()).isZero();
    }

    /** The band is -40 to 20 at the order's admission. The decoder turns a negative AvgPx into ABSENT, which is -1. */
    @ParameterizedTest
    @CsvSource({
        // limitPrice, referencePrice, bookedQuantity, averagePrice, expectedPrice
        "0, -10, 0, -1, -40",
        "5, -10, 0, 0, -40",
        "-5, -10, 0, -1, -40",
        "0, -1, 0, -1, -40",
        "0, 25, 0, -1, 55",
        "0, -10, 1, 3, -40",
        "5, -10, 0, 3, -40"
    })
    void signedFillIsBookedAtTheHighestMagnitudeOfTheBand(
            long limitPrice, long referencePrice, long bookedQuantity, long averagePrice, long expectedPrice) {
        fixture = new EngineFixture(EngineFixture.createTopology(Capacities.DEFAULTS));
        fixture.applyCommand(new Command.ApplySymbols(List.of(new SymbolDefinition("XYZ", -10, 1, 1, 1000)
                .withTerms(new SymbolTerms(Scale.DEFAULT, true, 30, List.of())))));
        startSession(buy(1, 10, limitPrice), ACCEPTED);
        if (bookedQuantity > 0) {
            link.receiveExecution(InboundType.FILLED, 1, 71, 0, bookedQuantity);
        }
        long earlierNotional = fixture.getExposure().filledNotional();
        fixture.applyCommand(new Command.SetReferencePrices(Map.of("XYZ", referencePrice)));
        resyncWithReset();

        List<Event> events = link.receive(InboundType.CANCELED, 1, message -> {
            addOrderState(message, VenueOrderStatus.CANCELED);
            message.cumulativeQuantity = bookedQuantity + 4;
            message.averagePrice = averagePrice;
        });

        assertThat(events)
                .filteredOn(event -> event.type == EventType.FILLED)
                .extracting(event -> event.price)
                .containsExactly(expectedPrice);
        assertThat(fixture.getExposure().filledNotional()).isEqualTo(earlierNotional + 4 * Math.abs(expectedPrice));

        new Importer(fixture).importRows(Importer.createRow(1, 72, false, 4, -7));
        assertThat(fixture.getExposure().filledNotional()).isEqualTo(earlierNotional + 4 * 7);
    }

    @Test
    void detachedOrdersFillThatAResetHasDiscardedIsBooked() {
        startWithOrder(ACCEPTED);
        link.applyControl(SessionControlType.DISCONNECT);
        closeDay();
        fixture.applyCommand(new Command.DetachSessions(1));
        answerLogon(LOGON, 1, 0);
        answerLogon(LOGON, 1, 0);
        link.confirmSlots();
        link.fireTimer(200);

        List<Event> events = link.receive(InboundType.CANCELED, 1, message -> {
            addOrderState(message, VenueOrderStatus.CANCELED);
            message.cumulativeQuantity = 4;
            message.averagePrice = 19;
        });

        assertThat(events)
                .extracting(event -> event.type + " " + event.quantity)
                .containsExactly("FILLED 4", "CANCELED 6");
    }

    @Test
    void detachedSessionWhoseVenueInsistsOnTheFlagGetsItAtAResync() {
        startWithOrder(ACCEPTED);
        link.resetPolicy = SequenceResetPolicy.LOGON_FLAG;
        link.applyControl(SessionControlType.DISCONNECT);
        closeDay();
        fixture.applyCommand(new Command.DetachSessions(1));
        fixture.applyCommand(new Command.OpenDay(20270111));
        answerLogon(LOGOUT, 20, 0);

        fixture.applyCommand(new Command.ResyncSessions(1));

        assertThat(connect()).isEqualTo("1 LOGON 1");
    }

    @Test
    void restoreBooksABustThatFollowedTheVenuesReset() {
        startWithOrder(ACCEPTED);
        link.receiveExecution(InboundType.FILLED, 1, 71, 0, 10);
        closeDay();
        fixture.startEpoch();
        fixture.applyEntry(new RestoreEntryEncoder().wrap(fixture.body, 0));
        answerLogon(LOGON, 1, 0);

        assertThat(link.receiveExecution(InboundType.BUSTED, 1, 72, 71, 10)).hasSize(1);
    }

    @Test
    void newSessionWhoseFirstLogonWasLostTriesNumberOneAgain() {
        fixture = new EngineFixture();
        link = new SequencedLink(fixture);
        link.resetPolicy = SequenceResetPolicy.VENUE_SCHEDULE;
        connect();

        answerLogon(LOGOUT, 1, 0);

        assertThat(connect()).isEqualTo("1 LOGON");
    }

    @Test
    void cancelAfterAResetWithinADayHasAnotherId() {
        startResyncWithReset();

        assertThat(link.takeOutput())
                .filteredOn(message -> message.getType() == OutboundMessage.Type.CANCEL)
                .extracting(message -> FixOrderId.computeGatewayCancelId(1, 3, message.getResetCount())
                        == FixOrderId.computeGatewayCancelId(1, 3))
                .containsExactly(false);
    }

    @Test
    void orderThatEndedBeforeAResetStaysReservedUntilItsFillsAreKnown() {
        startResyncWithReset();

        link.receive(InboundType.CANCEL_REJECTED, 1, message -> {
            addOrderState(message, VenueOrderStatus.CANCELED);
            message.reason = Reason.TOO_LATE;
        });

        assertThat(fixture.getExposure().workingNotional()).isPositive();
    }

    @Test
    void orderThatAVenueBehindAProxyMayHaveExecutedIsNotResent() {
        startWithOrder(ACCEPTED);
        fixture.submitOrder(buy(2, 10, 20));
        link.applyControl(SessionControlType.DISCONNECT);
        answerLogon(LOGON, 21, 0);

        link.receive(RESEND_REQUEST, 4);

        assertThat(link.takeMessages()).doesNotContain("4 NEW_ORDER 2 resent");
    }

    @Test
    void messageWithoutAReadableNumberIsPassedAtAResync() {
        startWithOrder(ACCEPTED);
        IntStream.range(0, 5).forEach(count -> receiveGarbledMessage(0, 0));

        fixture.applyCommand(new Command.ResyncSessions(1));

        assertThat(receiveGarbledMessage(0, 0)).doesNotEndWith("RESEND_REQUEST 20");
    }

    @Test
    void messageWithoutAReadableNumberIsABreakAndAwaitsTheResync() {
        startWithOrder(ACCEPTED);

        IntStream.range(0, 5).forEach(count -> receiveGarbledMessage(0, 0));

        assertThat(fixture.getActiveAlarms()).contains(Alarm.Kind.VENUE_BREAK);
        assertThat(link.queue.getNextInboundNumber()).isEqualTo(20);
    }

    @Test
    void scheduledResetDoesNotOpenTheNumberOfAnOrderThatEndedUnsent() {
        startWithOrder(InboundType.REJECTED);
        fixture.submitOrder(buy(2, 10, 20));
        fixture.failOver();
        fixture.cancelOrder(3, 2);
        answerLogon(LOGON, 20, 0);
        link.receive(RESEND_REQUEST, 4);
        link.takeMessages();
        link.confirmSlots();
        link.receive(InboundType.CANCEL_REJECTED, 2, Reason.UNKNOWN_ORDER);
        openNextDay();

        answerLogon(LOGON, 1, 0);
        answerLogon(LOGON, 1, 0);
        link.confirmSlots();

        assertThat(link.queue.getPhase() == Phase.OPEN && link.queue.getConfirmedSlot() < 4)
                .as("the venue accepts the order with number 4")
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource({"0, 6", "181, 4"})
    void newNumberingSkipsTheOrdersOfAnEarlierConnection(long elapsedSeconds, long expectedNextNumber) {
        startWithOrder(InboundType.REJECTED);
        fixture.submitOrder(buy(2, 10, 20));
        fixture.submitOrder(buy(3, 10, 20));
        fixture.failOver();
        answerLogon(LOGON, 20, 0);
        link.receive(RESEND_REQUEST, 4);
        link.confirmSlots();
        link.receive(InboundType.REJECTED, 2);
        link.receive(InboundType.REJECTED, 3);
        openNextDay();
        fixture.advanceTime(TimeUnit.SECONDS.toNanos(elapsedSeconds));

        answerLogon(LOGON, 1, 0);
        answerLogon(LOGON, 1, 0);
        link.receive(InboundType.TEST_REQUEST, 0);

        List<OutboundMessage> output = link.takeOutput();
        assertThat(output.get(1).getSequenceNumber()).isEqualTo(3);
        assertThat(output.get(1).getNextSequenceNumber()).isEqualTo(expectedNextNumber);
        assertThat(output).extracting(OutboundMessage::getSequenceNumber).doesNotContain(4L, 5L);
    }

    @Test
    void venueThatIgnoresAResentMessageGetsANewConnection() {
        startWithOrder(ACCEPTED);
        fixture.cancelOrder(2, 1);
        link.receive(RESEND_REQUEST, 4);

        for (int count = 0; count < 60; count++) {
            link.fireTimer(1000);
            link.receive(InboundType.HEARTBEAT, 0);
        }

        assertThat(link.queue.getPhase()).isEqualTo(Phase.DOWN);
    }

    private static void addOrderState(InboundMessage message, VenueOrderStatus status) {
        message.hasOrderState = true;
        message.requestId.setId(EngineFixture.FIRST_DAY, 1, 1);
        message.originalId.setId(EngineFixture.FIRST_DAY, 1, 1);
        message.orderStatus = status;
    }

    private void startResyncWithReset() {
        startWithOrder(ACCEPTED);
        resyncWithReset();
    }

    private void resyncWithReset() {
        answerLogon(LOGON, 1, 0);
        fixture.applyCommand(new Command.ResyncSessions(1));
        answerLogon(LOGON, 1, 0);
        link.confirmSlots();
        link.fireTimer(200);
    }

    private void startWithOrder(InboundType answer) {
        fixture = new EngineFixture(EngineFixture.createTopology(Capacities.DEFAULTS));
        startSession(buy(1, 10, 20), answer);
    }

    private void startSession(TestOrder order, InboundType answer) {
        link = new SequencedLink(fixture);
        link.resetPolicy = SequenceResetPolicy.VENUE_SCHEDULE;
        link.logOn();
        fixture.submitOrder(order);
        link.receive(answer, 1);
        link.receive(InboundType.GAP_FILL, 20);
        link.nextInboundNumber = 20;
        link.takeMessages();
    }

    private void startSecondDayAfterColdStart() {
        startWithOrder(InboundType.REJECTED);
        link.resetPolicy = SequenceResetPolicy.LOGON_FLAG;
        openNextDay();
        fixture.startEpoch();
        fixture.applyEntry(new ColdStartEntryEncoder().wrap(fixture.body, 0));
    }

    private void openNextDay() {
        closeDay();
        fixture.applyCommand(new Command.OpenDay(20270111));
    }

    private void closeDay() {
        fixture.applyCommand(new Command.CloseDay());
        IntStream.rangeClosed(2, 4).forEach(venueId -> fixture.getVenue(venueId).confirmRequests());
        link.fireTimer(0);
    }

    /** Returns the Logon. */
    private String connect() {
        link.connect();
        return link.takeMessages().get(0);
    }

    /** Returns the Logon that the message answers. */
    private String answerLogon(InboundType type, long number, long argument) {
        String logon = connect();
        link.nextInboundNumber = number;
        link.receive(type, argument);
        return logon;
    }

    /** Returns the last message of the next connection, whose Logon reveals a gap. */
    private String receiveGarbledMessage(long number, long argument) {
        link.receiveResent(number, InboundType.GARBLED, argument);
        answerLogon(LOGON, 30, 0);
        List<String> messages = link.takeMessages();
        return messages.get(messages.size() - 1);
    }
}
