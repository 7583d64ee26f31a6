package com.rakestone.gateway.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.Engine;
import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Topology;
import com.rakestone.engine.state.State;
import com.rakestone.eventstore.EventStoreOptions;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HeapBudgetTest {
    private static final Capacities MANY_ORDERS = new Capacities(8_000_000, 64, 4, 4, 4, 16, 64, 16, 500);

    @Test
    void defaultCapacitiesFitTheDefaultHeapWithAnySessionCount() {
        HeapBudget budget = new HeapBudget(Capacities.DEFAULTS, 1600L << 20);

        assertThat(budget.findShortage(Capacities.DEFAULTS, 65_535, 0, 0)).isEmpty();
    }

    @Test
    void fixSessionsNeedFurtherHeap() {
        HeapBudget budget = new HeapBudget(Capacities.DEFAULTS, 1728L << 20);

        assertThat(budget.findShortage(Capacities.DEFAULTS, 100, 40, 0)).isEmpty();
        assertThat(budget.findShortage(Capacities.DEFAULTS, 100, 100, 0)).isPresent();
    }

    /** Release 0.3.0 needs 400 MiB, and the upgrade checklist adds at least 20. */
    @Test
    void smallFixGroupFitsTheHeapOfTheUpgradeChecklist() {
        Capacities capacities = new Capacities(
                100_000, 100_000, 64, 1024, 64, 10_000, 200_000, Capacities.DEFAULTS.maxUnansweredRequests(), 500);

        assertThat(new HeapBudget(capacities, 420L << 20).findShortage(capacities, 3, 3, 0))
                .isEmpty();
    }

    @Test
    void onlyASmallHeapShrinksTheEventStoresCaches() {
        EventStoreOptions defaults = EventStoreOptions.defaults();

        assertThat(defaults.withCacheBytes(new HeapBudget(Capacities.DEFAULTS, 1664L << 20).getCacheBytes()))
                .isEqualTo(defaults);
        assertThat(defaults.withCacheBytes(new HeapBudget(Capacities.MINIMAL, 384L << 20).getCacheBytes()))
                .extracting(EventStoreOptions::cachePageCount, EventStoreOptions::summaryWordCount)
                .containsExactly(1024, 1 << 20);
    }

    @Test
    void sharedAccountsFitTheDefaultHeapOnlyWithTheDefaultPositions() {
        Capacities manyPositions = new Capacities(64, 64, 4, 4, 4, 4_000_000, 64, 16, 500);
        HeapBudget budget = new HeapBudget(manyPositions, 1664L << 20);

        assertThat(new HeapBudget(Capacities.DEFAULTS, 1664L << 20).findShortage(Capacities.DEFAULTS, 4, 4, 8))
                .isEmpty();
        assertThat(budget.findShortage(manyPositions, 4, 0, 0)).isEmpty();
        assertThat(budget.findShortage(manyPositions, 4, 0, 4)).isPresent();
    }

    @Test
    void onlyTheHomeGroupCountsTheSharingGroups() {
        assertThat(Stream.of(1, 2)
                        .map(groupId -> HeapBudget.countSharingGroups(new Topology(
                                Topology.RULES_VERSION,
                                Capacities.DEFAULTS,
                                List.of(),
                                List.of(),
                                List.of(),
                                new Topology.Sharing(
                                        groupId, 200, List.of(new Topology.SharedAccount("MAIN", List.of(1, 2, 3))))))))
                .containsExactly(3, 0);
    }

    @Test
    void growingATableNeedsMoreHeapThanPreallocatingIt() {
        long heapBytes = 3456L << 20;

        assertThat(new HeapBudget(MANY_ORDERS, heapBytes).findShortage(MANY_ORDERS, 4, 0, 0))
                .isEmpty();
        assertThat(new HeapBudget(Capacities.MINIMAL, heapBytes)
                        .findShortage(MANY_ORDERS, 4, 0, 0)
                        .orElseThrow())
                .contains("this gateway has 3456 MiB");
    }

    @Test
    void estimateCoversWhatTheTablesAllocate() {
        Capacities capacities = new Capacities(100_000, 100_000, 1_000, 5_000, 200, 50_000, 150_000, 10_000, 500);
        long estimatedBytes = Engine.estimatePeakHeapBytes(capacities, capacities, 4, 0, 0);
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        State unused = new State(capacities);

        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isBetween(estimatedBytes / 2, estimatedBytes);
    }
}
