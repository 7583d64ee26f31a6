package com.rakestone.peer.floor;

import com.rakestone.peer.harness.LoadSettings;
import com.rakestone.peer.harness.Percentiles;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** Splits each sampled message's latency into stages, along the path through the replica that completed its quorum. */
public final class StageAnalysis {
    private static final List<Stage> STAGES = List.of(Stage.values());
    private static final int REPLICA_COUNT = 3;

    private final boolean isDiskMode;

    /** For each replica, the timestamps of the stages on the path through it. */
    private final List<Map<Stage, StageTimestamps>> paths = new ArrayList<>();

    private final List<Sample> samples = new ArrayList<>();

    StageAnalysis(LoadSettings load, Path directory, long startTimeNs) {
        isDiskMode = load.durability() == LoadSettings.Durability.DISK;
        for (int replicaIndex = 0; replicaIndex < REPLICA_COUNT; replicaIndex++) {
            paths.add(openPath(directory, replicaIndex));
        }
        for (long index = 0; index < load.countMessages(); index += StageTimestamps.MESSAGES_PER_SAMPLE) {
            if (index >= load.countWarmupMessages()) {
                addSample(
                        (int) (index / StageTimestamps.MESSAGES_PER_SAMPLE), startTimeNs + load.toSendOffsetNs(index));
            }
        }
        samples.sort(Comparator.comparingLong(Sample::getLatencyNs).reversed());
    }

    List<StageSummary> summarizeStages() {
        List<Percentiles> percentiles = IntStream.range(0, STAGES.size())
                .mapToObj(this::computePercentiles)
                .toList();
        List<Sample> slowest = samples.subList(0, (samples.size() + 99) / 100);
        List<Integer> dominantStages = slowest.stream()
                .map(sample -> sample.findDominantStage(percentiles))
                .toList();
        return IntStream.range(0, STAGES.size())
                .mapToObj(index -> new StageSummary(
                        STAGES.get(index),
                        percentiles.get(index),
                        computeMeanUs(slowest, index),
                        Collections.frequency(dominantStages, index) / (double) Math.max(1, slowest.size())))
                .toList();
    }

    private Map<Stage, StageTimestamps> openPath(Path directory, int replicaIndex) {
        Map<Stage, StageTimestamps> path = new EnumMap<>(Stage.class);
        for (Stage stage : STAGES) {
            boolean isSync = stage == Stage.SYNC_START || stage == Stage.SYNC_END;
            if (!isSync && stage != Stage.STANDBY_READ) {
                path.put(stage, StageTimestamps.open(directory, stage, 0));
            } else if (isSync ? isDiskMode : replicaIndex > 0) {
                path.put(stage, StageTimestamps.open(directory, stage, replicaIndex));
            }
        }
        return path;
    }

    private void addSample(int sampleIndex, long intendedTimeNs) {
        Sample secondDurable = paths.stream()
                .map(path -> new Sample(path, sampleIndex, intendedTimeNs))
                .sorted(Comparator.comparingLong(sample -> sample.getEndTimeNs(Stage.SYNC_END)))
                .toList()
                .get(1);
        if (secondDurable.getEndTimeNs(Stage.VENUE_READ) != Long.MAX_VALUE) {
            samples.add(secondDurable);
        }
    }

    private Percentiles computePercentiles(int stageIndex) {
        Histogram durationsNs = Percentiles.createHistogram();
        samples.forEach(sample -> durationsNs.recordValue(sample.getDurationNs(stageIndex)));
        return Percentiles.fromHistogram(durationsNs);
    }

    private static double computeMeanUs(List<Sample> selected, int stageIndex) {
        double meanNs = selected.stream()
                .mapToLong(sample -> sample.getDurationNs(stageIndex))
                .average()
                .orElse(0);
        return Math.rint(meanNs) / 1e3;
    }

    /**
     * One stage's part of the latency.
     *
     * @param tailMeanUs its mean duration in the slowest 1% of the messages
     * @param tailShare the share of those messages in which it exceeded its median by more than any other stage did
     */
    public record StageSummary(Stage stage, Percentiles durationUs, double tailMeanUs, double tailShare) {}

    /** One message's timestamps on one path. A stage that is not on the path has a duration of 0. */
    private static final class Sample {
        private final long[] timesNs = new long[STAGES.size() + 1];

        Sample(Map<Stage, StageTimestamps> path, int sampleIndex, long intendedTimeNs) {
            timesNs[0] = intendedTimeNs;
            for (int index = 0; index < STAGES.size(); index++) {
                StageTimestamps timestamps = path.get(STAGES.get(index));
                timesNs[index + 1] = timestamps == null ? timesNs[index] : timestamps.getTimeNs(sampleIndex);
            }
        }

        long getEndTimeNs(Stage stage) {
            return timesNs[STAGES.indexOf(stage) + 1];
        }

        long getDurationNs(int stageIndex) {
            return timesNs[stageIndex + 1] - timesNs[stageIndex];
        }

        long getLatencyNs() {
            return timesNs[STAGES.size()] - timesNs[0];
        }

        int findDominantStage(List<Percentiles> percentiles) {
            return IntStream.range(0, STAGES.size())
                    .boxed()
                    .max(Comparator.comparingDouble(index ->
                            getDurationNs(index) / 1e3 - percentiles.get(index).p50()))
                    .orElseThrow();
        }
    }
}
