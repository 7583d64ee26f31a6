package com.rakestone.engine;

import static com.rakestone.engine.EventAssertions.assertDenied;
import static com.rakestone.engine.EventAssertions.assertEvents;
import static com.rakestone.engine.TestOrder.buy;
import static com.rakestone.protocol.sbe.InboundType.ACCEPTED;
import static com.rakestone.protocol.sbe.InboundType.CANCELED;
import static com.rakestone.protocol.sbe.InboundType.CANCEL_REJECTED;
import static com.rakestone.protocol.sbe.InboundType.GAP_FILL;
import static com.rakestone.protocol.sbe.InboundType.HEARTBEAT;
import static com.rakestone.protocol.sbe.InboundType.LOGON;
import static com.rakestone.protocol.sbe.InboundType.LOGOUT;
import static com.rakestone.protocol.sbe.InboundType.RESEND_REQUEST;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.EngineSummary;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.OutboundQueue.Phase;
import com.rakestone.engine.api.ResultData;
import com.rakestone.engine.api.Topology;
import com.rakestone.engine.ledger.RecentExecutionTable;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.RequestRecord;
import com.rakestone.protocol.sbe.ColdStartEntryEncoder;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.ExecutionLookupEntryEncoder;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.RestoreEntryEncoder;
import com.rakestone.protocol.sbe.SequenceResetPolicy;
import com.rakestone.protocol.sbe.SessionControlType;
import com.rakestone.protocol.sbe.SessionDownEntryEncoder;
import com.rakestone.protocol.sbe.SessionReconciledEntryEncoder;
import com.rakestone.protocol.sbe.Side;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The session layer: numbers, gaps, timers, days and breaks. After a first logon, the next slot and number are 3. */
class SequencedSessionTest {
    private static final int SECOND_DAY = 20270111;

    private final EngineFixture fixture = new EngineFixture();
    private final SequencedLink link = new SequencedLink(fixture);

    @Test
    void ordersGetSlotsOnlyAfterTheVenueConfirmsTheLogon() {
        link.connect();
        fixture.submitOrder(buy(1, 10, 20));
        link.fireTimer(5000);
        assertThat(link.takeMessages()).containsExactly("1 LOGON");

        link.receive(LOGON, 0);
        assertThat(link.takeMessages()).containsExactly("2 TEST_REQUEST");
    }

    @Test
    void orderGetsItsSlotInTheEntryThatAdmitsIt() {
        link.logOn();
        fixture.submitOrder(buy(1, 10, 20));
        assertThat(link.takeMessages()).containsExactly("3 NEW_ORDER 1");
    }

    @Test
    void nextPrimaryResendsUnderTheSameNumbers() {
        link.logOn();
        fixture.submitOrder(buy(1, 10, 20));
        fixture.failOver();
        fixture.submitOrder(buy(2, 10, 20));
        assertThat(link.takeMessages()).isEmpty();

        link.connect();
        link.receive(LOGON, 0);
        link.receive(RESEND_REQUEST, 3);
        assertThat(link.takeMessages())
                .containsExactly(
                        "4 LOGON",
                        "5 TEST_REQUEST",
                        "3 NEW_ORDER 1 resent",
                        "4 GAP_FILL",
                        "5 GAP_FILL",
                        "6 TEST_REQUEST");
        link.confirmSlots();
        assertThat(link.takeMessages()).containsExactly("7 NEW_ORDER 2");
    }

    @Test
    void reportsAfterAGapWaitForTheResendAndCountOnce() {
        link.logOn();
        fixture.submitOrder(buy(1, 10, 20));
        fixture.submitOrder(buy(2, 10, 20));
        link.takeMessages();
        link.nextInboundNumber = 5;
        assertEvents(link.receive(ACCEPTED, 2));
        assertEvents(link.receive(CANCELED, 2));
        assertThat(link.takeMessages()).containsExactly("5 RESEND_REQUEST 3");

        assertEvents(link.receiveResent(3, ACCEPTED, 1), "ACCEPTED 1");
        assertEvents(link.receiveResent(3, CANCELED, 1));
        link.receiveResent(3, GAP_FILL, 5);
        assertEvents(link.receiveResent(5, ACCEPTED, 2), "ACCEPTED 2");
        assertThat(link.takeMessages()).containsExactly("6 TEST_REQUEST");
    }

    @Test
    void reorderedResendIsRequestedAgainWithoutATimer() {
        link.logOn();
        link.connect();
        link.nextInboundNumber = 9;
        link.receive(LOGON, 0);
        assertThat(link.takeMessages()).containsExactly("3 LOGON", "4 RESEND_REQUEST 3");

        for (int number : new int[] {3, 5, 4, 6, 7, 8, 9}) {
            link.receiveResent(number, GAP_FILL, number + 1);
        }
        assertThat(link.takeMessages()).containsExactly("5 RESEND_REQUEST 4", "6 RESEND_REQUEST 5");

        link.receiveResent(4, GAP_FILL, 10);
        link.receiveResent(5, GAP_FILL, 10);
        link.confirmSlots();
        assertThat(link.queue.getPhase()).isEqualTo(Phase.OPEN);
    }

    @Test
    void gapsInBothDirectionsCloseAndAStalledRequestIsRepeated() {
        link.logOn();
        fixture.submitOrder(buy(1, 10, 20));
        link.connect();
        link.nextInboundNumber = 4;
        link.receive(LOGON, 0);
        link.receive(RESEND_REQUEST, 3);
        assertThat(link.takeMessages()).containsExactly("4 LOGON", "5 RESEND_REQUEST 3");

        link.fireTimer(1000);
        link.applyControl(SessionControlType.RESEND_DUE);
        assertThat(link.takeMessages())
                .containsExactly(
                        "3 GAP_FILL",
                        "4 GAP_FILL",
                        "5 GAP_FILL",
                        "6 TEST_REQUEST",
                        "7 TEST_REQUEST",
                        "8 RESEND_REQUEST 3");
        link.fireTimer(1000);
        link.receiveResent(3, GAP_FILL, 6);
        assertThat(link.queue.getPhase()).isEqualTo(Phase.RECOVERING);
        link.confirmSlots();
        assertThat(link.queue.getPhase()).isEqualTo(Phase.OPEN);
    }

    @Test
    void idleSessionSendsHeartbeatsAndAnswersTestRequests() {
        link.logOn();
        link.fireTimer(600);
        assertThat(link.takeMessages()).isEmpty();
        link.fireTimer(200);
        link.receive(InboundType.TEST_REQUEST, 0);
        assertThat(link.takeMessages()).containsExactly("3 HEARTBEAT", "4 HEARTBEAT 3");
    }

    @Test
    void heartbeatConfirmsOnlyATestRequestOfThisConnection() {
        link.connect();
        link.receive(LOGON, 0);
        link.connect();
        link.receive(LOGON, 0);
        IntStream.of(0, 2, 3, 99).forEach(slot -> link.receive(HEARTBEAT, slot));
        assertThat(link.queue.getConfirmedSlot()).isZero();
    }

    @Test
    void onlyAnInvalidMessageGetsAReject() {
        link.logOn();
        link.receive(InboundType.UNEXPECTED, 0);
        link.receive(InboundType.UNEXPECTED, 1);
        assertThat(link.takeMessages()).containsExactly("3 REJECT 4");
    }

    @Test
    void plannedLogoutLeavesLaterOrdersToTheNextConnection() {
        link.logOn();
        link.applyControl(SessionControlType.LOGOUT);
        fixture.submitOrder(buy(1, 10, 20));
        assertThat(link.takeMessages()).containsExactly("3 LOGOUT");
    }

    @Test
    void logoutIsAnsweredAndEndsTheConnection() {
        link.logOn();
        link.receive(LOGOUT, 0);
        fixture.submitOrder(buy(1, 10, 20));
        assertThat(link.takeMessages()).containsExactly("3 LOGOUT");
        link.logOn();
        assertThat(link.queue.getNextSlot()).isEqualTo(7);
    }

    @Test
    void throttledSessionNumbersABoundedWindowAndEndsTheRestLocally() {
        link.maxRequestsPerSecond = 400;
        link.logOn();
        IntStream.rangeClosed(1, 140).forEach(id -> fixture.submitOrder(buy(id, 1, 20)));
        assertThat(link.takeMessages()).hasSize(12);

        assertEvents(
                fixture.applyEntry(fixture.prepareCancel(1, 200, 13)), "ACKED 200", "CANCELED 13 CANCEL_REQUESTED");
        assertEvents(link.receive(ACCEPTED, 1), "ACCEPTED 1");
        assertThat(link.takeMessages()).containsExactly("15 NEW_ORDER 14");
    }

    @Test
    void orderWithoutASlotEndsWhileTheVenueIsUnreachable() {
        link.fireTimer(0);
        fixture.submitOrder(buy(1, 10, 20));
        fixture.applyCommand(new Command.Kill(HaltTarget.FIRM));
        assertEvents(link.fireTimer(200), "CANCELED 1 KILL_SWITCH");
    }

    @Test
    void sessionComesUpWhenItOpens() {
        fixture.applyEntry(new SessionDownEntryEncoder().wrap(fixture.body, 0).sessionId(1));
        link.connect();
        link.receive(LOGON, 0);
        assertDenied(fixture.submitOrder(buy(1, 10, 20)), Reason.SESSION_DOWN);
        assertEvents(link.receive(HEARTBEAT, 2), "SESSION_UP 0", "SESSION_UP 0");
    }

    /** Counterexample C of journal/fix-sessions.md. */
    @Test
    void venueThatADelayedResetHasRewoundGetsNoResend() {
        link.logOn();
        fixture.submitOrder(buy(1, 10, 20));
        link.takeMessages();
        link.receive(RESEND_REQUEST, 2);

        assertThat(link.takeMessages()).isEmpty();
        assertThat(fixture.output.alarms)
                .extracting(Alarm::detail)
                .singleElement()
                .asString()
                .contains("requests 2 again");
        assertThat(link.queue.mayConnect()).isFalse();
        link.connect();
        assertThat(link.takeMessages()).isEmpty();
    }

    @Test
    void resyncRestartsBrokenNumbersAndCancelsEveryOrder() {
        link.logOn();
        fixture.submitOrder(buy(1, 10, 20));
        fixture.submitOrder(buy(2, 10, 20));
        link.receive(ACCEPTED, 1);
        link.connect();
        link.nextInboundNumber = 1;
        link.receive(LOGON, 0);
        assertDenied(fixture.submitOrder(buy(3, 10, 20)), Reason.VENUE_BREAK);

        fixture.applyCommand(new Command.ResyncSessions(1));
        link.connect();
        assertThat(link.takeMessages()).containsExactly("1 LOGON 1");
        link.nextInboundNumber = 1;
        link.receive(LOGON, 0);
        link.confirmSlots();
        link.fireTimer(SequencedLink.REPORT_TIMEOUT_MS);
        assertEvents(link.receive(CANCEL_REJECTED, 2, Reason.UNKNOWN_ORDER), "CANCELED 2 VENUE_BREAK");
        link.fireTimer(200);
        assertEvents(link.receive(CANCELED, 1), "CANCELED 1 VENUE_BREAK");
        assertEvents(link.fireTimer(200), "SESSION_UP 0", "SESSION_UP 0");
        assertThat(link.takeMessages()).noneMatch(message -> message.contains("NEW_ORDER"));
        assertThat(fixture.getActiveAlarms()).containsExactly(Alarm.Kind.RECONCILIATION_NEEDED);
    }

    @Test
    void dayCloseCancelsTheOpenOrdersAtTheVenue() {
        link.logOn();
        for (int id = 1; id <= 2; id++) {
            fixture.submitOrder(buy(id, 10, 20));
            link.receive(ACCEPTED, id);
        }
        link.takeMessages();
        closeDay();
        assertThat(link.takeMessages()).containsExactly("5 CANCEL 0 of 1", "6 CANCEL 0 of 2");
        assertEvents(link.receive(CANCELED, 1), "CANCELED 1 DAY_EXPIRED");
        assertEvents(link.fireTimer(200));
        assertEvents(link.receive(CANCEL_REJECTED, 2, Reason.TOO_LATE), "CANCELED 2 DAY_EXPIRED");
        assertEvents(link.fireTimer(200), "DAY_CLOSED 0", "DAY_CLOSED 0");
        assertThat(fixture.engine.getSummary().dayState()).isEqualTo(EngineSummary.DayState.CLOSED);
    }

    @Test
    void resetFlagIsSentOnlyBeforeTheFirstOrderOfADay() {
        link.resetPolicy = SequenceResetPolicy.LOGON_FLAG;
        link.connect();
        link.connect();
        assertThat(link.takeMessages()).containsExactly("1 LOGON 1");
        tradeOneOrder();
        link.connect();
        assertThat(link.takeMessages()).containsExactly("4 LOGON");
        link.logOn();

        openNextDay();
        fixture.submitOrder(buy(1, 10, 20));
        link.fireTimer(0);
        link.confirmSlots();
        assertThat(link.takeMessages()).containsExactly("1 LOGON 1");
        link.nextInboundNumber = 1;
        link.receive(LOGON, 0);
        assertThat(link.takeMessages()).containsExactly("2 TEST_REQUEST");
        link.confirmSlots();
        assertThat(link.takeMessages()).containsExactly("3 NEW_ORDER 1");
    }

    @Test
    void resetWaitsUntilTheMessagesOfAnEarlierConnectionHaveExpired() {
        link.resetPolicy = SequenceResetPolicy.LOGON_FLAG;
        tradeOneOrder();
        link.fireTimer(1000);
        link.connect();
        link.receive(LOGON, 0);
        link.receive(RESEND_REQUEST, 4);
        link.confirmSlots();
        openNextDay();

        link.fireTimer(179_000);
        link.confirmSlots();
        assertThat(link.queue.getPhase()).isEqualTo(Phase.OPEN);

        link.fireTimer(1000);
        link.confirmSlots();
        assertThat(link.queue.getPhase()).isEqualTo(Phase.RESET_SENT);
    }

    @Test
    void reportsOfThePreviousDayAreRecoveredBeforeTheResetFlag() {
        link.resetPolicy = SequenceResetPolicy.LOGON_FLAG;
        fillOneOrder();
        link.applyControl(SessionControlType.DISCONNECT);
        openNextDay();
        link.connect();
        link.receive(LOGON, 0);
        link.fireTimer(0);
        assertThat(link.takeMessages()).containsExactly("4 LOGON", "5 TEST_REQUEST");
        link.tradingDay = EngineFixture.FIRST_DAY;
        assertEvents(link.receiveExecution(InboundType.BUSTED, 1, 72, 71, 5), "BUSTED -1 PREVIOUS_DAY");
        link.confirmSlots();
        link.fireTimer(0);
        link.connect();
        assertThat(link.takeMessages()).containsExactly("1 LOGON 1");
    }

    @Test
    void reportThatPrecedesTheReplyToAResetIsBooked() {
        startDailyReset();
        link.tradingDay = EngineFixture.FIRST_DAY;

        link.receive(InboundType.TEST_REQUEST, 0);
        assertEvents(link.receiveExecution(InboundType.BUSTED, 1, 72, 71, 5), "BUSTED -1 PREVIOUS_DAY");
        link.nextInboundNumber = 1;
        link.receive(LOGON, 0);

        assertThat(link.takeMessages()).containsExactly("1 LOGON 1", "2 TEST_REQUEST");
    }

    @Test
    void venueDetailsOfAReportDuringAResetReachNoLaterEvent() {
        startDailyReset();
        TestOrder simulatedOrder = fixture.openOrder(buy(1, 10, 20).withVenue(2));
        link.tradingDay = EngineFixture.FIRST_DAY;
        int earlierEventCount = fixture.output.events.size();
        // A fill with quantity 0 publishes no FILLED event.
        link.receiveExecution(InboundType.FILLED, 1, 75, 0, 0);
        assertThat(link.queue.getPhase()).isEqualTo(Phase.RESET_SENT);

        fixture.getVenue(2).fillOrder(simulatedOrder, 1, 20);

        assertThat(fixture.output.events.stream().skip(earlierEventCount))
                .filteredOn(event -> event.type == EventType.FILLED)
                .hasSize(1)
                .allMatch(event -> event.venueDetails == null);
    }

    @Test
    void gapDuringAResetIsABreakAndTheLaterReportsAreBooked() {
        startDailyReset();
        link.tradingDay = EngineFixture.FIRST_DAY;

        link.nextInboundNumber++;
        link.receiveExecution(InboundType.BUSTED, 1, 72, 71, 5);
        link.receiveExecution(InboundType.BUSTED, 1, 74, 73, 5);

        assertThat(fixture.getActiveAlarms())
                .containsExactly(Alarm.Kind.VENUE_BREAK, Alarm.Kind.PREVIOUS_DAY_EXECUTION);
        assertThat(fixture.output.events)
                .filteredOn(event -> event.type == EventType.BUSTED)
                .hasSize(2);
    }

    @Test
    void sequenceResetThatSkipsMessagesDuringAResetIsABreak() {
        startDailyReset();

        link.receive(InboundType.SEQUENCE_RESET, 99);

        assertThat(fixture.getActiveAlarms()).containsExactly(Alarm.Kind.VENUE_BREAK);
        assertThat(link.takeMessages()).containsExactly("1 LOGON 1");
    }

    @ParameterizedTest
    @EnumSource(names = {"LOGOUT", "MESSAGE_REJECT", "HEARTBEAT"})
    void resetWithoutAReplyIsRepeatedOnANewConnection(InboundType response) {
        startDailyReset();

        link.receive(response, 1);
        link.fireTimer(response == HEARTBEAT ? 3000 : 0);

        assertThat(link.queue.getPhase()).isEqualTo(Phase.DOWN);
        link.connect();
        assertThat(link.takeMessages()).containsExactly("1 LOGON 1");
        assertThat(fixture.getActiveAlarms()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void refusedOrInterruptedResetRaisesAnAlarmWhenItCompletes(boolean isRefused) {
        startDailyReset();
        if (isRefused) {
            link.receive(LOGOUT, 0);
        } else {
            fixture.failOver();
        }

        link.nextInboundNumber = 1;
        link.logOn();

        assertThat(link.queue.getPhase()).isEqualTo(Phase.OPEN);
        assertThat(fixture.getActiveAlarms()).containsExactly(Alarm.Kind.RECONCILIATION_NEEDED);
        fixture.applyCommand(new Command.ClearBreaks());
        assertThat(fixture.getActiveAlarms()).isEmpty();
    }

    @Test
    void resetOnTheOpenConnectionRaisesNoAlarm() {
        startDailyReset();
        link.nextInboundNumber = 1;
        link.receive(LOGON, 0);
        assertThat(fixture.getActiveAlarms()).isEmpty();
    }

    @Test
    void scheduledResetOfADetachedSessionRaisesAnAlarm() {
        link.resetPolicy = SequenceResetPolicy.VENUE_SCHEDULE;
        link.logOn();
        fixture.submitOrder(buy(1, 10, 20));
        detachSession();
        link.connect();
        link.nextInboundNumber = 1;
        link.receive(LOGON, 0);
        assertThat(fixture.getActiveAlarms()).contains(Alarm.Kind.RECONCILIATION_NEEDED);
    }

    @Test
    void delayedResetBeforeTheFirstOrderNeedsNoOperator() {
        link.resetPolicy = SequenceResetPolicy.LOGON_FLAG;
        link.logOn();
        link.connect();
        link.nextInboundNumber = 2;
        link.receive(LOGON, 0);
        link.connect();
        link.receive(LOGOUT, 2);
        link.connect();
        assertThat(link.takeMessages()).containsExactly("1 LOGON 1");
        assertThat(fixture.getActiveAlarms()).isEmpty();
    }

    @Test
    void venueThatRefusesTheFirstLogonOfADayGetsTheResetFlag() {
        link.resetPolicy = SequenceResetPolicy.LOGON_FLAG;
        tradeOneOrder();
        openNextDay();
        link.connect();
        link.receive(LOGOUT, 0);
        link.connect();
        assertThat(link.takeMessages()).containsExactly("1 LOGON 1");
    }

    @Test
    void restoreOfLastNightsBackupReplaysTheNewNumberingWithoutResettingIt() {
        restoreAfterOneFill();
        link.nextInboundNumber = 2;
        link.receive(LOGON, 0);
        link.receive(RESEND_REQUEST, 2);
        link.connect();
        link.receive(LOGON, 0);
        assertThat(link.takeMessages()).containsExactly("2 LOGON", "3 RESEND_REQUEST 1");

        fixture.applyCommand(new Command.OpenDay(SECOND_DAY));
        link.tradingDay = SECOND_DAY;
        link.nextInboundNumber = 1;
        assertEvents(link.receiveExecution(InboundType.FILLED, 1, 71, 0, 3), "FILLED 1");
        link.receive(GAP_FILL, 5);
        link.nextInboundNumber = 5;
        link.confirmSlots();
        link.fireTimer(200);
        assertThat(link.queue.getPhase()).isEqualTo(Phase.OPEN);
        assertThat(fixture.engine.getTradingDay()).isEqualTo(SECOND_DAY);
    }

    @Test
    void restoreSkipsTheReportsThatTheBackupHas() {
        restoreAfterOneFill();
        link.receive(LOGON, 0);
        link.receiveResent(1, GAP_FILL, 3);
        link.nextInboundNumber = 3;
        // Another execution ID stands for a fill that is too old to be recognized by its ID.
        assertEvents(link.receiveExecution(InboundType.FILLED, 1, 99, 0, 10));
        assertEvents(link.receiveExecution(InboundType.BUSTED, 1, 72, 71, 0), "BUSTED 1");
    }

    @Test
    void restoreBooksEachFillOfNamesThatTheBackupLacksOnce() {
        startReplayOfSecondDay();
        assertEvents(receiveFillOfUnknownNames(71, "NEW_ACCOUNT"), "FILLED 7");
        assertEvents(receiveFillOfUnknownNames(71, "NEW_ACCOUNT"));
        assertEvents(receiveFillOfUnknownNames(72, "NEW_ACCOUNT"), "FILLED 7");

        ResultData.Exposures exposures =
                (ResultData.Exposures) fixture.applyCommand(new Command.QueryExposure("NEW_ACCOUNT", true))
                        .data();
        assertThat(exposures.accounts().get(0).positions())
                .extracting(position -> position.symbol() + " " + position.position())
                .containsExactly("NEW_SYMBOL 6");
        assertThat(fixture.getActiveAlarms()).doesNotContain(Alarm.Kind.VENUE_BREAK);
        assertThat(fixture.output.alarms).noneMatch(alarm -> alarm.detail().contains("NEW_SYMBOL"));
    }

    @Test
    void alarmOfAFillWithoutAnAccountNamesItsOrder() {
        fixture.applyCommand(new Command.ApplyTopology(EngineFixture.extendTopology(
                EngineFixture.createTopology(Capacities.DEFAULTS),
                List.of(),
                List.of(new Topology.Strategy(1, List.of("OTHER"))))));
        startReplayOfSecondDay();
        receiveFillOfUnknownNames(71, "");
        assertThat(fixture.output.alarms)
                .extracting(Alarm::detail)
                .anyMatch(detail -> detail.contains("symbol 'NEW_SYMBOL' for account '', in order 7 of strategy 1"));
    }

    @Test
    void scheduledResetIsAcceptedBetweenDays() {
        link.resetPolicy = SequenceResetPolicy.VENUE_SCHEDULE;
        tradeOneOrder();
        openNextDay();
        link.connect();
        link.nextInboundNumber = 1;
        link.receive(LOGON, 0);
        link.connect();
        assertThat(link.takeMessages()).containsExactly("1 LOGON");
        assertThat(fixture.getActiveAlarms()).containsExactly(Alarm.Kind.RECONCILIATION_NEEDED);
    }

    @Test
    void scheduledResetWithAnOpenOrderIsABreak() {
        link.resetPolicy = SequenceResetPolicy.VENUE_SCHEDULE;
        link.logOn();
        fixture.submitOrder(buy(1, 10, 20));
        link.receive(ACCEPTED, 1);
        link.connect();
        link.nextInboundNumber = 1;
        link.receive(LOGON, 0);
        assertThat(fixture.getActiveAlarms()).containsExactly(Alarm.Kind.VENUE_BREAK);
    }

    @Test
    void detachedSessionKeepsItsExposureUntilEveryVersionOfItsOrdersIsCanceled() {
        link.logOn();
        fixture.submitOrder(buy(1, 10, 20));
        fixture.replaceOrder(buy(2, 5, 20), 1);
        detachSession();
        fixture.applyCommand(new Command.OpenDay(SECOND_DAY));
        link.logOn();
        link.fireTimer(200);

        List<OutboundMessage> output = link.takeOutput();
        assertThat(output)
                .extracting(SequencedLink::describeMessage)
                .containsExactly("7 CANCEL 0 of 1", "8 CANCEL 0 of 2", "9 TEST_REQUEST");
        assertThat(RequestRecord.getTradingDay(output.get(0).getWords(), 0)).isEqualTo(EngineFixture.FIRST_DAY);

        link.receive(CANCEL_REJECTED, 1, Reason.UNKNOWN_ORDER);
        link.fireTimer(200);
        assertThat(fixture.getExposure().workingNotional()).isEqualTo(200);

        link.logOn();
        link.fireTimer(200);
        assertThat(link.takeMessages()).containsExactly("12 CANCEL 0 of 2", "13 TEST_REQUEST");
        assertEvents(link.receive(CANCELED, 2));
        link.fireTimer(200);
        link.fireTimer(200);
        assertThat(fixture.getExposure().workingNotional()).isZero();
        assertThat(fixture.getActiveAlarms()).isEmpty();
    }

    @Test
    void refusedCancelOfADetachedOrderIsRepeatedAndKeepsItsExposureUntilAStatement() {
        link.logOn();
        fixture.submitOrder(buy(1, 10, 20));
        detachSession();
        link.logOn();
        link.fireTimer(200);
        link.takeMessages();
        refuseCancelAndAwaitTimeout();
        assertThat(link.takeMessages()).anyMatch(message -> message.endsWith("CANCEL 0 of 1"));
        assertThat(fixture.getExposure().workingNotional()).isEqualTo(200);

        fixture.applyCommand(new Command.OpenDay(SECOND_DAY));
        refuseCancelAndAwaitTimeout();
        assertThat(fixture.getExposure().workingNotional()).isEqualTo(200);
        assertThat(fixture.output.alarms)
                .anyMatch(alarm -> alarm.detail().contains("could not cancel order 1 of strategy 1"));

        fixture.applyCommand(new Command.ClearBreaks());
        closeDay();
        fixture.applyCommand(new Command.OpenDay(SECOND_DAY + 1));
        link.takeMessages();
        refuseCancelAndAwaitTimeout();
        assertThat(fixture.engine.getTradingDay()).isEqualTo(SECOND_DAY + 1);
        assertThat(link.takeMessages()).anyMatch(message -> message.endsWith("CANCEL 0 of 1"));
        assertThat(fixture.getExposure().workingNotional()).isEqualTo(200);
        assertThat(fixture.getActiveAlarms()).contains(Alarm.Kind.VENUE_BREAK);

        fixture.applyCommand(new Command.ResyncSessions(1));
        link.fireTimer(200);
        link.fireTimer(200);
        assertThat(fixture.getExposure().workingNotional()).isEqualTo(200);
        fixture.applyCommand(new Command.SettleExecutions(1, fixture.wallClockNs, false));
        assertThat(fixture.getExposure().workingNotional()).isZero();
        assertThat(fixture.getActiveAlarms()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void cancelThatWasRefusedBeforeTheRollIsRepeatedBeforeAnyBreak(boolean isRefusedAgain) {
        link.logOn();
        fixture.submitOrder(buy(1, 10, 20));
        detachSession();
        link.logOn();
        link.fireTimer(200);
        link.receive(CANCEL_REJECTED, 1, Reason.VENUE_REJECTED);
        link.confirmSlots();
        link.takeMessages();
        fixture.applyCommand(new Command.OpenDay(SECOND_DAY));
        link.fireTimer(SequencedLink.REPORT_TIMEOUT_MS);
        link.fireTimer(SequencedLink.REPORT_TIMEOUT_MS);
        assertThat(link.takeMessages()).anyMatch(message -> message.endsWith("CANCEL 0 of 1"));
        assertThat(fixture.getActiveAlarms()).doesNotContain(Alarm.Kind.VENUE_BREAK);

        if (isRefusedAgain) {
            refuseCancelAndAwaitTimeout();
        } else {
            link.receive(CANCEL_REJECTED, 1, Reason.UNKNOWN_ORDER);
            link.fireTimer(200);
        }

        assertThat(fixture.getActiveAlarms().contains(Alarm.Kind.VENUE_BREAK)).isEqualTo(isRefusedAgain);
        assertThat(fixture.getExposure().workingNotional()).isEqualTo(isRefusedAgain ? 200 : 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void resyncOfAnotherBreakDoesNotReleaseADetachedOrder(boolean followsRefusal) {
        link.logOn();
        fixture.submitOrder(buy(1, 10, 20));
        detachSession();
        fixture.applyCommand(new Command.OpenDay(SECOND_DAY));
        link.logOn();
        if (followsRefusal) {
            link.fireTimer(200);
            refuseCancelAndAwaitTimeout();
        }
        link.receive(RESEND_REQUEST, 1);

        fixture.applyCommand(new Command.ResyncSessions(1));
        link.nextInboundNumber = 1;
        link.logOn();
        link.fireTimer(200);
        refuseCancelAndAwaitTimeout();

        assertThat(fixture.getExposure().workingNotional()).isEqualTo(200);
        assertThat(fixture.engine.getSummary().alarms())
                .anyMatch(alarm -> alarm.detail().endsWith("end them at the venue before 'session resync'"));
    }

    @Test
    void everyUncanceledDetachedOrderIsReportedDespiteAnEarlierAlarm() {
        link.logOn();
        fixture.submitOrder(buy(1, 10, 20));
        fixture.submitOrder(buy(2, 10, 20));
        link.receiveResent(0, InboundType.GARBLED, 0);
        detachSession();
        fixture.applyCommand(new Command.OpenDay(SECOND_DAY));
        link.logOn();
        link.fireTimer(200);

        refuseCancelAndAwaitTimeout();

        assertThat(fixture.getExposure().workingNotional()).isEqualTo(400);
        assertThat(fixture.output.alarms)
                .filteredOn(alarm -> alarm.detail().contains("could not cancel order"))
                .hasSize(2);
    }

    /** A deposed primary's delayed Logon consumes number 1 of the venue's new numbering. */
    @Test
    void delayedLogonAfterAScheduledResetAndAColdStartShowsNoLostHistory() {
        refuseLogonsAfterAColdStart(2);

        assertThat(fixture.engine.getJournalGeneration()).isZero();
    }

    @Test
    void secondNumberAfterAScheduledResetAndAColdStartShowsLostHistory() {
        refuseLogonsAfterAColdStart(3);

        assertThat(fixture.engine.getJournalGeneration()).isPositive();
    }

    private void refuseLogonsAfterAColdStart(long expectedNumber) {
        link.resetPolicy = SequenceResetPolicy.VENUE_SCHEDULE;
        tradeOneOrder();
        openNextDay();
        fixture.startEpoch();
        fixture.applyEntry(new ColdStartEntryEncoder().wrap(fixture.body, 0));
        link.connect();
        link.nextInboundNumber = 1;
        link.receive(LOGOUT, 0);

        link.connect();
        link.nextInboundNumber = 3;
        link.receive(LOGOUT, expectedNumber);
    }

    @Test
    void venueThatConfirmsNothingGetsABoundedNumberOfHeartbeats() {
        link.logOn();
        IntStream.range(0, 17_000).forEach(count -> link.receive(InboundType.TEST_REQUEST, 0));
        assertThat(link.takeMessages()).hasSize(16_384);
    }

    @Test
    void venueThatConfirmsNothingKeepsItsOrdersAndOnlyTheLatestSessionMessages() {
        link.logOn();
        fixture.submitOrder(buy(1, 10, 20));
        IntStream.range(0, 20_000).forEach(count -> link.receive(RESEND_REQUEST, 3));

        List<String> messages = link.takeMessages();
        assertThat(messages.stream()
                        .filter(message -> message.endsWith("TEST_REQUEST"))
                        .count())
                .isEqualTo(16_384);
        assertThat(messages).contains("3 NEW_ORDER 1 resent");
        link.confirmSlots();
        assertThat(link.queue.getConfirmedSlot()).isEqualTo(20_003);
    }

    @ParameterizedTest
    @EnumSource(names = {"FILLED", "BUSTED"})
    void possibleResendOfAnEvictedExecutionThatTheHistoryLacksRaisesAnAlarm(InboundType type) {
        tradeOneOrder();
        receivePossibleResend(type, 1);
        IntStream.rangeClosed(2, RecentExecutionTable.MAX_ROW_COUNT + 1)
                .forEach(executionId -> link.receiveExecution(InboundType.FILLED, 1, executionId, 0, 1));
        receivePossibleResend(type, 2);
        assertThat(fixture.getActiveAlarms()).doesNotContain(Alarm.Kind.RECONCILIATION_NEEDED);

        receivePossibleResend(type, 1);
        fixture.applyEntry(new ExecutionLookupEntryEncoder()
                .wrap(new UnsafeBuffer(new byte[ExecutionLookupEntryEncoder.BLOCK_LENGTH]), 0)
                .number(fixture.engine.getHeldExecutionNumber()));
        assertThat(fixture.getActiveAlarms()).contains(Alarm.Kind.RECONCILIATION_NEEDED);
    }

    @Test
    void bustOfAnUnknownFillWithoutItsTermsIsABreak() {
        tradeOneOrder();
        link.receive(InboundType.BUSTED, 1, message -> message.referencedExecutionId = 71);
        assertThat(fixture.getActiveAlarms()).contains(Alarm.Kind.VENUE_BREAK);
    }

    @Test
    void venueThatIsAheadOfAnOldJournalStartsARestore() {
        link.logOn();
        fixture.startEpoch();
        fixture.applyEntry(new ColdStartEntryEncoder().wrap(fixture.body, 0));
        link.connect();
        link.nextInboundNumber = 90;
        link.receive(LOGOUT, 50);
        assertThat(fixture.engine.getJournalGeneration()).isPositive();

        link.connect();
        link.receive(LOGON, 0);
        assertThat(link.takeMessages()).containsExactly("50 LOGON", "51 RESEND_REQUEST 3");
    }

    @Test
    void acceptanceAfterItsFillStartsNoRestore() {
        link.logOn();
        fixture.submitOrder(buy(1, 10, 20));
        fixture.startEpoch();
        fixture.applyEntry(new ColdStartEntryEncoder().wrap(fixture.body, 0));
        link.connect();
        link.receive(LOGON, 0);
        link.receiveExecution(InboundType.FILLED, 1, 71, 0, 10);

        link.receive(InboundType.ACCEPTED, 1);
        assertThat(fixture.engine.getJournalGeneration()).isZero();

        link.receive(InboundType.ACCEPTED, 2);
        assertThat(fixture.engine.getJournalGeneration()).isPositive();
    }

    @Test
    void venueThatIsAheadOfACompleteJournalIsABreak() {
        link.logOn();
        link.connect();
        link.receive(LOGOUT, 50);
        assertThat(link.queue.mayConnect()).isFalse();
    }

    @Test
    void garbledInputRaisesAnAlarmAndUndecodableReportsABreak() {
        link.logOn();
        link.receive(InboundType.GARBLED, 0, message -> message.text = "CheckSum\n12");
        link.nextInboundNumber--;
        link.receive(InboundType.UNEXPECTED, 0, message -> message.text = "LastPx is x");
        assertThat(fixture.output.alarms)
                .extracting(alarm -> alarm.kind() + alarm.detail().replaceFirst("journal index \\d+", ""))
                .containsExactly(
                        "MALFORMED_ENTRY: session 1 (VENUE1) received garbled input: CheckSum?12",
                        "VENUE_BREAK: session 1 (VENUE1): CONTRADICTORY_REPORT at number 3: LastPx is x");
    }

    @Test
    void sequenceResetThatSkipsMessagesIsABreak() {
        link.logOn();
        link.receive(InboundType.SEQUENCE_RESET, 9);
        assertThat(fixture.getActiveAlarms()).containsExactly(Alarm.Kind.VENUE_BREAK);
    }

    @Test
    void sessionKeepsItsProtocol() {
        reconcileSession();
        link.connect();
        assertThat(link.takeMessages()).isEmpty();
        assertThat(fixture.getActiveAlarms()).containsExactly(Alarm.Kind.MALFORMED_ENTRY);
    }

    @Test
    void sequencedSessionRefusesAnEpochLogon() {
        link.logOn();
        reconcileSession();
        assertThat(fixture.output.reconciledLogonNumbers).isEmpty();
    }

    private void reconcileSession() {
        fixture.applyEntry(new SessionReconciledEntryEncoder()
                .wrap(fixture.body, 0)
                .epoch(fixture.epoch)
                .logonNumber(1)
                .lastRequestNumber(0)
                .maxRequestsPerSecond(0)
                .sessionId(1));
    }

    private void startDailyReset() {
        link.resetPolicy = SequenceResetPolicy.LOGON_FLAG;
        fillOneOrder();
        openNextDay();
        link.fireTimer(0);
        link.confirmSlots();
    }

    private void detachSession() {
        link.applyControl(SessionControlType.DISCONNECT);
        closeDay();
        fixture.applyCommand(new Command.DetachSessions(1));
    }

    private void refuseCancelAndAwaitTimeout() {
        link.receive(CANCEL_REJECTED, 1, Reason.VENUE_REJECTED);
        link.confirmSlots();
        link.fireTimer(SequencedLink.REPORT_TIMEOUT_MS);
        link.fireTimer(SequencedLink.REPORT_TIMEOUT_MS);
    }

    private void tradeOneOrder() {
        link.logOn();
        fixture.submitOrder(buy(1, 10, 20));
        link.receive(InboundType.REJECTED, 1);
    }

    private void fillOneOrder() {
        link.logOn();
        fixture.submitOrder(buy(1, 10, 20));
        link.receiveExecution(InboundType.FILLED, 1, 71, 0, 5);
        link.receiveExecution(InboundType.FILLED, 1, 73, 0, 5);
    }

    /** The backup has a closed day whose inbound numbers 1 to 3 end with a fill. */
    private void restoreAfterOneFill() {
        link.resetPolicy = SequenceResetPolicy.LOGON_FLAG;
        link.logOn();
        fixture.submitOrder(buy(1, 10, 20));
        link.receiveExecution(InboundType.FILLED, 1, 71, 0, 10);
        closeDay();
        fixture.startEpoch();
        fixture.applyEntry(new RestoreEntryEncoder().wrap(fixture.body, 0));
        link.connect();
    }

    private void startReplayOfSecondDay() {
        restoreAfterOneFill();
        link.receive(LOGON, 0);
        link.receiveResent(1, GAP_FILL, 3);
        link.nextInboundNumber = 3;
        fixture.applyCommand(new Command.OpenDay(SECOND_DAY));
        link.tradingDay = SECOND_DAY;
    }

    private List<Event> receiveFillOfUnknownNames(long executionId, String account) {
        return link.receive(InboundType.FILLED, 7, message -> {
            message.executionId = executionId;
            message.quantity = 3;
            message.price = 20;
            message.side = Side.BUY;
            message.unknownAccount = account;
            message.unknownSymbol = "NEW_SYMBOL";
        });
    }

    private void receivePossibleResend(InboundType type, long executionId) {
        link.receive(type, 1, message -> {
            message.isPossibleResend = true;
            message.executionId = executionId;
            message.referencedExecutionId = executionId;
            message.quantity = 1;
            message.price = 20;
            message.side = Side.BUY;
            message.unknownAccount = "MAIN";
            message.unknownSymbol = "XYZ";
        });
    }

    private void closeDay() {
        fixture.applyCommand(new Command.CloseDay());
        IntStream.rangeClosed(2, 4).forEach(venueId -> fixture.getVenue(venueId).confirmRequests());
        link.fireTimer(0);
    }

    private void openNextDay() {
        closeDay();
        fixture.applyCommand(new Command.OpenDay(SECOND_DAY));
        fixture.logOnStrategies();
        link.tradingDay = SECOND_DAY;
    }
}
