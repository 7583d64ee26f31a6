package com.rakestone.gateway.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.Engine;
import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.engine.api.Topology;
import com.rakestone.engine.state.State;
import com.rakestone.protocol.Versions;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PermissionHeapTest {
    private static final long ROW_BYTES = new State(Capacities.MINIMAL).permissions.getBytesPerRow();

    @Test
    void permissionsCount() {
        assertThat(estimateBytes(64, 1001, ReferenceSnapshot.EMPTY) - estimateBytes(64, 1, ReferenceSnapshot.EMPTY))
                .isGreaterThan(64_000 * ROW_BYTES);
    }

    @Test
    void onlyThePermissionsThatAChangeRemovesCountInAddition() {
        ReferenceSnapshot empty = ReferenceSnapshot.EMPTY;
        ReferenceSnapshot current = new ReferenceSnapshot(
                0,
                empty.accounts(),
                empty.symbols(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                0,
                false,
                Versions.V5,
                listAccounts(1001).stream()
                        .map(account -> new ReferenceSnapshot.Permission(1, account))
                        .toList(),
                empty.catalog(),
                false,
                false);

        assertThat(estimateBytes(1, 1001, current)).isEqualTo(estimateBytes(1, 1001, empty));
        assertThat(estimateBytes(1, 1, current) - estimateBytes(1, 1, empty)).isGreaterThan(1000 * ROW_BYTES);
    }

    @Test
    void defaultHeapHoldsEveryStrategyWithItsPermissions() {
        HeapBudget budget = new HeapBudget(Capacities.DEFAULTS, 1728L << 20);

        assertThat(budget.findShortage(
                        Capacities.DEFAULTS, 40, 40, 0, estimateBytes(4096, 16, ReferenceSnapshot.EMPTY)))
                .isEmpty();
        assertThat(budget.findShortage(
                        Capacities.DEFAULTS, 30, 30, 0, estimateBytes(4096, 64, ReferenceSnapshot.EMPTY)))
                .isEmpty();
    }

    private static long estimateBytes(int strategyCount, int accountCount, ReferenceSnapshot current) {
        List<String> accounts = listAccounts(accountCount);
        List<Topology.Strategy> strategies = IntStream.rangeClosed(1, strategyCount)
                .mapToObj(strategyId -> new Topology.Strategy(strategyId, accounts))
                .toList();
        return Engine.estimateStrategyBytes(
                new Topology(
                        Topology.RULES_VERSION,
                        Capacities.DEFAULTS,
                        List.of(),
                        List.of(),
                        strategies,
                        Topology.Sharing.SINGLE_GROUP),
                current);
    }

    private static List<String> listAccounts(int accountCount) {
        return IntStream.range(0, accountCount).mapToObj(index -> "A" + index).toList();
    }
}
