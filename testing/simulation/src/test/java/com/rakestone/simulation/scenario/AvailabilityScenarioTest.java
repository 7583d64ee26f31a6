package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.checker.history.TraceRow;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.gateway.pipeline.Stage;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.storage.StorageOptions;
import com.rakestone.venue.ledger.LedgerRowType;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class AvailabilityScenarioTest extends ClusterScenario {
    private static final Duration ORDER_INTERVAL = Duration.ofMillis(10);

    /** All three hosts lose power with orders in every stage of the pipeline. */
    @Test
    void tradingResumesAfterPowerLossOnEveryHost() {
        options.snapshotIntervalEntries = 200;
        startCluster();
        runWithLoad(Duration.ofMillis(50), Duration.ofNanos(1));
        assertThat(strategy.getLog().getUnansweredRequests()).isNotEmpty();

        group.replicas().forEach(GatewayNode::losePower);
        group.replicas().forEach(GatewayNode::start);

        awaitEvent(sendOrder(strategy, venue, CROSSING_PRICE), EventType.FILLED);
        invariants.settleAndCheck();
        assertThat(listLedgerIds(LedgerRowType.FILLED))
                .hasSameSizeAs(strategy.getLog().getRequests());
    }

    /** The primary's disk completes no operation, while its network works. */
    @Test
    void serviceContinuesWhilePrimaryDiskIsStalled() {
        verifyServiceDuring(() -> primary.getDisk().setLatency(Duration.ofDays(1)));
    }

    /** The primary's disk is full, while the standbys have space. */
    @Test
    void serviceResumesWhilePrimaryDiskIsFull() {
        verifyServiceDuring(() -> primary.getDisk().limitFreeSpace(0));
    }

    /** The primary's free space is below the threshold at which new orders are denied, but no write fails. */
    @Test
    void serviceResumesWhilePrimaryDiskSpaceIsLow() {
        verifyServiceDuring(
                () -> primary.getDisk().limitFreeSpace(StorageOptions.small().getLowDiskSpaceBytes() - 1));
    }

    /** The standbys have space, so the handover precedes any denial. */
    @Test
    void lowDiskSpaceOnPrimaryAloneDeniesNoOrder() {
        startCluster();
        primary.getDisk().limitFreeSpace(StorageOptions.small().getLowDiskSpaceBytes() - 1);

        for (int orderIndex = 0; orderIndex < 100; orderIndex++) {
            assertThat(awaitOutcome(sendOrder()).type).isEqualTo(EventType.ACKED);
            cluster.runFor(Duration.ofMillis(20));
        }

        assertThat(group.findPrimary().orElseThrow()).isNotEqualTo(primary);
    }

    /** The standbys hear the primary, but it does not hear them. */
    @Test
    void serviceResumesWhilePrimaryHearsNoStandby() {
        verifyServiceDuring(() -> group.listPeers(primary)
                .forEach(standby -> cluster.getLink(standby, primary).setBlocked(true)));
    }

    /** The primary hears the standbys, but they do not hear it. */
    @Test
    void serviceResumesWhileNoStandbyHearsPrimary() {
        verifyServiceDuring(() -> group.listPeers(primary)
                .forEach(standby -> cluster.getLink(primary, standby).setBlocked(true)));
    }

    /** The backlog of this outage must also drain within the second, so the handover may take only part of it. */
    @Test
    void primaryHandsOverWithin400MsWhileNoStrategyHearsIt() {
        startCluster();
        runWithLoad(Duration.ofSeconds(1), ORDER_INTERVAL);

        cluster.getStrategies().forEach(node -> cluster.getLink(primary, node).setBlocked(true));
        runWithLoad(Duration.ofMillis(400), ORDER_INTERVAL);

        assertThat(group.findPrimary().orElseThrow()).isNotEqualTo(primary);
        invariants.settleAndCheck();
    }

    /** The primary reports the silence before the standbys do. The pauses start at different phases of their timers. */
    @Test
    void pauseOfAllStrategiesCausesNoTakeover() {
        startCluster();
        long epoch = primary.getPrimaryEpoch();

        for (int runDurationMs = 100; runDurationMs < 150; runDurationMs += 7) {
            runWithLoad(Duration.ofMillis(runDurationMs), Duration.ofMillis(90));
            cluster.getStrategies().forEach(node -> node.setPaused(true));
            cluster.runFor(Duration.ofMillis(500));
            cluster.getStrategies().forEach(node -> node.setPaused(false));
        }

        assertThat(primary.getPrimaryEpoch()).isEqualTo(epoch);
    }

    /** The primary reaches A but not B, and A reaches both. */
    @Test
    void serviceContinuesWhilePrimaryReachesOneStandby() {
        verifyServiceDuring(() -> cluster.setPartitioned(primary, List.of(standbyB), true));
    }

    @ParameterizedTest
    @EnumSource(Stage.class)
    void serviceResumesWhileOneThreadOfPrimaryIsStalled(Stage stage) {
        verifyServiceDuring(() -> primary.setStageStalled(stage, true));
    }

    /** The other venue thread still makes progress. */
    @Test
    void serviceResumesWhileOneOfTwoVenueThreadsIsStalled() {
        options.venueStageCount = 2;

        verifyServiceDuring(() -> primary.stallStageInstance(Stage.VENUE, 1));
    }

    @Test
    void killCompletesWhileAdminThreadOfPrimaryIsStalled() {
        startCluster();
        TraceRow order = sendOrder();
        awaitEvent(order, EventType.ACCEPTED);
        primary.setStageStalled(Stage.ADMIN, true);
        long startTimeNs = cluster.getTimeNs();

        executeCommand(new Command.Kill(HaltTarget.FIRM));

        awaitEvent(order, EventType.CANCELED);
        assertThat(Duration.ofNanos(cluster.getTimeNs() - startTimeNs)).isLessThan(Duration.ofSeconds(6));
    }

    /** The admin thread runs no duty cycle while it parses a large limits file. */
    @Test
    void longAdminDutyCycleCausesNoTakeover() {
        startCluster();
        long epoch = primary.getPrimaryEpoch();

        primary.setStageStalled(Stage.ADMIN, true);
        runWithLoad(Duration.ofSeconds(4), ORDER_INTERVAL);
        primary.setStageStalled(Stage.ADMIN, false);
        runWithLoad(Duration.ofSeconds(2), ORDER_INTERVAL);

        assertThat(primary.getPrimaryEpoch()).isEqualTo(epoch);
        invariants.settleAndCheck();
    }

    /** The host receives the command and loses power, so its connection never closes. */
    @Test
    void adminCommandCompletesAfterPrimaryHostRestarts() {
        startCluster();
        executeCommand(new Command.QueryOpenOrders(HaltTarget.FIRM));
        // The standbys must hear each other to recover, so the old primary recovers first and wins the election.
        cluster.getLink(standbyA, standbyB).setDelayNs(5_000_000);
        cluster.getLink(standbyB, standbyA).setDelayNs(5_000_000);
        group.replicas().forEach(replica -> replica.getDisk().crashAtOperation(1, true));
        long startTimeNs = cluster.getTimeNs();

        executeCommand(new Command.Kill(HaltTarget.FIRM));

        assertThat(Duration.ofNanos(cluster.getTimeNs() - startTimeNs)).isLessThan(Duration.ofSeconds(1));
        assertThat(group.findPrimary()).contains(primary);
        assertThat(awaitOutcome(sendOrder()).reason).isEqualTo(Reason.HALTED);
    }

    /** The history check fails if a request waits, or orders are refused, for over one second. */
    private void verifyServiceDuring(Runnable fault) {
        startCluster();
        TraceRow earlyOrder = sendOrder();
        runWithLoad(Duration.ofSeconds(2), ORDER_INTERVAL);

        fault.run();
        invariants.getHistory().exemptFromWaitLimit(cluster.getTimeNs(), "the start of the fault");
        strategy.sendRequest(earlyOrder);
        runWithLoad(Duration.ofSeconds(3), ORDER_INTERVAL);

        assertThat(venue.listRows(LedgerRowType.LOGON))
                .as("at most one takeover")
                .hasSizeLessThanOrEqualTo(2);
        primary.kill();
        invariants.settleAndCheck();
    }
}
