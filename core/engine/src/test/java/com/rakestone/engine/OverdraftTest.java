package com.rakestone.engine;

import static com.rakestone.engine.EventAssertions.assertAcked;
import static com.rakestone.engine.EventAssertions.assertDenied;
import static com.rakestone.engine.GroupsFixture.HOME;
import static com.rakestone.engine.TestOrder.buy;
import static com.rakestone.engine.TestOrder.sell;
import static com.rakestone.protocol.reference.LimitType.MAX_OPEN_NOTIONAL;

import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.reference.ScopeLimitType;
import com.rakestone.protocol.sbe.Reason;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The open notional after a member group's usage of XYZ has exceeded its allocation. The top of each band is 30. */
class OverdraftTest {
    private static final int MEMBER = 2;
    private static final TestOrder PURCHASE = buy(1, 60, 20);
    private static final TestOrder SALE = sell(2, 60, 20);

    private final GroupsFixture groups = new GroupsFixture(List.of("MAIN", "OTHER"));
    private final EngineFixture member = groups.getGroup(MEMBER);
    private final FakeVenue venue = member.getVenue(1);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void bustCountsForTheNextOrderInAnotherSymbol(boolean isSaleBusted) {
        groups.setLimit(MAX_OPEN_NOTIONAL, 3000);
        moveHeadroomToAbc("MAIN");

        venue.bustFill(isSaleBusted ? SALE : PURCHASE, 60, 20);

        assertOnlyFortyFit("MAIN", Reason.OPEN_NOTIONAL_LIMIT);
    }

    @Test
    void bustCountsBeforeTheHomeGroupHasFrozenTheOtherSymbols() {
        groups.setLimit(MAX_OPEN_NOTIONAL, 3000);
        moveHeadroomToAbc("MAIN");

        venue.bustFill(SALE, 60, 20);
        deliverOverdraftWithoutHomeTick();

        assertOnlyFortyFit("MAIN", Reason.OPEN_NOTIONAL_LIMIT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void bustCountsForAnotherAccountUnderTheLimitOfTheFirm(boolean isOverdraftDelivered) {
        ScopeLimitType type = ScopeLimitType.MAX_OPEN_NOTIONAL;
        groups.applyCommand(
                new Command.SetScopeLimits(HaltTarget.FIRM, Map.of(type, 3000L), Map.of(type, Map.of(HOME, 3000L))));
        moveHeadroomToAbc("OTHER");

        venue.bustFill(SALE, 60, 20);
        if (isOverdraftDelivered) {
            deliverOverdraftWithoutHomeTick();
        }

        assertOnlyFortyFit("OTHER", Reason.FIRM_LIMIT);
    }

    @Test
    void secondBustCountsAfterTheAnswerToTheFirst() {
        groups.setLimit(MAX_OPEN_NOTIONAL, 3000);
        moveHeadroomToAbc("MAIN");
        groups.setLimit(MAX_OPEN_NOTIONAL, 3030);

        venue.bustFill(SALE, 1, 20);
        venue.bustFill(SALE, 59, 20);
        deliverOverdraftWithoutHomeTick();
        groups.sendOrder(MEMBER, buyAbc("MAIN", 4, 42));
        settleGroups();

        assertDenied(groups.getOutcome(MEMBER, 4), Reason.OPEN_NOTIONAL_LIMIT);
    }

    @Test
    void loadedPositionCountsForTheNextOrderInAnotherSymbol() {
        groups.setLimit(MAX_OPEN_NOTIONAL, 3000);
        moveHeadroomToAbc("MAIN");

        member.applyCommand(new Command.LoadPositions(List.of(new OpeningPosition("MAIN", "XYZ", 60))));

        assertOnlyFortyFit("MAIN", Reason.OPEN_NOTIONAL_LIMIT);
    }

    @Test
    void isolatedMemberDeniesOnlyTheOrdersOfTheOverdrawnAccount() {
        groups.setLimit(MAX_OPEN_NOTIONAL, 3000);
        moveHeadroomToAbc("MAIN");
        groups.isolatedGroupIds.add(MEMBER);

        venue.bustFill(SALE, 60, 20);
        groups.sendOrder(MEMBER, buyAbc("MAIN", 10, 41));
        groups.advanceTime(GroupsFixture.MAX_WAIT_NS);

        assertDenied(groups.getOutcome(MEMBER, 10), Reason.ALLOCATION_UNAVAILABLE);
        assertDenied(member.submitOrder(buyAbc("MAIN", 11, 41)), Reason.ALLOCATION_UNAVAILABLE);
        assertAcked(member.submitOrder(buyAbc("OTHER", 12, 41)));

        groups.isolatedGroupIds.clear();
        settleGroups();
        assertAcked(groups.submitOrder(MEMBER, buyAbc("MAIN", 13, 40)));
    }

    @Test
    void overdraftDelaysNoOtherSymbolWithoutALimit() {
        groups.setLimit(MAX_OPEN_NOTIONAL, 3000);
        moveHeadroomToAbc("MAIN");

        venue.bustFill(SALE, 60, 20);
        member.setLimit(MAX_OPEN_NOTIONAL, LimitType.NONE);

        assertAcked(member.submitOrder(buyAbc("MAIN", 4, 41)));
    }

    @Test
    @ExpectedToFail(
            value = "a member group cannot determine whether an order reduces the firm-wide position",
            withExceptions = AssertionError.class)
    void isolatedMemberAcksAReducingOrder() {
        groups.setLimit(MAX_OPEN_NOTIONAL, 3000);
        moveHeadroomToAbc("MAIN");
        groups.isolatedGroupIds.add(MEMBER);
        venue.bustFill(SALE, 60, 20);

        groups.sendOrder(MEMBER, sell(10, 10, 20));
        groups.advanceTime(GroupsFixture.MAX_WAIT_NS);

        assertAcked(groups.getOutcome(MEMBER, 10));
    }

    /** Leaves the member with no position, no allocation of XYZ, and an unused allocation of 100 ABC. */
    private void moveHeadroomToAbc(String account) {
        for (TestOrder order : List.of(PURCHASE, SALE)) {
            assertAcked(groups.submitOrder(MEMBER, order));
            venue.confirmRequests();
            venue.fillOrder(order, order.quantity(), order.price());
        }
        assertAcked(groups.submitOrder(MEMBER, buyAbc(account, 3, 100)));
        venue.confirmRequests();
        venue.cancelUnsolicited(buyAbc(account, 3, 100), Reason.VENUE_UNSOLICITED);
    }

    private void deliverOverdraftWithoutHomeTick() {
        groups.deliverMessages(MEMBER, HOME, 1);
        groups.deliverMessages(HOME, MEMBER, Integer.MAX_VALUE);
    }

    private void assertOnlyFortyFit(String account, Reason expectedReason) {
        groups.sendOrder(MEMBER, buyAbc(account, 4, 41));
        groups.sendOrder(MEMBER, buyAbc(account, 5, 40));
        settleGroups();

        assertDenied(groups.getOutcome(MEMBER, 4), expectedReason);
        assertAcked(groups.getOutcome(MEMBER, 5));
    }

    private void settleGroups() {
        groups.exchangeMessages();
        groups.advanceTime(1);
    }

    private static TestOrder buyAbc(String account, long id, long quantity) {
        return buy(id, quantity, 20)
                .withStrategy(account.equals("MAIN") ? 1 : 2)
                .withNames(account, "ABC");
    }
}
