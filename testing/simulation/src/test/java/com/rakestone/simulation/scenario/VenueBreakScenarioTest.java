package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.checker.history.TraceRow;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.EngineSummary;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.VenueLogonAcceptedDecoder;
import com.rakestone.protocol.sbe.VenueLogonDecoder;
import com.rakestone.simulation.cluster.ClusterOptions;
import com.rakestone.storage.memory.MemoryDisk;
import com.rakestone.venue.ledger.LedgerRowType;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VenueBreakScenarioTest extends ClusterScenario {
    private static final int NEXT_DAY = ClusterOptions.FIRST_TRADING_DAY + 1;
    private static final String BACKGROUND_ORDERS = "background_orders_per_second=2";

    /** Rests until a background order takes it. */
    private static final long TOUCH_PRICE = ClusterOptions.REFERENCE_PRICE - ClusterOptions.TICK_SIZE;

    @Test
    void lostLedgerStopsOnlyItsSessionUntilTheResync() {
        startUncheckedCluster();
        TraceRow lostOrder = loseLedgerWithOrder();

        executeCommand(new Command.ClearBreaks());
        assertThat(awaitOutcome(sendOrder()).reason).isEqualTo(Reason.VENUE_BREAK);
        awaitEvent(sendOrder(strategy, otherVenue, CROSSING_PRICE), EventType.FILLED);
        assertThat(queryWorkingNotional()).isEqualTo(QUANTITY * RESTING_PRICE);
        resyncAndTrade();

        assertThat(listEvents(lostOrder))
                .last()
                .extracting(event -> event.reason)
                .isEqualTo(Reason.VENUE_BREAK);
    }

    /** The new fill has the sequence of the lost one, so the numbers of both sides agree at the next logon. */
    @Test
    void fillThatReusesALostReportSequenceIsBooked() {
        startUncheckedCluster(BACKGROUND_ORDERS);
        TraceRow order = sendOrder(strategy, venue, TOUCH_PRICE);
        awaitEvent(order, EventType.ACCEPTED);
        MemoryDisk backup = venue.copyDisk();
        awaitEvent(order, EventType.FILLED);
        venue.restoreDisk(backup);
        fillWithoutGateways();

        cluster.runUntil(this::hasBreak);
        resyncAndTrade();

        assertThat(listEventTypes(order)).endsWith(EventType.FILLED, EventType.FILLED);
    }

    @Test
    void resyncCancelsAnOrderThatALostTailRevived() {
        startUncheckedCluster();
        TraceRow order = sendOrder();
        awaitEvent(order, EventType.ACCEPTED);
        MemoryDisk backup = venue.copyDisk();
        sendCancel(order);
        awaitEvent(order, EventType.CANCELED);
        venue.restoreDisk(backup);
        TraceRow orderInDoubt = sendOrder(strategy, venue, CROSSING_PRICE);
        awaitEvent(orderInDoubt, EventType.ACKED);
        venue.start();

        cluster.runUntil(this::hasBreak);
        resyncAndTrade();

        assertThat(listLedgerIds(LedgerRowType.CANCELED)).containsExactly(order.clientOrderId);
        assertThat(listLedgerIds(LedgerRowType.NEW)).doesNotContain(orderInDoubt.clientOrderId);
        assertThat(listEventTypes(orderInDoubt)).containsExactly(EventType.ACKED, EventType.CANCELED);
    }

    @ParameterizedTest
    @ValueSource(ints = {VenueLogonDecoder.TEMPLATE_ID, VenueLogonAcceptedDecoder.TEMPLATE_ID})
    void resyncWaitsForTheVenueAndSurvivesAFailover(int frameType) {
        startUncheckedCluster();
        loseLedgerWithOrder();
        venue.kill();
        executeCommand(new Command.ResyncSessions(1));
        cluster.runFor(Duration.ofSeconds(2));
        assertThat(hasBreak()).isTrue();

        venue.start();
        awaitVenueFrame(frameType);
        primary.kill();
        awaitTakeover();
        primary.start();

        assertSessionTrades();
    }

    @Test
    void dayClosesDuringABreakWhichStaysUntilTheResync() {
        startUncheckedCluster();
        loseLedgerWithOrder();

        executeCommand(new Command.CloseDay());
        cluster.runUntil(() -> getSummary().dayState() == EngineSummary.DayState.CLOSED);
        openNextDay();

        assertThat(awaitOutcome(sendOrder()).reason).isEqualTo(Reason.VENUE_BREAK);
        resyncAndTrade();
    }

    @Test
    void detachedVenueKeepsItsExposureAndDeliversItsFillOnTheNextDay() {
        startUncheckedCluster(BACKGROUND_ORDERS);
        sendOrder();
        TraceRow lateOrder = sendOrder(strategy, venue, TOUCH_PRICE);
        awaitEvent(lateOrder, EventType.ACCEPTED);
        venue.kill();
        executeCommand(new Command.CloseDay());
        executeCommand(new Command.DetachSessions(1));
        openNextDay();

        awaitEvent(sendOrder(strategy, otherVenue, CROSSING_PRICE), EventType.FILLED);
        assertThat(awaitOutcome(sendOrder()).reason).isEqualTo(Reason.SESSION_DOWN);
        assertThat(queryWorkingNotional()).isEqualTo(QUANTITY * (RESTING_PRICE + TOUCH_PRICE));
        fillWithoutGateways();
        assertSessionTrades();

        assertThat(listEvents(lateOrder)).isEmpty();
        assertThat(strategy.getLog().getEvents())
                .filteredOn(row -> row.event.clientOrderId == -lateOrder.clientOrderId)
                .map(row -> row.event.type + " " + row.event.reason + " " + row.event.executedOrder)
                .containsExactly("FILLED PREVIOUS_DAY " + new Event.ExecutedOrder("ACCOUNT1", "AAA", Side.BUY));
        assertThat(venue.listRows(LedgerRowType.CANCELED)).hasSize(1);
    }

    private TraceRow loseLedgerWithOrder() {
        TraceRow order = sendOrder();
        awaitEvent(sendOrder(strategy, venue, CROSSING_PRICE), EventType.FILLED);
        venue.restoreDisk(new MemoryDisk());
        venue.start();
        cluster.runUntil(this::hasBreak);
        return order;
    }

    private void fillWithoutGateways() {
        cluster.setPartitioned(venue, group.replicas(), true);
        venue.start();
        cluster.runUntil(() -> !venue.listRows(LedgerRowType.FILLED).isEmpty());
        cluster.setPartitioned(venue, group.replicas(), false);
    }

    private void openNextDay() {
        executeCommand(new Command.OpenDay(NEXT_DAY));
        cluster.getStrategies().forEach(node -> node.startTradingDay(NEXT_DAY));
    }

    private void resyncAndTrade() {
        executeCommand(new Command.ResyncSessions(1));
        assertSessionTrades();
    }

    /** A later logon must find the numbers of both sides equal too. */
    private void assertSessionTrades() {
        cluster.runUntil(() -> !hasBreak());
        for (int logon = 0; logon < 2; logon++) {
            cluster.runUntilSettled();
            awaitEvent(sendOrder(strategy, venue, CROSSING_PRICE), EventType.FILLED);
            cluster.resetConnections(venue, group.findPrimary().orElseThrow());
        }
        assertThat(hasBreak()).isFalse();
        assertThat(queryWorkingNotional()).isZero();
    }

    private boolean hasBreak() {
        return getSummary().sessions().get(0).hasBreak();
    }

    private EngineSummary getSummary() {
        return group.findPrimary().orElseThrow().getEngine().getSummary();
    }
}
