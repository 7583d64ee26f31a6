package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.checker.history.Action;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.protocol.VersionRange;
import com.rakestone.protocol.Versions;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BulkCancelScenarioTest extends ClusterScenario {
    /** The cancel-all takes two steps. */
    private static final int ORDER_COUNT = 4200;

    /** A held request of an ended logon gets no answer, so the client sends it again. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void requestsHeldBehindACancelAllSurviveTheEndOfTheirLogon(boolean isFailover) {
        options.versions = new VersionRange(Versions.V1, Versions.V2);
        startWithRestingOrders();
        TraceRow cancelAll = createRequest(Action.CANCEL_ALL, venue.getName());
        strategy.sendRequest(cancelAll);
        TraceRow order = sendOrder();
        TraceRow cancel = sendCancel(order);
        cluster.runFor(Duration.ofMillis(2));
        if (isFailover) {
            awaitEvent(cancelAll, EventType.ACKED);
            primary.kill();
        } else {
            cluster.resetConnections(strategy, primary);
        }
        assertThat(listEvents(cancel)).isEmpty();

        invariants.settleAndCheck();
        assertThat(listEvents(order)).last().extracting(event -> event.reason).isEqualTo(Reason.CANCEL_REQUESTED);
    }

    @Test
    void cancelAllContinuesAfterAFailoverAndSkipsALaterOrder() {
        startWithRestingOrders();
        TraceRow cancelAll = createRequest(Action.CANCEL_ALL, venue.getName());
        strategy.sendRequest(cancelAll);
        TraceRow order = sendOrder();
        awaitEvent(cancelAll, EventType.ACKED);

        primary.kill();

        invariants.settleAndCheck();
        assertThat(listEventTypes(order)).containsExactly(EventType.ACKED, EventType.ACCEPTED);
    }

    private void startWithRestingOrders() {
        options.bufferScale = 16;
        startCluster();
        for (int count = 0; count < ORDER_COUNT; count++) {
            sendOrder();
        }
        cluster.runUntilSettled();
        group.replicas().forEach(replica -> replica.getDisk().setLatency(Duration.ofMillis(5)));
    }
}
