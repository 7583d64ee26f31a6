package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.sbe.EventType;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.WireFrame;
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
