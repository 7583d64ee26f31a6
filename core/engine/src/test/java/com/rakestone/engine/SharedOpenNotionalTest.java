package com.rakestone.engine;

import static com.rakestone.engine.EventAssertions.assertAcked;
import static com.rakestone.engine.EventAssertions.assertDenied;
import static com.rakestone.engine.GroupsFixture.HOME;
import static com.rakestone.engine.TestOrder.buy;
import static com.rakestone.engine.TestOrder.sell;
import static com.rakestone.protocol.reference.LimitType.MAX_OPEN_NOTIONAL;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.ScopeLimitType;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.sbe.Reason;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The open notional of an account that spans groups. The top of each band is 30. */
class SharedOpenNotionalTest {
    private final GroupsFixture groups = new GroupsFixture();

    @ParameterizedTest
    @CsvSource({"1,2", "2,1", "2,3", "3,3"})
    void saleInOneGroupFreesWhatAPurchaseInAnotherUsed(int buyerId, int sellerId) {
        groups.setLimit(MAX_OPEN_NOTIONAL, 3000);
        fillOrder(buyerId, buy(1, 100, 20));
        assertDenied(groups.submitOrder(4, inOtherSymbol(buy(2, 1, 20))), Reason.OPEN_NOTIONAL_LIMIT, 3000, 3000, 30);

        fillOrder(sellerId, sell(3, 100, 20));

        assertAcked(groups.submitOrder(4, inOtherSymbol(buy(4, 100, 20))));
        assertDenied(groups.submitOrder(HOME, buy(5, 2, 20)), Reason.OPEN_NOTIONAL_LIMIT, 3000, 3000, 60);
    }

    @Test
    void limitBelowThePositionsPassesOnlyReducingOrders() {
        fillOrder(2, buy(1, 100, 20));
        groups.setLimit(MAX_OPEN_NOTIONAL, 1500);
        groups.advanceTime(GroupsFixture.MAX_WAIT_NS);
        assertThat(groups.getGroup(HOME).getActiveAlarms()).containsExactly(Alarm.Kind.OVER_LIMIT);

        assertDenied(groups.submitOrder(2, buy(2, 1, 20)), Reason.OPEN_NOTIONAL_LIMIT, 1500, 3000, 30);
        assertDenied(groups.submitOrder(3, sell(3, 101, 20)), Reason.OPEN_NOTIONAL_LIMIT, 1500, 3000, 0);
        fillOrder(3, sell(4, 100, 20));

        assertAcked(groups.submitOrder(4, buy(5, 50, 20)));
        groups.advanceTime(EngineFixture.SECOND_NS);
        assertThat(groups.getGroup(HOME).getActiveAlarms()).isEmpty();
    }

    @Test
    void higherBandWithdrawsTheAllocationOfACanceledOrder() {
        groups.setLimit(MAX_OPEN_NOTIONAL, 3000);
        assertAcked(groups.submitOrder(2, buy(1, 100, 20)));
        groups.getGroup(2).getVenue(1).confirmRequests();
        groups.getGroup(2).getVenue(1).cancelUnsolicited(buy(1, 100, 20), Reason.VENUE_UNSOLICITED);

        groups.applyCommand(new Command.ApplySymbols(List.of(new SymbolDefinition("XYZ", 40, 1, 1, 5000))));

        assertDenied(groups.submitOrder(2, buy(2, 51, 20)), Reason.OPEN_NOTIONAL_LIMIT, 3000, 0, 3060);
        assertAcked(groups.submitOrder(2, buy(3, 50, 20)));
    }

    @Test
    void newLimitAdmitsNothingUntilEveryGroupHasReturnedItsShare() {
        fillOrder(4, buy(1, 100, 20));
        groups.isolatedGroupIds.add(4);
        groups.setLimit(MAX_OPEN_NOTIONAL, 3000);

        groups.sendOrder(HOME, inOtherSymbol(buy(2, 1, 20)));
        groups.advanceTime(GroupsFixture.MAX_WAIT_NS);

        assertThat(groups.hasPendingCut()).isTrue();
        assertDenied(groups.getOutcome(HOME, 2), Reason.ALLOCATION_UNAVAILABLE);
    }

    @Test
    void orderThatDoesNotFitLeavesTheHeadroomToAConcurrentOne() {
        groups.setLimit(MAX_OPEN_NOTIONAL, 3000);
        groups.sendOrder(2, buy(1, 101, 20));
        groups.sendOrder(2, buy(2, 60, 20));
        groups.sendOrder(2, buy(3, 60, 20));
        groups.sendOrder(3, inOtherSymbol(buy(4, 40, 20)));
        groups.exchangeMessages();

        assertThat(List.of(
                        groups.getOutcome(2, 1),
                        groups.getOutcome(2, 2),
                        groups.getOutcome(2, 3),
                        groups.getOutcome(3, 4)))
                .map(event -> event.reason)
                .containsExactly(Reason.OPEN_NOTIONAL_LIMIT, Reason.NONE, Reason.OPEN_NOTIONAL_LIMIT, Reason.NONE);
    }

    @Test
    void onlyTheFirstOrderOfASymbolWaitsFarBelowTheLimit() {
        groups.setLimit(MAX_OPEN_NOTIONAL, 3_000_000);
        assertAcked(groups.submitOrder(2, buy(1, 10, 20)));
        for (int id = 2; id <= 500; id++) {
            assertAcked(groups.getGroup(2).submitOrder(buy(id, 10, 20)));
            groups.exchangeMessages();
        }
    }

    @Test
    void positionThatOnlyAMemberHoldsCountsOnTheNextDay() {
        groups.setLimit(MAX_OPEN_NOTIONAL, 3000);
        fillOrder(2, buy(1, 100, 20));

        groups.applyCommand(new Command.CloseDay());
        groups.getGroups()
                .forEach(group -> IntStream.rangeClosed(1, 4)
                        .forEach(id -> group.getVenue(id).confirmRequests()));
        groups.applyCommand(new Command.OpenDay(groups.getGroup(HOME).engine.getTradingDay() + 1));
        groups.getGroup(HOME).failOver();

        assertDenied(
                groups.submitOrder(HOME, inOtherSymbol(buy(1, 1, 20))), Reason.OPEN_NOTIONAL_LIMIT, 3000, 3000, 30);
        assertAcked(groups.submitOrder(HOME, sell(2, 100, 20)));
    }

    @Test
    void homeGroupEnforcesTheLimitOfTheFirmForEveryGroup() {
        ScopeLimitType type = ScopeLimitType.MAX_OPEN_NOTIONAL;
        groups.applyCommand(
                new Command.SetScopeLimits(HaltTarget.FIRM, Map.of(type, 3000L), Map.of(type, Map.of(HOME, 3000L))));
        groups.setLimit(LimitType.MAX_LONG_POSITION, 70);
        assertAcked(groups.submitOrder(HOME, buy(1, 40, 20).withStrategy(2).withNames("OTHER", "XYZ")));
        fillOrder(2, buy(2, 60, 20));

        assertDenied(groups.submitOrder(3, buy(3, 1, 20)), Reason.FIRM_LIMIT, 3000, 3000, 30);
        fillOrder(3, sell(4, 60, 20));
        assertAcked(groups.submitOrder(4, inOtherSymbol(buy(5, 60, 20))));
    }

    private static TestOrder inOtherSymbol(TestOrder order) {
        return order.withNames("MAIN", "ABC");
    }

    private void fillOrder(int groupId, TestOrder order) {
        assertAcked(groups.submitOrder(groupId, order));
        FakeVenue venue = groups.getGroup(groupId).getVenue(1);
        venue.confirmRequests();
        venue.fillOrder(order, order.quantity(), order.price());
        groups.exchangeMessages();
    }
}
