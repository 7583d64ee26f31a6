package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.checker.history.TraceRow;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.gateway.pipeline.Stage;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.RelayRequestDecoder;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.WireFrame;
import com.rakestone.venue.ledger.LedgerRowType;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No request is exempt from the history check's limit of one second. */
class PartialPartitionScenarioTest extends ClusterScenario {
    private static final Duration MAX_WAIT = Duration.ofMillis(500);

    @BeforeEach
    void startTrading() {
        startCluster();
        tradeFor(Duration.ofMillis(200));
    }

    @ParameterizedTest
    @CsvSource({"true,true", "true,false", "false,true"})
    void strategyThatMissesPrimaryIsServedWithoutTakeover(boolean blocksRequests, boolean blocksEvents) {
        long epoch = primary.getPrimaryEpoch();
        cluster.getLink(strategy, primary).setBlocked(blocksRequests);
        cluster.getLink(primary, strategy).setBlocked(blocksEvents);

        tradeFor(Duration.ofSeconds(3));

        assertThat(primary.getPrimaryEpoch()).isEqualTo(epoch);
        invariants.settleAndCheck();
    }

    @Test
    void strategyMovesToOtherStandbyWhenItsRelayFails() {
        cluster.setPartitioned(primary, List.of(strategy), true);
        tradeFor(Duration.ofMillis(500));

        for (GatewayNode standby : List.of(standbyA, standbyB)) {
            cluster.setPartitioned(standby, List.of(strategy), true);
            tradeFor(Duration.ofMillis(1200));
            cluster.setPartitioned(standby, List.of(strategy), false);
            tradeFor(Duration.ofMillis(200));
        }

        invariants.settleAndCheck();
    }

    @Test
    void venueIsServedThroughStandbyWhileEveryReplicaMissesOneVenue() {
        long epoch = primary.getPrimaryEpoch();
        isolateEachReplicaFromOneVenue();

        tradeFor(Duration.ofSeconds(3));

        assertThat(primary.getPrimaryEpoch()).isEqualTo(epoch);
        invariants.settleAndCheck();
    }

    @Test
    void tunnelsCloseAfterPartitionsHeal() {
        cluster.setPartitioned(primary, List.of(strategy), true);
        isolateEachReplicaFromOneVenue();
        tradeFor(Duration.ofSeconds(1));

        cluster.setPartitioned(primary, List.of(strategy, venue), false);
        tradeFor(Duration.ofSeconds(2));
        cluster.runFor(Duration.ofSeconds(11));
        AtomicLong relayedFrameCount = countFrames(frame -> frame.schema() != WireFrame.Schema.REPLICATION
                && frame.source() instanceof GatewayNode
                && frame.destination() instanceof GatewayNode);
        tradeFor(Duration.ofMillis(500));

        assertThat(relayedFrameCount).hasValue(0);
        invariants.settleAndCheck();
    }

    @ParameterizedTest
    @CsvSource({"0,true", "0,false", "1,true", "1,false"})
    void relayedStrategyFollowsTakeoverFromSilentPrimary(int missedStandbyIndex, boolean isPause) {
        cluster.setPartitioned(
                strategy, List.of(primary, group.listPeers(primary).get(missedStandbyIndex)), true);
        tradeFor(Duration.ofSeconds(3));

        primary.setPaused(isPause);
        cluster.setPartitioned(primary, group.listPeers(primary), !isPause);

        assertThat(awaitEvent(sendOrder(strategy, venue, CROSSING_PRICE), EventType.FILLED))
                .isLessThan(Duration.ofMillis(200));
    }

    @Test
    void clientBacksOffFromFailingRelayAndNeverDialsThatOfPrimary() {
        cluster.setPartitioned(primary, List.of(standbyA), true);
        AtomicLong primaryDialCount = countRelayRequests(primary);
        AtomicLong failedDialCount = countRelayRequests(standbyA);
        AtomicLong successfulDialCount = countRelayRequests(standbyB);

        primary.setStageStalled(Stage.STRATEGY, true);
        cluster.runFor(Duration.ofMillis(200));
        primary.setStageStalled(Stage.STRATEGY, false);
        tradeFor(Duration.ofSeconds(10));

        assertThat(primaryDialCount).hasValue(0);
        assertThat(failedDialCount).hasValueBetween(2, 7);
        assertThat(successfulDialCount).hasValue(1);
    }

    @Test
    void killDoesNotWaitForHandshakesOfStrategies() {
        TraceRow order = sendOrder();
        awaitOutcome(order);
        primary.setStageStalled(Stage.ACCEPTOR, true);
        long startTimeNs = cluster.getTimeNs();

        executeCommand(new Command.Kill(HaltTarget.FIRM));

        awaitEvent(order, EventType.CANCELED);
        assertThat(Duration.ofNanos(cluster.getTimeNs() - startTimeNs)).isLessThan(Duration.ofMillis(200));
    }

    @Test
    void orderReachesVenueThroughRelayBeforeAnyHandover() {
        cluster.setPartitioned(primary, List.of(venue), true);

        assertThat(awaitEvent(sendOrder(strategy, venue, CROSSING_PRICE), EventType.FILLED))
                .isLessThan(Duration.ofMillis(250));
        assertThat(group.findPrimary()).contains(primary);
    }

    @Test
    void venueConnectionReturnsToDirectPathOnlyOnceThatIsStable() {
        isolateEachReplicaFromOneVenue();
        tradeFor(Duration.ofSeconds(1));
        int logonCount = venue.listRows(LedgerRowType.LOGON).size();

        for (int flapCount = 0; flapCount < 4; flapCount++) {
            cluster.setPartitioned(primary, List.of(venue), false);
            tradeFor(Duration.ofMillis(600));
            cluster.setPartitioned(primary, List.of(venue), true);
            tradeFor(Duration.ofMillis(400));
        }
        assertThat(venue.listRows(LedgerRowType.LOGON)).hasSize(logonCount);

        cluster.setPartitioned(primary, List.of(venue), false);
        tradeFor(Duration.ofSeconds(2));
        assertThat(venue.listRows(LedgerRowType.LOGON)).hasSize(logonCount + 1);
        invariants.settleAndCheck();
    }

    private AtomicLong countRelayRequests(GatewayNode relay) {
        return countFrames(frame -> frame.hasType(WireFrame.Schema.STRATEGY, RelayRequestDecoder.TEMPLATE_ID)
                && frame.source().equals(strategy)
                && frame.destination().equals(relay));
    }

    private void isolateEachReplicaFromOneVenue() {
        cluster.setPartitioned(primary, List.of(venue), true);
        group.listPeers(primary).forEach(standby -> cluster.setPartitioned(standby, List.of(otherVenue), true));
    }

    private void tradeFor(Duration duration) {
        long endTimeNs = cluster.getTimeNs() + duration.toNanos();
        while (cluster.getTimeNs() < endTimeNs) {
            sendOrder(otherStrategy, otherVenue, CROSSING_PRICE);
            assertThat(awaitEvent(sendOrder(strategy, venue, CROSSING_PRICE), EventType.FILLED))
                    .isLessThan(MAX_WAIT);
            cluster.runFor(Duration.ofMillis(20));
        }
    }
}
