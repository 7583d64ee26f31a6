package com.rakestone.engine;

import static com.rakestone.engine.EngineFixture.SECOND_NS;
import static com.rakestone.engine.EventAssertions.assertAcked;
import static com.rakestone.engine.EventAssertions.assertDenied;
import static com.rakestone.engine.TestOrder.buy;
import static com.rakestone.engine.TestOrder.sell;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.CommandResult;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.reference.ScopeLimitType;
import com.rakestone.protocol.sbe.Reason;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ScopeLimitTest {
    private static final HaltTarget STRATEGY = HaltTarget.ofStrategy(1);

    private final EngineFixture fixture = new EngineFixture();

    @Test
    void strategyRateLeavesTheRestOfTheAccountRateToItsSibling() {
        fixture.setLimit(LimitType.MAX_ORDERS_PER_SECOND, 3);
        setLimit(STRATEGY, ScopeLimitType.MAX_ORDERS_PER_SECOND, 2);
        fixture.openOrder(buy(1, 5, 20));
        fixture.advanceTime(SECOND_NS / 2);
        assertAcked(fixture.replaceOrder(buy(2, 4, 20), 1));
        fixture.failOver();

        assertThat(fixture.submitOrder(buy(3, 1, 20)).describeCause())
                .isEqualTo("the strategy has reached its max_orders_per_second 2");
        assertAcked(fixture.submitOrder(buy(1, 1, 20).withStrategy(2)));
        fixture.advanceTime(SECOND_NS / 2);
        assertAcked(fixture.submitOrder(buy(4, 1, 20)));
        assertDenied(fixture.submitOrder(buy(5, 1, 20)), Reason.STRATEGY_RATE_LIMIT, 2, 2, 1);

        setLimit(STRATEGY, ScopeLimitType.MAX_ORDERS_PER_SECOND, LimitType.NONE);
        assertThat(getGroupState().scopeLimits()).isEmpty();
        assertDenied(fixture.submitOrder(buy(6, 1, 20)), Reason.RATE_LIMIT, 3, 3, 1);
    }

    @Test
    void breakerHaltsOnlyTheStrategyWithTooManyDenialsInOneSecond() {
        setLimit(STRATEGY, ScopeLimitType.MAX_DENIALS_PER_SECOND, 2);
        fixture.submitOrder(buy(1, 1, 99));
        fixture.advanceTime(SECOND_NS);
        fixture.submitOrder(buy(2, 1, 99));
        fixture.submitOrder(buy(3, 1, 99));
        assertDenied(fixture.cancelOrder(4, 3), Reason.UNKNOWN_ORDER);
        fixture.openOrder(buy(5, 1, 20));

        assertDenied(fixture.submitOrder(buy(6, 1, 99)), Reason.INVALID_ORDER);

        fixture.advanceTime(5 * SECOND_NS);
        assertDenied(fixture.submitOrder(buy(7, 1, 20)), Reason.HALTED);
        assertThat(getGroupState().halts())
                .map(halt ->
                        halt.attribution().author() + ": " + halt.attribution().reason())
                .containsExactly("breaker: more than 2 denials in one second, the last with INVALID_ORDER");
        assertAcked(fixture.cancelOrder(8, 5));
        assertAcked(fixture.submitOrder(buy(1, 1, 20).withStrategy(2)));
        fixture.applyCommand(new Command.Resume(STRATEGY));
        assertAcked(fixture.submitOrder(buy(9, 1, 20)));
    }

    @Test
    void anotherOrderOrAPauseEndsARunOfIdenticalOrders() {
        setLimit(STRATEGY, ScopeLimitType.MAX_IDENTICAL_ORDERS, 2);
        Stream.of(
                        buy(1, 5, 20),
                        buy(2, 5, 20),
                        sell(3, 5, 20),
                        sell(4, 5, 20),
                        sell(5, 5, 20).withVenue(2),
                        buy(6, 5, 20),
                        buy(7, 5, 20))
                .forEach(fixture::openOrder);
        fixture.advanceTime(SECOND_NS);
        Stream.of(buy(8, 5, 20), buy(9, 5, 20)).forEach(fixture::openOrder);

        assertDenied(fixture.submitOrder(buy(10, 5, 20)), Reason.HALTED);
        assertDenied(fixture.submitOrder(sell(11, 1, 21)), Reason.HALTED);
    }

    @Test
    void firmRateCountsEveryAccountOnce() {
        setLimit(STRATEGY, ScopeLimitType.MAX_ORDERS_PER_SECOND, 10);
        setLimit(HaltTarget.FIRM, ScopeLimitType.MAX_ORDERS_PER_SECOND, 2);
        fixture.openOrder(buy(1, 1, 20));
        fixture.openOrder(buy(1, 1, 20).withStrategy(2).withNames("OTHER", "XYZ"));

        assertDenied(fixture.submitOrder(buy(2, 1, 20)), Reason.FIRM_LIMIT, 2, 2, 1);
    }

    /** The top of the band is 30. One account's long position does not offset another's short one. */
    @Test
    void firmOpenNotionalIsTheSumOverTheAccounts() {
        fixture.applyCommand(new Command.LoadPositions(List.of(new OpeningPosition("OTHER", "XYZ", -60))));
        setLimit(HaltTarget.FIRM, ScopeLimitType.MAX_OPEN_NOTIONAL, 3000);
        fixture.getVenue(1).fillOrder(fixture.openOrder(buy(1, 40, 20)), 40, 20);

        assertThat(fixture.submitOrder(buy(2, 1, 20)).describeCause())
                .isEqualTo("the firm's open notional 0.3 plus 0.003 exceeds max_open_notional 0.3");
        setLimit(HaltTarget.FIRM, ScopeLimitType.MAX_OPEN_NOTIONAL, 0);
        assertAcked(fixture.submitOrder(sell(3, 40, 20)));
        assertDenied(fixture.submitOrder(sell(4, 1, 20)), Reason.FIRM_LIMIT, 0, 3000, 0);
        assertThat(fixture.getActiveAlarms()).containsExactly(Alarm.Kind.OVER_LIMIT);
        assertThat(fixture.engine.getSummary().overLimitAccounts()).isEmpty();

        setLimit(HaltTarget.FIRM, ScopeLimitType.MAX_OPEN_NOTIONAL, 3000);
        assertThat(fixture.getActiveAlarms()).isEmpty();
    }

    @Test
    void eachOfSeveralGroupsEnforcesItsShareOfTheFirmLimit() {
        setLimit(HaltTarget.FIRM, ScopeLimitType.MAX_ORDERS_PER_SECOND, 2);
        assertThat(fixture.sendCommand(new Command.RegisterGroup(2)).detail())
                .contains("cannot join while the firm has limits");

        setLimit(HaltTarget.FIRM, ScopeLimitType.MAX_ORDERS_PER_SECOND, LimitType.NONE);
        fixture.applyCommand(new Command.RegisterGroup(2));
        assertThat(fixture.sendCommand(createCommand(HaltTarget.FIRM, ScopeLimitType.MAX_ORDERS_PER_SECOND, 2))
                        .detail())
                .contains("needs shares");
        assertThat(fixture.sendCommand(createRateCommand(Map.of(1, 2L, 2, 2L))).detail())
                .contains("add up to at most 3");

        fixture.applyCommand(new Command.ApplyTopology(GroupsFixture.createTopology(1, List.of())));
        fixture.applyCommand(createRateCommand(Map.of(1, 1L, 2, 2L)));
        assertAcked(fixture.submitOrder(buy(1, 1, 20)));
        assertDenied(fixture.submitOrder(buy(2, 1, 20)), Reason.FIRM_LIMIT, 1, 1, 1);

        fixture.applyCommand(createRateCommand(Map.of(2, 3L)));
        assertDenied(fixture.submitOrder(buy(3, 1, 20)), Reason.FIRM_LIMIT, 0, 1, 1);
    }

    @Test
    void invalidCommandsAreRefused() {
        assertThat(Stream.of(
                        createCommand(HaltTarget.ofStrategy(9), ScopeLimitType.MAX_ORDERS_PER_SECOND, 1),
                        createCommand(STRATEGY, ScopeLimitType.MAX_OPEN_NOTIONAL, 1),
                        createCommand(STRATEGY, ScopeLimitType.MAX_ORDERS_PER_SECOND, -1),
                        createCommand(HaltTarget.ofAccount("MAIN"), ScopeLimitType.MAX_ORDERS_PER_SECOND, 1)))
                .allMatch(command -> fixture.sendCommand(command).status() == CommandResult.Status.REFUSED);
        assertThat(getGroupState().scopeLimits()).isEmpty();
    }

    private static Command createRateCommand(Map<Integer, Long> shares) {
        ScopeLimitType type = ScopeLimitType.MAX_ORDERS_PER_SECOND;
        return new Command.SetScopeLimits(HaltTarget.FIRM, Map.of(type, 3L), Map.of(type, shares));
    }

    private void setLimit(HaltTarget target, ScopeLimitType type, long value) {
        fixture.applyCommand(createCommand(target, type, value));
    }

    private static Command createCommand(HaltTarget target, ScopeLimitType type, long value) {
        return new Command.SetScopeLimits(target, Map.of(type, value));
    }

    private ResultData.GroupState getGroupState() {
        return (ResultData.GroupState)
                fixture.applyCommand(new Command.QueryGroupState()).data();
    }
}
