package com.rakestone.bench.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.bench.spool.TraceSummary;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class AccountGroupingTest {
    private static final List<TraceSummary.Strategy> STRATEGIES = List.of(
            new TraceSummary.Strategy(1, 10, List.of("A")),
            new TraceSummary.Strategy(2, 10, List.of("B")),
            new TraceSummary.Strategy(3, 15, List.of("C")),
            new TraceSummary.Strategy(4, 10, List.of("A", "B")),
            new TraceSummary.Strategy(5, 12, List.of("D")));

    @Test
    void accountsThatAStrategyConnectsShareAGroupAndRequestsAreBalanced() {
        assertThat(AccountGrouping.assignGroups(STRATEGIES, 2)).isEqualTo(Map.of("A", 1, "B", 1, "C", 2, "D", 2));
    }

    @Test
    void moreGroupsThanIndependentAccountsAreRefused() {
        assertThatThrownBy(() -> AccountGrouping.assignGroups(STRATEGIES, 4)).hasMessageContaining("can use at most 3");
    }
}
