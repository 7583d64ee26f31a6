package com.rakestone.engine;

import static com.rakestone.engine.GroupsFixture.HOME;
import static com.rakestone.engine.TestOrder.buy;
import static com.rakestone.engine.TestOrder.sell;
import static com.rakestone.protocol.reference.LimitType.MAX_LONG_POSITION;
import static com.rakestone.protocol.reference.LimitType.MAX_ORDERS_PER_SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.sbe.EventType;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Known issues about limits and IDs. journal/inherent-limits.md explains why each is open. */
class OpenLimitIssuesTest {
    private static final int MEMBER = 2;

    private final GroupsFixture groups = new GroupsFixture();
    private final EngineFixture member = groups.getGroup(MEMBER);

    @Test
    @ExpectedToFail(value = "a partitioned group keeps its allocation", withExceptions = AssertionError.class)
    void partitionedGroupAdmitsNothingAboveACutLimit() {
        groups.setLimit(MAX_LONG_POSITION, 400);
        groups.isolatedGroupIds.add(MEMBER);
        groups.getGroup(HOME).setLimit(MAX_LONG_POSITION, 1);
        groups.advanceTime(60 * EngineFixture.SECOND_NS);

        assertThat(groups.submitOrder(MEMBER, buy(1, 2, 20)).type).isEqualTo(EventType.DENIED);
    }

    @Test
    @ExpectedToFail(value = "other groups learn of a bust later", withExceptions = AssertionError.class)
    void bustCountsInEveryGroupAtOnce() {
        groups.setLimit(MAX_LONG_POSITION, 100);
        TestOrder sale = sell(1, 60, 20);
        for (TestOrder order : new TestOrder[] {sale, buy(2, 60, 20)}) {
            groups.submitOrder(MEMBER, order);
            member.getVenue(1).confirmRequests();
            member.getVenue(1).fillOrder(order, 60, 20);
        }
        groups.submitOrder(HOME, buy(3, 100, 20));
        groups.getGroup(HOME).cancelOrder(4, 3);
        groups.getGroup(HOME).getVenue(1).confirmRequests();
        member.getVenue(1).bustFill(sale, 60, 20);

        assertThat(groups.submitOrder(HOME, buy(5, 100, 20)).type).isEqualTo(EventType.DENIED);
    }

    @Test
    @ExpectedToFail(value = "an ID's scope is one group", withExceptions = AssertionError.class)
    void idThatAnotherGroupHasAckedIsNotAckedAgain() {
        groups.submitOrder(HOME, buy(1, 1, 20));

        assertThat(groups.submitOrder(MEMBER, buy(1, 1, 20)).type).isNotEqualTo(EventType.ACKED);
    }

    @Test
    @ExpectedToFail(value = "the rate limit applies at admission", withExceptions = AssertionError.class)
    void backlogForAVenueStaysWithinTheRateLimit() {
        EngineFixture fixture = new EngineFixture();
        fixture.setLimit(MAX_ORDERS_PER_SECOND, 1);
        fixture.submitOrder(buy(1, 1, 20));
        fixture.advanceTime(3 * EngineFixture.SECOND_NS / 2);
        fixture.submitOrder(buy(2, 1, 20));

        FakeVenue venue = fixture.getVenue(1);
        assertThat(venue.listRequests())
                .filteredOn(request -> !venue.queue.isWithheld(request.number(), fixture.wallClockNs))
                .hasSizeLessThan(2);
    }
}
