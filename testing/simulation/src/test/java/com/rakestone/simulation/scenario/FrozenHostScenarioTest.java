package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.checker.history.TraceRow;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.WireFrame;
import com.rakestone.venue.ledger.LedgerRowType;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The primary's host freezes with a resting order at ALPHA, which keeps its logon for over two heartbeat intervals of 2 s.
 * ALPHA has a standby session, and a mass cancel that covers all sessions.
 */
class FrozenHostScenarioTest extends ClusterScenario {
    private static final Command KILL = new Command.Kill(HaltTarget.FIRM);

    private TraceRow restingOrder;
    private GatewayNode successor;

    @BeforeEach
    void freezePrimary() {
        options.builder
                .fixVenues("ALPHA"::equals, List.of("heartbeat_interval_seconds=2", "mass_cancel_scopes=['firm']"))
                .fixSpares(true);
        startCluster();
        cluster.runFor(Duration.ofSeconds(1));
        restingOrder = sendOrder();
        awaitEvent(restingOrder, EventType.ACCEPTED);
        primary.setPaused(true);
        successor = awaitTakeover();
    }

    @Test
    void killEndsTheBlockedSessionsOrderThroughTheStandby() {
        executeCommand(KILL);

        assertThat(cluster.runUntil(
                        () -> !venue.listRows(LedgerRowType.CANCELED).isEmpty()))
                .isLessThan(Duration.ofMillis(700));
        assertThat(queryWorkingNotional()).isPositive();

        awaitEvent(restingOrder, EventType.CANCELED);
        assertThat(listEvents(restingOrder).get(2).reason).isEqualTo(Reason.KILL_SWITCH);
        assertThat(queryWorkingNotional()).isZero();
    }

    @Test
    void killOfOneStrategySendsNoMassCancel() {
        AtomicLong massCancelCount = countFrames(frame -> frame.hasType(WireFrame.Schema.FIX, 'q'));

        executeCommand(new Command.Kill(HaltTarget.ofStrategy(strategy.getStrategyId())));

        awaitEvent(restingOrder, EventType.CANCELED);
        assertThat(massCancelCount).hasValue(0);
    }

    @Test
    void resumeWaitsForAMassCancelInTransit() {
        awaitEvent(sendOrder(), EventType.ACCEPTED);
        AtomicLong massCancelCount = countFrames(frame -> frame.hasType(WireFrame.Schema.FIX, 'q'));
        cluster.getLink(successor, venue).setDelayNs(Duration.ofMillis(600).toNanos());
        executeCommand(KILL);
        cluster.runUntil(() -> massCancelCount.get() > 0);

        executeCommand(new Command.Resume(HaltTarget.FIRM)).requireDone();

        assertThat(listLedgerIds(LedgerRowType.CANCELED)).contains(restingOrder.clientOrderId);
    }
}
