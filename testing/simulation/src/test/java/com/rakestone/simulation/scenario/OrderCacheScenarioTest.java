package com.rakestone.simulation.scenario;

import static com.rakestone.simulation.scenario.CachingTrader.ACCOUNT;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.client.OrderCache;
import com.rakestone.client.PositionCheckpoint;
import com.rakestone.client.ResumePoint;
import com.rakestone.client.RiskNotice;
import com.rakestone.client.TerminationReason;
import com.rakestone.config.Layout;
import com.rakestone.config.StrategyConfiguration;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.OrderState;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.reference.ScopeLimitType;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.HaltScope;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import com.rakestone.simulation.cluster.ClusterOptions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class OrderCacheScenarioTest extends ClusterScenario {
    private CachingTrader trader;
    private int comparedOrderCount;
    private int tradingDay = ClusterOptions.FIRST_TRADING_DAY;

    @ParameterizedTest
    @EnumSource(Layout.class)
    void cacheMatchesTheGatewayAcrossFailoversRestartsBustsAndDays(Layout layout) {
        options.builder.layout(layout);
        startTrader(
                "background_orders_per_second=50",
                "partial_fill_probability=0.5",
                "bust_probability=0.2",
                "fill_before_accept_probability=0.2",
                "reject_probability=0.05",
                "unsolicited_cancel_probability=0.05",
                "report_latency_us=2000");
        for (int round = 0; round < 16; round++) {
            trader.isTrading = true;
            cluster.runFor(Duration.ofMillis(60));
            PositionCheckpoint checkpoint = trader.cache.createCheckpoint();
            cluster.runFor(Duration.ofMillis(60));
            switch (round % 4) {
                case 0 -> group.findPrimary().orElseThrow().restart();
                case 1 -> trader.startClient(new OrderCache(checkpoint));
                case 2 -> {
                    rollDay();
                    cluster.runUntil(() -> trader.terminationReason == TerminationReason.WRONG_TRADING_DAY);
                    trader.startClient(trader.cache);
                }
                default -> {
                    trader.setPaused(true);
                    rollDay();
                    trader.startClient(new OrderCache(checkpoint));
                }
            }
            cluster.runFor(Duration.ofMillis(300));
            assertCacheMatchesGateway();
        }
        assertThat(comparedOrderCount).isGreaterThan(50);
        assertThat(trader.events)
                .extracting(event -> event.type)
                .contains(EventType.BUSTED, EventType.REPLACED, EventType.REPLACE_REJECTED, EventType.CANCEL_REJECTED);
    }

    @Test
    void ownPositionExcludesLoadedPositionsAndOtherStrategies() {
        options.builder.strategies(List.of(
                new StrategyConfiguration(1, List.of(ACCOUNT)), new StrategyConfiguration(2, List.of(ACCOUNT))));
        startTrader();
        CachingTrader sibling = new CachingTrader(cluster, 2);
        executeCommand(new Command.LoadPositions(List.of(new OpeningPosition(ACCOUNT, "AAA", 500))));
        trader.submitOrder("ALPHA", Side.BUY, 10, CROSSING_PRICE);
        trader.submitOrder("ALPHA", Side.BUY, 1, RESTING_PRICE);
        sibling.submitOrder("ALPHA", Side.BUY, 30, CROSSING_PRICE);
        trader.awaitIdle();
        trader.events.clear();

        trader.startClient(new OrderCache());
        trader.awaitIdle();

        assertThat(trader.getPosition()).isEqualTo(10);
        assertThat(sibling.getPosition()).isEqualTo(30);
        assertThat(trader.cache.getAccountPosition(ACCOUNT, "AAA")).isEqualTo(540);
        assertThat(trader.events).isEmpty();
    }

    @Test
    void eventHasItsOrderAndWallClockTime() {
        startTrader();
        long startTimeNs = cluster.getWallClockTimeNs();
        long orderId = trader.submitOrder("BRAVO", Side.BUY, 10, RESTING_PRICE);
        trader.client.replaceOrder("BRAVO", orderId + 1, orderId, 25, CROSSING_PRICE);
        trader.awaitIdle();

        Event fill = trader.events.get(trader.events.size() - 1);
        assertThat(fill.order)
                .isEqualTo(new OrderState(
                        orderId,
                        orderId + 1,
                        "BRAVO",
                        ACCOUNT,
                        "AAA",
                        Side.BUY,
                        TimeInForce.DAY,
                        OrderInstructions.NONE,
                        25,
                        CROSSING_PRICE,
                        25,
                        OrderState.Status.FILLED,
                        0));
        assertThat(fill.wallClockNs).isBetween(startTimeNs, cluster.getWallClockTimeNs());
        assertThat(trader.events).allMatch(event -> event.order.orderId() == orderId);
    }

    @Test
    void checkpointOutsideTheRetainedHistoryTerminatesTheClient() {
        startTrader();
        PositionCheckpoint checkpoint = trader.cache.createCheckpoint();
        for (int dayCount = 0; dayCount < 2; dayCount++) {
            trader.startClient(new OrderCache());
            trader.awaitIdle();
            trader.submitOrder("ALPHA", Side.BUY, 10, CROSSING_PRICE);
            trader.awaitIdle();
            rollDay();
        }
        trader.startClient(new OrderCache(checkpoint));
        cluster.runUntil(() -> trader.terminationReason == TerminationReason.WRONG_TRADING_DAY);

        trader.startClient(
                new OrderCache(new PositionCheckpoint(List.of(), Map.of(1, new ResumePoint(tradingDay, 99)))));
        cluster.runUntil(() -> trader.terminationReason == TerminationReason.INVALID_SEQUENCE);
    }

    @ParameterizedTest
    @EnumSource(Layout.class)
    void checkpointFromADayWithoutTradingContinuesOnALaterDay(Layout layout) {
        options.builder.layout(layout);
        startTrader();
        tradeAndRollDay(new OrderCache());
        trader.startClient(trader.cache);
        trader.awaitIdle();
        cluster.getVenues().forEach(node -> node.setPaused(true));
        cluster.runFor(Duration.ofSeconds(3));
        cluster.getVenues().forEach(node -> node.setPaused(false));
        cluster.runFor(Duration.ofSeconds(3));
        PositionCheckpoint checkpoint = trader.cache.createCheckpoint();
        assertThat(checkpoint.resumePoints().values()).anyMatch(point -> point.lastSequence() > 0);
        rollDay();
        rollDay();
        trader.startClient(new OrderCache());
        trader.awaitIdle();
        trader.submitOrder("ALPHA", Side.BUY, 5, CROSSING_PRICE);
        trader.awaitIdle();

        trader.startClient(new OrderCache(checkpoint));
        cluster.runUntil(trader.client::isReady);

        assertThat(trader.getPosition()).isEqualTo(15);
    }

    @Test
    void checkpointFromAfterTheEndOfADayCannotSkipTheNextDay() {
        startTrader();
        tradeAndRollDay(new OrderCache());
        PositionCheckpoint checkpoint = trader.cache.createCheckpoint();
        tradeAndRollDay(new OrderCache(checkpoint));
        assertThat(trader.getPosition()).isEqualTo(20);

        trader.startClient(new OrderCache(checkpoint));
        cluster.runUntil(() -> trader.client.isReady() || trader.terminationReason != null);

        assertThat(trader.terminationReason).isEqualTo(TerminationReason.WRONG_TRADING_DAY);
    }

    @Test
    void noticesReachOnlyTheAffectedStrategy() {
        startTrader();
        assertThat(trader.notices).singleElement().isInstanceOf(RiskNotice.LimitsChanged.class);
        trader.notices.clear();

        executeCommand(new Command.Halt(HaltTarget.ofAccount("ACCOUNT2")));
        executeCommand(new Command.Halt(HaltTarget.ofStrategy(2)));
        setMaxOrderQuantity("ACCOUNT2", 5);
        executeCommand(new Command.Kill(HaltTarget.ofVenue(2)));
        trader.awaitIdle();
        assertThat(trader.cache.isHalted("BRAVO", ACCOUNT, "AAA")).isTrue();
        assertThat(trader.cache.isHalted("ALPHA", ACCOUNT, "AAA")).isFalse();
        executeCommand(new Command.Resume(HaltTarget.ofVenue(2)));
        setMaxOrderQuantity(ACCOUNT, 7);
        trader.awaitIdle();

        assertThat(trader.notices)
                .hasSize(3)
                .startsWith(
                        new RiskNotice.Halted(HaltScope.VENUE, "BRAVO"),
                        new RiskNotice.Resumed(HaltScope.VENUE, "BRAVO"));
        assertThat(((RiskNotice.LimitsChanged) trader.notices.get(2)).limits())
                .containsEntry(LimitType.MAX_ORDER_QUANTITY, 7L);

        executeCommand(new Command.ApplyLimits(cluster.getInitialLimits(), false));
        cluster.runUntil(() -> trader.notices.size() == 4);
    }

    @Test
    void limitsOfTheStrategyAndOfTheFirmBecomeNotices() {
        ScopeLimitType type = ScopeLimitType.MAX_ORDERS_PER_SECOND;
        startTrader();
        executeCommand(new Command.SetScopeLimits(HaltTarget.FIRM, Map.of(type, 900L)));
        executeCommand(new Command.SetScopeLimits(HaltTarget.ofStrategy(2), Map.of(type, 20L)));
        executeCommand(new Command.SetScopeLimits(HaltTarget.ofStrategy(1), Map.of(type, 10L)));
        executeCommand(new Command.SetScopeLimits(HaltTarget.FIRM, Map.of(type, LimitType.NONE)));
        trader.awaitIdle();

        assertThat(trader.notices)
                .filteredOn(RiskNotice.ScopeLimitChanged.class::isInstance)
                .containsExactly(
                        new RiskNotice.ScopeLimitChanged(HaltScope.FIRM, type, 900),
                        new RiskNotice.ScopeLimitChanged(HaltScope.STRATEGY, type, 10),
                        new RiskNotice.ScopeLimitChanged(HaltScope.FIRM, type, LimitType.UNSET));
    }

    @Test
    void changesDuringADisconnectionBecomeNoticesAtTheNextLogon() {
        startTrader();
        executeCommand(new Command.Halt(HaltTarget.ofSymbol("AAA")));
        executeCommand(new Command.Halt(HaltTarget.ofSymbol("BBB")));
        trader.awaitIdle();
        trader.notices.clear();
        trader.setPaused(true);
        primary.kill();
        awaitTakeover();

        executeCommand(new Command.Resume(HaltTarget.ofSymbol("AAA")));
        executeCommand(new Command.Halt(HaltTarget.ofStrategy(1)));
        trader.setPaused(false);
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(trader.notices)
                .containsExactly(
                        new RiskNotice.Halted(HaltScope.STRATEGY, ""), new RiskNotice.Resumed(HaltScope.SYMBOL, "AAA"));
    }

    private void startTrader(String... venueSwitches) {
        startUncheckedCluster(venueSwitches);
        trader = new CachingTrader(cluster, 1);
    }

    private void setMaxOrderQuantity(String account, long quantity) {
        executeCommand(new Command.SetLimits(LimitValues.of(
                account,
                LimitValues.ALL_SYMBOLS,
                type -> type == LimitType.MAX_ORDER_QUANTITY ? quantity : LimitType.UNSET)));
    }

    private void tradeAndRollDay(OrderCache cache) {
        trader.startClient(cache);
        trader.awaitIdle();
        trader.submitOrder("ALPHA", Side.BUY, 10, CROSSING_PRICE);
        trader.awaitIdle();
        rollDay();
        cluster.runUntil(() -> trader.terminationReason == TerminationReason.WRONG_TRADING_DAY);
    }

    private void rollDay() {
        otherStrategy.kill();
        cluster.getOperator().executeInEveryGroup(new Command.CloseDay());
        cluster.runFor(Duration.ofMillis(200));
        cluster.getOperator().executeInEveryGroup(new Command.OpenConfirmedDay(++tradingDay));
    }

    /** Pauses the venues, and compares the cache with the state image of a new client. */
    private void assertCacheMatchesGateway() {
        trader.isTrading = false;
        trader.awaitIdle();
        cluster.getVenues().forEach(node -> node.setPaused(true));
        cluster.runFor(Duration.ofMillis(20));
        List<OrderState> orders = trader.cache.listOpenOrders();
        long position = trader.getPosition();
        assertThat(trader.cache.getUnattributedExecutionCount()).isZero();

        trader.startClient(new OrderCache(trader.cache.createCheckpoint()));
        cluster.runUntil(trader.client::isReady);

        comparedOrderCount += orders.size();
        assertThat(orders).containsExactlyInAnyOrderElementsOf(trader.cache.listOpenOrders());
        assertThat(position).isEqualTo(trader.cache.getAccountPosition(ACCOUNT, "AAA"));
        cluster.getVenues().forEach(node -> node.setPaused(false));
    }
}
