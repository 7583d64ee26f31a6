package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.checker.history.TraceRow;
import com.rakestone.config.Layout;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.EngineSummary;
import com.rakestone.gateway.pipeline.Stage;
import com.rakestone.protocol.reference.AccountLimits;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.simulation.cluster.ClusterOptions;
import com.rakestone.simulation.cluster.GatewayNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetryScenarioTest extends ClusterScenario {
    private static final Duration TAKEOVER_BACKLOG_DURATION = Duration.ofMillis(500);

    // These two names have the same 31-bit hash.
    private static final String NAME = "SYM12443";
    private static final String COLLIDING_NAME = "SYM56112";

    @Test
    void retriesAreCountedOnEveryReplicaWithoutAnEntryEach() {
        startCluster();
        List<TraceRow> orders = sendOldOrders();
        long initialIndex = primary.getEngine().getAppliedIndex();

        orders.get(0).quantity++;
        orders.forEach(strategy::sendRequest);
        cluster.runFor(Duration.ofMillis(300));

        EngineSummary summary = standbyA.getEngine().getSummary();
        assertThat(summary.appliedIndex() - initialIndex).isLessThan(10);
        assertThat(summary.counters().retryCount()).isEqualTo(orders.size() - 1);
        assertThat(summary.counters().conflictCount()).isEqualTo(1);
        invariants.settleAndCheck();
    }

    /** A primary keeps the longer handover delay during its first 500 ms. */
    @ParameterizedTest
    @CsvSource({"LOOKUP, 0, 900", "DISK_LOOKUP, 0, 900", "LOOKUP, 500, 250", "DISK_LOOKUP, 500, 250"})
    void stalledLookupsDelayNoOtherStrategyAndCauseAHandover(Stage stage, int startDelayMs, int maxWaitMs) {
        startCluster();
        cluster.runFor(Duration.ofMillis(startDelayMs));
        List<TraceRow> orders = sendOldOrders();

        primary.setStageStalled(stage, true);
        orders.forEach(strategy::sendRequest);
        cluster.runFor(Duration.ofMillis(20));

        assertThat(awaitEvent(sendOrder(otherStrategy, venue, RESTING_PRICE), EventType.ACKED))
                .isLessThan(Duration.ofMillis(3));
        assertThat(cluster.runUntil(strategy::isIdle)).isLessThan(Duration.ofMillis(maxWaitMs));
        assertThat(primary.getPrimaryEpoch()).isZero();
        primary.setStageStalled(stage, false);
        invariants.settleAndCheck();
    }

    /** The third primary must find a peer whose hold-down has ended. */
    @Test
    void eachPrimaryWithStalledLookupsHandsOver() {
        startCluster();
        cluster.runFor(TAKEOVER_BACKLOG_DURATION);
        for (int round = 0; round < 3; round++) {
            List<TraceRow> orders = sendOldOrders();
            GatewayNode stalledPrimary = cluster.getGroup(1).findPrimary().orElseThrow();

            stalledPrimary.setStageStalled(Stage.DISK_LOOKUP, true);
            orders.forEach(strategy::sendRequest);
            cluster.runFor(Duration.ofMillis(250));

            assertThat(stalledPrimary.getPrimaryEpoch()).isZero();
            stalledPrimary.setStageStalled(Stage.DISK_LOOKUP, false);
            cluster.runFor(Duration.ofSeconds(3));
        }
        invariants.settleAndCheck();
    }

    /** The wait is sampled every 25 ms, and one sample above the timeout of 100 ms causes no handover. */
    @Test
    void lookupsThatRecoverWithinTheImpairmentDelayCauseNoHandover() {
        startCluster();
        cluster.runFor(TAKEOVER_BACKLOG_DURATION);
        List<TraceRow> orders = sendOldOrders();

        primary.setStageStalled(Stage.DISK_LOOKUP, true);
        strategy.sendRequest(orders.get(0));
        cluster.runFor(Duration.ofMillis(126));
        assertThat(strategy.isIdle()).isFalse();
        primary.setStageStalled(Stage.DISK_LOOKUP, false);
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(primary.getPrimaryEpoch()).isPositive();
        invariants.settleAndCheck();
    }

    /** A primary whose sequencer is stalled does not learn that it is deposed, and its strategy stage keeps running. */
    @Test
    void deposedPrimaryRepeatsOldOutcomesAndDecidesNothing() {
        startCluster();
        TraceRow oldOrder = sendOrder();
        awaitEvent(oldOrder, EventType.ACCEPTED);

        primary.setStageStalled(Stage.SEQUENCER, true);
        TraceRow newOrder = sendOrder();
        strategy.sendDuplicate(newOrder);
        assertThat(awaitAnswer(oldOrder)).isEqualTo(EventType.ACKED);
        assertThat(listEvents(newOrder)).isEmpty();

        awaitEvent(newOrder, EventType.ACCEPTED);
        primary.setStageStalled(Stage.SEQUENCER, false);
        invariants.settleAndCheck();
        assertArrivedOrders(oldOrder, newOrder);
    }

    @Test
    void duplicateOfOrderThatWaitsForAllocationGetsItsOutcomeAcrossAFailover() {
        options.builder.layout(Layout.PER_VENUE);
        options.limits = account -> new AccountLimits(account, 1L << 50, 2 * QUANTITY, 0, 1000, QUANTITY, 1L << 40);
        startCluster();
        awaitOutcome(sendOrder());
        cluster.getGroup(2).replicas().forEach(replica -> replica.setPaused(true));
        TraceRow waitingOrder = sendOrder();
        strategy.sendDuplicate(waitingOrder);
        cluster.runFor(Duration.ofMillis(20));
        assertThat(listEvents(waitingOrder)).isEmpty();

        primary.kill();
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(listEvents(waitingOrder))
                .allMatch(event -> event.reason == Reason.ALLOCATION_UNAVAILABLE)
                .map(event -> event.sequence == 0)
                .containsExactly(false, true);
    }

    @Test
    void retryAndConflictStayBehindOrderThatWaitsForAllocation() {
        options.builder.layout(Layout.PER_VENUE);
        options.limits = account -> new AccountLimits(account, 1L << 50, QUANTITY, 0, 1000, QUANTITY, 1L << 40);
        startCluster();
        TraceRow order = sendOrder();
        strategy.sendDuplicate(order);
        strategy.sendDuplicate(copyOrder(order, order.clientOrderId, order.account, NAME));
        cluster.runUntilSettled();

        assertThat(listEventTypes(order))
                .filteredOn(type -> type != EventType.ACCEPTED)
                .containsExactly(EventType.ACKED, EventType.ACKED, EventType.ID_CONFLICT);
        assertArrivedOrders(order);
    }

    @Test
    void retryOfFinishedOrderIsAckedWithoutRateAllowanceOrVenueRequest() {
        options.limits = account -> new AccountLimits(account, 1L << 50, 1000, 1000, 1, QUANTITY, 1L << 40);
        startCluster();
        TraceRow order = sendOrder(strategy, venue, CROSSING_PRICE);
        awaitEvent(order, EventType.FILLED);

        assertThat(awaitAnswer(order)).isEqualTo(EventType.ACKED);

        assertThat(listEventTypes(order)).endsWith(EventType.FILLED, EventType.ACKED);
        assertThat(awaitOutcome(sendOrder()).reason).isEqualTo(Reason.RATE_LIMIT);
        assertArrivedOrders(order);
    }

    @Test
    void changedNameWithTheSameShortHashIsAConflict() {
        startCluster();
        TraceRow order = sendOrder();
        awaitOutcome(order);
        String account = order.account;

        assertThat(awaitAnswer(copyOrder(order, 10, account, NAME))).isEqualTo(EventType.DENIED);
        assertThat(awaitAnswer(copyOrder(order, 10, account, COLLIDING_NAME))).isEqualTo(EventType.ID_CONFLICT);
        assertThat(awaitAnswer(copyOrder(order, 11, NAME, order.symbol))).isEqualTo(EventType.DENIED);
        assertThat(awaitAnswer(copyOrder(order, 11, COLLIDING_NAME, order.symbol)))
                .isEqualTo(EventType.ID_CONFLICT);
        assertThat(awaitAnswer(copyOrder(order, 11, NAME, order.symbol))).isEqualTo(EventType.DENIED);

        executeCommand(new Command.ApplySymbols(Stream.of(NAME, COLLIDING_NAME)
                .map(name ->
                        new SymbolDefinition(name, ClusterOptions.REFERENCE_PRICE, ClusterOptions.TICK_SIZE, 1, 1000))
                .toList()));

        assertThat(awaitAnswer(copyOrder(order, 10, account, NAME))).isEqualTo(EventType.DENIED);
        assertThat(awaitAnswer(copyOrder(order, 12, account, NAME))).isEqualTo(EventType.ACKED);
        assertThat(awaitAnswer(copyOrder(order, 12, account, COLLIDING_NAME))).isEqualTo(EventType.ID_CONFLICT);
    }

    /** The first outcomes are then on the disk only. */
    private List<TraceRow> sendOldOrders() {
        List<TraceRow> orders =
                IntStream.range(0, 300).mapToObj(index -> sendOrder()).toList();
        cluster.runUntilSettled();
        return orders;
    }

    private EventType awaitAnswer(TraceRow request) {
        strategy.sendRequest(request);
        cluster.runUntil(() -> strategy.getLog().getUnansweredRequests().stream()
                .noneMatch(unanswered -> unanswered.clientOrderId == request.clientOrderId));
        return listEvents(request).stream()
                .filter(event -> event.isOutcome() || event.type == EventType.ID_CONFLICT)
                .reduce((first, second) -> second)
                .orElseThrow()
                .type;
    }

    private static TraceRow copyOrder(TraceRow order, long clientOrderId, String account, String symbol) {
        TraceRow copy = new TraceRow().copyFrom(order);
        copy.clientOrderId = clientOrderId;
        copy.account = account;
        copy.symbol = symbol;
        return copy;
    }
}
