package com.rakestone.engine;

import static com.rakestone.engine.EventAssertions.assertAcked;
import static com.rakestone.engine.EventAssertions.assertDenied;
import static com.rakestone.engine.TestOrder.buy;
import static com.rakestone.engine.TestOrder.sell;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.sbe.Reason;
import org.junit.jupiter.api.Test;

class ReduceOnlyTest {
    @Test
    void workingOrdersTogetherCannotExceedThePosition() {
        EngineFixture fixture = new EngineFixture();
        fixture.getVenue(1).fillOrder(fixture.openOrder(buy(1, 100, 20)), 100, 20);
        fixture.setLimit(LimitType.REDUCE_ONLY, 1);

        assertDenied(fixture.submitOrder(buy(2, 1, 20)), Reason.REDUCE_ONLY, 0, 100, 1);
        fixture.openOrder(sell(3, 60, 20));
        assertThat(fixture.submitOrder(sell(4, 41, 20)).describeCause())
                .isEqualTo("the account is reduce-only, and quantity 41 exceeds the 40 left to reduce");
        assertDenied(fixture.replaceOrder(sell(5, 101, 20), 3), Reason.REDUCE_ONLY);
        assertAcked(fixture.replaceOrder(sell(6, 100, 19), 3));
        assertThat(fixture.getActiveAlarms()).isEmpty();

        fixture.setLimit(LimitType.REDUCE_ONLY, 0);
        assertAcked(fixture.submitOrder(buy(7, 1, 20)));
    }

    /** Group 2 has bought 100 and group 3 has sold 30, so the firm holds 70. */
    @Test
    void anyGroupCanReduceTheFirmWidePositionAndNoMore() {
        GroupsFixture groups = new GroupsFixture();
        fillOrder(groups, 2, buy(1, 100, 20));
        fillOrder(groups, 3, sell(2, 30, 20));
        groups.setLimit(LimitType.REDUCE_ONLY, 1);
        assertThat(groups.hasPendingCut()).isFalse();

        assertDenied(groups.submitOrder(3, buy(3, 30, 20)), Reason.REDUCE_ONLY);
        assertDenied(groups.submitOrder(2, sell(4, 100, 20)), Reason.REDUCE_ONLY, 0, -70, 100);
        assertAcked(groups.submitOrder(4, sell(5, 70, 20)));
        assertDenied(groups.submitOrder(1, sell(6, 1, 20)), Reason.REDUCE_ONLY);
        assertThat(groups.getGroup(GroupsFixture.HOME).getActiveAlarms()).isEmpty();

        groups.setLimit(LimitType.REDUCE_ONLY, 0);
        assertAcked(groups.submitOrder(3, buy(7, 30, 20)));
    }

    private static void fillOrder(GroupsFixture groups, int groupId, TestOrder order) {
        assertAcked(groups.submitOrder(groupId, order));
        FakeVenue venue = groups.getGroup(groupId).getVenue(1);
        venue.confirmRequests();
        venue.fillOrder(order, order.quantity(), order.price());
        groups.exchangeMessages();
    }
}
