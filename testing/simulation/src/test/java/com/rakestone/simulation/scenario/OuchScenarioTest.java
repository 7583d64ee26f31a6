package com.rakestone.simulation.scenario;

import static com.rakestone.protocol.sbe.EventType.ACCEPTED;
import static com.rakestone.protocol.sbe.EventType.ACKED;
import static com.rakestone.protocol.sbe.EventType.CANCELED;
import static com.rakestone.protocol.sbe.EventType.CANCEL_REJECTED;
import static com.rakestone.protocol.sbe.EventType.FILLED;
import static com.rakestone.protocol.sbe.EventType.REJECTED;
import static com.rakestone.protocol.sbe.EventType.REPLACED;
import static com.rakestone.protocol.sbe.EventType.REPLACE_REJECTED;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.checker.history.Action;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.ouchvenue.OuchExchange;
import com.rakestone.simulation.cluster.ClusterOptions;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.WireFrame;
import com.rakestone.venue.ledger.LedgerRowType;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing fences a deposed primary at an OUCH venue, so its unread requests can arrive at any later time. */
class OuchScenarioTest extends ClusterScenario {
    private static final Duration HOLD_DURATION = Duration.ofMillis(100);

    @ParameterizedTest
    @ValueSource(strings = {"mirror", "evict", "refuse"})
    void unreadOrderOfOldPrimaryTakesEffectOnce(String secondLogin) {
        // The order would be withheld after its send deadline of three seconds.
        startOuchCluster("ouch.second_login=" + secondLogin, "ouch.idle_timeout_ms=1500");
        cluster.getLink(primary, venue).setBlocked(true);
        TraceRow order = sendOrder();
        awaitEvent(order, ACKED);
        long startTimeNs = cluster.getTimeNs();
        primary.setPaused(true);

        awaitEvent(order, ACCEPTED);
        if (secondLogin.equals("refuse")) {
            invariants.getHistory().exemptFromWaitLimit(startTimeNs, "the venue holds the old login");
        }
        resumeOldPrimary();

        assertArrivedOrders(order);
        assertThat(listLedgerIds(LedgerRowType.DISCARDED))
                .isEqualTo(secondLogin.equals("mirror") ? List.of(order.clientOrderId) : List.of());
    }

    /** The old replace would lower the order that a later one has raised, and the old cancel names an ended order. */
    @Test
    void lateReplaceAndCancelOfOldPrimaryChangeNothing() {
        startOuchCluster();
        TraceRow order = sendAcceptedOrder();
        TraceRow canceledOrder = sendAcceptedOrder();
        cluster.getLink(primary, venue).setBlocked(true);
        TraceRow firstReplace = sendReplace(order, 5);
        awaitEvent(sendCancel(canceledOrder), ACKED);
        primary.setPaused(true);
        awaitEvent(canceledOrder, CANCELED);
        TraceRow secondReplace = sendReplace(firstReplace, 30);
        TraceRow laterOrder = sendAcceptedOrder();

        resumeOldPrimary();

        assertThat(venue.listRows(LedgerRowType.DISCARDED)).hasSize(2);
        assertThat(listEventTypes(secondReplace)).containsExactly(ACKED, REPLACED);
        assertThat(listEventTypes(laterOrder)).containsExactly(ACKED, ACCEPTED);
        assertThat(queryWorkingNotional()).isEqualTo((30 + QUANTITY) * RESTING_PRICE);
    }

    /** The successor's Account Query shows the order's number unused, but the old connection can still use it. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void withheldOrderKeepsItsExposureUntilItsNumberIsConsumed(boolean arrivesFirst) {
        startOuchCluster();
        cluster.getLink(primary, venue).setBlocked(true);
        TraceRow order = sendOrder(strategy, venue, CROSSING_PRICE);
        awaitEvent(order, ACKED);
        GatewayNode successor = takeOverHaltedAndHoldAfterQuery();

        assertThat(listEventTypes(order)).containsExactly(ACKED);
        assertThat(queryWorkingNotional()).isEqualTo(QUANTITY * CROSSING_PRICE);

        releaseBothConnections(successor, arrivesFirst);
        assertThat(listEventTypes(order))
                .isEqualTo(arrivesFirst ? List.of(ACKED, ACCEPTED, FILLED) : List.of(ACKED, CANCELED));
        assertThat(queryWorkingNotional()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void withheldReplaceKeepsItsExposureUntilItsNumberIsConsumed(boolean arrivesFirst) {
        startOuchCluster();
        TraceRow order = sendAcceptedOrder();
        cluster.getLink(primary, venue).setBlocked(true);
        TraceRow replace = sendReplace(order, 50);
        awaitEvent(replace, ACKED);
        GatewayNode successor = takeOverHaltedAndHoldAfterQuery();

        assertThat(listEventTypes(replace)).containsExactly(ACKED);
        assertThat(queryWorkingNotional()).isEqualTo(50 * RESTING_PRICE);

        releaseBothConnections(successor, arrivesFirst);
        assertThat(listEventTypes(replace)).containsExactly(ACKED, arrivesFirst ? REPLACED : REPLACE_REJECTED);
        assertThat(queryWorkingNotional()).isEqualTo((arrivesFirst ? 50 : QUANTITY) * RESTING_PRICE);

        TraceRow cancel = sendCancel(order);
        invariants.settleAndCheck();
        assertThat(listEventTypes(cancel)).containsExactly(ACKED);
        assertThat(queryWorkingNotional()).isZero();
    }

    @Test
    void gatewayRejectsTheCancelAndReplaceThatAFillHasOvertaken() {
        startOuchCluster();
        cluster.getLink(venue, primary).setBlocked(true);
        TraceRow order = sendOrder(strategy, venue, CROSSING_PRICE);
        TraceRow replace = sendReplace(order, 20);
        TraceRow cancel = sendCancel(replace);
        cluster.runUntil(() -> venue.listRows(LedgerRowType.DISCARDED).size() == 2);

        cluster.getLink(venue, primary).setBlocked(false);
        invariants.settleAndCheck();

        assertThat(listEventTypes(replace)).containsExactly(ACKED, REPLACE_REJECTED);
        assertThat(listEventTypes(cancel)).containsExactly(ACKED, CANCEL_REJECTED);
    }

    @Test
    void cancelBehindARejectedReplaceStillEndsItsOrder() {
        startOuchCluster("ouch.uncancelable_probability=1");
        TraceRow order = sendAcceptedOrder();
        cluster.getLink(venue, primary).setBlocked(true);
        TraceRow replace = sendReplace(order, 20);
        sendCancel(replace);
        cluster.runUntil(() -> !venue.listRows(LedgerRowType.DISCARDED).isEmpty());

        cluster.getLink(venue, primary).setBlocked(false);
        invariants.settleAndCheck();

        assertThat(listEventTypes(replace)).containsExactly(ACKED, REPLACE_REJECTED);
        assertThat(listEventTypes(order)).containsExactly(ACKED, ACCEPTED, CANCELED);
    }

    @Test
    void tradingContinuesInTheVenuesNextSessionOfTheSameDay() {
        startOuchCluster();
        TraceRow expiredOrder = sendAcceptedOrder();
        venue.submitOuchCommand(OuchExchange::endDay);
        awaitEvent(expiredOrder, CANCELED);
        awaitEvent(sendOrder(), REJECTED);

        venue.submitOuchCommand(exchange -> exchange.startDay(ClusterOptions.FIRST_TRADING_DAY + 1));
        awaitPacket(WireFrame.Schema.SOUP, 'A');
        TraceRow order = sendOrder(strategy, venue, CROSSING_PRICE);
        invariants.settleAndCheck();

        assertThat(listEventTypes(order)).containsExactly(ACKED, ACCEPTED, FILLED);
    }

    private void startOuchCluster(String... switches) {
        options.builder.ouchVenues("ALPHA"::equals, List.of());
        options.ouchSwitches = List.of(switches);
        startCluster();
    }

    private TraceRow sendAcceptedOrder() {
        TraceRow order = sendOrder();
        awaitEvent(order, ACCEPTED);
        return order;
    }

    private TraceRow sendReplace(TraceRow target, long quantity) {
        TraceRow replace = createRequest(Action.REPLACE, target.venue);
        replace.origClientOrderId = target.clientOrderId;
        replace.quantity = quantity;
        replace.price = target.price;
        strategy.sendRequest(replace);
        return replace;
    }

    /** The successor may send no order. The venue answers its Account Query, and reads nothing after that. */
    private GatewayNode takeOverHaltedAndHoldAfterQuery() {
        executeCommand(new Command.Halt(HaltTarget.FIRM));
        primary.setPaused(true);
        awaitPacket(WireFrame.Schema.OUCH, 'Q');
        GatewayNode successor = group.findPrimary().orElseThrow();
        cluster.getLink(successor, venue).setBlocked(true);
        cluster.runFor(HOLD_DURATION);
        return successor;
    }

    private void releaseBothConnections(GatewayNode successor, boolean isOldPrimaryFirst) {
        cluster.getLink(isOldPrimaryFirst ? primary : successor, venue).setBlocked(false);
        cluster.runFor(HOLD_DURATION);
        resumeOldPrimary();
    }

    /** Its written requests arrive before it can close its connection. */
    private void resumeOldPrimary() {
        cluster.getNetwork().unblockAllLinks();
        cluster.runFor(HOLD_DURATION);
        primary.setPaused(false);
        invariants.settleAndCheck();
    }

    private void awaitPacket(WireFrame.Schema schema, char type) {
        AtomicLong count = countFrames(
                frame -> frame.hasType(schema, type) && frame.source().equals(venue));
        cluster.runUntil(() -> count.get() > 0);
    }
}
