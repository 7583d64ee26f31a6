package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.checker.history.TraceRow;
import com.rakestone.gateway.pipeline.Stage;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.VenueStatusReplyDecoder;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class FencingScenarioTest extends ClusterScenario {
    /** The primary logs on three times in one epoch before the first of those SessionReconciled entries commits. */
    @Test
    void lateReconciliationOfEarlierLogonSendsNothingTwice() {
        startCluster();
        cluster.getLink(primary, venue).setBlocked(true);
        TraceRow order = sendOrder();
        awaitEvent(order, EventType.ACKED);
        long appliedIndex = primary.getEngine().getAppliedIndex();
        group.listPeers(primary)
                .forEach(standby -> cluster.getLink(standby, primary).setDelayNs(70_000_000));
        cluster.getLink(primary, venue).setBlocked(false);

        for (int logonCount = 0; logonCount < 3; logonCount++) {
            cluster.resetConnections(primary, venue);
            awaitVenueFrame(VenueStatusReplyDecoder.TEMPLATE_ID);
            cluster.runFor(Duration.ofMillis(1));
        }
        assertThat(primary.getEngine().getAppliedIndex()).isEqualTo(appliedIndex);
        // Each logon has journaled its venue's features and its SessionReconciled.
        assertThat(primary.getReplica().getLastIndex()).isEqualTo(appliedIndex + 2 * 3);
        cluster.getLink(venue, primary).setDelayNs(70_000_000);

        invariants.settleAndCheck();
        assertArrivedOrders(order);
        assertThat(venue.listRows(LedgerRowType.LOGON))
                .extracting(LedgerRow::getEpoch)
                .hasSize(4)
                .containsOnly(primary.getPrimaryEpoch());
    }

    /** The old primary's order is still unread by the venue when the new primary asks about it. */
    @Test
    void unreadOrderOfOldPrimaryIsFenced() {
        startCluster();
        cluster.getLink(primary, venue).setBlocked(true);
        TraceRow order = sendOrder();
        awaitEvent(order, EventType.ACKED);
        primary.setPaused(true);

        awaitVenueFrame(VenueStatusReplyDecoder.TEMPLATE_ID);
        cluster.getLink(primary, venue).setBlocked(false);
        awaitEvent(order, EventType.ACCEPTED);

        primary.setPaused(false);
        invariants.settleAndCheck();
        assertThat(listLedgerIds(LedgerRowType.FENCED)).containsExactly(order.clientOrderId);
        assertArrivedOrders(order);
    }

    /** A paused primary resumes, hears no peer, sends a committed order on its old connection, and logs on again. */
    @Test
    void resumedPrimaryIsRefusedOnItsOldAndNewConnections() {
        startCluster();
        primary.setStageStalled(Stage.ENGINE, true);
        TraceRow order = sendOrder();
        cluster.runFor(Duration.ofMillis(5));
        primary.setPaused(true);
        cluster.setPartitioned(primary, group.replicas(), true);
        cluster.getLink(venue, primary).setBlocked(true);
        long oldEpoch = primary.getPrimaryEpoch();
        awaitEvent(order, EventType.ACCEPTED);

        primary.setStageStalled(Stage.ENGINE, false);
        primary.setPaused(false);
        cluster.getLink(otherVenue, primary).setBlocked(true);
        cluster.runUntil(() -> listLedgerIds(LedgerRowType.FENCED).contains(order.clientOrderId));
        cluster.resetConnections(primary, venue);
        cluster.getLink(venue, primary).setBlocked(false);
        cluster.runUntil(() -> primary.getPrimaryEpoch() == 0);

        assertThat(venue.listRows(LedgerRowType.LOGON_REFUSED))
                .extracting(LedgerRow::getEpoch)
                .containsExactly(oldEpoch);
        cluster.getNetwork().unblockAllLinks();
        invariants.settleAndCheck();
        assertArrivedOrders(order);
    }
}
