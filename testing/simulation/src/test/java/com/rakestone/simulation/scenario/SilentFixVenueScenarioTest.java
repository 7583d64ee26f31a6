package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.checker.history.TraceRow;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A paused venue accepts TCP connections and sends nothing, as does a proxy that forwards nothing. */
class SilentFixVenueScenarioTest extends ClusterScenario {
    @ParameterizedTest
    @ValueSource(ints = {1, 30})
    void ordersAreDeniedAfterOneSecondOfSilenceAndAckedAfterItsEnd(int heartbeatIntervalSeconds) {
        startFixCluster(heartbeatIntervalSeconds);
        venue.setPaused(true);
        TraceRow firstOrder = sendOrder();
        cluster.runFor(Duration.ofMillis(950));
        assertThat(awaitOutcome(sendOrder()).type).isEqualTo(EventType.ACKED);

        cluster.runFor(Duration.ofMillis(300));
        assertThat(awaitOutcome(sendOrder()).reason).isEqualTo(Reason.SESSION_DOWN);

        venue.setPaused(false);
        cluster.runFor(Duration.ofMillis(250));
        assertThat(awaitOutcome(sendOrder()).type).isEqualTo(EventType.ACKED);
        assertThat(listEventTypes(firstOrder)).containsExactly(EventType.ACKED, EventType.ACCEPTED);
        assertThat(group.findPrimary()).contains(primary);
    }

    @Test
    void venueThatAnswersOnlyTheTestRequestStaysUp() {
        startFixCluster(30);
        venue.setIgnoresNextOrder(true);
        sendOrder();

        for (int count = 0; count < 15; count++) {
            cluster.runFor(Duration.ofMillis(100));
            assertThat(primary.getEngine().getSummary().sessions()).noneMatch(session -> session.isDown());
        }
    }

    @Test
    void idleSessionStaysUp() {
        startFixCluster(30);
        awaitEvent(sendOrder(), EventType.ACCEPTED);

        cluster.runFor(Duration.ofSeconds(2));

        assertThat(awaitOutcome(sendOrder()).type).isEqualTo(EventType.ACKED);
    }

    private void startFixCluster(int heartbeatIntervalSeconds) {
        options.builder.fixVenues("ALPHA"::equals, List.of("heartbeat_interval_seconds=" + heartbeatIntervalSeconds));
        startCluster();
        cluster.runFor(Duration.ofMillis(500));
    }
}
