package com.rakestone.peer.harness;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;

class CpuPlanTest {
    @Test
    void groupsGetTheHighestCpusExceptTheSyncCpu() {
        BitSet allowedCpus = new BitSet();
        allowedCpus.set(2, 8);
        List<List<String>> groups = List.of(List.of("sender"), List.of("venue-1", "venue-2"));

        CpuPlan plan = CpuPlan.create(Threading.PINNED, groups, OptionalInt.of(6), allowedCpus);

        assertThat(plan.cpuByThread())
                .isEqualTo(Map.of("sender", 7, "sync-0", 6, "sync-1", 6, "sync-2", 6, "venue-1", 5, "venue-2", 5));
        assertThat(plan.unreservedCpus()).containsExactly(2, 3, 4);
        assertThat(plan.cpuByThread().keySet())
                .filteredOn(plan::hasExclusiveCpu)
                .containsExactly("sender");
    }
}
