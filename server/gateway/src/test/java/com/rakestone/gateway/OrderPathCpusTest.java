package com.rakestone.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.rakestone.config.Address;
import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.InvalidInputException;
import com.rakestone.config.Layout;
import com.rakestone.gateway.pipeline.PipelineFixture;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import net.openhft.affinity.Affinity;
import org.agrona.concurrent.Agent;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class OrderPathCpusTest {
    private final BitSet allowedCpus = Affinity.getAffinity();

    @AfterEach
    void restoreAffinity() {
        Affinity.setAffinity(allowedCpus);
        OrderPathCpus.reserveCpus(List.of(), List.of());
    }

    @Test
    void threadUsesItsCpuOnlyWhileItIsOnTheOrderPath() throws Exception {
        assumeTrue(allowedCpus.cardinality() > 1);
        int cpuIndex = allowedCpus.nextSetBit(0);
        OrderPathCpus cpus = OrderPathCpus.reserveCpus(List.of(cpuIndex), List.of(cpuIndex));
        AtomicBoolean shouldPin = new AtomicBoolean(true);
        Agent agent =
                cpus.createPinningAgent("engine", shouldPin::get, () -> false).orElseThrow();
        assertThat(cpus.createPinningAgent("venue", shouldPin::get, () -> false))
                .isEmpty();
        assertThat(Affinity.getAffinity().stream()).doesNotContain(cpuIndex);

        agent.onStart();
        agent.doWork();
        assertThat(Affinity.getAffinity().stream()).containsExactly(cpuIndex);

        shouldPin.set(false);
        agent.doWork();
        assertThat(Affinity.getAffinity().stream()).doesNotContain(cpuIndex).hasSize(allowedCpus.cardinality() - 1);
    }

    @Test
    void standbysThreadUsesTheFirstCpuInsteadOfOneThatThePrimaryHas() throws Exception {
        assumeTrue(allowedCpus.cardinality() > 2);
        List<Integer> ownCpus = allowedCpus.stream().limit(2).boxed().toList();
        OrderPathCpus cpus = OrderPathCpus.reserveCpus(ownCpus, ownCpus);
        AtomicBoolean isPrimary = new AtomicBoolean();
        assertThat(cpus.createPinningAgent("sequencer", isPrimary::get, () -> false))
                .isPresent();
        Agent agent =
                cpus.createPinningAgent("engine", isPrimary::get, () -> true).orElseThrow();

        agent.onStart();
        agent.doWork();
        assertThat(Affinity.getAffinity().stream()).containsExactly(ownCpus.get(0));

        isPrimary.set(true);
        agent.doWork();
        assertThat(Affinity.getAffinity().stream()).containsExactly(ownCpus.get(1));
    }

    @Test
    void startUsesTheFirstCpuOnlyUntilItEnds() {
        assumeTrue(allowedCpus.cardinality() > 1);
        int cpuIndex = allowedCpus.nextSetBit(0);
        OrderPathCpus cpus = OrderPathCpus.reserveCpus(List.of(cpuIndex), List.of(cpuIndex));

        assertThat(cpus.callOnFirstCpu(Affinity::getAffinity).stream()).containsExactly(cpuIndex);
        assertThat(Affinity.getAffinity().stream()).doesNotContain(cpuIndex);
    }

    @Test
    void unusableListIsRefusedAndChangesNothing() {
        assertThatThrownBy(() -> OrderPathCpus.reserveCpus(List.of(1023), List.of()))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("CPU 1023");
        assertThatThrownBy(() ->
                        OrderPathCpus.reserveCpus(allowedCpus.stream().boxed().toList(), List.of()))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("leaves no CPU");
        assertThatThrownBy(() -> selectCpus("[1, 1]", 1, 0))
                .hasMessageContaining("order_path_cpus: [1, 1] must be distinct");
        assertThat(Affinity.getAffinity()).isEqualTo(allowedCpus);
    }

    @Test
    void gatewaysOfOneHostShareOnlyTheirGroupsPrimaryCpus() {
        String cpus = "[10, 11, 12, 13, 14, 15, 20, 21, 22, 23]";

        assertThat(selectCpus(cpus, 1, 0)).containsExactly(10, 20, 21);
        assertThat(selectCpus(cpus, 1, 2)).containsExactly(12, 20, 21);
        assertThat(selectCpus(cpus, 2, 1)).containsExactly(14, 22, 23);
        assertThat(selectCpus("[10]", 2, 1)).isEmpty();
    }

    private static List<Integer> selectCpus(String cpus, int groupId, int replicaId) {
        AtomicInteger port = new AtomicInteger(7000);
        ClusterConfiguration configuration = new ClusterBuilder()
                .layout(Layout.PER_VENUE)
                .venueNames(List.of("ALPHA", "BRAVO"))
                .addOverrides(List.of("gateway.order_path_cpus=" + cpus))
                .build(1, Path.of("cluster"), () -> new Address("127.0.0.1", port.incrementAndGet()));
        return new GatewayIdentity(configuration, PipelineFixture.SECRET, groupId, replicaId).selectOrderPathCpus();
    }
}
