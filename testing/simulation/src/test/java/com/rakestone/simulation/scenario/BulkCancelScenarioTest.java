package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.checker.history.Action;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.protocol.sbe.EventType;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class BulkCancelScenarioTest extends ClusterScenario {
    /** The cancel-all takes two steps. */
    private static final int ORDER_COUNT = 4200;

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
