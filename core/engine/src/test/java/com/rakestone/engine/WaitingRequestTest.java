package com.rakestone.engine;

import static com.rakestone.engine.EventAssertions.assertAcked;
import static com.rakestone.engine.EventAssertions.assertEvents;
import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.sbe.DisconnectEntryEncoder;
import com.rakestone.protocol.sbe.Reason;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Group 2 holds 100 of a long position limit of 400, so an order for 300 waits until messages are exchanged. */
class WaitingRequestTest {
    private final GroupsFixture groups = new GroupsFixture();
    private final EngineFixture member = groups.getGroup(2);

    @BeforeEach
    void setLimit() {
        groups.setLimit(LimitType.MAX_LONG_POSITION, 400);
    }

    @Test
    void replaceAndCancelStayBehindWaitingOrder() {
        groups.sendOrder(2, buy(1, 300, 20));
        member.applyEntry(member.prepareReplace(buy(2, 400, 20), 1));
        member.applyEntry(member.prepareCancel(1, 3, 2));
        groups.sendOrder(2, buy(4, 1, 20).withNames("MAIN", "ABC"));
        groups.exchangeMessages();

        assertEvents(member.output.events, "ACKED 4", "ACKED 1", "ACKED 2", "ACKED 3");
    }

    @Test
    void cancelByEarlierIdStaysBehindWaitingReplace() {
        member.submitOrder(buy(1, 10, 20));
        member.replaceOrder(buy(2, 20, 20), 1);
        member.replaceOrder(buy(3, 30, 20), 2);

        member.applyEntry(member.prepareReplace(buy(4, 300, 20), 3));
        member.applyEntry(member.prepareCancel(1, 5, 2));
        groups.exchangeMessages();

        assertEvents(member.output.events, "ACKED 1", "ACKED 2", "ACKED 3", "ACKED 4", "ACKED 5");
    }

    @Test
    void cancelAllCoversWaitingOrderAndNoLaterOne() {
        groups.sendOrder(2, buy(1, 300, 20));
        member.applyEntry(member.prepareCancelAll(1, 2));
        groups.sendOrder(2, buy(3, 1, 20));
        groups.exchangeMessages();

        assertEvents(member.getVenue(1).confirmRequests(), "ACCEPTED 1", "CANCELED 1 CANCEL_ALL", "ACCEPTED 3");
    }

    @Test
    void waitEndsAtTimeout() {
        groups.sendOrder(2, buy(1, 300, 20));
        assertThat(member.engine.getNextTimerNs()).isEqualTo(GroupsFixture.MAX_WAIT_NS);

        member.advanceTime(GroupsFixture.MAX_WAIT_NS - 1);
        assertEvents(member.output.events);
        member.advanceTime(1);
        assertEvents(member.output.events, "DENIED 1 ALLOCATION_UNAVAILABLE");
    }

    /** Each entry finds another order overdue. A pass over the queue for each of them would stall the engine. */
    @Test
    void longQueueExpiresInFewPasses() {
        int orderCount = 1000;
        long intervalNs = 1000;
        for (int id = 1; id <= orderCount; id++) {
            groups.sendOrder(2, buy(id, 300, 20));
            member.advanceTime(intervalNs);
        }
        groups.isolatedGroupIds.addAll(Set.of(3, 4));
        groups.exchangeMessages();
        member.advanceTime(GroupsFixture.MAX_WAIT_NS - orderCount * intervalNs);

        Set<Integer> deniedCounts = new HashSet<>();
        for (int step = 0; step < 5 * orderCount; step++) {
            member.advanceTime(intervalNs);
            deniedCounts.add(member.output.events.size());
        }

        assertThat(deniedCounts).containsExactlyInAnyOrder(1, orderCount);
    }

    /** The grant and a recall arrive before the next pass over a long queue is due. */
    @Test
    void waitingOrderUsesGrantBeforeRecall() {
        for (int id = 1; id <= 100; id++) {
            groups.sendOrder(2, buy(id, 300, 20));
        }
        // Another strategy's disconnect causes a pass.
        member.applyEntry(
                new DisconnectEntryEncoder().wrap(member.body, 0).strategyId(2).logonNumber(member.getLogonNumber(2)));
        groups.exchangeMessages();
        groups.sendOrder(3, buy(1, 400, 20));
        groups.exchangeMessages();
        assertEvents(member.output.events);

        groups.advanceTime(GroupsFixture.MAX_WAIT_NS / 100);

        assertAcked(groups.getOutcome(2, 1));
    }

    @Test
    void orderResentAfterFailoverWaitsHalfAsLong() {
        groups.sendOrder(2, buy(1, 300, 20));
        member.failOver();
        groups.sendOrder(2, buy(1, 300, 20));

        member.advanceTime(GroupsFixture.MAX_WAIT_NS / 2 - 1);
        assertEvents(member.output.events);
        member.advanceTime(1);
        assertEvents(member.output.events, "DENIED 1 ALLOCATION_UNAVAILABLE");
    }

    @Test
    void orderDoesNotWaitForUnresponsiveHomeGroup() {
        groups.sendOrder(2, buy(1, 300, 20));
        member.advanceTime(GroupsFixture.MAX_WAIT_NS);

        assertEvents(groups.sendOrder(2, buy(2, 300, 20).withNames("MAIN", "ABC")), "DENIED 2 ALLOCATION_UNAVAILABLE");

        groups.exchangeMessages();
        assertAcked(groups.submitOrder(2, buy(3, 300, 20).withNames("MAIN", "ABC")));
    }

    @Test
    void haltDuringWaitDeniesOrder() {
        groups.sendOrder(2, buy(1, 300, 20));

        groups.applyCommand(new Command.Halt(HaltTarget.FIRM));

        assertEvents(member.output.events, "DENIED 1 HALTED");
    }

    @Test
    void orderResentAfterFailoverGetsOneAnswer() {
        groups.sendOrder(2, buy(1, 300, 20));

        member.failOver();
        assertAcked(groups.submitOrder(2, buy(1, 300, 20)));

        assertEvents(member.output.events, "ACKED 1");
    }

    @Test
    void disconnectDoesNotLoseWaitingCancel() {
        member.submitOrder(buy(1, 10, 20));
        member.applyEntry(member.prepareReplace(buy(2, 300, 20), 1));
        member.applyEntry(member.prepareCancel(1, 3, 1));

        member.applyEntry(
                new DisconnectEntryEncoder().wrap(member.body, 0).strategyId(1).logonNumber(member.getLogonNumber(1)));

        assertEvents(member.output.events, "ACKED 1", "DENIED 2 ALLOCATION_UNAVAILABLE", "ACKED 3");
    }

    @Test
    void fullQueueDeniesOldestOrders() {
        for (int id = 1; id <= 10_000; id++) {
            groups.sendOrder(2, buy(id, 300, 20));
        }

        assertThat(member.engine.getSummary().allocations().waitingRequestCount())
                .isEqualTo(10_000 - 4096);
        assertThat(member.output.events).hasSize(4096).allMatch(event -> event.reason == Reason.ALLOCATION_UNAVAILABLE);
    }
}
