package com.rakestone.engine;

import static com.rakestone.engine.EngineFixture.FIRST_DAY;
import static com.rakestone.engine.EventAssertions.assertAcked;
import static com.rakestone.engine.EventAssertions.assertDenied;
import static com.rakestone.engine.EventAssertions.assertEvents;
import static com.rakestone.engine.TestOrder.buy;
import static com.rakestone.engine.TestOrder.sell;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.CommandResult;
import com.rakestone.engine.api.Topology;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SessionResetTest {
    private final EngineFixture fixture = new EngineFixture();
    private final FakeVenue venue = fixture.getVenue(1);

    @Test
    void eachBreakEndsOnlyWithTheResetOfItsOwnSession() {
        fixture.openOrder(buy(1, 10, 20));
        fixture.openOrder(buy(2, 10, 20).withVenue(2));
        venue.restartVenue(0);
        fixture.getVenue(2).restartVenue(0);

        fixture.applyCommand(new Command.ClearBreaks());
        assertThat(venue.resetSession(0)).isEmpty();
        fixture.applyCommand(new Command.ResyncSessions(1));
        assertDenied(fixture.submitOrder(buy(3, 10, 20)), Reason.VENUE_BREAK);
        assertEvents(venue.resetSession(0), "CANCELED 1 VENUE_BREAK", "SESSION_UP 0", "SESSION_UP 0");

        fixture.openOrder(buy(4, 10, 20));
        assertDenied(fixture.submitOrder(buy(5, 10, 20).withVenue(2)), Reason.VENUE_BREAK);
        assertThat(fixture.getActiveAlarms()).containsExactly(Alarm.Kind.VENUE_BREAK);
    }

    @Test
    void venueFarAheadOfTheJournalHasItsFillsBookedAndItsNumbersAdopted() {
        venue.reconcileSession(5_000_000);
        assertEvents(venue.fillOrder(buy(7, 10, 20), 10, 20), "FILLED 7");
        assertEvents(
                fixture.applyEntry(venue.prepareFill(buy(1, 5, 20), 5, 20).tradingDay(FIRST_DAY + 1)),
                "FILLED -1 PREVIOUS_DAY");

        fixture.applyCommand(new Command.ResyncSessions(1));
        venue.resetSession(5_000_000);
        venue.reconcileSession(5_000_000);
        fixture.openOrder(buy(8, 10, 20));

        assertThat(venue.queue.getLastRequestNumber()).isEqualTo(5_000_001);
        assertThat(fixture.getExposure().positions().get(0).position()).isEqualTo(15);
        assertThat(fixture.getActiveAlarms()).doesNotContain(Alarm.Kind.VENUE_BREAK);
    }

    @Test
    void fillInAnUnknownSymbolReachesTheStrategyAndOutlastsTheBreak() {
        assertEvents(
                venue.fillOrder(buy(1, 10, 20).withNames("MAIN", "NEW"), 10, 20),
                "FILLED 1",
                "SESSION_DOWN 0",
                "SESSION_DOWN 0");
        fixture.applyCommand(new Command.ResyncSessions(1));
        venue.resetSession(0);

        assertThat(fixture.engine.getSummary().alarms())
                .singleElement()
                .asString()
                .contains("BUY 10 of symbol 'NEW'");
    }

    @Test
    void resetEndsManyOrdersInSeveralEntries() {
        LongStream.rangeClosed(1, 9_000).forEach(id -> fixture.submitOrder(buy(id, 1, 20)));
        venue.answerRequest(true);
        venue.restartVenue(0);
        fixture.applyCommand(new Command.ResyncSessions(1));

        List<Event> events = venue.resetSession(0);

        assertThat(events)
                .filteredOn(event -> event.type != EventType.SESSION_UP)
                .hasSize(9_000);
        assertThat(events.stream().map(event -> event.journalIndex).distinct()).hasSizeGreaterThan(2);
        assertThat(fixture.getExposure().workingNotional()).isZero();
    }

    @Test
    void detachedExposureCountsOnLaterDaysAndItsFillLeavesTheNewOrderWithThatId() {
        fixture.setLimit(LimitType.MAX_LONG_POSITION, 30);
        TestOrder order = fixture.openOrder(buy(1, 10, 20));
        assertAcked(fixture.replaceOrder(buy(2, 20, 20), 1));
        detachVenue();
        openDay(FIRST_DAY + 1);
        closeDayAtOtherVenues();
        openDay(FIRST_DAY + 2);

        fixture.openOrder(buy(1, 10, 20).withVenue(2));
        assertDenied(fixture.submitOrder(buy(2, 1, 20).withVenue(2)), Reason.POSITION_LIMIT);
        assertEvents(
                fixture.applyEntry(venue.prepareFill(order, 4, 20).tradingDay(FIRST_DAY)), "FILLED -1 PREVIOUS_DAY");
        assertThat(fixture.getExposure().workingNotional()).isEqualTo(26 * 20);
        venue.resetSession(1);

        assertThat(fixture.getExposure().workingNotional()).isEqualTo(10 * 20);
        assertThat(fixture.output.alarms)
                .extracting(Alarm::kind)
                .doesNotContain(Alarm.Kind.OVER_LIMIT, Alarm.Kind.VENUE_BREAK);
        assertAcked(fixture.submitOrder(buy(3, 16, 20).withVenue(2)));
    }

    @Test
    void detachedVenueThatReturnsWithoutItsLedgerReleasesNothingBeforeTheResync() {
        fixture.openOrder(buy(1, 10, 20));
        detachVenue();
        venue.restartVenue(0);
        venue.resetSession(0);
        assertThat(fixture.getExposure().workingNotional()).isEqualTo(200);

        fixture.applyCommand(new Command.ResyncSessions(1));
        venue.resetSession(0);

        assertThat(fixture.getExposure().workingNotional()).isZero();
    }

    @Test
    void detachIsRefusedDuringTheDayAndKeepsItsSessionInTheTopology() {
        fixture.openOrder(sell(1, 10, 20));
        assertThat(fixture.sendCommand(new Command.DetachSessions(1)).detail()).contains("close it");
        assertThat(fixture.sendCommand(new Command.ResyncSessions(9)).detail()).isEqualTo("unknown venue 9");
        detachVenue();

        assertThat(applySessions().detail()).contains("session 1 (VENUE1) is detached");
    }

    @Test
    void sessionIdKeepsItsVenueEvenAfterItsRemoval() {
        closeDayAtOtherVenues();
        venue.confirmRequests();
        assertThat(applySessions().status()).isEqualTo(CommandResult.Status.APPLIED);

        assertThat(applySessions(new Topology.Session(1, 2, "VENUE2")).detail())
                .contains("cannot change to venue VENUE2");
        assertThat(applySessions(new Topology.Session(1, 1, "VENUE1", "host:0", 1))
                        .detail())
                .contains("port");
        Topology.Session moved = new Topology.Session(1, 1, "VENUE1", "a".repeat(253) + ":65535", 2);
        applySessions(moved);
        assertThat(fixture.output.referenceData.sessions())
                .filteredOn(session ->
                        !fixture.engine.getSummary().retiredSessionIds().contains(session.sessionId()))
                .containsExactly(moved);
    }

    private CommandResult applySessions(Topology.Session... sessions) {
        Topology base = EngineFixture.createTopology(Capacities.DEFAULTS);
        return fixture.sendCommand(new Command.ApplyTopology(new Topology(
                base.rulesVersion(),
                base.capacities(),
                List.of(sessions),
                List.of(),
                base.strategies(),
                base.sharing())));
    }

    private void detachVenue() {
        closeDayAtOtherVenues();
        fixture.applyCommand(new Command.DetachSessions(1));
    }

    private void closeDayAtOtherVenues() {
        fixture.applyCommand(new Command.CloseDay());
        IntStream.rangeClosed(2, 4).forEach(venueId -> fixture.getVenue(venueId).confirmRequests());
    }

    private void openDay(int tradingDay) {
        fixture.applyCommand(new Command.OpenDay(tradingDay));
        fixture.logOnStrategies();
    }
}
