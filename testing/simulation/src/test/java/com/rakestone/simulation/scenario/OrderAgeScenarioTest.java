package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.checker.history.Action;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.config.StrategyConfiguration;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.venue.ledger.LedgerRowType;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each gateway's clock has a random origin, so no age here can come from a common clock. */
class OrderAgeScenarioTest extends ClusterScenario {
    @Test
    void delayedOrderAndReplaceAreDeniedButTheCancelTakesEffect() {
        startUncheckedCluster();
        TraceRow restingOrder = sendOrder();
        awaitEvent(restingOrder, EventType.ACCEPTED);
        cluster.setPartitioned(strategy, group.replicas(), true);
        TraceRow order = sendOrder();
        TraceRow replace = createRequest(Action.REPLACE, restingOrder.venue);
        replace.origClientOrderId = restingOrder.clientOrderId;
        replace.quantity = 2 * QUANTITY;
        replace.price = RESTING_PRICE;
        strategy.sendRequest(replace);
        sendCancel(replace);

        healPartitionAfter(Duration.ofMillis(1500));
        awaitEvent(restingOrder, EventType.CANCELED);

        assertThat(List.of(awaitOutcome(order), awaitOutcome(replace))).allSatisfy(denial -> {
            assertThat(denial.reason).isEqualTo(Reason.ORDER_TOO_OLD);
            assertThat(denial.limitAmount).isEqualTo(900);
            assertThat(denial.usedAmount).isBetween(1490L, 2100L);
        });
        assertArrivedOrders(restingOrder);
    }

    @Test
    void retryReturnsItsOriginalOutcomeAtAnyAge() {
        startUncheckedCluster();
        TraceRow ackedOrder = sendOrder();
        awaitEvent(ackedOrder, EventType.ACCEPTED);
        cluster.setPartitioned(strategy, group.replicas(), true);
        strategy.sendRequest(ackedOrder);
        TraceRow deniedOrder = sendOrder();
        healPartitionAfter(Duration.ofMillis(1500));
        Event denial = awaitOutcome(deniedOrder);

        strategy.sendRequest(deniedOrder);
        cluster.runUntil(strategy::isIdle);

        assertThat(listEventTypes(ackedOrder)).containsExactly(EventType.ACKED, EventType.ACCEPTED, EventType.ACKED);
        assertThat(listEvents(deniedOrder).get(1))
                .usingRecursiveComparison()
                .ignoringFields("sequence")
                .isEqualTo(denial);
        assertArrivedOrders(ackedOrder);
    }

    @Test
    void orderBelowTheMaximumAgeTrades() {
        startUncheckedCluster();
        cluster.setPartitioned(strategy, group.replicas(), true);
        TraceRow order = sendOrder();

        healPartitionAfter(Duration.ofMillis(850));

        assertThat(awaitOutcome(order).type).isEqualTo(EventType.ACKED);
    }

    @Test
    void orderThatASlowCommitWouldDelayBeyondOneSecondIsDenied() {
        startUncheckedCluster();
        cluster.setPartitioned(strategy, group.replicas(), true);
        TraceRow order = sendOrder();

        healPartitionAfter(Duration.ofMillis(920));

        assertThat(awaitOutcome(order).reason).isEqualTo(Reason.ORDER_TOO_OLD);
    }

    @Test
    void configuredSendDeadlineEndsThrottledOrdersAndCausesNoConflict() {
        options.builder.strategies(List.of(
                new StrategyConfiguration(1, List.of("ACCOUNT1"), 1, Optional.of(50)),
                new StrategyConfiguration(2, List.of("ACCOUNT2"))));
        startCluster("max_requests_per_second=100");
        long deadlineNs = cluster.getTimeNs() + Duration.ofMillis(65).toNanos();
        TraceRow lastOrder = Stream.generate(this::sendOrder).limit(30).toList().get(29);

        awaitEvent(lastOrder, EventType.CANCELED);
        strategy.sendRequest(lastOrder);
        invariants.settleAndCheck();

        assertThat(venue.listRows(LedgerRowType.NEW)).isNotEmpty().allMatch(row -> row.getTimeNs() < deadlineNs);
        assertThat(listEventTypes(lastOrder)).containsExactly(EventType.ACKED, EventType.CANCELED, EventType.ACKED);
        assertThat(listEvents(lastOrder).get(1).reason).isEqualTo(Reason.SEND_DEADLINE);
    }

    private void healPartitionAfter(Duration duration) {
        cluster.runFor(duration);
        cluster.setPartitioned(strategy, group.replicas(), false);
    }
}
