package com.rakestone.engine;

import static com.rakestone.engine.EventAssertions.assertAcked;
import static com.rakestone.engine.EventAssertions.assertDenied;
import static com.rakestone.engine.EventAssertions.assertEvents;
import static com.rakestone.engine.TestOrder.buy;
import static com.rakestone.engine.TestOrder.sell;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.Topology;
import com.rakestone.engine.api.Topology.PoolMember;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.ScopeLimitType;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.SessionControlType;
import com.rakestone.protocol.sbe.TimeInForce;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Session 1 and the sessions from 5 on form the pool of venue 1. */
class SessionPoolTest {
    private static final int FIRST_ADDED_ID = 5;

    private final EngineFixture fixture = new EngineFixture();
    private final List<SequencedLink> links = new ArrayList<>();
    private long lastOrderId;

    static Topology createTopology(List<PoolMember> addedMembers) {
        Topology base = EngineFixture.createTopology(Capacities.DEFAULTS);
        Stream<Topology.Session> addedSessions =
                addedMembers.stream().map(member -> new Topology.Session(member.sessionId(), 1, "VENUE1"));
        return new Topology(
                base.rulesVersion(),
                base.capacities(),
                Stream.concat(base.sessions().stream(), addedSessions).toList(),
                base.routes(),
                base.strategies(),
                base.sharing(),
                Stream.concat(base.poolMembers().stream(), addedMembers.stream())
                        .toList());
    }

    @Test
    void membersShareOrdersInProportionToTheirThrottles() {
        startPool(250, 1000, 4000);

        assertThat(sendAnsweredOrders(210)).containsExactly(10, 40, 160);
    }

    @Test
    void cancelAndReplaceFollowTheirOrder() {
        startPool(250, 250);
        submitOrders(2);
        SequencedLink owner = links.stream()
                .filter(link -> link.takeMessages().contains("3 NEW_ORDER 1"))
                .toList()
                .get(0);

        fixture.replaceOrder(buy(3, 2, 20), 1);
        fixture.cancelOrder(4, 3);

        assertThat(owner.takeMessages()).containsExactly("4 REPLACE 3 of 1", "5 CANCEL 4 of 3");
    }

    @Test
    void noOrderIsDeniedUntilEveryThrottleIsUsedUp() {
        startPool(IntStream.generate(() -> 100).limit(64).toArray());

        submitOrders(64 * 42);

        assertThat(IntStream.range(0, 64 * 4).mapToObj(index -> submitOrder()))
                .contains(Reason.VENUE_THROTTLE)
                .containsOnly(Reason.NONE, Reason.VENUE_THROTTLE);
    }

    @Test
    void memberWithAQueueIsSkippedUntilItsVenueAnswers() {
        startPool(250, 250);
        submitOrders(12);
        List<Long> unansweredIds = takeOrderIds(links.get(0));
        answerOrders(links.get(1));

        assertThat(sendAnsweredOrders(50)).containsExactly(0, 50);

        unansweredIds.forEach(id -> links.get(0).receive(InboundType.ACCEPTED, id));
        assertThat(sendAnsweredOrders(50).get(0)).isBetween(24, 26);
    }

    @Test
    void silentBrokenAndDisconnectedMembersTakeNoOrder() {
        startPool(250, 250, 250, 250);
        assertEvents(links.get(0).applyControl(SessionControlType.SILENT_TIMER));
        assertEvents(links.get(1).receive(InboundType.UNEXPECTED, 0));
        assertEvents(links.get(2).applyControl(SessionControlType.DISCONNECT));

        assertThat(sendAnsweredOrders(30)).containsExactly(0, 0, 0, 30);

        links.get(0).fireTimer(0);
        links.get(2).logOn();
        assertThat(sendAnsweredOrders(30)).containsExactly(10, 0, 10, 10);
    }

    @Test
    void venueIsDownOnlyWhileEveryMemberIs() {
        startPool(0, 0);
        assertEvents(links.get(1).applyControl(SessionControlType.SILENT_TIMER));

        assertEvents(links.get(0).applyControl(SessionControlType.SILENT_TIMER), "SESSION_DOWN 0", "SESSION_DOWN 0");
        assertThat(submitOrder()).isEqualTo(Reason.SESSION_DOWN);

        assertEvents(links.get(1).fireTimer(0), "SESSION_UP 0", "SESSION_UP 0");
        assertThat(sendAnsweredOrders(1)).containsExactly(0, 1);
    }

    @Test
    void ordersOfATakeoverAreSpreadAndLeaveAMemberThatCannotLogOn() {
        startPool(250, 250, 250);
        fixture.failOver();
        submitOrders(9);

        assertThat(Stream.of(0, 1).map(index -> logOnAndCountOrders(links.get(index))))
                .containsExactly(3, 3);

        links.get(2).fireTimer(200);
        assertThat(answerOrders(links.get(0)) + answerOrders(links.get(1))).isEqualTo(3);
        assertThat(logOnAndCountOrders(links.get(2))).isZero();
    }

    @Test
    void drainingMemberTakesNoOrderAndStillCancels() {
        startPool(250, 250);
        submitOrders(2);
        long orderId = takeOrderIds(links.get(1)).get(0);
        answerOrders(links.get(0));

        fixture.applyCommand(
                new Command.ApplyTopology(createTopology(List.of(new PoolMember(FIRST_ADDED_ID, 1, false, true)))));

        assertThat(sendAnsweredOrders(10)).containsExactly(10, 0);
        fixture.cancelOrder(100, orderId);
        assertThat(links.get(1).takeMessages()).containsExactly("4 CANCEL 100 of " + orderId);
        assertEvents(links.get(0).applyControl(SessionControlType.SILENT_TIMER), "SESSION_DOWN 0", "SESSION_DOWN 0");
        assertThat(submitOrder()).isEqualTo(Reason.SESSION_DOWN);
    }

    @Test
    void joinMakesAnImmediateOrderInFlightCountForSelfTrades() {
        startPool(0);
        fixture.setLimit(LimitType.PREVENT_SELF_TRADES, 1);
        assertAcked(fixture.applyRequest(fixture.prepareOrder(buy(1, 10, 20)).timeInForce(TimeInForce.IOC)));

        fixture.applyCommand(
                new Command.ApplyTopology(createTopology(List.of(new PoolMember(FIRST_ADDED_ID, 1, false, false)))));

        assertDenied(fixture.submitOrder(sell(2, 10, 20)), Reason.SELF_TRADE);
    }

    @Test
    void breakerCountsIdenticalOrdersAcrossMembers() {
        startPool(250, 250);
        fixture.applyCommand(
                new Command.SetScopeLimits(HaltTarget.ofStrategy(1), Map.of(ScopeLimitType.MAX_IDENTICAL_ORDERS, 2L)));
        submitOrders(2);

        assertThat(submitOrder()).isEqualTo(Reason.HALTED);
    }

    @Test
    void topologyWithoutMembersKeepsThePools() {
        startPool(250, 250);
        Topology current = createTopology(List.of(new PoolMember(FIRST_ADDED_ID)));

        fixture.applyCommand(new Command.ApplyTopology(new Topology(
                current.rulesVersion(),
                current.capacities(),
                current.sessions(),
                current.routes(),
                current.strategies(),
                current.sharing(),
                List.of())));

        assertThat(sendAnsweredOrders(10)).containsExactly(5, 5);
    }

    @Test
    void invalidPoolsAreRefused() {
        startPool(0, 0);

        assertThat(describeRefusal(new PoolMember(FIRST_ADDED_ID))).contains("only while the trading day is closed");
        assertThat(describeRefusal(new PoolMember(FIRST_ADDED_ID, 2, false, false)))
                .contains("session 5 has poolId 2");
        assertThat(describeRefusal(new PoolMember(FIRST_ADDED_ID, 9, false, false)))
                .contains("session 5 has poolId 9");
        assertThat(describeRefusal(new PoolMember(FIRST_ADDED_ID, FIRST_ADDED_ID, true, false)))
                .contains("is standby or draining");
    }

    private String describeRefusal(PoolMember member) {
        return fixture.sendCommand(new Command.ApplyTopology(createTopology(List.of(member))))
                .detail();
    }

    /** The members join on the open day. */
    private void startPool(int... throttles) {
        fixture.applyCommand(new Command.ApplyTopology(createTopology(IntStream.range(0, throttles.length - 1)
                .mapToObj(index -> new PoolMember(FIRST_ADDED_ID + index, 1, false, false))
                .toList())));
        for (int throttle : throttles) {
            SequencedLink link = new SequencedLink(fixture, links.isEmpty() ? 1 : FIRST_ADDED_ID + links.size() - 1);
            link.maxRequestsPerSecond = throttle;
            link.logOn();
            links.add(link);
        }
    }

    private Reason submitOrder() {
        return fixture.submitOrder(buy(++lastOrderId, 1, 20)).reason;
    }

    private void submitOrders(int orderCount) {
        assertThat(IntStream.range(0, orderCount).mapToObj(index -> submitOrder()))
                .containsOnly(Reason.NONE);
    }

    /** Returns each member's count. */
    private List<Integer> sendAnsweredOrders(int orderCount) {
        int[] counts = new int[links.size()];
        for (int count = 0; count < orderCount; count++) {
            submitOrders(1);
            IntStream.range(0, counts.length).forEach(index -> counts[index] += answerOrders(links.get(index)));
        }
        return IntStream.of(counts).boxed().toList();
    }

    private static int logOnAndCountOrders(SequencedLink link) {
        link.connect();
        link.receive(InboundType.LOGON, 0);
        link.confirmSlots();
        return answerOrders(link);
    }

    private static int answerOrders(SequencedLink link) {
        List<Long> orderIds = takeOrderIds(link);
        orderIds.forEach(id -> link.receive(InboundType.ACCEPTED, id));
        return orderIds.size();
    }

    private static List<Long> takeOrderIds(SequencedLink link) {
        return link.takeMessages().stream()
                .filter(message -> message.contains("NEW_ORDER"))
                .map(message -> Long.parseLong(message.substring(message.lastIndexOf(' ') + 1)))
                .toList();
    }
}
