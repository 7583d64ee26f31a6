package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.admin.change.DayRoll;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.client.TerminationReason;
import com.rakestone.config.Layout;
import com.rakestone.protocol.TradingDays;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.simulation.cluster.ClusterOptions;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.ReplicaGroup;
import com.rakestone.venue.ledger.LedgerRowType;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a strategy receives around the end of a trading day. */
class DayRollScenarioTest extends GroupChangeScenario {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void strategyGetsEveryFillOfThePreviousDay(boolean isDisconnected) {
        options.builder.layout(Layout.PER_VENUE);
        startCluster();
        GatewayNode secondPrimary = cluster.getGroup(2).findPrimary().orElseThrow();
        cluster.setPartitioned(otherVenue, cluster.getGroup(2).replicas(), true);
        List<TraceRow> orders = Stream.generate(() -> sendOrder(strategy, otherVenue, CROSSING_PRICE))
                .limit(150)
                .toList();
        awaitOutcome(orders.get(orders.size() - 1));
        cluster.setPartitioned(strategy, List.of(primary, secondPrimary), true);
        cluster.setPartitioned(otherVenue, cluster.getGroup(2).replicas(), false);
        cluster.runUntilSettled();
        closeDay();
        openNextDay();
        if (isDisconnected) {
            strategy.kill();
            secondPrimary.kill();
            strategy.start();
        }
        TraceRow lateOrder = sendOrder(strategy, otherVenue, CROSSING_PRICE);

        cluster.setPartitioned(strategy, List.of(primary, secondPrimary), false);
        cluster.runUntil(() -> strategy.getTerminationReason() == TerminationReason.WRONG_TRADING_DAY);

        assertThat(orders).allMatch(order -> listEventTypes(order).contains(EventType.FILLED));
        assertThat(listEvents(lateOrder)).isEmpty();
        assertThat(otherVenue.listRows(LedgerRowType.NEW)).hasSameSizeAs(orders);
    }

    /** The client follows the successor, and only then reads the old primary's last events and logout. */
    @Test
    void logoutOfAnAbandonedLogonDoesNotEndTheDay() {
        startCluster("report_latency_us=20000");
        TraceRow order = sendOrder(strategy, venue, CROSSING_PRICE);
        awaitEvent(order, EventType.ACKED);
        cluster.getLink(primary, strategy).setBlocked(true);
        closeDay();
        openNextDay();
        group.listPeers(primary).forEach(peer -> cluster.getLink(strategy, peer).setBlocked(true));
        cluster.getOperator()
                .getClient()
                .transferPrimary(1, standbyA.getIdentity().replicaId(), Duration.ofSeconds(1))
                .requireDone();
        cluster.runFor(Duration.ofMillis(20));
        cluster.getNetwork().unblockAllLinks();

        cluster.runUntil(() -> strategy.getTerminationReason() == TerminationReason.WRONG_TRADING_DAY);

        assertThat(listEventTypes(order)).contains(EventType.FILLED);
    }

    @Test
    void retryInReopenedDayReturnsTheOriginalOutcome() {
        startCluster();
        TraceRow order = sendOrder(strategy, venue, CROSSING_PRICE);
        awaitEvent(order, EventType.FILLED);
        closeDay();
        new DayRoll(createRequests()).reopenDay(createOrigin());

        strategy.sendRequest(order);
        TraceRow nextOrder = sendOrder();

        invariants.settleAndCheck();
        assertArrivedOrders(order, nextOrder);
    }

    @Test
    void repeatedRollReopensFutureDayUntilAnyGroupHasUsedIt() {
        options.builder.layout(Layout.PER_ACCOUNT);
        startCluster();
        closeDay();
        openNextDay();
        closeDay();
        assertThat(openDefaultDay().tradingDay()).isEqualTo(NEXT_DAY);
        cluster.announceTradingDay(NEXT_DAY);
        cluster.runUntil(() -> strategy.getLog().getTradingDay() == NEXT_DAY);
        fillOrder(venue);
        closeDay();

        assertThatThrownBy(this::openDefaultDay).hasMessageContaining("is not past");
    }

    @Test
    void openWithoutDateDoesNotEndToday() {
        startCluster();
        fillOrder(venue);
        closeDay();

        assertThatThrownBy(this::openDefaultDay)
                .hasMessageContainingAll("'day reopen'", "--date " + TradingDays.toDate(NEXT_DAY));

        new DayRoll(createRequests()).reopenDay(createOrigin());
        fillOrder(venue);
    }

    @Test
    void repeatedRollAfterMidnightReopensToday() {
        startCluster();
        closeDay();

        assertThat(openDefaultDay().tradingDay()).isEqualTo(ClusterOptions.FIRST_TRADING_DAY);

        fillOrder(venue);
    }

    /** An evening job would otherwise stay one date behind after an idle day. */
    @Test
    void idleDayThatWasOpenedInAdvanceIsNotReopenedOnItsDate() {
        startCluster();
        closeDay();
        openNextDay();
        closeDay();

        assertThatThrownBy(() -> new DayRoll(createRequests()).selectNextDay(TradingDays.toDate(NEXT_DAY)))
                .hasMessageContaining("is not past");
    }

    @Test
    void dayThatOneGroupTradedOpensInNoGroupAgain() {
        options.builder.layout(Layout.PER_ACCOUNT);
        startCluster();
        fillOrder(venue);
        closeDay();
        openNextDay();
        closeDay();

        assertThatThrownBy(() ->
                        new DayRoll(createRequests()).openDay(ClusterOptions.FIRST_TRADING_DAY, true, createOrigin()))
                .hasMessageContaining("has ended");
        assertThat(cluster.getGroups()).allMatch(ReplicaGroup::isDayClosed);
    }
}
