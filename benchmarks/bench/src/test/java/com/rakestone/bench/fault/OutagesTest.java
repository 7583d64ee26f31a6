package com.rakestone.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.bench.TestConfigurations;
import com.rakestone.bench.cluster.GatewayId;
import com.rakestone.checker.history.Exemption;
import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.Layout;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class OutagesTest {
    private static final ClusterConfiguration CONFIGURATION =
            TestConfigurations.create(new ClusterBuilder().layout(Layout.PER_VENUE));
    private static final FaultRecord KILL = createRecord(FaultAction.KILL, new GatewayId(2, 0), 10, 50);

    @Test
    void overlapOfTwoAbsentReplicasIsExempt() {
        assertThat(findExemptions(createRecord(FaultAction.PAUSE, new GatewayId(2, 1), 30, 90)))
                .containsExactly(new Exemption(30, 50, "BRAVO", "KILL and PAUSE"));
    }

    @Test
    void faultsThatLeaveAQuorumAreNotExempt() {
        assertThat(findExemptions(createRecord(FaultAction.PAUSE, new GatewayId(2, 1), 50, 90)))
                .as("after the rejoin")
                .isEmpty();
        assertThat(findExemptions(createRecord(FaultAction.PAUSE, new GatewayId(2, 0), 30, 90)))
                .as("same replica")
                .isEmpty();
        assertThat(findExemptions(createRecord(FaultAction.PAUSE, new GatewayId(1, 1), 30, 90)))
                .as("other group")
                .isEmpty();
        assertThat(findExemptions(createRecord(FaultAction.ISOLATE_FROM_VENUE, new GatewayId(2, 1), 30, 90)))
                .as("still replicating")
                .isEmpty();
    }

    @Test
    void fiveVotersAreExemptOnlyWhileThreeAreAbsent() {
        ClusterConfiguration configuration = TestConfigurations.create(
                new ClusterBuilder().layout(Layout.PER_VENUE).memberCounts(5, 1));
        FaultRecord second = createRecord(FaultAction.KILL, new GatewayId(2, 1), 20, 90);
        FaultRecord third = createRecord(FaultAction.PAUSE, new GatewayId(2, 4), 40, 70);
        FaultRecord learner = createRecord(FaultAction.KILL, new GatewayId(2, 5), 10, 90);

        assertThat(Outages.findExemptions(List.of(KILL, second, learner), configuration))
                .isEmpty();
        assertThat(Outages.findExemptions(List.of(KILL, second, learner, third), configuration))
                .containsExactly(new Exemption(40, 50, "BRAVO", "KILL and PAUSE"));
    }

    private static List<Exemption> findExemptions(FaultRecord secondFault) {
        return Outages.findExemptions(List.of(KILL, secondFault), CONFIGURATION);
    }

    private static FaultRecord createRecord(
            FaultAction action, GatewayId target, long injectionTimeNs, long rejoinTimeNs) {
        return new FaultRecord(
                new Fault(0, action, FaultTarget.ALL, 0),
                List.of(target),
                injectionTimeNs,
                injectionTimeNs + 1,
                Optional.empty(),
                Map.of(target, rejoinTimeNs));
    }
}
