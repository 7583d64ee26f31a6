package com.rakestone.gateway.pipeline;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SignalSetTest {
    private static final int ID_COUNT = 65_536;
    private final SignalSet signals = new SignalSet();

    @Test
    void eachIdIsDrainedOnce() {
        IntStream.of(65_535, 64, 0, 4096, 64, 63).forEach(signals::addId);
        List<Integer> ids = new ArrayList<>();

        signals.drainIds(ids::add);
        signals.drainIds(ids::add);

        assertThat(ids).containsExactly(0, 63, 64, 4096, 65_535);
    }

    @Test
    void concurrentProducersLoseNoId() {
        CompletableFuture<Void> producers = CompletableFuture.allOf(startProducer(0), startProducer(1));
        BitSet ids = new BitSet();

        while (!producers.isDone()) {
            signals.drainIds(ids::set);
        }
        signals.drainIds(ids::set);

        assertThat(ids.cardinality()).isEqualTo(ID_COUNT);
    }

    private CompletableFuture<Void> startProducer(int firstId) {
        return CompletableFuture.runAsync(() ->
                IntStream.iterate(firstId, id -> id < ID_COUNT, id -> id + 2).forEach(signals::addId));
    }
}
