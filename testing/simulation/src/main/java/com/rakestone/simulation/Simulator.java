package com.rakestone.simulation;

import com.rakestone.config.Layout;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * Runs consecutive seeds in parallel, each on one thread.
 *
 * @param maxFailureCount no further seed starts once this many have failed
 */
public record Simulator(Layout layout, int threadCount, int maxFailureCount) {
    public SimulationSummary runSeeds(long firstSeed, long seedCount) {
        SimulationSummary summary = new SimulationSummary();
        AtomicLong startedCount = new AtomicLong();
        Runnable worker = () -> {
            while (summary.getFailureCount() < maxFailureCount) {
                long offset = startedCount.getAndIncrement();
                if (offset >= seedCount) {
                    return;
                }
                summary.addResult(SeedRun.runSeed(firstSeed + offset, layout));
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
