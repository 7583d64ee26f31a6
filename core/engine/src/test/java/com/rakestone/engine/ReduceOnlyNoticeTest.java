package com.rakestone.engine;

import static com.rakestone.engine.EventAssertions.assertAcked;
import static com.rakestone.engine.EventAssertions.assertDenied;
import static com.rakestone.engine.GroupsFixture.HOME;
import static com.rakestone.engine.TestOrder.buy;
import static com.rakestone.engine.TestOrder.sell;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Command;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.sbe.Reason;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Only the home group has journaled a change of the limits. */
class ReduceOnlyNoticeTest {
    private static final int MEMBER = 2;

    @Test
    void memberNamesTheMode() {
        GroupsFixture groups = new GroupsFixture();
        setHomeLimit(groups, LimitType.REDUCE_ONLY, 1);

        assertDenied(groups.submitOrder(MEMBER, buy(1, 10, 20)), Reason.REDUCE_ONLY, 0, 0, 10);
        assertThat(groups.getGroup(MEMBER).getActiveAlarms()).isEmpty();
    }

    @Test
    void reducingOrderPassesBesideALimitOnTheOpenNotional() {
        GroupsFixture groups = new GroupsFixture();
        groups.setLimit(LimitType.MAX_OPEN_NOTIONAL, 3000);
        groups.getGroup(HOME).applyCommand(new Command.LoadPositions(List.of(new OpeningPosition("MAIN", "XYZ", 50))));
        setHomeLimit(groups, LimitType.REDUCE_ONLY, 1);

        assertDenied(groups.submitOrder(MEMBER, sell(1, 51, 20)), Reason.REDUCE_ONLY);
        assertAcked(groups.submitOrder(MEMBER, sell(2, 50, 20)));
    }

    @Test
    void laterPositionLimitOfZeroKeepsItsReason() {
        GroupsFixture groups = new GroupsFixture();
        setHomeLimit(groups, LimitType.REDUCE_ONLY, 1);
        assertDenied(groups.submitOrder(MEMBER, buy(1, 10, 20)), Reason.REDUCE_ONLY);
        setHomeLimit(groups, LimitType.MAX_LONG_POSITION, 0);
        setHomeLimit(groups, LimitType.REDUCE_ONLY, 0);

        assertDenied(groups.submitOrder(MEMBER, buy(2, 10, 20)), Reason.POSITION_LIMIT);
    }

    private static void setHomeLimit(GroupsFixture groups, LimitType type, long limit) {
        groups.getGroup(HOME).setLimit(type, limit);
        groups.advanceTime(1);
        groups.exchangeMessages();
    }
}
