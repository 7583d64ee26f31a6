package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.sbe.EventType;
import com.rakestone.simulation.cluster.GatewayNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Five voters. A standby probes a FIX venue once a second, so it can take over before it has detected a partition. */
class PartitionedSuccessorScenarioTest extends ClusterScenario {
    private static final Duration MAX_WAIT = Duration.ofMillis(700);

    @BeforeEach
    void startFiveVoters() {
        options.builder.memberCounts(5, 0).fixVenues(name -> true, List.of());
        startCluster();
        cluster.runFor(Duration.ofMillis(2200));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void successorThatCannotConnectHandsOver(boolean isCleanStop) {
        cluster.getLink(standbyA, venue).setBlocked(true);
        if (isCleanStop) {
            primary.beginCleanStop();
        } else {
            primary.kill();
        }

        assertThat(awaitTakeover()).isEqualTo(standbyA);
        assertThat(awaitEvent(sendOrder(), EventType.ACCEPTED)).isLessThan(MAX_WAIT);
    }

    @Test
    void secondHandoverSkipsTheOtherPartitionedStandbys() {
        List<GatewayNode> standbys = group.listPeers(primary);
        cluster.setPartitioned(venue, standbys.subList(0, 3), true);
        primary.beginCleanStop();

        assertThat(awaitTakeover()).isEqualTo(standbyA);
        assertThat(awaitEvent(sendOrder(), EventType.ACCEPTED)).isLessThan(MAX_WAIT);
        assertThat(group.findPrimary()).contains(standbys.get(3));
    }

    @Test
    void venueThatNoReplicaReachesCausesNoSecondHandover() {
        cluster.setPartitioned(venue, group.replicas(), true);
        primary.kill();
        GatewayNode successor = awaitTakeover();
        long epoch = successor.getPrimaryEpoch();

        cluster.runFor(Duration.ofSeconds(4));

        assertThat(successor.getPrimaryEpoch()).isEqualTo(epoch);
    }
}
