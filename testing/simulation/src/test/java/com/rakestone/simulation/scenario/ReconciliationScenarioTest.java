package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.checker.history.TraceRow;
import com.rakestone.engine.api.VenueQueue;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.VenueLogonAcceptedDecoder;
import com.rakestone.protocol.sbe.VenueLogonDecoder;
import com.rakestone.protocol.sbe.VenueNewOrderDecoder;
import com.rakestone.protocol.sbe.VenueOrderReportDecoder;
import com.rakestone.protocol.sbe.VenueStatusQueryDecoder;
import com.rakestone.protocol.sbe.VenueStatusReplyDecoder;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.venue.ledger.LedgerRowType;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

class ReconciliationScenarioTest extends ClusterScenario {
    /** The frames of fence, replay, query and send. The record step follows the status reply. */
    static final int[] STEP_FRAME_TYPES = {
        VenueLogonDecoder.TEMPLATE_ID,
        VenueLogonAcceptedDecoder.TEMPLATE_ID,
        VenueOrderReportDecoder.TEMPLATE_ID,
        VenueStatusQueryDecoder.TEMPLATE_ID,
        VenueStatusReplyDecoder.TEMPLATE_ID,
        VenueNewOrderDecoder.TEMPLATE_ID
    };

    /** The venue link stalls while 60,000 orders commit, half of them after the venue stopped reading. Then P pauses. */
    @Test
    void sixtyThousandRequestsInDoubtArriveOnceWithinOneSecond() {
        options.bufferScale = 256;
        startCluster();
        cluster.getLink(venue, primary).setBlocked(true);
        commitOrders(30_000);
        cluster.getLink(primary, venue).setBlocked(true);
        commitOrders(30_000);
        assertThat(primary.getEngine().getVenueQueue(1).getUnansweredCount()).isEqualTo(60_000);
        assertThat(venue.listRows(LedgerRowType.NEW)).hasSizeBetween(1, 30_000);

        primary.setPaused(true);
        VenueQueue queue = standbyA.getEngine().getVenueQueue(1);
        Duration takeoverDuration = cluster.runUntil(() -> queue.getUnansweredCount() == 0);

        assertThat(takeoverDuration).isLessThan(Duration.ofSeconds(1));
        primary.setPaused(false);
        cluster.getNetwork().unblockAllLinks();
        invariants.settleAndCheck();
        assertThat(venue.listRows(LedgerRowType.NEW)).hasSize(60_000);
    }

    /** An order fills during the takeover, at a venue that delays reports but not status answers. */
    @Test
    void orderFilledDuringTakeoverIsNotResent() {
        startCluster("report_latency_us=200000");
        TraceRow order = sendOrder(strategy, venue, CROSSING_PRICE);
        awaitVenueFrame(VenueNewOrderDecoder.TEMPLATE_ID);

        primary.kill();
        awaitVenueFrame(VenueLogonAcceptedDecoder.TEMPLATE_ID);
        assertThat(listLedgerIds(LedgerRowType.FILLED)).containsExactly(order.clientOrderId);
        assertThat(listEventTypes(order)).doesNotContain(EventType.FILLED);

        invariants.settleAndCheck();
        assertArrivedOrders(order);
        assertThat(listEventTypes(order)).containsExactly(EventType.ACKED, EventType.ACCEPTED, EventType.FILLED);
    }

    /** The new primary's venue connection is reset at each step of reconciliation. */
    @ParameterizedTest
    @FieldSource("STEP_FRAME_TYPES")
    void reconciliationRestartsAfterConnectionReset(int frameType) {
        interruptReconciliation(frameType, newPrimary -> cluster.resetConnections(newPrimary, venue));
    }

    /** The new primary is killed at each step of reconciliation. */
    @ParameterizedTest
    @FieldSource("STEP_FRAME_TYPES")
    void reconciliationRestartsAfterNewPrimaryCrashes(int frameType) {
        interruptReconciliation(frameType, GatewayNode::kill);
    }

    private void interruptReconciliation(int frameType, Consumer<GatewayNode> fault) {
        startCluster("report_latency_us=20000");
        cluster.getLink(venue, primary).setBlocked(true);
        TraceRow receivedOrder = sendOrder();
        cluster.runUntil(() -> !listLedgerIds(LedgerRowType.NEW).isEmpty());
        cluster.getLink(primary, venue).setBlocked(true);
        TraceRow lostOrder = sendOrder();
        awaitEvent(lostOrder, EventType.ACKED);
        cluster.resetConnections(primary, venue);
        primary.kill();
        cluster.getNetwork().unblockAllLinks();

        awaitVenueFrame(frameType);
        fault.accept(awaitTakeover());
        primary.start();
        awaitVenueFrame(VenueLogonDecoder.TEMPLATE_ID);

        invariants.settleAndCheck();
        assertArrivedOrders(receivedOrder, lostOrder);
    }

    private void commitOrders(int orderCount) {
        IntStream.range(0, orderCount).forEach(index -> sendOrder());
        cluster.runUntil(strategy::isIdle);
    }
}
