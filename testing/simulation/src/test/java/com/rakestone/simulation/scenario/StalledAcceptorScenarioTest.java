package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.checker.history.TraceRow;
import com.rakestone.gateway.pipeline.Stage;
import com.rakestone.protocol.sbe.EventType;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class StalledAcceptorScenarioTest extends ClusterScenario {
    @Test
    void strategyThatMissesThePrimaryIsServedWithinOneSecond() {
        startCluster();
        primary.setStageStalled(Stage.ACCEPTOR, true);
        cluster.setPartitioned(strategy, List.of(primary), true);

        TraceRow order = sendOrder();
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(listEventTypes(order)).contains(EventType.ACKED);
    }
}
