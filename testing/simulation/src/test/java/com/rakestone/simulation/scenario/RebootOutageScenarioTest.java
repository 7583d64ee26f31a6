package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.checker.history.TraceRow;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.simulation.cluster.GatewayNode;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Reboots with intact disks that stop a group until an operator acts. See journal/inherent-limits.md. */
class RebootOutageScenarioTest extends ClusterScenario {
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(5);

    @Test
    @ExpectedToFail(
            value = "a rebooted replica votes only after both peers answer",
            withExceptions = AssertionError.class)
    void twoReplicasTradeAfterOneRebootsWhileTheThirdIsDown() {
        startUncheckedCluster();
        standbyB.losePower();
        primary.losePower();
        primary.start();

        assertOrderIsAckedAfterRecovery();
    }

    @Test
    @ExpectedToFail(
            value = "after a cold start, every venue must confirm the journal",
            withExceptions = AssertionError.class)
    void reachableVenueTradesAfterAllHostsRebootWhileAnotherIsUnreachable() {
        startUncheckedCluster();
        cluster.setPartitioned(otherVenue, group.replicas(), true);
        group.replicas().forEach(GatewayNode::losePower);
        group.replicas().forEach(GatewayNode::start);

        assertOrderIsAckedAfterRecovery();
    }

    @Test
    void orderIsAckedAfterAllHostsRebootWhileEveryVenueIsReachable() {
        startUncheckedCluster();
        group.replicas().forEach(GatewayNode::losePower);
        group.replicas().forEach(GatewayNode::start);

        assertOrderIsAckedAfterRecovery();
    }

    private void assertOrderIsAckedAfterRecovery() {
        cluster.runFor(RECOVERY_TIMEOUT);
        TraceRow order = sendOrder();
        cluster.runFor(Duration.ofSeconds(1));

        assertThat(listEventTypes(order)).as("the order's events after 1 s").contains(EventType.ACKED);
    }
}
