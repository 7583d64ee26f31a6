package com.rakestone.bench.stage;

import com.rakestone.bench.support.LatencyHistogram;
import com.rakestone.protocol.timing.ProbeTimes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** The stage durations of sampled requests. The durations of one request add up to its latency. Thread-safe. */
public final class StageBreakdown {
    /**
     * One stage.
     *
     * @param slowestMeanUs its mean among the slowest 1% of the requests
     * @param slowestLongestPercent the percentage of those requests in which it was the longest stage
     */
    public record Row(
            String stage,
            double meanUs,
            double p50Us,
            double p99Us,
            double slowestMeanUs,
            long slowestLongestPercent) {}

    /** {@code stages} is empty if {@code sampleCount} is 0. */
    public record Summary(int sampleCount, List<Row> stages) {}

    private static final PathStage[] STAGES = PathStage.values();
    private static final int TOTAL_INDEX = STAGES.length;

    private final List<long[]> paths = new ArrayList<>();

    /** A stage that has no time, or that ended before its predecessor, gets the duration 0. */
    synchronized void addPath(long startTimeNs, long[] stageEndTimesNs, long endTimeNs) {
        long[] durationsNs = new long[TOTAL_INDEX + 1];
        long timeNs = startTimeNs;
        for (int index = 0; index < STAGES.length; index++) {
            if (stageEndTimesNs[index] != ProbeTimes.NO_TIME) {
                durationsNs[index] = Math.max(0, Math.min(stageEndTimesNs[index], endTimeNs) - timeNs);
                timeNs += durationsNs[index];
            }
        }
        durationsNs[TOTAL_INDEX] = endTimeNs - startTimeNs;
        paths.add(durationsNs);
    }

    synchronized Summary summarize() {
        if (paths.isEmpty()) {
            return new Summary(0, List.of());
        }
        paths.sort(Comparator.comparingLong(path -> -path[TOTAL_INDEX]));
        List<long[]> slowestPaths = paths.subList(0, Math.max(1, paths.size() / 100));
        return new Summary(
                paths.size(),
                IntStream.range(0, STAGES.length)
                        .mapToObj(index -> summarizeStage(index, slowestPaths))
                        .toList());
    }

    private Row summarizeStage(int index, List<long[]> slowestPaths) {
        LatencyHistogram histogram = new LatencyHistogram();
        paths.forEach(path -> histogram.recordNs(path[index]));
        long longestCount = slowestPaths.stream()
                .filter(path -> Arrays.stream(path, 0, STAGES.length).allMatch(durationNs -> durationNs <= path[index]))
                .count();
        return new Row(
                STAGES[index].name().toLowerCase(Locale.ROOT),
                computeMeanUs(paths, index),
                histogram.getPercentileUs(50),
                histogram.getPercentileUs(99),
                computeMeanUs(slowestPaths, index),
                Math.round(100.0 * longestCount / slowestPaths.size()));
    }

    private static double computeMeanUs(List<long[]> paths, int index) {
        return Math.round(
                        paths.stream().mapToLong(path -> path[index]).average().orElse(0) / 100)
                / 10.0;
    }
}
