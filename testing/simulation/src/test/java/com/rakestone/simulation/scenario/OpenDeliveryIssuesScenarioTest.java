package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.config.Durability;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.simulation.cluster.GatewayNode;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Acked orders that are unavailable. See journal/inherent-limits.md. */
class OpenDeliveryIssuesScenarioTest extends ClusterScenario {

    @Test
    @ExpectedToFail(value = "with memory durability, a restart needs both peers", withExceptions = AssertionError.class)
    void ackedOrderIsServedAfterTwoCrashesWithMemoryDurability() {
        options.builder.durability(Durability.MEMORY);
        startUncheckedCluster();
        awaitEvent(sendOrder(), EventType.ACKED);

        group.listPeers(standbyB).forEach(GatewayNode::kill);
        group.listPeers(standbyB).forEach(GatewayNode::start);
        cluster.runFor(Duration.ofSeconds(5));

        assertThat(group.findPrimary()
                        .map(node -> node.getEngine().getExposure("ACCOUNT1").workingNotional()))
                .as("the primary's workingNotional")
                .contains(QUANTITY * RESTING_PRICE);
    }
}
