package com.rakestone.simulation;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The totals of many seeds. They do not depend on the order in which results are added. Thread-safe. */
public final class SimulationSummary {
    /** How often a path was reached, and in how many seeds. */
    public record PathTotal(long count, long seedCount) {
        PathTotal addTotal(PathTotal other) {
            return new PathTotal(count + other.count, seedCount + other.seedCount);
        }
    }

    private final Map<String, PathTotal> paths = new HashMap<>();
    private final SortedMap<Long, Throwable> failuresBySeed = new TreeMap<>();
    private long seedCount;
    private long hash;
    private long simulatedTimeNs;

    synchronized void addResult(SeedResult result) {
        seedCount++;
        hash += result.hash();
        simulatedTimeNs += result.simulatedTimeNs();
        result.pathCounts().forEach((name, count) -> paths.merge(name, new PathTotal(count, 1), PathTotal::addTotal));
        if (result.failure() != null) {
            failuresBySeed.put(result.seed(), result.failure());
        }
    }

    public synchronized long getSeedCount() {
        return seedCount;
    }

    public synchronized long getHash() {
        return hash;
    }

    public synchronized Duration getSimulatedTime() {
        return Duration.ofNanos(simulatedTimeNs);
    }

    public synchronized int getFailureCount() {
        return failuresBySeed.size();
    }

    public synchronized SortedMap<Long, Throwable> getFailuresBySeed() {
        return new TreeMap<>(failuresBySeed);
    }

    public synchronized SortedMap<String, PathTotal> getPaths() {
        return new TreeMap<>(paths);
    }
}
