package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.checker.history.Action;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.simulation.cluster.ClusterListener;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.Node;
import com.rakestone.simulation.cluster.WireFrame;
import com.rakestone.simulation.operator.ScheduledResets;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Four behaviours of QuickFIX/J that break simpler designs: counterexamples A to D of journal/fix-sessions.md. */
class FixScenarioTest extends ClusterScenario {
    private static final int SESSION_ID = 1;

    /** A. The venue accepts a Logon that is too high, so sequence numbers do not fence a deposed primary. */
    @Test
    void delayedLogonOfADeposedPrimaryOnlyDelaysTheOrder() {
        startFixCluster();
        cluster.getLink(primary, venue).setBlocked(true);
        TraceRow order = sendOrder(strategy, venue, CROSSING_PRICE);
        awaitMessage(primary, 'D');
        cluster.resetConnections(primary, venue);
        cluster.getLink(primary, venue).setBlocked(false);
        delayNextLogon();
        cluster.setPartitioned(venue, List.of(standbyA, standbyB), true);
        awaitTakeover();

        cluster.getLink(primary, venue).setBlocked(false);
        cluster.runUntil(() -> venue.findLoggedOnHost(SESSION_ID).equals(Optional.of(primary.getHost())));
        primary.setPaused(false);
        cluster.setPartitioned(venue, List.of(standbyA, standbyB), false);
        settleAndCheck();

        assertArrivedOrders(order);
        assertThat(listEventTypes(order)).containsExactly(EventType.ACKED, EventType.ACCEPTED, EventType.FILLED);
    }

    /** B. The venue keeps reading a timed-out socket whose output is blocked. */
    @Test
    void killedOrderExecutesFromTheOldSocketAfterTheSuccessorsLogon() {
        startFixCluster();
        cluster.setPartitioned(primary, List.of(venue), true);
        TraceRow order = sendOrder(strategy, venue, CROSSING_PRICE);
        awaitMessage(primary, 'D');
        primary.setPaused(true);
        GatewayNode successor = awaitTakeover();
        executeCommand(new Command.Kill(HaltTarget.FIRM));
        awaitMessage(venue, '2');
        cluster.getLink(successor, venue).setBlocked(true);
        awaitMessage(successor, '4');
        cluster.runFor(Duration.ofMillis(100));
        assertArrivedOrders();
        assertThat(queryWorkingNotional()).isPositive();

        cluster.getLink(primary, venue).setBlocked(false);
        cluster.runUntil(() -> !venue.listRows(LedgerRowType.NEW).isEmpty());
        cluster.getLink(successor, venue).setBlocked(false);
        primary.kill();
        settleAndCheck();

        assertThat(listEventTypes(order)).containsExactly(EventType.ACKED, EventType.ACCEPTED, EventType.FILLED);
    }

    /** B, across a day roll. After a sequence reset, the venue would expect the order's number again. */
    @Test
    void orderThatEndedUnsentDoesNotExecuteFromTheOldSocketOnTheNextDay() {
        startFixCluster();
        cluster.setPartitioned(primary, List.of(venue), true);
        TraceRow order = sendOrder(strategy, venue, CROSSING_PRICE);
        awaitMessage(primary, 'D');
        primary.setPaused(true);
        awaitTakeover();
        sendCancel(order);
        awaitEvent(order, EventType.CANCELED);
        openNextDay();
        cluster.runFor(Duration.ofMillis(500));

        cluster.getLink(primary, venue).setBlocked(false);
        cluster.runFor(Duration.ofSeconds(2));

        assertArrivedOrders();
        primary.kill();
        settleAndCheck();
    }

    /** C. A delayed Logon with ResetSeqNumFlag rewinds the venue, which then requests the day's orders again. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void delayedResetRaisesABreakInsteadOfASecondExecution(boolean usesNewConnection) {
        GatewayNode successor = overtakeReset(usesNewConnection);
        cluster.getLink(venue, successor).setBlocked(true);
        TraceRow order = sendOrder();
        cluster.runUntil(() -> !venue.listRows(LedgerRowType.NEW).isEmpty());

        deliverDelayedReset(successor, usesNewConnection);
        cluster.runFor(Duration.ofSeconds(5));

        assertArrivedOrders(order);
        assertThat(group.findPrimary().orElseThrow().getEngine().getSummary().alarms())
                .extracting(Alarm::kind)
                .contains(Alarm.Kind.VENUE_BREAK);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void delayedResetLosesNoReport(boolean usesNewConnection) {
        GatewayNode successor = overtakeReset(usesNewConnection);
        cluster.getLink(venue, successor).setBlocked(true);
        TraceRow order = sendOrder(strategy, venue, CROSSING_PRICE);
        cluster.runUntil(() -> !venue.listRows(LedgerRowType.NEW).isEmpty());

        deliverDelayedReset(successor, usesNewConnection);
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(listEventTypes(order)).contains(EventType.FILLED);
    }

    @Test
    @ExpectedToFail(value = "nothing fences a Logon with ResetSeqNumFlag", withExceptions = AssertionError.class)
    void orderIsAckedAfterADelayedReset() {
        GatewayNode successor = overtakeReset(true);
        awaitEvent(sendOrder(), EventType.ACCEPTED);

        deliverDelayedReset(successor, true);
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(successor.getEngine().getSummary().alarms())
                .extracting(Alarm::kind)
                .doesNotContain(Alarm.Kind.VENUE_BREAK);
        assertThat(awaitOutcome(sendOrder()).type).isEqualTo(EventType.ACKED);
    }

    /** The venue of the random runs. It accepts the deposed primary's connection after the successor's. */
    @Test
    void venueThatRefusesDelayedResetsRefusesOneFromItsBacklog() {
        options.refusesDelayedResets = true;
        startFixCluster();
        cluster.getLink(primary, venue).setDelayNs(Duration.ofMillis(5).toNanos());
        openNextDay();
        awaitMessage(primary, 'A');
        venue.setPaused(true);
        cluster.resetConnections(primary, venue);
        delayNextLogon();
        venue.setPaused(false);
        GatewayNode successor = awaitTakeover();
        awaitEvent(sendOrder(), EventType.ACCEPTED);
        cluster.setPartitioned(venue, List.of(standbyA, standbyB), true);
        cluster.resetConnections(successor, venue);
        cluster.runUntil(() -> venue.findLoggedOnHost(SESSION_ID).isEmpty());

        cluster.getLink(primary, venue).setBlocked(false);
        cluster.runFor(Duration.ofMillis(100));

        assertThat(venue.findLoggedOnHost(SESSION_ID)).isEmpty();
    }

    /** The venue of the random runs. It still reads the deposed primary's timed-out socket. */
    @Test
    void venueThatRefusesDelayedResetsRefusesOneFromATimedOutSocket() {
        options.refusesDelayedResets = true;
        overtakeReset(false);
        awaitEvent(sendOrder(), EventType.ACCEPTED);

        cluster.getLink(primary, venue).setBlocked(false);
        cluster.runFor(Duration.ofMillis(100));
        primary.kill();
        settleAndCheck();

        assertThat(awaitOutcome(sendOrder()).type).isEqualTo(EventType.ACKED);
    }

    /** The simulator has no watchdog, so a pause is that of the whole host. */
    @Test
    @ExpectedToFail(
            value = "a venue keeps a frozen host's logon for three heartbeat intervals",
            withExceptions = AssertionError.class)
    void sessionResumesWithinOneSecondOfAHostsFreeze() {
        startFixCluster();
        primary.setPaused(true);

        TraceRow order = sendOrder();
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(listEventTypes(order)).contains(EventType.ACCEPTED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void delayedResetBeforeTheFirstOrderIsHarmless(boolean usesNewConnection) {
        GatewayNode successor = overtakeReset(usesNewConnection);

        deliverDelayedReset(successor, usesNewConnection);
        settleAndCheck();

        awaitEvent(sendOrder(), EventType.ACCEPTED);
    }

    @Test
    void dailyResetKeepsTheConnection() {
        startFixCluster();
        AtomicLong logonCount = countFrames(frame -> frame.hasType(WireFrame.Schema.FIX, 'A'));
        AtomicLong logoutCount = countFrames(frame -> frame.hasType(WireFrame.Schema.FIX, '5'));

        openNextDay();
        cluster.runFor(Duration.ofMillis(500));
        awaitEvent(sendOrder(), EventType.ACCEPTED);

        assertThat(logonCount).hasValue(2);
        assertThat(logoutCount).hasValue(0);
        settleAndCheck();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void scheduledResetNeedsNoOperatorAndRaisesAnAlarm(boolean requiresNumberOne) {
        options.requiresNumberOneAfterReset = requiresNumberOne;
        startFixCluster("sequence_reset=scheduled");
        awaitEvent(sendOrder(strategy, venue, CROSSING_PRICE), EventType.FILLED);
        executeCommand(new Command.CloseDay());
        cluster.runUntil(group::isDayClosed);

        ScheduledResets.restartVenues(cluster, name -> {});
        openNextDay();
        cluster.runFor(Duration.ofMillis(500));

        awaitEvent(sendOrder(), EventType.ACCEPTED);
        assertThat(primary.getEngine().getSummary().alarms())
                .extracting(Alarm::kind)
                .containsExactly(Alarm.Kind.RECONCILIATION_NEEDED);
        settleAndCheck();
    }

    /** D. A session Reject consumes the order's number, and a resend replaces the Reject with a GapFill. */
    @Test
    void orderWhoseRejectIsLostEndsUnsent() {
        startFixCluster("order_tags=['999=INVALID']");
        cluster.getLink(venue, primary).setBlocked(true);
        TraceRow order = sendOrder();
        awaitMessage(venue, '3');

        primary.kill();
        cluster.resetConnections(primary, venue);
        awaitEvent(order, EventType.CANCELED);
        settleAndCheck();

        assertThat(listEvents(order)).extracting((Event event) -> event.reason).endsWith(Reason.UNSENT);
        assertThat(queryWorkingNotional()).isZero();
    }

    /** QuickFIX/J only logs an exception from {@code onLogout}, where cancel-on-disconnect writes the ledger. */
    @Test
    void venueStopsAfterACrashInTheLedgerWriteOfADisconnect() {
        options.builder.fixVenues("ALPHA"::equals, List.of("sequence_reset=never"));
        startCluster("cancel_on_disconnect=true");
        TraceRow order = sendOrder();
        awaitEvent(order, EventType.ACCEPTED);
        ClusterListener faultInjector = new ClusterListener() {
            @Override
            public void onFrameSent(WireFrame frame) {
                if (frame.hasType(WireFrame.Schema.FIX, '8')) {
                    venue.crashAtNextWrite();
                    cluster.resetConnections(primary, venue);
                }
            }
        };

        cluster.addListener(faultInjector);
        sendOrder(strategy, venue, CROSSING_PRICE);
        cluster.runUntil(() -> !venue.isRunning());
        cluster.removeListener(faultInjector);
        venue.start();

        awaitEvent(order, EventType.CANCELED);
        settleAndCheck();
    }

    @Test
    void returningVenueCancelsTheOrderOfADetachedSession() {
        startFixCluster();
        TraceRow order = sendOrder();
        awaitEvent(order, EventType.ACCEPTED);
        venue.kill();
        executeCommand(new Command.CloseDay());
        executeCommand(new Command.DetachSessions(venue.getId()));
        invariants.getResets().recordDetach(venue);
        openNextDay();

        venue.start();
        cluster.runUntil(() -> queryWorkingNotional() == 0);

        assertThat(venue.listRows(LedgerRowType.CANCELED))
                .extracting(LedgerRow::getOrderId)
                .containsExactly(order.clientOrderId);
        settleAndCheck();
    }

    private void openNextDay() {
        executeCommand(new Command.CloseDay());
        cluster.runUntil(group::isDayClosed);
        int nextDay = group.findPrimary().orElseThrow().getEngine().getTradingDay() + 1;
        executeCommand(new Command.OpenDay(nextDay));
        cluster.announceTradingDay(nextDay);
    }

    /** A gap fill does not prove the order unsent, so its reduction still leaves after the deadline. */
    @Test
    void reductionOfASkippedOrderIsNoStaleRequest() {
        startFixCluster();
        AtomicLong replaceCount = countFrames(frame -> frame.hasType(WireFrame.Schema.FIX, 'G'));
        cluster.setPartitioned(venue, List.of(standbyA, standbyB), true);
        List.of(standbyA, standbyB)
                .forEach(standby -> cluster.getLink(standby, primary).setBlocked(true));
        TraceRow order = sendOrder(strategy, venue, CROSSING_PRICE);
        TraceRow reduction = createRequest(Action.REPLACE, order.venue);
        reduction.origClientOrderId = order.clientOrderId;
        reduction.quantity = order.quantity / 2;
        reduction.price = order.price;
        strategy.sendRequest(reduction);
        cluster.runFor(Duration.ofMillis(10));
        primary.kill();
        cluster.runFor(Duration.ofMillis(3500));
        cluster.setPartitioned(venue, List.of(standbyA, standbyB), false);
        settleAndCheck();

        assertThat(replaceCount).hasPositiveValue();
        assertArrivedOrders();
        assertThat(listEventTypes(order)).containsExactly(EventType.ACKED, EventType.CANCELED);
    }

    private void startFixCluster(String... fixSettings) {
        options.builder.fixVenues("ALPHA"::equals, List.of(fixSettings));
        startCluster();
        // The first logon precedes the trading day, so the session resets its numbers once more.
        cluster.runFor(Duration.ofMillis(500));
    }

    /** Opens the next day, and returns the successor that logs on before the paused primary's reset is read. */
    private GatewayNode overtakeReset(boolean usesNewConnection) {
        startFixCluster();
        cluster.getLink(primary, venue).setDelayNs(Duration.ofMillis(5).toNanos());
        openNextDay();
        if (usesNewConnection) {
            // The first reset uses the open connection. Its loss makes the primary repeat it on a new one.
            awaitMessage(primary, 'A');
            cluster.resetConnections(primary, venue);
        }
        delayNextLogon();
        GatewayNode successor = awaitTakeover();
        cluster.runUntil(() -> venue.findLoggedOnHost(SESSION_ID).equals(Optional.of(successor.getHost())));
        cluster.runFor(Duration.ofMillis(500));
        return successor;
    }

    private void deliverDelayedReset(GatewayNode successor, boolean usesNewConnection) {
        if (!usesNewConnection) {
            // The venue still reads the timed-out socket (B), and replies on the successor's.
            cluster.getLink(primary, venue).setBlocked(false);
            awaitMessage(venue, 'A');
            primary.kill();
            cluster.resetConnections(successor, venue);
            cluster.getLink(venue, successor).setBlocked(false);
            return;
        }
        cluster.setPartitioned(venue, List.of(standbyA, standbyB), true);
        cluster.resetConnections(successor, venue);
        cluster.runUntil(() -> venue.findLoggedOnHost(SESSION_ID).isEmpty());
        cluster.getLink(primary, venue).setBlocked(false);
        cluster.runUntil(() -> venue.findLoggedOnHost(SESSION_ID).equals(Optional.of(primary.getHost())));
        primary.kill();
        cluster.setPartitioned(venue, List.of(standbyA, standbyB), false);
    }

    /** Pauses the primary with its next Logon unread. */
    private void delayNextLogon() {
        cluster.getLink(primary, venue).setDelayNs(Duration.ofMillis(5).toNanos());
        awaitMessage(primary, 'A');
        cluster.getLink(primary, venue).setBlocked(true);
        primary.setPaused(true);
    }

    /** Runs until the end of the step in which {@code sender} writes a message with the MsgType {@code type}. */
    private void awaitMessage(Node sender, char type) {
        AtomicLong messageCount = countFrames(frame ->
                frame.hasType(WireFrame.Schema.FIX, type) && frame.source().equals(sender));
        cluster.runUntil(() -> messageCount.get() > 0);
    }

    private void settleAndCheck() {
        cluster.runUntilSettled();
        invariants.getHistory().exemptFromWaitLimit(0, "the venue's heartbeat timeout");
        invariants.settleAndCheck();
    }
}
