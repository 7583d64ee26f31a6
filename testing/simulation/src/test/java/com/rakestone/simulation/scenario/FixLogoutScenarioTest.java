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

/** The end of a FIX logon at a planned handover or stop. */
class FixLogoutScenarioTest extends ClusterScenario {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private AtomicLong logoutCount;
    private AtomicLong logonCount;

    @BeforeEach
    void startFixCluster() {
        options.builder.fixVenues("ALPHA"::equals, List.of("sequence_reset=never"));
        startCluster();
        awaitEvent(sendOrder(), EventType.ACCEPTED);
        logoutCount = countFrames(frame ->
                frame.hasType(WireFrame.Schema.FIX, '5') && frame.source().equals(primary));
        logonCount = countFrames(frame ->
                frame.hasType(WireFrame.Schema.FIX, 'A') && !frame.source().equals(venue));
    }

    @Test
    void transferLogsOutAndTheSuccessorsFirstLogonSucceeds() {
        long startTimeNs = cluster.getTimeNs();

        transferTo(standbyA);
        awaitEvent(sendOrder(), EventType.ACCEPTED);

        assertThat(logoutCount).hasValue(1);
        assertThat(logonCount).hasValue(1);
        assertThat(Duration.ofNanos(cluster.getTimeNs() - startTimeNs)).isLessThan(Duration.ofMillis(100));
    }

    @Test
    void cleanStopLogsOut() {
        primary.beginCleanStop();
        awaitTakeover();
        awaitEvent(sendOrder(), EventType.ACCEPTED);

        assertThat(logoutCount).hasValue(1);
        assertThat(logonCount).hasValue(1);
    }

    @Test
    void venueThatDoesNotAnswerBarelyDelaysTheHandover() {
        venue.setPaused(true);

        primary.beginCleanStop();
        cluster.runFor(Duration.ofMillis(100));

        assertThat(logoutCount).hasValue(1);
        assertThat(group.findPrimary()).isPresent().get().isNotEqualTo(primary);
    }

    @Test
    void refusedTransferKeepsTheLogon() {
        standbyA.kill();
        cluster.runFor(Duration.ofMillis(500));

        transferTo(standbyA);

        assertThat(logoutCount).hasValue(0);
        assertThat(group.findPrimary()).contains(primary);
    }

    private void transferTo(GatewayNode target) {
        cluster.getOperator()
                .getClient()
                .transferPrimary(group.id(), target.getIdentity().replicaId(), TIMEOUT);
    }
}
