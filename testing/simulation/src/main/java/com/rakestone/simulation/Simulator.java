package com.rakestone.simulation;

import com.rakestone.config.Layout;
import com.rakestone.config.VenueProtocolName;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * Runs consecutive seeds in parallel, each on one thread.
 *
 * @param maxFailureCount no further seed starts once this many have failed
 */
public record Simulator(Layout layout, VenueProtocolName protocol, int threadCount, int maxFailureCount) {
    public Simulator(Layout layout, int threadCount, int maxFailureCount) {
        this(layout, VenueProtocolName.SIMULATED, threadCount, maxFailureCount);
    }

    public SimulationSummary runSeeds(long firstSeed, long seedCount) {
        SimulationSummary summary = new SimulationSummary();
        AtomicLong startedCount = new AtomicLong();
        Runnable worker = () -> {
            while (summary.getFailureCount() < maxFailureCount) {
                long offset = startedCount.getAndIncrement();
                if (offset >= seedCount) {
                    return;
                }
                summary.addResult(SeedRun.runSeed(firstSeed + offset, layout, protocol));
            }
        };
        Executor threadPerTask = task -> new Thread(task, "simulation").start();
        Stream.generate(() -> CompletableFuture.runAsync(worker, threadPerTask))
                .limit(threadCount)
                .toList()
                .forEach(CompletableFuture::join);
        return summary;
    }
}
