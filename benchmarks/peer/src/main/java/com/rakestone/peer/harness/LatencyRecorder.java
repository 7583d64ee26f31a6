package com.rakestone.peer.harness;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;
import org.agrona.DirectBuffer;

/** Measures the messages of a {@link SendSchedule} where they are received. */
public final class LatencyRecorder {
    private static final long DRAIN_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

    private final LoadSettings load;
    private final Histogram latenciesNs = Percentiles.createHistogram();
    private final long measurementStartNs;
    private final long measurementEndNs;
    private final long[] lastIndexes;
    private int completeClientCount;
    private long lastReceiveTimeNs;
    private long maxGapNs;

    public LatencyRecorder(LoadSettings load, long startTimeNs) {
        this(load, startTimeNs, 1);
    }

    public LatencyRecorder(LoadSettings load, long startTimeNs, int clientCount) {
        this.load = load;
        lastIndexes = new long[clientCount];
        Arrays.fill(lastIndexes, -1);
        measurementStartNs = startTimeNs + TimeUnit.SECONDS.toNanos(load.warmupSeconds());
        measurementEndNs = measurementStartNs + TimeUnit.SECONDS.toNanos(load.durationSeconds());
        lastReceiveTimeNs = measurementStartNs;
    }

    public void recordMessage(DirectBuffer buffer, int offset, long nowNs) {
        long index = buffer.getLong(offset + SendSchedule.INDEX_OFFSET);
        int clientIndex = (int) (index % lastIndexes.length);
        long lastIndex = lastIndexes[clientIndex];
        if (index <= lastIndex) {
            throw new IllegalStateException("message " + index + " was received after message " + lastIndex);
        }
        lastIndexes[clientIndex] = index;
        if (index + lastIndexes.length >= load.countMessages()) {
            completeClientCount++;
        }
        if (index >= load.countWarmupMessages()) {
            latenciesNs.recordValue(nowNs - buffer.getLong(offset + SendSchedule.INTENDED_TIME_OFFSET));
            maxGapNs = Math.max(maxGapNs, nowNs - lastReceiveTimeNs);
            lastReceiveTimeNs = nowNs;
        }
    }

    public boolean isComplete(long nowNs) {
        return hasLastMessage() || nowNs > measurementEndNs + DRAIN_TIMEOUT_NS;
    }

    /** Returns the figures. If the last message is missing, the time until {@code nowNs} counts as an outage. */
    public Measurement toMeasurement(long nowNs) {
        long messageCount = load.countMessages() - load.countWarmupMessages();
        long receivedCount = latenciesNs.getTotalCount();
        long elapsedNs = Math.max(measurementEndNs, lastReceiveTimeNs) - measurementStartNs;
        long outageNs = Math.max(maxGapNs, hasLastMessage() ? 0 : nowNs - lastReceiveTimeNs);
        return new Measurement(
                measurementStartNs,
                messageCount,
                messageCount - receivedCount,
                Math.round(receivedCount * 1e9 / elapsedNs),
                Percentiles.fromHistogram(latenciesNs),
                outageNs / 1e6);
    }

    private boolean hasLastMessage() {
        return completeClientCount == lastIndexes.length;
    }
}
