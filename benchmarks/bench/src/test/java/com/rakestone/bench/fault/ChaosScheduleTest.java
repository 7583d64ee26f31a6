package com.rakestone.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.bench.TestConfigurations;
import com.rakestone.config.ClusterBuilder;
import com.rakestone.config.Durability;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ChaosScheduleTest {
    @Test
    void scheduleDependsOnlyOnTheSeed() {
        assertThat(drawFaults(1, Durability.DISK))
                .isEqualTo(drawFaults(1, Durability.DISK))
                .isNotEqualTo(drawFaults(2, Durability.DISK));
    }

    @Test
    void diskModeGetsEveryAction() {
        assertThat(drawFaults(1, Durability.DISK)).extracting(Fault::action).contains(FaultAction.values());
    }

    @Test
    void memoryModeNeverLosesAllReplicas() {
        assertThat(drawFaults(1, Durability.MEMORY)).extracting(Fault::action).doesNotContain(FaultAction.KILL_ALL);
    }

    private static List<Fault> drawFaults(long seed, Durability durability) {
        ChaosSchedule schedule = new ChaosSchedule(
                List.of(), seed, TestConfigurations.create(new ClusterBuilder().durability(durability)));
        return Stream.generate(() -> schedule.drawFault(0)).limit(500).toList();
    }
}
