package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.checker.history.Action;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.config.Layout;
import com.rakestone.config.StrategyConfiguration;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.venue.ledger.LedgerRowType;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class StaleRequestScenarioTest extends ClusterScenario {
    private static final Duration LONG_OUTAGE = Duration.ofMillis(3500);

    @ParameterizedTest
    @EnumSource(Layout.class)
    void onlyTheReducingReplaceIsSentAfterAnOutageOfTheVenueAndTheGroup(Layout layout) {
        options.builder.layout(layout);
        startCluster();
        TraceRow raisedOrder = openOrder();
        TraceRow reducedOrder = openOrder();
        long startTimeNs = cluster.getTimeNs();
        venue.kill();
        TraceRow order = sendOrder(strategy, venue, CROSSING_PRICE);
        TraceRow raise = sendReplace(raisedOrder, 3 * QUANTITY, CROSSING_PRICE);
        TraceRow smallerRaise = sendReplace(raise, 2 * QUANTITY, CROSSING_PRICE);
        TraceRow reduction = sendReplace(reducedOrder, QUANTITY / 2, RESTING_PRICE);
        awaitEvent(reduction, EventType.ACKED);
        group.replicas().forEach(GatewayNode::kill);
        cluster.runFor(LONG_OUTAGE);
        venue.start();
        group.replicas().forEach(GatewayNode::start);
        settleAfterOutage(startTimeNs);

        assertEndedUnsent(order, EventType.CANCELED, Reason.SEND_DEADLINE);
        assertEndedUnsent(raise, EventType.REPLACE_REJECTED, Reason.SEND_DEADLINE);
        assertEndedUnsent(smallerRaise, EventType.REPLACE_REJECTED, Reason.SEND_DEADLINE);
        assertThat(listLedgerIds(LedgerRowType.REPLACE)).containsExactly(reduction.clientOrderId);
    }

    @Test
    void strategyWithoutADeadlineTradesAfterAnOutage() {
        disableDeadline();
        startCluster();
        long startTimeNs = cluster.getTimeNs();
        venue.kill();
        TraceRow order = sendOrder(strategy, venue, CROSSING_PRICE);
        cluster.runFor(LONG_OUTAGE);
        venue.start();
        settleAfterOutage(startTimeNs);

        assertThat(listEventTypes(order)).contains(EventType.FILLED);
    }

    @Test
    void haltEndsTheThrottledRequestsInItsScopeOnly() {
        startCluster("max_requests_per_second=100");
        TraceRow restingOrder = openOrder();
        TraceRow order = sendBurst();
        TraceRow replace = sendReplace(restingOrder, QUANTITY, CROSSING_PRICE);
        TraceRow otherOrder = sendOrder(otherStrategy, venue, CROSSING_PRICE);
        awaitEvent(otherOrder, EventType.ACKED);
        HaltTarget target = HaltTarget.ofAccount("ACCOUNT1");
        invariants.getHalts().recordHalt(target, false, List.of(executeCommand(new Command.Halt(target))));
        invariants.settleAndCheck();

        assertEndedUnsent(order, EventType.CANCELED, Reason.HALTED);
        assertEndedUnsent(replace, EventType.REPLACE_REJECTED, Reason.HALTED);
        assertThat(listEventTypes(otherOrder)).contains(EventType.FILLED);
    }

    /** No entry of the session follows the halt before the throttle permits the next request. */
    @Test
    void haltEndsAThrottledRequestOfAnIdleSession() {
        disableDeadline();
        startCluster("max_requests_per_second=2");
        openOrder();
        TraceRow order = sendOrder(strategy, venue, CROSSING_PRICE);
        awaitEvent(order, EventType.ACKED);
        cluster.runFor(Duration.ofMillis(50));

        HaltTarget target = HaltTarget.ofAccount("ACCOUNT1");
        invariants.getHalts().recordHalt(target, false, List.of(executeCommand(new Command.Halt(target))));
        invariants.settleAndCheck();

        assertEndedUnsent(order, EventType.CANCELED, Reason.HALTED);
    }

    /** The first halt makes the feed examine the order, so that only the second halt can make it do so again. */
    @Test
    void secondHaltEndsAThrottledRequestThatTheFirstHasLeft() {
        disableDeadline();
        startCluster("max_requests_per_second=2");
        openOrder();
        TraceRow order = sendOrder(strategy, venue, CROSSING_PRICE);
        awaitEvent(order, EventType.ACKED);

        for (HaltTarget target :
                List.of(HaltTarget.ofStrategy(otherStrategy.getStrategyId()), HaltTarget.ofAccount("ACCOUNT1"))) {
            cluster.runFor(Duration.ofMillis(50));
            invariants.getHalts().recordHalt(target, false, List.of(executeCommand(new Command.Halt(target))));
        }
        invariants.settleAndCheck();

        assertEndedUnsent(order, EventType.CANCELED, Reason.HALTED);
    }

    /** The next primary finds neither a halt nor a deadline that explains the gap in the venue's answers. */
    @Test
    void omissionsOfAnEndedHaltSurviveAFailover() {
        disableDeadline();
        startCluster("max_requests_per_second=100");
        for (int count = 0; count < 15; count++) {
            sendOrder(otherStrategy, venue, CROSSING_PRICE);
        }
        cluster.runFor(Duration.ofMillis(10));
        TraceRow order = sendOrder();
        awaitEvent(order, EventType.ACKED);
        TraceRow laterOrder = sendOrder(otherStrategy, venue, CROSSING_PRICE);
        executeCommand(new Command.Halt(HaltTarget.ofAccount("ACCOUNT1")));
        executeCommand(new Command.Resume(HaltTarget.ofAccount("ACCOUNT1")));
        cluster.runUntil(() -> listLedgerIds(LedgerRowType.NEW).size() == 14);
        cluster.setPartitioned(primary, group.listPeers(primary), true);
        cluster.runUntil(() -> listLedgerIds(LedgerRowType.NEW).contains(laterOrder.clientOrderId));
        primary.losePower();
        invariants.settleAndCheck();

        assertEndedUnsent(order, EventType.CANCELED, Reason.UNSENT);
    }

    @Test
    void failoverEndsNoRequestInDoubt() {
        startCluster("max_requests_per_second=100");
        TraceRow order = sendBurst();
        awaitEvent(order, EventType.ACKED);
        primary.losePower();
        invariants.settleAndCheck();

        assertThat(listEventTypes(order)).contains(EventType.FILLED);
    }

    @ParameterizedTest
    @CsvSource({"60, 500, FILLED", "-60, 500, FILLED", "60, 3500, CANCELED", "-60, 3500, CANCELED"})
    void clockOffsetOfTheNextPrimaryDoesNotChangeADeadline(int offsetSeconds, int outageMs, EventType expectedType) {
        startCluster();
        group.listPeers(primary).forEach(standby -> standby.setWallClockOffset(Duration.ofSeconds(offsetSeconds)));
        cluster.runFor(Duration.ofMillis(2500));
        long startTimeNs = cluster.getTimeNs();
        venue.kill();
        TraceRow order = sendOrder(strategy, venue, CROSSING_PRICE);
        awaitEvent(order, EventType.ACKED);

        primary.kill();
        cluster.runFor(Duration.ofMillis(outageMs));
        venue.start();

        settleAfterOutage(startTimeNs);
        assertThat(listEventTypes(order)).contains(expectedType);
    }

    /** The voter has measured the offset, or was the primary itself. */
    @ParameterizedTest
    @CsvSource({"-60, 100, FILLED", "60, 100, FILLED", "-60, 3500, CANCELED", "60, 3500, CANCELED"})
    void clockOffsetOfARestartedSuccessorDoesNotChangeADeadline(
            int offsetSeconds, int outageMs, EventType expectedType) {
        startCluster();
        GatewayNode successor = group.listPeers(primary).get(0);
        GatewayNode voter = group.listPeers(primary).get(1);
        successor.setWallClockOffset(Duration.ofSeconds(offsetSeconds));
        cluster.runFor(Duration.ofMillis(2500));
        long startTimeNs = cluster.getTimeNs();
        venue.kill();
        TraceRow order = sendOrder(strategy, venue, CROSSING_PRICE);
        awaitEvent(order, EventType.ACKED);

        // The voter misses an entry, so only the successor can win.
        cluster.setPartitioned(primary, List.of(voter), true);
        awaitEvent(sendOrder(otherStrategy, venue, RESTING_PRICE), EventType.ACKED);
        primary.kill();
        successor.kill();
        cluster.runFor(Duration.ofMillis(outageMs));
        successor.start();
        cluster.runUntil(() -> successor.getPrimaryEpoch() != 0);
        venue.start();
        cluster.setPartitioned(primary, List.of(voter), false);

        settleAfterOutage(startTimeNs);
        assertThat(listEventTypes(order)).contains(expectedType);
    }

    @ParameterizedTest
    @CsvSource({
        "true, -60, 3500, CANCELED",
        "true, -60, 100, FILLED",
        "true, 60, 100, FILLED",
        "true, 60, 3500, CANCELED",
        "false, -2, 3500, CANCELED",
        "false, -60, 100, FILLED"
    })
    void standbyClockStepWithoutAPrimaryDoesNotChangeADeadline(
            boolean isVoterStep, int stepSeconds, int outageMs, EventType expectedType) {
        startCluster();
        assertResultAfterStandbyClockStep(isVoterStep, stepSeconds, outageMs, expectedType);
    }

    @Test
    void clockOffsetOfARestartedSuccessorEndsNoRequestAfterTheVotersForwardStep() {
        startCluster();
        group.listPeers(primary).get(0).setWallClockOffset(Duration.ofSeconds(60));
        assertResultAfterStandbyClockStep(true, 60, 100, EventType.FILLED);
    }

    private void assertResultAfterStandbyClockStep(
            boolean isVoterStep, int stepSeconds, int outageMs, EventType expectedType) {
        GatewayNode successor = group.listPeers(primary).get(0);
        GatewayNode voter = group.listPeers(primary).get(1);
        cluster.runFor(Duration.ofMillis(2500));
        long startTimeNs = cluster.getTimeNs();
        venue.kill();
        TraceRow order = sendOrder(strategy, venue, CROSSING_PRICE);
        awaitEvent(order, EventType.ACKED);

        // The voter misses an entry, so only the successor can win. The replica without the step restarts.
        cluster.setPartitioned(primary, List.of(voter), true);
        awaitEvent(sendOrder(otherStrategy, venue, RESTING_PRICE), EventType.ACKED);
        GatewayNode restarted = isVoterStep ? successor : voter;
        primary.kill();
        restarted.kill();
        cluster.runFor(Duration.ofMillis(outageMs));
        (isVoterStep ? voter : successor).setWallClockOffset(Duration.ofSeconds(stepSeconds));
        restarted.start();
        cluster.runUntil(() -> successor.getPrimaryEpoch() != 0);
        venue.start();
        cluster.setPartitioned(primary, List.of(voter), false);

        settleAfterOutage(startTimeNs);
        assertThat(listEventTypes(order)).contains(expectedType);
    }

    /** The first successor leads for less than a window of samples. */
    @ParameterizedTest
    @CsvSource({"60, 100, FILLED", "-60, 100, FILLED", "60, 3500, CANCELED", "-60, 3500, CANCELED"})
    void clockOffsetOfABriefPrimaryDoesNotChangeADeadline(int offsetSeconds, int outageMs, EventType expectedType) {
        startCluster();
        standbyA.setWallClockOffset(Duration.ofSeconds(offsetSeconds));
        cluster.runFor(Duration.ofMillis(2500));
        long startTimeNs = cluster.getTimeNs();
        venue.kill();
        TraceRow order = sendOrder(strategy, venue, CROSSING_PRICE);
        awaitEvent(order, EventType.ACKED);

        cluster.getOperator()
                .getClient()
                .transferPrimary(group.id(), group.replicas().indexOf(standbyA), Duration.ofSeconds(1));
        cluster.runFor(Duration.ofMillis(100));
        standbyA.kill();
        cluster.runFor(Duration.ofMillis(outageMs));
        venue.start();
        settleAfterOutage(startTimeNs);

        assertThat(listEventTypes(order)).contains(expectedType);
    }

    @ParameterizedTest
    @CsvSource({"-60", "60"})
    void handoverToARestartedReplicaWithAClockOffsetEndsNoRequest(int offsetSeconds) {
        startCluster();
        GatewayNode successor = group.listPeers(primary).get(0);
        group.listPeers(primary).get(1).kill();
        long startTimeNs = cluster.getTimeNs();
        venue.kill();
        TraceRow order = sendOrder(strategy, venue, CROSSING_PRICE);
        awaitEvent(order, EventType.ACKED);

        successor.kill();
        successor.setWallClockOffset(Duration.ofSeconds(offsetSeconds));
        successor.start();
        cluster.runFor(Duration.ofMillis(300));
        cluster.getOperator()
                .getClient()
                .transferPrimary(group.id(), group.replicas().indexOf(successor), Duration.ofSeconds(1));
        cluster.runUntil(() -> successor.getPrimaryEpoch() != 0);
        venue.start();

        settleAfterOutage(startTimeNs);
        assertThat(listEventTypes(order)).contains(EventType.FILLED);
    }

    @ParameterizedTest
    @CsvSource({"500, FILLED", "3500, CANCELED"})
    void backwardStepOfThePrimaryClockDoesNotChangeADeadline(int outageMs, EventType expectedType) {
        startCluster();
        long startTimeNs = cluster.getTimeNs();
        venue.kill();
        TraceRow order = sendOrder(strategy, venue, CROSSING_PRICE);
        awaitEvent(order, EventType.ACKED);

        primary.setWallClockOffset(Duration.ofMinutes(-1));
        cluster.runFor(Duration.ofMillis(outageMs));
        venue.start();

        settleAfterOutage(startTimeNs);
        assertThat(listEventTypes(order)).contains(expectedType);
        awaitEvent(sendOrder(strategy, venue, CROSSING_PRICE), EventType.FILLED);
    }

    @Test
    void backwardStepOfThePrimaryClockLongBeforeATakeoverEndsNoRequest() {
        assertOrderIsSentAfterBackwardStepAndTakeover(Duration.ofMillis(2500));
    }

    @Test
    void backwardStepOfThePrimaryClockJustBeforeATakeoverEndsNoRequest() {
        assertOrderIsSentAfterBackwardStepAndTakeover(Duration.ofMillis(400));
    }

    private void assertOrderIsSentAfterBackwardStepAndTakeover(Duration delayAfterStep) {
        startUncheckedCluster();
        cluster.runFor(Duration.ofMillis(2500));
        primary.setWallClockOffset(Duration.ofMinutes(-1));
        cluster.runFor(delayAfterStep);
        venue.kill();
        awaitEvent(sendOrder(strategy, venue, CROSSING_PRICE), EventType.ACKED);

        primary.kill();
        cluster.runFor(Duration.ofMillis(500));
        venue.start();
        cluster.runFor(Duration.ofSeconds(2));

        assertThat(listLedgerIds(LedgerRowType.NEW))
                .as("the orders at the venue")
                .hasSize(1);
    }

    @Test
    void clockOffsetAfterARestartOfTheGroupDoesNotChangeADeadline() {
        assertNoOrderIsSentAfterRestart(Duration.ofMinutes(-1));
    }

    @Test
    void clockOffsetWithinTheOutageDoesNotChangeADeadline() {
        assertNoOrderIsSentAfterRestart(Duration.ofSeconds(-9));
    }

    @Test
    void clockThatIsBehindTheJournalAfterARebootDoesNotExtendADeadline() {
        assertNoOrderIsSentAfterOutage(GatewayNode::losePower, Duration.ofDays(-1));
    }

    @Test
    @ExpectedToFail(value = "no monotonic clock spans a reboot", withExceptions = AssertionError.class)
    void clockOffsetWithinARebootDoesNotChangeADeadline() {
        assertNoOrderIsSentAfterOutage(GatewayNode::losePower, Duration.ofSeconds(-9));
    }

    @Test
    @ExpectedToFail(value = "a rebooted winner does not get its voter's clock", withExceptions = AssertionError.class)
    void clockOffsetOfARebootedWinnerDoesNotExtendADeadline() {
        startUncheckedCluster();
        cluster.runFor(Duration.ofMillis(2500));
        venue.kill();
        awaitEvent(sendOrder(strategy, venue, CROSSING_PRICE), EventType.ACKED);

        // The standbys keep running and cannot elect each other. They miss an entry, so the rebooted replica wins.
        cluster.setPartitioned(primary, List.of(standbyA, standbyB), true);
        sendOrder(otherStrategy, venue, RESTING_PRICE);
        cluster.runFor(Duration.ofMillis(20));
        primary.losePower();
        cluster.setPartitioned(standbyA, List.of(standbyB), true);
        cluster.setPartitioned(primary, List.of(standbyA, standbyB), false);
        cluster.runFor(Duration.ofSeconds(10));
        primary.setWallClockOffset(Duration.ofSeconds(-9));
        primary.start();
        cluster.runUntil(() -> primary.getPrimaryEpoch() != 0);
        venue.start();
        cluster.runFor(Duration.ofSeconds(2));

        assertThat(listLedgerIds(LedgerRowType.NEW))
                .as("the orders at the venue")
                .isEmpty();
    }

    @Test
    void clockOffsetAfterAShortRestartOfTheGroupEndsNoRequest() {
        startUncheckedCluster();
        venue.kill();
        awaitEvent(sendOrder(strategy, venue, CROSSING_PRICE), EventType.ACKED);

        group.replicas().forEach(GatewayNode::kill);
        group.replicas().forEach(replica -> replica.setWallClockOffset(Duration.ofMinutes(-1)));
        venue.start();
        group.replicas().forEach(GatewayNode::start);
        cluster.runFor(Duration.ofSeconds(2));

        assertThat(listLedgerIds(LedgerRowType.NEW))
                .as("the orders at the venue")
                .hasSize(1);
    }

    @Test
    @ExpectedToFail(
            value = "a forward step of the primary's clock ends queued requests",
            withExceptions = AssertionError.class)
    void forwardStepOfThePrimaryClockEndsNoRequest() {
        startUncheckedCluster();
        venue.kill();
        awaitEvent(sendOrder(strategy, venue, CROSSING_PRICE), EventType.ACKED);

        primary.setWallClockOffset(Duration.ofMinutes(1));
        cluster.runFor(Duration.ofMillis(500));
        venue.start();
        cluster.runFor(Duration.ofSeconds(2));

        assertThat(listLedgerIds(LedgerRowType.NEW))
                .as("the orders at the venue")
                .hasSize(1);
    }

    private void assertNoOrderIsSentAfterRestart(Duration clockOffset) {
        assertNoOrderIsSentAfterOutage(GatewayNode::kill, clockOffset);
    }

    private void assertNoOrderIsSentAfterOutage(Consumer<GatewayNode> fault, Duration clockOffset) {
        startUncheckedCluster();
        venue.kill();
        awaitEvent(sendOrder(strategy, venue, CROSSING_PRICE), EventType.ACKED);

        group.replicas().forEach(fault);
        cluster.runFor(Duration.ofSeconds(10));
        group.replicas().forEach(replica -> replica.setWallClockOffset(clockOffset));
        venue.start();
        group.replicas().forEach(GatewayNode::start);
        cluster.runFor(Duration.ofSeconds(2));

        assertThat(listLedgerIds(LedgerRowType.NEW))
                .as("the orders at the venue")
                .isEmpty();
    }

    @Test
    void pauseOfTheStandbysIsNoClockOffset() {
        startCluster();
        cluster.runFor(Duration.ofMillis(2500));
        long startTimeNs = cluster.getTimeNs();
        venue.kill();
        TraceRow order = sendOrder(strategy, venue, CROSSING_PRICE);
        awaitEvent(order, EventType.ACKED);
        group.listPeers(primary).forEach(standby -> standby.setPaused(true));
        cluster.runFor(LONG_OUTAGE);

        primary.kill();
        venue.start();
        group.listPeers(primary).forEach(standby -> standby.setPaused(false));

        settleAfterOutage(startTimeNs);
        assertThat(listLedgerIds(LedgerRowType.NEW)).isEmpty();
    }

    /** The epoch that the two restarted replicas start omits most of their outage from its journal time. */
    @ParameterizedTest
    @CsvSource({"0, 1", "3500, 0"})
    void outageBeforeAnOrderDoesNotCountTowardItsDeadline(int venueOutageMs, int expectedOrderCount) {
        startUncheckedCluster();
        cluster.runFor(Duration.ofMillis(2500));
        List<GatewayNode> restarted = List.of(primary, standbyA);
        restarted.forEach(GatewayNode::kill);
        cluster.setPartitioned(standbyB, restarted, true);
        cluster.runFor(Duration.ofSeconds(10));
        restarted.forEach(GatewayNode::start);
        cluster.runUntil(() -> restarted.stream().anyMatch(replica -> replica.getPrimaryEpoch() != 0));
        cluster.setPartitioned(standbyB, restarted, false);
        cluster.runFor(Duration.ofMillis(200));
        venue.kill();
        awaitEvent(sendOrder(strategy, venue, CROSSING_PRICE), EventType.ACKED);

        cluster.getOperator()
                .getClient()
                .transferPrimary(group.id(), group.replicas().indexOf(standbyB), Duration.ofSeconds(1));
        cluster.runUntil(() -> standbyB.getPrimaryEpoch() != 0);
        cluster.runFor(Duration.ofMillis(venueOutageMs));
        venue.start();
        cluster.runFor(Duration.ofSeconds(2));

        assertThat(listLedgerIds(LedgerRowType.NEW))
                .as("the orders at the venue")
                .hasSize(expectedOrderCount);
    }

    private void disableDeadline() {
        options.builder.strategies(List.of(
                new StrategyConfiguration(1, List.of("ACCOUNT1"), 1, Optional.of(0)),
                new StrategyConfiguration(2, List.of("ACCOUNT2"))));
    }

    private TraceRow openOrder() {
        TraceRow order = sendOrder();
        awaitEvent(order, EventType.ACCEPTED);
        return order;
    }

    /** Returns the last order. */
    private TraceRow sendBurst() {
        for (int count = 1; count < 20; count++) {
            sendOrder(strategy, venue, CROSSING_PRICE);
        }
        return sendOrder(strategy, venue, CROSSING_PRICE);
    }

    private TraceRow sendReplace(TraceRow target, long quantity, long price) {
        TraceRow replace = createRequest(Action.REPLACE, target.venue);
        replace.origClientOrderId = target.clientOrderId;
        replace.quantity = quantity;
        replace.price = price;
        strategy.sendRequest(replace);
        return replace;
    }

    private void settleAfterOutage(long startTimeNs) {
        cluster.runUntilSettled();
        invariants.getHistory().exemptFromWaitLimit(startTimeNs, "outage");
        invariants.settleAndCheck();
    }

    private void assertEndedUnsent(TraceRow request, EventType type, Reason reason) {
        assertThat(listEventTypes(request)).containsExactly(EventType.ACKED, type);
        assertThat(listEvents(request).get(1).reason).isEqualTo(reason);
    }
}
