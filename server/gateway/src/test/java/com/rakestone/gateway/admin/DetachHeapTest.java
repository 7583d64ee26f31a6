package com.rakestone.gateway.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.state.DetachedHeapEstimate;
import com.rakestone.engine.state.HeapEstimate;
import com.rakestone.engine.state.ShedRangeTable;
import com.rakestone.engine.state.State;
import com.rakestone.gateway.state.HeapBudget;
import com.rakestone.protocol.sbe.Role;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DetachHeapTest {
    @Test
    void shedRangesOfEveryStrategyCount() {
        HeapBudget budget = new HeapBudget(Capacities.DEFAULTS, 1728L << 20);

        assertThat(budget.findShortage(Capacities.DEFAULTS, 40, 40, 0, HeapEstimate.computeShedRangeBytes(60)))
                .isEmpty();
        assertThat(budget.findShortage(Capacities.DEFAULTS, 4, 0, 0, HeapEstimate.computeShedRangeBytes(2000)))
                .isEmpty();
        assertThat(HeapEstimate.computeShedRangeBytes(4096))
                .isGreaterThan((ShedRangeTable.MAX_SHARED_RANGE_COUNT + 4096)
                        * new State(Capacities.MINIMAL).shedRanges.getBytesPerRow());
    }

    @Test
    void detachThatNoHeapHoldsIsRefused(@TempDir Path directory) {
        HeapBudget budget = new HeapBudget(Capacities.DEFAULTS, 1728L << 20);
        State state = new State(Capacities.MINIMAL);
        Optional<String> shortage =
                budget.findShortage(Capacities.DEFAULTS, 4, 0, 0, DetachedHeapEstimate.computeBytes(state, 4_000_000));
        AdminFixture fixture = new AdminFixture(directory);
        fixture.becomePrimary(3);
        fixture.gateway.detachShortage = shortage;

        assertThat(fixture.connect(Role.ADMIN_OPERATE)
                        .executeCommand(new Command.DetachSessions(1))
                        .message())
                .contains("the capacities need");
        assertThat(budget.findShortage(Capacities.DEFAULTS, 4, 0, 0, DetachedHeapEstimate.computeBytes(state, 500_000)))
                .isEmpty();
    }

    @Test
    void defaultHeapHoldsTheDefaultStrategyCapacity() {
        HeapBudget budget = new HeapBudget(Capacities.DEFAULTS, 1728L << 20);

        assertThat(budget.findShortage(Capacities.DEFAULTS, 40, 40, 0, HeapEstimate.computeShedRangeBytes(4096)))
                .isEmpty();
    }
}
