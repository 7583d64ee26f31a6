package com.rakestone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.Topology;
import com.rakestone.engine.state.CarriedExposureTable;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.SequenceResetPolicy;
import com.rakestone.protocol.sbe.SessionResetEntryEncoder;
import com.rakestone.protocol.sbe.VenueOrderStatus;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Order 1 buys 10 at 20, at a FIX venue unless a test says otherwise. */
class DetachedOutcomeTest {
    private static final int NEXT_DAY = 20270111;

    private ReportingVenue venue;
    private EngineFixture fixture;
    private SequencedLink link;

    @BeforeEach
    void openOrderInLatestVersion() {
        openOrder();
    }

    @Test
    void resyncRequestsTheStatusAndBooksTheDiscardedFillsBeforeTheFinalEvent() {
        assertThat(rejectCancelOfResync()).isEmpty();

        assertThat(describeEvents(sendStatus(VenueOrderStatus.CANCELED, 4)))
                .containsExactly("FILLED 1 4 NONE", "CANCELED 1 6 VENUE_BREAK");
        link.fireTimer(200);

        assertThat(fixture.getExposure().filledNotional()).isEqualTo(80);
        assertThat(venue.getWorkingNotional()).isZero();
        assertThat(fixture.getActiveAlarms()).containsExactly(Alarm.Kind.RECONCILIATION_NEEDED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"unknown order", "unsupported", "no answer"})
    void unknownFillsStayReservedUntilAStatementWhileTheSessionTrades(String answer) {
        rejectCancelOfResync();

        if (answer.equals("unknown order")) {
            sendStatus(VenueOrderStatus.REJECTED, 0);
        } else if (answer.equals("unsupported")) {
            link.receive(InboundType.MESSAGE_REJECT, link.queue.getNextSlot() - 2);
        }
        link.confirmSlots();
        venue.passTimeouts(3);

        assertThat(describeEvents(fixture.output.events)).containsOnlyOnce("CANCELED 1 10 VENUE_BREAK");
        fixture.applyCommand(new Command.ClearBreaks());
        assertThat(fixture.getActiveAlarms()).containsExactly(Alarm.Kind.RECONCILIATION_NEEDED);
        assertThat(venue.getWorkingNotional()).isEqualTo(200);
        EventAssertions.assertAcked(fixture.submitOrder(TestOrder.buy(2, 1, 20)));
        assertThat(venue.settleExecutions()).isZero();
        assertThat(venue.getWorkingNotional()).isEqualTo(20);
        assertThat(fixture.getActiveAlarms()).isEmpty();
    }

    @Test
    void resetKeepsTheExposureOfARejectedCancel() {
        openOrder();
        logOnWithNumberOne();
        fixture.applyCommand(new Command.ResyncSessions(1));
        logOnWithNumberOne();
        link.confirmSlots();
        link.fireTimer(200);

        venue.rejectCancel(VenueOrderStatus.CANCELED, Reason.TOO_LATE);
        link.confirmSlots();
        venue.passTimeouts(3);

        assertThat(venue.getWorkingNotional()).isEqualTo(200);
    }

    @Test
    void orderThatTheStatusShowsAsOpenIsCanceledAgain() {
        rejectCancelOfResync();

        sendStatus(VenueOrderStatus.WORKING, 0);
        link.confirmSlots();

        assertThat(venue.passTimeouts(3)).contains("CANCEL 0 of 1");
        assertThat(venue.getWorkingNotional()).isEqualTo(200);
    }

    @Test
    void simulatedVenuesOrderGetsItsFinalEventAtTheReset() {
        openOrder();
        fixture.submitOrder(TestOrder.buy(2, 7, 20).withVenue(2));
        fixture.applyCommand(new Command.CloseDay());
        IntStream.rangeClosed(1, 4).forEach(venueId -> fixture.applyCommand(new Command.DetachSessions(venueId)));
        fixture.applyCommand(new Command.OpenDay(NEXT_DAY));

        List<Event> events = fixture.applyEntry(new SessionResetEntryEncoder()
                .wrap(fixture.body, 0)
                .sessionId(2)
                .lastRequestNumber(0));

        assertThat(describeEvents(events)).isEqualTo(List.of("CANCELED -2 7 PREVIOUS_DAY"));
    }

    @Test
    void filledOrderGetsNoCancel() {
        detachAndOpenNextDay();

        venue.sendFill(1, 71, 10, 10, 0);
        link.fireTimer(200);

        assertThat(describeEvents(fixture.output.events)).containsExactly("FILLED -1 10 PREVIOUS_DAY");
    }

    @Test
    void statusReleasesAnEarlierDaysOrderWhoseCancelIsRefused() {
        detachAndOpenNextDay();
        link.fireTimer(200);
        venue.rejectCancel(VenueOrderStatus.REJECTED, Reason.VENUE_REJECTED);
        link.fireTimer(200);
        assertThat(link.takeMessages()).anyMatch(message -> message.endsWith("STATUS_REQUEST 1"));

        assertThat(describeEvents(sendStatus(VenueOrderStatus.EXPIRED, 0)))
                .containsExactly("CANCELED -1 10 PREVIOUS_DAY");
        venue.passTimeouts(1);

        venue.assertNothingRemains();
    }

    @Test
    void correctedQuantityIsNoDiscardedFillOnTheNextDay() {
        venue.sendFill(1, 71, 3, 3, 7);
        venue.sendReport(InboundType.CORRECTED, 1, VenueOrderStatus.WORKING, 4, 6, venue.setTerms(72, 71, 4));
        fixture.replaceOrder(TestOrder.buy(2, 9, 20), 1);
        returnAfterReset();

        List<Event> events = venue.sendReport(
                InboundType.CANCELED, 1, VenueOrderStatus.CANCELED, 4, 0, report -> report.orderPrice = 20);

        assertThat(events).extracting(event -> event.type).containsExactly(EventType.CANCELED);
        assertThat(venue.sendReport(
                        InboundType.STATUS, 2, VenueOrderStatus.CANCELED, 4, 0, report -> report.orderPrice = 20))
                .isEmpty();
    }

    @Test
    void bustUnderAnEarlierIdIsNoBreak() {
        venue.sendFill(1, 71, 3, 3, 7);
        fixture.replaceOrder(TestOrder.buy(2, 10, 19), 1);
        link.receive(InboundType.REPLACED, 2);
        detachAndOpenNextDay();

        venue.sendReport(InboundType.BUSTED, 1, VenueOrderStatus.WORKING, 3, 7, venue.setTerms(72, 71, 3));

        assertThat(fixture.getActiveAlarms()).doesNotContain(Alarm.Kind.VENUE_BREAK);
        assertThat(venue.getWorkingNotional()).isEqualTo(7 * 19);
    }

    @Test
    void statedFillsOfAnOrderWithAPendingReplaceKeepNoExposure() {
        fixture.replaceOrder(TestOrder.buy(2, 12, 20), 1);
        returnAfterReset();

        List.copyOf(link.takeOutput()).stream()
                .filter(message -> message.getType() == OutboundMessage.Type.CANCEL)
                .forEach(cancel -> venue.answerCancel(
                        cancel, InboundType.CANCEL_REJECTED, VenueOrderStatus.FILLED, Reason.TOO_LATE));
        link.fireTimer(200);
        LongStream.of(1, 2).forEach(id -> venue.sendReport(InboundType.STATUS, id, VenueOrderStatus.FILLED, 10, 0));
        link.fireTimer(200);

        assertThat(describeEvents(fixture.output.events)).containsExactly("FILLED -1 10 PREVIOUS_DAY");
        assertThat(venue.getWorkingNotional()).isZero();
    }

    @Test
    void accountWithUnknownFillsKeepsItsRoutes() {
        rejectCancelOfResync();
        sendStatus(VenueOrderStatus.REJECTED, 0);
        link.fireTimer(200);
        fixture.applyCommand(new Command.CloseDay());
        IntStream.rangeClosed(2, 4).forEach(venueId -> fixture.getVenue(venueId).confirmRequests());
        link.fireTimer(200);
        Topology base = EngineFixture.createTopology(Capacities.DEFAULTS);

        Topology withoutRoute = new Topology(
                base.rulesVersion(),
                base.capacities(),
                base.sessions(),
                base.routes().subList(1, base.routes().size()),
                base.strategies(),
                base.sharing());

        assertThat(fixture.sendCommand(new Command.ApplyTopology(withoutRoute)).detail())
                .contains("reserved for unknown fills");
    }

    @Test
    void dayOpensOnlyAfterTheLastStepOfADetach() {
        openOrder();
        LongStream.rangeClosed(2, 10_000)
                .forEach(id -> fixture.applyEntry(fixture.prepareOrder(TestOrder.buy(id, 10, 20))));
        fixture.applyCommand(new Command.CloseDay());

        fixture.applyCommand(new Command.DetachSessions(1));
        link.fireTimer(200);
        assertThat(fixture.sendCommand(new Command.OpenDay(NEXT_DAY)).detail().contains("still being detached"))
                .isTrue();
        fixture.finishPendingWork();

        assertThat(fixture.engine.getSummary().openOrderCount()).isZero();
        assertThat(fixture.engine.getVenueQueue(1).getUnansweredCount()).isZero();
        assertThat(venue.getWorkingNotional()).isGreaterThanOrEqualTo(8_000 * 200);
    }

    @Test
    void onlyAStatementFromAfterTheOrdersEndSettlesIt() {
        long earlierTimeNs = fixture.wallClockNs;
        rejectCancelOfResync();
        sendStatus(VenueOrderStatus.REJECTED, 0);
        link.confirmSlots();
        venue.passTimeouts(3);

        assertThat(fixture.applyCommand(new Command.SettleExecutions(1, earlierTimeNs, false))
                        .affectedCount())
                .isOne();
        fixture.applyCommand(new Command.SettleExecutions(2, fixture.wallClockNs, false));
        assertThat(fixture.sendCommand(new Command.SettleExecutions(1, Long.MAX_VALUE, false))
                        .detail())
                .contains("not in the past");
        assertThat(venue.getWorkingNotional()).isEqualTo(200);

        venue.settleExecutions();
        assertThat(venue.getWorkingNotional()).isZero();
    }

    /** Only a restore can remove such a venue, so the test moves the reservation to an unknown one. */
    @Test
    void clearBreaksReleasesTheUnknownFillsOfARemovedVenue() {
        rejectCancelOfResync();
        sendStatus(VenueOrderStatus.REJECTED, 0);
        link.fireTimer(200);
        CarriedExposureTable rows = fixture.getState().carriedExposure;
        int row = rows.streamUnsettledRows().findFirst().orElseThrow();
        int movedRow = rows.insertRow(CarriedExposureTable.UNSETTLED + 9, rows.get(row, CarriedExposureTable.KEY));
        List.of(CarriedExposureTable.QUANTITY, CarriedExposureTable.NOTIONAL)
                .forEach(column -> rows.set(movedRow, column, rows.get(row, column)));
        rows.deleteRow(row);

        fixture.applyCommand(new Command.ClearBreaks());

        venue.assertNothingRemains();
    }

    /** The reset has discarded a fill of 4. The limits count at least that at every step. */
    @Test
    void discardedFillOfAnOrderThatTheVenueCallsUnknownIsReservedUntilItIsImported() {
        rejectCancelOfResync();
        sendStatus(VenueOrderStatus.REJECTED, 0);
        link.confirmSlots();
        venue.passTimeouts(3);
        fixture.applyCommand(new Command.ClearBreaks());
        assertThat(venue.getWorkingNotional()).isEqualTo(200);

        new Importer(fixture).importRows(Importer.createRow(1, 71, false, 4, 20));
        venue.settleExecutions();

        assertThat(fixture.getExposure().filledNotional()).isEqualTo(80);
        venue.assertNothingRemains();
    }

    @ParameterizedTest
    @ValueSource(longs = {InboundMessage.ABSENT, 0})
    void unsolicitedCancelAfterSkippedNumbersIsSettledOnlyByItsCumQty(long cumulativeQuantity) {
        link.receive(InboundType.LOGOUT, 0);
        link.nextInboundNumber += 5;
        fixture.applyCommand(new Command.SetSequenceNumbers(1, 0, (int) link.nextInboundNumber));
        link.logOn();

        venue.sendReport(InboundType.CANCELED, 1, VenueOrderStatus.CANCELED, cumulativeQuantity, 0);

        assertThat(describeEvents(fixture.output.events)).containsExactly("CANCELED 1 10 VENUE_UNSOLICITED");
        assertThat(venue.getWorkingNotional()).isEqualTo(cumulativeQuantity == 0 ? 0 : 200);
    }

    @Test
    void resyncKeepsTheExposureOfAnOrderWithoutAFinalReport() {
        detachAndOpenNextDay();
        for (int count = 0; count < 10; count++) {
            link.fireTimer(200);
            venue.rejectCancel(VenueOrderStatus.REJECTED, Reason.VENUE_REJECTED);
            venue.passTimeouts(1);
        }
        assertThat(venue.getWorkingNotional())
                .as("workingNotional before the resync")
                .isEqualTo(200);

        fixture.applyCommand(new Command.ResyncSessions(1));
        for (int count = 0; count < 10; count++) {
            link.fireTimer(200);
            venue.rejectCancel(VenueOrderStatus.REJECTED, Reason.VENUE_REJECTED);
            venue.passTimeouts(1);
        }

        assertThat(venue.getWorkingNotional())
                .as("workingNotional after the resync")
                .isEqualTo(200);
    }

    private static List<String> describeEvents(List<Event> events) {
        return events.stream()
                .filter(event -> event.type == EventType.FILLED || event.type == EventType.CANCELED)
                .map(event -> event.type + " " + event.clientOrderId + " " + event.quantity + " " + event.reason)
                .toList();
    }

    private void openOrder() {
        venue = new ReportingVenue();
        fixture = venue.fixture;
        link = venue.link;
        venue.openOrder(1, 10);
    }

    private void detachAndOpenNextDay() {
        fixture.applyCommand(new Command.CloseDay());
        IntStream.rangeClosed(2, 4).forEach(venueId -> fixture.getVenue(venueId).confirmRequests());
        fixture.applyCommand(new Command.DetachSessions(1));
        fixture.applyCommand(new Command.OpenDay(NEXT_DAY));
    }

    /** The venue restarts its numbers, and then says that the order has ended. Returns the events of that reject. */
    private List<Event> rejectCancelOfResync() {
        logOnWithNumberOne();
        fixture.applyCommand(new Command.ResyncSessions(1));
        logOnWithNumberOne();
        link.confirmSlots();
        link.fireTimer(200);
        List<Event> events = venue.rejectCancel(VenueOrderStatus.CANCELED, Reason.TOO_LATE);
        link.fireTimer(200);
        assertThat(link.takeMessages()).anyMatch(message -> message.endsWith("STATUS_REQUEST 1"));
        return events;
    }

    private void returnAfterReset() {
        detachAndOpenNextDay();
        link.resetPolicy = SequenceResetPolicy.VENUE_SCHEDULE;
        logOnWithNumberOne();
        logOnWithNumberOne();
        link.confirmSlots();
        link.fireTimer(200);
    }

    private void logOnWithNumberOne() {
        link.connect();
        link.nextInboundNumber = 1;
        link.receive(InboundType.LOGON, 0);
    }

    private List<Event> sendStatus(VenueOrderStatus status, long cumulativeQuantity) {
        return venue.sendReport(
                InboundType.STATUS, 1, status, cumulativeQuantity, status == VenueOrderStatus.WORKING ? 10 : 0);
    }
}
