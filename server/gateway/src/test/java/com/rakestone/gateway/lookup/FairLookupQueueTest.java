package com.rakestone.gateway.lookup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FairLookupQueueTest {
    private final FairLookupQueue queue = new FairLookupQueue();

    @Test
    void strategiesAreServedRoundRobin() {
        IntStream.of(1, 1, 1, 1, 2, 2, 3).forEach(this::addLookup);

        assertThat(pollStrategyIds()).containsExactly(1, 2, 3, 1, 2, 1, 1);
    }

    @Test
    void lookupsOfEndedLogonsDoNotAccumulate() {
        IntStream.range(0, 100).forEach(index -> addLookup(1).cancel());

        assertThat(pollStrategyIds()).hasSize(1);
    }

    private Lookup addLookup(int strategyId) {
        Lookup lookup = new Lookup(1, strategyId, () -> {});
        queue.add(lookup);
        return lookup;
    }

    private List<Integer> pollStrategyIds() {
        return Stream.generate(queue::poll)
                .takeWhile(Objects::nonNull)
                .map(lookup -> lookup.strategyId)
                .toList();
    }
}
