package com.rakestone.engine;

import static com.rakestone.engine.EventAssertions.assertAcked;
import static com.rakestone.engine.EventAssertions.assertDenied;
import static com.rakestone.engine.EventAssertions.assertEvents;
import static com.rakestone.engine.TestOrder.buy;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.engine.api.Topology;
import com.rakestone.protocol.sbe.ColdStartEntryEncoder;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.SessionControlType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** At 100 requests/s, six requests get their numbers at once, and the others wait. Strategy 2 has the IDs from 10,001. */
class SessionBacklogTest {
    private static final int WINDOW = 6;
    private static final long OTHER_ID = 10_001;

    private final EngineFixture fixture = new EngineFixture();
    private final SequencedLink link = new SequencedLink(fixture);

    @BeforeEach
    void logOn() {
        link.maxRequestsPerSecond = 100;
        link.logOn();
    }

    @Test
    void strategiesTakeTurns() {
        submitOrders(1, WINDOW + 4);
        submitOtherOrder(OTHER_ID);
        submitOtherOrder(OTHER_ID + 1);

        assertThat(takeAllRequests().subList(WINDOW, WINDOW + 6))
                .containsExactly(
                        "NEW_ORDER 7",
                        "NEW_ORDER 10001",
                        "NEW_ORDER 8",
                        "NEW_ORDER 10002",
                        "NEW_ORDER 9",
                        "NEW_ORDER 10");
    }

    @Test
    void overdueOrdersKeepTheirStrategysTurn() {
        link.applyControl(SessionControlType.DISCONNECT);
        submitOrders(1, WINDOW + 3);
        fixture.advanceTime(MILLISECONDS.toNanos(501));
        submitOtherOrder(OTHER_ID);
        submitOrders(20, 20);
        link.connect();
        link.receive(InboundType.LOGON, 0);
        link.takeMessages();
        link.confirmSlots();

        assertThat(takeAllRequests())
                .endsWith("NEW_ORDER 7", "NEW_ORDER 8", "NEW_ORDER 9", "NEW_ORDER 10001", "NEW_ORDER 20");
    }

    @Test
    void cancelOvertakesOrdersAndTakesItsOrdersReplacesAlong() {
        submitOrders(1, WINDOW + 1);
        fixture.replaceOrder(buy(20, 2, 20), 1);
        submitOrders(21, 21);
        fixture.replaceOrder(buy(22, 3, 20), 20);

        fixture.cancelOrder(30, 2);
        fixture.cancelOrder(31, 22);

        assertThat(takeAllRequests().subList(WINDOW, WINDOW + 6))
                .containsExactly(
                        "CANCEL 30 of 2",
                        "REPLACE 20 of 1",
                        "REPLACE 22 of 20",
                        "CANCEL 31 of 22",
                        "NEW_ORDER 7",
                        "NEW_ORDER 21");
    }

    @Test
    void waitingOrderEndsUnsentAtItsCancel() {
        submitOrders(1, WINDOW + 2);
        fixture.replaceOrder(buy(20, 2, 20), WINDOW + 2);

        assertEvents(fixture.applyEntry(fixture.prepareCancel(1, 21, 20)), "ACKED 21", "CANCELED 8 CANCEL_REQUESTED");

        assertThat(takeAllRequests()).hasSize(WINDOW + 1);
    }

    @Test
    void timerEndsWaitingRequestsAtTheirDeadlineOrAHalt() {
        submitOrders(1, WINDOW);
        link.applyControl(SessionControlType.DISCONNECT);
        submitOrders(7, 7);
        fixture.submitOrder(buy(8, 1, 20), fixture.wallClockNs + MILLISECONDS.toNanos(100));
        fixture.replaceOrder(buy(9, 2, 20), 1);
        submitOtherOrder(OTHER_ID);

        assertEvents(link.fireTimer(200), "CANCELED 8 SEND_DEADLINE");

        fixture.applyCommand(new Command.Halt(HaltTarget.ofStrategy(1)));
        assertEvents(link.fireTimer(200), "CANCELED 7 HALTED", "REPLACE_REJECTED 9 HALTED");
    }

    @Test
    void killDelaysAnotherStrategyByOneTurn() {
        openOrders(500);
        fixture.applyCommand(new Command.Kill(HaltTarget.ofStrategy(1)));

        submitOtherOrder(OTHER_ID);

        assertThat(takeAllRequests()).hasSize(501).element(WINDOW + 1).isEqualTo("NEW_ORDER 10001");
    }

    @Test
    void killOnASessionWithoutAThrottleDelaysAnotherStrategyByOneWindow() {
        link.maxRequestsPerSecond = 0;
        link.fireTimer(0);
        openOrders(6000);
        fixture.applyCommand(new Command.Kill(HaltTarget.ofStrategy(1)));

        submitOtherOrder(OTHER_ID);

        assertThat(takeAllRequests()).hasSize(6001).element(4097).isEqualTo("NEW_ORDER 10001");
    }

    @Test
    void orderDoesNotOvertakeItsStrategysCancelAll() {
        openOrders(20);
        fixture.cancelAll(1, 30);

        submitOrders(31, 31);

        assertThat(takeAllRequests()).hasSize(21).last().isEqualTo("NEW_ORDER 31");
    }

    @Test
    void strategyThatFillsItsShareIsDeniedAndAnotherIsNot() {
        submitOrders(1, 45);

        assertDenied(fixture.submitOrder(buy(46, 1, 20)), Reason.VENUE_THROTTLE);
        LongStream.range(0, 15).forEach(index -> submitOtherOrder(OTHER_ID + index));
    }

    @Test
    void ticksKeepADistantVenueAtItsThrottle() {
        submitOrders(1, 40);

        for (int tick = 0; tick < 40; tick++) {
            assertThat(fixture.engine.getNextTimerNs()).isLessThan(fixture.journalTimeNs + MILLISECONDS.toNanos(20));
            fixture.advanceTime(MILLISECONDS.toNanos(5));
        }

        assertThat(link.takeMessages()).hasSizeBetween(WINDOW + 18, WINDOW + 20);
    }

    @Test
    void dayClosesOnlyAfterItsBacklog() {
        submitOrders(1, WINDOW + 4);

        fixture.applyCommand(new Command.CloseDay());

        assertThat(fixture.output.events)
                .filteredOn(event -> event.type == EventType.CANCELED && event.reason == Reason.UNSENT)
                .hasSize(4);
    }

    @Test
    void backlogFromBeforeAColdStartIsNotProvenUnsent() {
        submitOrders(1, WINDOW + 4);
        fixture.startEpoch();
        fixture.applyEntry(new ColdStartEntryEncoder().wrap(fixture.body, 0));

        assertEvents(link.fireTimer(5000));
    }

    @Test
    void backlogOfABlockedMemberMovesWithinItsPool() {
        fixture.applyCommand(new Command.ApplyTopology(
                SessionPoolTest.createTopology(List.of(new Topology.PoolMember(5, 1, false, false)))));
        submitOrders(1, WINDOW + 2);
        fixture.replaceOrder(buy(20, 2, 20), WINDOW + 1);
        SequencedLink other = new SequencedLink(fixture, 5);
        other.logOn();
        link.applyControl(SessionControlType.DISCONNECT);

        link.fireTimer(200);

        assertThat(other.takeMessages()).containsExactly("3 NEW_ORDER 7", "4 REPLACE 20 of 7", "5 NEW_ORDER 8");
    }

    @Test
    void overdueOrderPassesOnlyItsStrategysLaterCancels() {
        openOrders(30);
        int earlierCount = WINDOW + 4;
        LongStream.rangeClosed(1, earlierCount).forEach(id -> fixture.cancelOrder(100 + id, id));
        submitOrders(200, 200);
        LongStream.rangeClosed(earlierCount + 1, 30).forEach(id -> fixture.cancelOrder(200 + id, id));
        fixture.advanceTime(MILLISECONDS.toNanos(501));

        assertThat(takeAllRequests().indexOf("NEW_ORDER 200")).isEqualTo(earlierCount);
    }

    private void submitOrders(long firstId, long lastId) {
        LongStream.rangeClosed(firstId, lastId).forEach(id -> assertAcked(fixture.submitOrder(buy(id, 1, 20))));
    }

    private void submitOtherOrder(long id) {
        assertAcked(fixture.submitOrder(buy(id, 1, 20).withStrategy(2)));
    }

    private void openOrders(int orderCount) {
        for (long id = 1; id <= orderCount; id++) {
            submitOrders(id, id);
            link.receive(InboundType.ACCEPTED, id);
        }
        link.takeMessages();
    }

    /** Confirms the slots until no request is left, and returns the requests without their sequence numbers. */
    private List<String> takeAllRequests() {
        List<String> requests = new ArrayList<>();
        int previousCount;
        do {
            previousCount = requests.size();
            link.applyControl(SessionControlType.PROBE);
            link.takeMessages().stream()
                    .map(message -> message.substring(message.indexOf(' ') + 1))
                    .filter(message -> !message.equals("TEST_REQUEST"))
                    .forEach(requests::add);
            link.confirmSlots();
        } while (requests.size() > previousCount);
        return requests;
    }
}
