package com.rakestone.engine;

import static com.rakestone.engine.EventAssertions.assertAcked;
import static com.rakestone.engine.EventAssertions.assertDenied;
import static com.rakestone.engine.GroupsFixture.HOME;
import static com.rakestone.engine.GroupsFixture.MAX_WAIT_NS;
import static com.rakestone.engine.TestOrder.buy;
import static com.rakestone.engine.TestOrder.sell;
import static com.rakestone.protocol.reference.LimitType.MAX_GROSS_NOTIONAL;
import static com.rakestone.protocol.reference.LimitType.MAX_LONG_POSITION;
import static com.rakestone.protocol.reference.LimitType.MAX_ORDERS_PER_SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.CommandResult;
import com.rakestone.engine.api.LimitValues;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.reference.SymbolLimits;
import com.rakestone.protocol.sbe.Reason;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SharedLimitTest {
    private final GroupsFixture groups = new GroupsFixture();

    @Test
    void orderWithinEqualShareNeedsNoTransfer() {
        groups.setLimit(MAX_LONG_POSITION, 400);

        assertThat(groups.getAllocations(MAX_LONG_POSITION, "XYZ"))
                .map(ResultData.Allocation::allocation)
                .containsOnly(100L);
        assertAcked(groups.getGroup(3).submitOrder(buy(1, 100, 20)));
        assertAcked(groups.getGroup(3).submitOrder(buy(2, 100, 20).withNames("MAIN", "ABC")));
    }

    @ParameterizedTest
    @ValueSource(ints = {HOME, 3})
    void oneOrderUsesWholeLimitAndOthersSeeFirmWideUsage(int groupId) {
        groups.setLimit(MAX_LONG_POSITION, 400);
        groups.setLimit(MAX_GROSS_NOTIONAL, 8000);

        assertAcked(groups.submitOrder(groupId, buy(1, 400, 20)));

        assertDenied(groups.submitOrder(2, buy(2, 1, 20)), Reason.POSITION_LIMIT, 400, 400, 1);
        assertDenied(groups.submitOrder(HOME, sell(3, 1, 20)), Reason.NOTIONAL_LIMIT, 8000, 8000, 30);
    }

    @Test
    void exactlyOneOfTwoCompetingOrdersIsAcked() {
        groups.setLimit(MAX_LONG_POSITION, 100);

        groups.sendOrder(2, buy(1, 60, 20));
        groups.sendOrder(3, buy(1, 60, 20));
        groups.exchangeMessages();

        assertThat(List.of(groups.getOutcome(2, 1).reason, groups.getOutcome(3, 1).reason))
                .containsExactlyInAnyOrder(Reason.NONE, Reason.POSITION_LIMIT);
    }

    @Test
    void refillsKeepSteadyOrdersFromWaiting() {
        groups.setLimit(MAX_LONG_POSITION, 1000);

        for (int id = 1; id <= 90; id++) {
            assertAcked(groups.getGroup(2).submitOrder(buy(id, 10, 20)));
            groups.exchangeMessages();
        }
    }

    @Test
    void fillInOneGroupFreesOppositeSideInAnother() {
        groups.setLimit(MAX_LONG_POSITION, 100);
        fillOrder(2, sell(1, 50, 20));

        assertAcked(groups.submitOrder(3, buy(2, 150, 20)));
        assertDenied(groups.submitOrder(2, buy(3, 1, 20)), Reason.POSITION_LIMIT, 100, 100, 1);
        assertThat(groups.getGroup(3).getActiveAlarms()).isEmpty();
    }

    @Test
    void rateAllocationIsInUseUntilItsOrdersLeaveTheWindow() {
        groups.setLimit(MAX_ORDERS_PER_SECOND, 2);
        assertAcked(groups.submitOrder(2, buy(1, 1, 20)));
        assertAcked(groups.submitOrder(2, buy(2, 1, 20)));

        groups.advanceTime(EngineFixture.SECOND_NS - 1);
        assertDenied(groups.submitOrder(3, buy(3, 1, 20)), Reason.RATE_LIMIT, 2, 2, 1);
        groups.advanceTime(1);
        assertAcked(groups.submitOrder(3, buy(4, 1, 20)));
    }

    @Test
    void unreachableGroupKeepsItsAllocation() {
        groups.setLimit(MAX_LONG_POSITION, 400);
        groups.isolatedGroupIds.add(4);

        groups.sendOrder(2, buy(1, 301, 20));
        groups.exchangeMessages();
        groups.advanceTime(MAX_WAIT_NS - 1);
        assertDenied(groups.getOutcome(2, 1), Reason.ALLOCATION_UNAVAILABLE, 300, 0, 301);

        groups.advanceTime(3600 * EngineFixture.SECOND_NS);
        assertDenied(groups.submitOrder(3, buy(2, 301, 20)), Reason.ALLOCATION_UNAVAILABLE);
        assertAcked(groups.submitOrder(3, buy(3, 300, 20)));
        assertAcked(groups.submitOrder(4, buy(4, 100, 20)));
    }

    @Test
    void cutIsPendingUntilEveryGroupConfirms() {
        groups.setLimit(MAX_LONG_POSITION, 400);
        groups.isolatedGroupIds.add(4);

        groups.setLimit(MAX_LONG_POSITION, 120);
        assertThat(groups.hasPendingCut()).isTrue();
        assertAcked(groups.submitOrder(2, buy(1, 20, 20)));

        groups.isolatedGroupIds.clear();
        groups.exchangeMessages();
        assertThat(groups.hasPendingCut()).isFalse();
        assertDenied(groups.submitOrder(4, buy(2, 101, 20)), Reason.POSITION_LIMIT, 120, 20, 101);
    }

    @Test
    void groupCannotReuseCanceledAllocationWhileAccountIsOverLimit() {
        groups.setLimit(MAX_LONG_POSITION, 400);
        openOrder(2, buy(1, 10, 20));
        openOrder(3, buy(2, 200, 20));
        groups.setLimit(MAX_LONG_POSITION, 100);
        assertThat(groups.getGroup(HOME).getActiveAlarms()).containsExactly(Alarm.Kind.OVER_LIMIT);

        groups.getGroup(2).getVenue(1).cancelUnsolicited(buy(1, 10, 20), Reason.VENUE_UNSOLICITED);
        assertDenied(groups.submitOrder(2, buy(3, 10, 20)), Reason.POSITION_LIMIT, 100, 200, 10);
        assertAcked(groups.submitOrder(2, buy(4, 100, 20).withNames("MAIN", "ABC")));

        groups.getGroup(3).getVenue(1).cancelUnsolicited(buy(2, 200, 20), Reason.VENUE_UNSOLICITED);
        groups.advanceTime(EngineFixture.SECOND_NS);
        assertThat(groups.getGroup(HOME).getActiveAlarms()).isEmpty();
        assertAcked(groups.submitOrder(2, buy(5, 100, 20)));
    }

    @Test
    void bustBeyondAllocationIsHandledAsCut() {
        groups.setLimit(MAX_LONG_POSITION, 100);
        fillOrder(2, sell(1, 50, 20));
        openOrder(3, buy(2, 150, 20));

        groups.getGroup(2).getVenue(1).bustFill(sell(1, 50, 20), 50, 20);
        assertThat(groups.hasPendingCut()).isTrue();
        groups.exchangeMessages();

        assertThat(groups.getGroup(HOME).getActiveAlarms()).containsExactly(Alarm.Kind.OVER_LIMIT);
        assertDenied(groups.submitOrder(4, buy(3, 1, 20)), Reason.POSITION_LIMIT, 100, 150, 1);
    }

    @Test
    void raisedDefaultDoesNotRaiseSymbolOverride() {
        groups.setLimit(MAX_LONG_POSITION, 400);
        groups.applyCommand(new Command.SetLimits(LimitValues.ofSymbol(new SymbolLimits("MAIN", "XYZ", 8, 8))));

        groups.setLimit(MAX_LONG_POSITION, 4000);

        assertDenied(groups.submitOrder(2, buy(1, 9, 20)), Reason.POSITION_LIMIT, 8, 0, 9);
        assertAcked(groups.submitOrder(2, buy(2, 4000, 20).withNames("MAIN", "ABC")));
    }

    /** The home group has no position in these symbols, and the cut leaves the base row without a deficit. */
    @Test
    void cutReachesEveryGrantedSymbolInBoundedSteps() {
        int symbolCount = 1500;
        groups.applyCommand(new Command.ApplySymbols(IntStream.rangeClosed(1, symbolCount)
                .mapToObj(id -> new SymbolDefinition("S" + id, 20, 1, 1, 5000))
                .toList()));
        groups.setLimit(MAX_LONG_POSITION, 400);
        for (int id = 1; id <= symbolCount; id++) {
            groups.sendOrder(2, buy(id, 150, 20).withNames("MAIN", "S" + id));
            groups.exchangeMessages();
        }
        long previousNumber = groups.getGroup(HOME).engine.getAllocationOutbox().getLastNumber(2);

        groups.setLimit(MAX_LONG_POSITION, 300);
        assertThat(groups.getGroup(HOME).engine.getAllocationOutbox().getLastNumber(2))
                .isLessThan(previousNumber + symbolCount);
        while (groups.hasPendingCut()) {
            groups.advanceTime(1);
        }

        for (String symbol : List.of("S1", "S" + symbolCount)) {
            assertThat(groups.getAllocations(MAX_LONG_POSITION, symbol).stream()
                            .mapToLong(row -> Math.max(0, row.allocation()))
                            .sum())
                    .isLessThanOrEqualTo(300);
        }
    }

    @Test
    void overrideReachesGroupBeforeItsSymbolDoes() {
        Command addSymbol = new Command.ApplySymbols(List.of(new SymbolDefinition("NEW", 20, 1, 1, 5000)));
        groups.getGroup(HOME).applyCommand(addSymbol);
        groups.getGroup(HOME)
                .applyCommand(new Command.SetLimits(LimitValues.ofSymbol(new SymbolLimits("MAIN", "NEW", 8, 8))));
        groups.exchangeMessages();

        groups.applyCommand(addSymbol);

        assertDenied(groups.submitOrder(2, buy(1, 9, 20).withNames("MAIN", "NEW")), Reason.POSITION_LIMIT, 8, 0, 9);
    }

    @Test
    void openingPositionInHomeGroupLimitsEveryGroup() {
        groups.setLimit(MAX_LONG_POSITION, 100);

        groups.getGroup(HOME).applyCommand(new Command.LoadPositions(List.of(new OpeningPosition("MAIN", "XYZ", 90))));
        groups.exchangeMessages();

        assertDenied(groups.submitOrder(2, buy(1, 11, 20)), Reason.POSITION_LIMIT, 100, 90, 11);
        assertAcked(groups.submitOrder(2, buy(2, 10, 20)));
    }

    @Test
    void notionalFreedByNewDayIsNotUsedInOldDay() {
        groups.setLimit(MAX_GROSS_NOTIONAL, 2000);
        fillOrder(2, buy(1, 100, 20));
        rollDay(groups.getGroup(2));

        groups.sendOrder(3, buy(2, 1, 20));
        groups.exchangeMessages();
        groups.advanceTime(MAX_WAIT_NS);
        assertDenied(groups.getOutcome(3, 2), Reason.ALLOCATION_UNAVAILABLE);

        Stream.of(HOME, 3, 4).map(groups::getGroup).forEach(SharedLimitTest::rollDay);
        groups.exchangeMessages();
        assertAcked(groups.submitOrder(3, buy(3, 100, 20)));
    }

    @Test
    void homeGroupCannotMoveAndGroupCannotLeave() {
        for (List<Integer> groupIds : List.of(List.of(2, 1, 3, 4), List.of(1, 2, 3))) {
            CommandResult result = groups.getGroup(2)
                    .sendCommand(new Command.ApplyTopology(GroupsFixture.createTopology(2, groupIds)));

            assertThat(result.status()).isEqualTo(CommandResult.Status.REFUSED);
            assertThat(result.detail()).contains("account 'MAIN' has allocations in groups [1, 2, 3, 4]");
        }
    }

    private static void rollDay(EngineFixture group) {
        group.applyCommand(new Command.CloseDay());
        IntStream.rangeClosed(1, 4).forEach(venueId -> group.getVenue(venueId).confirmRequests());
        group.applyCommand(new Command.OpenDay(EngineFixture.FIRST_DAY + 1));
        group.logOnStrategies();
    }

    private void openOrder(int groupId, TestOrder order) {
        assertAcked(groups.submitOrder(groupId, order));
        groups.getGroup(groupId).getVenue(1).confirmRequests();
    }

    private void fillOrder(int groupId, TestOrder order) {
        openOrder(groupId, order);
        groups.getGroup(groupId).getVenue(1).fillOrder(order, order.quantity(), order.price());
    }

    @Test
    void cutIsPendingUntilEveryPositionOfTheAccountIsReviewed() {
        List<String> symbols =
                IntStream.range(0, 3000).mapToObj(index -> "S" + index).toList();
        groups.applyCommand(new Command.ApplySymbols(symbols.stream()
                .map(symbol -> new SymbolDefinition(symbol, 20, 1, 1, 5000))
                .toList()));
        groups.applyCommand(new Command.LoadPositions(symbols.stream()
                .map(symbol -> new OpeningPosition("MAIN", symbol, 1))
                .toList()));
        groups.advanceTime(0);

        groups.setLimit(MAX_GROSS_NOTIONAL, 100);
        assertThat(groups.hasPendingCut()).isTrue();
        groups.advanceTime(0);

        assertThat(groups.hasPendingCut()).isFalse();
        assertDenied(groups.submitOrder(2, buy(1, 10, 20)), Reason.NOTIONAL_LIMIT);
    }
}
