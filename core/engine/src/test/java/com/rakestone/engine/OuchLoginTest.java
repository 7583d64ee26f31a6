package com.rakestone.engine;

import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.CommandResult;
import com.rakestone.engine.api.LoginState;
import com.rakestone.engine.api.VenueQueue;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.protocol.OuchReport;
import com.rakestone.protocol.RequestRecord;
import com.rakestone.protocol.sbe.ColdStartEntryEncoder;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.OuchControlType;
import com.rakestone.protocol.sbe.Reason;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OuchLoginTest {
    private static final int NEXT_DAY = EngineFixture.FIRST_DAY + 1;

    private final EngineFixture fixture = new EngineFixture();
    private final OuchLink link = new OuchLink(fixture, 1).open(1);

    @Test
    void newPrimaryResendsOnlyWhatTheReplayLeavesUnanswered() {
        fixture.submitOrder(buy(7, 100, 20));
        fixture.submitOrder(buy(8, 100, 20));
        fixture.failOver();
        fixture.submitOrder(buy(9, 100, 20));

        assertThat(link.connect()).isEqualTo(new LoginState(2, 2, LoginState.Phase.LOGIN_DUE, "DAY1", 2));
        link.applyControl(OuchControlType.LOGIN_ACCEPTED);
        link.accept(1, buy(7, 100, 20));
        link.receive(OuchReport.QUERY_RESPONSE, 2);
        assertThat(link.takeRequests()).containsExactly("2 NEW 8", "3 NEW 9");
    }

    @Test
    void orderThatNoPrimaryHasSentEndsWithoutTheVenue() {
        fixture.submitOrder(buy(7, 100, 20));
        link.applyControl(OuchControlType.DISCONNECT);
        fixture.submitOrder(buy(8, 10, 20));
        fixture.advanceTime(4 * EngineFixture.SECOND_NS);

        assertThat(link.fireTimer()).containsExactly("CANCELED 8 10 SEND_DEADLINE");
    }

    @Test
    void rejectedLoginIsFollowedByAProbeThatKeepsTheNumbers() {
        link.connect();
        link.applyControl(OuchControlType.SESSION_UNAVAILABLE);

        assertThat(link.connect())
                .extracting(LoginState::venueSession, LoginState::requestedSequence)
                .containsExactly("", 0L);
        link.applyControl(OuchControlType.LOGIN_ACCEPTED);
        assertThat(link.getState().phase()).isEqualTo(LoginState.Phase.DOWN);
        assertThat(link.connect())
                .extracting(LoginState::venueSession, LoginState::requestedSequence)
                .containsExactly("DAY1", 2L);
    }

    @Test
    void earlierQueryResponseDoesNotEndTheReplayAfterAColdStart() {
        fixture.failOver();
        fixture.applyEntry(new ColdStartEntryEncoder().wrap(fixture.body, 0));
        link.nextSequence = 3;
        link.logIn();
        link.nextSequence = 2;
        link.logIn();

        link.receive(OuchReport.QUERY_RESPONSE, 1);
        assertThat(link.getState().phase()).isEqualTo(LoginState.Phase.RECOVERING);
        link.accept(1, buy(7, 100, 20));
        assertThat(fixture.getState().group.isSet(GroupTable.IS_RESTORE_UNCONFIRMED))
                .isTrue();
    }

    @Test
    void endOfSessionEndsTheOrdersAndRestartsTheNumbers() {
        openOrder(1, buy(7, 100, 20));
        fixture.submitOrder(buy(8, 10, 20));

        assertThat(link.applyControl(OuchControlType.END_OF_SESSION))
                .containsExactly("CANCELED 7 100 DAY_EXPIRED", "CANCELED 8 10 UNSENT");
        assertThat(fixture.getExposure().workingNotional()).isZero();
        link.nextSequence = 1;
        link.logIn();
        assertThat(link.getState().phase()).as("a login to the ended session").isEqualTo(LoginState.Phase.DOWN);
        link.venueSession = "DAY2";
        link.open(1);
        fixture.submitOrder(buy(9, 10, 20));
        assertThat(link.takeRequests()).containsExactly("1 NEW 9");
    }

    @Test
    void missedEndOfSessionKeepsTheExposureOfOpenOrders() {
        openOrder(1, buy(7, 100, 20));
        link.venueSession = "DAY2";

        assertThat(link.logIn()).containsExactly("CANCELED 7 100 VENUE_BREAK");
        assertThat(fixture.getExposure().workingNotional()).isEqualTo(2000);
        assertThat(fixture.getActiveAlarms()).contains(Alarm.Kind.VENUE_BREAK, Alarm.Kind.RECONCILIATION_NEEDED);
        assertThat(link.connect())
                .extracting(LoginState::venueSession, LoginState::requestedSequence)
                .containsExactly("DAY2", 1L);
    }

    @Test
    void missedEndOfSessionWithoutOpenOrdersAsksForTheStatementOnlyAfterTrading() {
        link.venueSession = "DAY2";
        link.nextSequence = 1;
        link.logIn();
        link.open(1);
        assertThat(fixture.getActiveAlarms()).doesNotContain(Alarm.Kind.RECONCILIATION_NEEDED);
        openOrder(1, buy(7, 100, 20));
        link.execute(1, 100, 20, 5);

        link.venueSession = "DAY3";
        link.logIn();

        assertThat(fixture.getActiveAlarms())
                .contains(Alarm.Kind.RECONCILIATION_NEEDED)
                .doesNotContain(Alarm.Kind.VENUE_BREAK);
    }

    @Test
    void openingWaitsForTheRequestsOfADetachedSessionThatHasLoggedInAgain() {
        openOrder(1, buy(7, 100, 20));
        link.applyControl(OuchControlType.DISCONNECT);
        closeDay();
        fixture.applyCommand(new Command.DetachSessions(1));
        link.open(2);
        link.fireTimer();

        assertThat(fixture.sendCommand(new Command.OpenConfirmedDay(NEXT_DAY)).status())
                .isEqualTo(CommandResult.Status.INCOMPLETE);
    }

    @Test
    void garbledReportIsSkippedAtItsRepetitionAndThenProvesNoOrderUnsent() {
        OuchLink other = new OuchLink(fixture, 2).open(1);
        fixture.submitOrder(buy(7, 100, 20));
        fixture.submitOrder(buy(8, 10, 20));
        link.applyControl(OuchControlType.GARBLED_REPORT);
        assertThat(fixture.output.alarms.get(0).detail()).contains("session 1", "type 0x59 and length 5");
        link.logIn();
        link.applyControl(OuchControlType.GARBLED_REPORT);
        link.nextSequence++;
        link.logIn();

        assertThat(link.accept(2, buy(8, 10, 20))).containsExactly("ACCEPTED 8");
        assertThat(link.execute(1, 40, 20, 5)).containsExactly("FILLED 7 40");
        assertThat(fixture.submitOrder(buy(9, 1, 20)).reason).isEqualTo(Reason.VENUE_BREAK);
        fixture.submitOrder(buy(10, 1, 20).withVenue(2));
        assertThat(other.takeRequests()).containsExactly("1 NEW 10");
    }

    @Test
    void resyncKeepsTheExposureOfAnOrderWhoseCancelGetsNoAnswer() {
        openOrder(1, buy(7, 100, 20));
        openOrder(2, buy(8, 10, 20));
        link.nextSequence++;
        link.open(3);
        fixture.applyCommand(new Command.ResyncSessions(1));
        link.fireTimer();

        assertThat(link.takeRequests()).containsExactly("CANCEL of 1", "CANCEL of 2", "5 VOID");
        link.cancel(2, 10, Reason.CANCEL_REQUESTED);
        assertThat(link.fireTimer()).isEmpty();
        link.reject(5, OuchReport.VOID_ID);
        assertThat(link.fireTimer()).containsExactly("CANCELED 7 100 VENUE_BREAK");
        assertThat(fixture.getExposure().workingNotional()).isEqualTo(2000);
        assertThat(fixture.submitOrder(buy(9, 1, 20)).type).isEqualTo(EventType.ACKED);
    }

    @Test
    void foreignOrderUnderTheSameNumberIsABreakAndEndsOurs() {
        fixture.submitOrder(buy(7, 100, 20));

        assertThat(link.accept(1, buy(99, 100, 20))).containsExactly("CANCELED 7 100 VENUE_BREAK");
        assertThat(link.execute(1, 5, 20, 6)).isEmpty();
        assertThat(fixture.getActiveAlarms()).contains(Alarm.Kind.VENUE_BREAK, Alarm.Kind.RECONCILIATION_NEEDED);
    }

    @Test
    void closeCancelsEachOrderAndALaterBustFindsItsDay() {
        openOrder(1, buy(7, 100, 20));
        link.execute(1, 40, 20, 5);
        closeDay();
        assertThat(link.takeRequests()).containsExactly("CANCEL of 1");
        assertThat(link.cancel(1, 60, Reason.CANCEL_REQUESTED)).containsExactly("CANCELED 7 60 DAY_EXPIRED");
        link.fireTimer();
        openDay(NEXT_DAY);
        openOrder(4, buy(7, 1, 20));
        link.execute(4, 1, 20, 6);
        closeDay();
        openDay(NEXT_DAY + 1);

        assertThat(link.breakTrade(1, 7, 5)).containsExactly("BUSTED -7 40 PREVIOUS_DAY");
        assertThat(link.breakTrade(4, 7, 6)).containsExactly("BUSTED -7 1 PREVIOUS_DAY");
    }

    @Test
    void detachedOrdersStayReservedUntilTheVenueHasPassedEveryNumber() {
        openOrder(1, buy(7, 100, 20));
        fixture.submitOrder(buy(8, 10, 20));
        link.applyControl(OuchControlType.DISCONNECT);
        closeDay();
        fixture.applyCommand(new Command.DetachSessions(1));
        openDay(NEXT_DAY);
        link.open(2);
        link.fireTimer();
        assertThat(link.takeRequests()).containsExactly("CANCEL of 1", "CANCEL of 2", "8 VOID");

        assertThat(link.execute(1, 40, 20, 5)).containsExactly("FILLED -7 40 PREVIOUS_DAY");
        link.cancel(1, 60, Reason.CANCEL_REQUESTED);
        // A deposed primary delivers the second order between its cancel and the barrier.
        link.accept(2, buy(8, 10, 20));
        link.reject(8, OuchReport.VOID_ID);
        assertThat(link.fireTimer()).isEmpty();
        assertThat(link.takeRequests()).containsExactly("CANCEL of 2", "10 VOID");
        assertThat(fixture.getExposure().workingNotional()).isPositive();
        link.cancel(2, 10, Reason.CANCEL_REQUESTED);
        link.reject(10, OuchReport.VOID_ID);
        assertThat(link.fireTimer()).containsExactly("CANCELED -7 60 PREVIOUS_DAY", "CANCELED -8 10 PREVIOUS_DAY");
        assertThat(fixture.getExposure().workingNotional()).isZero();
    }

    /** No entry may throw, and every order must end with the venue's session. */
    @Test
    void arbitraryReportsNeverStopTheStateMachine() {
        for (int seed = 0; seed < 150; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            OuchLink randomLink = new OuchLink(new EngineFixture(), 1);
            randomLink.maxRequestsPerSecond = seed % 3 * 50;
            randomLink.open(1);
            for (int id = 1; id <= 120; id++) {
                applyRandomStep(randomLink, id, random);
                randomLink.takeRequests();
            }
            assertSameResultOnGeneralPath(randomLink.fixture);
            randomLink.venueSession = "LAST";
            randomLink.logIn();
            randomLink.logIn();
            randomLink.fixture.applyCommand(new Command.CloseDay());
            randomLink.fireTimer();
            randomLink.fireTimer();
            assertThat(randomLink.fixture.getState().orders.size())
                    .as("orders of seed %d", seed)
                    .isZero();
        }
    }

    /** An observer disables the plain path. */
    private static void assertSameResultOnGeneralPath(EngineFixture fixture) {
        RecordingOutput output = new RecordingOutput();
        Engine engine = new Engine(Capacities.MINIMAL, new MemoryHistory(), output);
        engine.setReportObserver(report -> {});
        fixture.journal.forEach(entry -> entry.applyAsBatch(engine));

        assertThat(output.events.toString()).isEqualTo(fixture.output.events.toString());
        assertThat(engine.getDigest()).isEqualTo(fixture.engine.getDigest());
    }

    private static void applyRandomStep(OuchLink link, long id, SplittableRandom random) {
        EngineFixture fixture = link.fixture;
        long recentId = Math.max(1, id - random.nextInt(12));
        switch (random.nextInt(12)) {
            case 0, 1 -> fixture.applyEntry(fixture.prepareOrder(buy(id, 2, 20)));
            case 2 -> fixture.applyEntry(fixture.prepareReplace(buy(id, 1 + random.nextInt(4), 20), recentId));
            case 3 -> fixture.applyEntry(fixture.prepareCancel(1, id, recentId));
            case 4 ->
                link.applyControl(
                        random.nextInt(3) == 0
                                ? OuchControlType.get((short) random.nextInt(1, 10))
                                : OuchControlType.TIMER);
            case 5 -> {
                fixture.sendCommand(new Command.ResyncSessions(1));
                if (link.getState().phase() != LoginState.Phase.OPEN) {
                    link.venueSession = "DAY" + (random.nextInt(4) == 0 ? id : 1);
                    link.logIn();
                    link.receive(OuchReport.QUERY_RESPONSE, 1);
                }
            }
            default -> receiveRandomReport(link, random);
        }
    }

    /** Most reports name an unanswered request, so that they pass the first checks. */
    private static void receiveRandomReport(OuchLink link, SplittableRandom random) {
        VenueQueue queue = link.fixture.engine.getVenueQueue(1);
        long number = queue.findNextRequestNumber(
                random.nextBoolean() ? 0 : random.nextLong(1 + queue.getLastRequestNumber()));
        long[] words = RequestRecord.allocateRecords(1);
        if (number != VenueQueue.NO_REQUEST && number <= queue.getLastSendableNumber()) {
            queue.copyRequest(number, words, 0);
        }
        int kind = RequestRecord.getKind(words, 0);
        int expectedType = kind == RequestRecord.NEW ? 'A' : kind == RequestRecord.REPLACE ? 'U' : 'C';
        int type = random.nextBoolean() ? expectedType : "AUCEEBJJPITMRSQ".charAt(random.nextInt(15));
        long target = RequestRecord.getTargetVenueNumber(words, 0);
        long userRefNum = "AUJ".indexOf(type) >= 0 || target == 0 ? RequestRecord.getVenueNumber(words, 0) : target;
        link.receive(type, random.nextInt(8) == 0 ? random.nextInt(20) : userRefNum, report -> {
            report.originalUserRefNum = random.nextInt(8) == 0 ? random.nextInt(20) : target;
            report.strategyId = RequestRecord.getStrategyId(words, 0);
            report.clientOrderId = RequestRecord.getClientOrderId(words, 0);
            report.shares = random.nextInt(3) == 0 ? random.nextInt(5) : RequestRecord.getQuantity(words, 0);
            report.price = random.nextInt(16) == 0 ? 21 : 20;
            report.matchNumber = random.nextInt(20);
            report.code = random.nextInt(8) == 0 ? OuchReport.DEAD : Reason.CANCEL_REQUESTED.value();
        });
    }

    private void openOrder(long userRefNum, TestOrder order) {
        fixture.submitOrder(order);
        assertThat(link.accept(userRefNum, order)).containsExactly("ACCEPTED " + order.id());
    }

    private void closeDay() {
        fixture.applyCommand(new Command.CloseDay());
        IntStream.rangeClosed(2, 4).forEach(venueId -> fixture.getVenue(venueId).confirmRequests());
        link.fireTimer();
    }

    private void openDay(int tradingDay) {
        fixture.applyCommand(new Command.OpenDay(tradingDay));
        fixture.logOnStrategies();
    }
}
