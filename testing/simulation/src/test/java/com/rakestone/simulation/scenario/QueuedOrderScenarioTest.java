package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.checker.history.TraceRow;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.storage.memory.MemoryDisk;
import com.rakestone.venue.ledger.LedgerRowType;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class QueuedOrderScenarioTest extends ClusterScenario {
    private static final String THROTTLE = "max_requests_per_second=100";
    private static final Duration SEND_TIMEOUT = Duration.ofMillis(50);

    @Test
    void throttledOrdersEndAtTheirSendDeadline() {
        startCluster(THROTTLE);
        strategy.setSendTimeout(SEND_TIMEOUT);
        long deadlineNs = cluster.getTimeNs() + SEND_TIMEOUT.plusMillis(5).toNanos();
        TraceRow lastOrder = sendBurst();

        invariants.settleAndCheck();

        assertThat(venue.listRows(LedgerRowType.NEW)).isNotEmpty().allMatch(row -> row.getTimeNs() < deadlineNs);
        assertThat(listEvents(lastOrder))
                .last()
                .extracting(event -> event.reason)
                .isEqualTo(Reason.SEND_DEADLINE);
    }

    /** The primary sends a later order, and fails before the entries of the withheld ones are committed. */
    @Test
    void withheldOrdersEndAfterAFailoverWithoutABreak() {
        startCluster(THROTTLE);
        strategy.setSendTimeout(SEND_TIMEOUT);
        TraceRow withheldOrder = sendBurst();
        TraceRow laterOrder = sendOrder(otherStrategy, venue, CROSSING_PRICE);
        awaitEvent(laterOrder, EventType.ACKED);

        cluster.setPartitioned(primary, group.listPeers(primary), true);
        cluster.runUntil(() -> listLedgerIds(LedgerRowType.NEW).contains(laterOrder.clientOrderId));
        primary.losePower();
        invariants.settleAndCheck();

        assertThat(listEventTypes(withheldOrder)).containsExactly(EventType.ACKED, EventType.CANCELED);
    }

    @Test
    void killedOrdersLeaveTheThrottleQueueUnsent() {
        startCluster(THROTTLE);
        TraceRow lastOrder = sendBurst();

        executeCommand(new Command.Kill(HaltTarget.FIRM));
        invariants.settleAndCheck();

        assertThat(listEventTypes(lastOrder)).containsExactly(EventType.ACKED, EventType.CANCELED);
    }

    @Test
    void canceledOrderLeavesTheThrottleQueueUnsent() {
        startCluster(THROTTLE);
        TraceRow lastOrder = sendBurst();

        sendCancel(lastOrder);
        invariants.settleAndCheck();

        assertThat(listEventTypes(lastOrder)).containsExactly(EventType.ACKED, EventType.CANCELED);
    }

    /** Orders wait for the throttle, and one waits in its strategy, while no gateway runs. */
    @Test
    void noQueuedOrderTradesAfterADirectCancelUntilTheResume() {
        startCluster(THROTTLE);
        sendBurst();
        group.replicas().forEach(GatewayNode::kill);
        sendOrder(strategy, venue, CROSSING_PRICE);
        venue.cancelOrdersDirectly();
        List<Long> filledIds = listLedgerIds(LedgerRowType.FILLED);
        venue.kill();
        venue.start();
        group.replicas().forEach(GatewayNode::start);
        cluster.runUntilSettled();

        assertThat(awaitOutcome(sendOrder()).reason).isEqualTo(Reason.HALTED);
        assertThat(listLedgerIds(LedgerRowType.FILLED)).isEqualTo(filledIds);
        resumeAndTrade();
    }

    @Test
    void orderInTransitDuringADirectCancelIsRejected() {
        startCluster();
        cluster.setPartitioned(venue, group.replicas(), true);
        TraceRow order = sendOrder(strategy, venue, CROSSING_PRICE);
        awaitEvent(order, EventType.ACKED);
        venue.cancelOrdersDirectly();
        cluster.setPartitioned(venue, group.replicas(), false);
        cluster.runUntilSettled();

        assertThat(listEvents(order)).last().extracting(event -> event.reason).isEqualTo(Reason.VENUE_DIRECT_CANCEL);
        resumeAndTrade();
    }

    @Test
    void directCancelBlocksASessionThatHasNeverLoggedOn() {
        startCluster();
        cluster.setPartitioned(venue, group.replicas(), true);
        venue.restoreDisk(new MemoryDisk());
        venue.start();
        awaitEvent(sendOrder(strategy, venue, CROSSING_PRICE), EventType.ACKED);

        venue.cancelOrdersDirectly();
        cluster.setPartitioned(venue, group.replicas(), false);
        cluster.runUntilSettled();

        assertThat(listLedgerIds(LedgerRowType.FILLED)).isEmpty();
        resumeAndTrade();
    }

    private void resumeAndTrade() {
        executeCommand(new Command.Resume(HaltTarget.ofVenue(1)));
        awaitEvent(sendOrder(strategy, venue, CROSSING_PRICE), EventType.FILLED);
        invariants.settleAndCheck();
    }

    /** Returns the last order, once it is acked. */
    private TraceRow sendBurst() {
        for (int count = 1; count < 30; count++) {
            sendOrder(strategy, venue, CROSSING_PRICE);
        }
        TraceRow lastOrder = sendOrder(strategy, venue, CROSSING_PRICE);
        awaitEvent(lastOrder, EventType.ACKED);
        return lastOrder;
    }
}
