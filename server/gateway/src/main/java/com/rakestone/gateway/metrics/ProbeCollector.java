package com.rakestone.gateway.metrics;

import com.rakestone.protocol.timing.Probe;
import com.rakestone.protocol.timing.ProbeSpan;
import com.rakestone.protocol.timing.ProbeTimes;
import com.rakestone.protocol.timing.ProbedThread;
import java.io.IOException;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.LoggerFactory;

/** Turns the probes' samples into histograms and the trace file, on a thread of its own. */
public final class ProbeCollector implements AutoCloseable {
    private static final long INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long[] UPPER_BOUNDS_US = {5, 10, 25, 50, 100, 200, 400, 800, 1_600, 5_000, 20_000, 100_000};

    private final ProbeTimes times;
    private final Map<ProbeSpan, LatencyBuckets> bucketsBySpan = new EnumMap<>(ProbeSpan.class);
    private final CapacityMargin capacityMargin = new CapacityMargin(System.nanoTime());
    private final Thread thread = new Thread(this::collectUntilInterrupted, "probe-collector");

    public ProbeCollector(ProbeTimes times) {
        this.times = times;
        for (ProbeSpan span : ProbeSpan.values()) {
            bucketsBySpan.put(span, new LatencyBuckets(UPPER_BOUNDS_US));
        }
    }

    public void start() {
        thread.start();
    }

    public synchronized void addMetrics(MetricSet metrics) {
        Map<String, LatencyHistogram> histograms = new LinkedHashMap<>();
        bucketsBySpan.forEach((span, buckets) -> histograms.put(span.label, buckets.copyHistogram()));
        metrics.addHistograms(
                "stage_latency_seconds", "Time that sampled journal entries spent in a stage.", "stage", histograms);
        metrics.addGauge(
                        "capacity_margin_ratio", "The idle share of the busiest thread that applies or stores entries.")
                .addValue(capacityMargin.measureRatio(ProbedThread.getRunningThreads(), System.nanoTime()));
        MetricSet.Family workingTime =
                metrics.addCounter("thread_working_seconds", "Time in duty cycles that did work. Excludes spinning.");
        ProbedThread.getRunningThreads()
                .forEach(
                        running -> workingTime.addValue(running.getWorkingTimeNs() / 1e9, "thread", running.getName()));
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    /** Stays one interval behind the applied index, because the local sync can complete after the commit. */
    private void collectUntilInterrupted() {
        try (ProbeTraceWriter trace = new ProbeTraceWriter()) {
            long collectedIndex = 0;
            while (!thread.isInterrupted()) {
                long lastIndex = times.getLastIndex(Probe.APPLIED);
                LockSupport.parkNanos(INTERVAL_NS);
                long firstIndex =
                        Math.max(collectedIndex, lastIndex - (long) ProbeTimes.CAPACITY * ProbeTimes.SAMPLE_INTERVAL)
                                + ProbeTimes.SAMPLE_INTERVAL;
                bucketsBySpan.forEach((span, buckets) -> addLatencies(span, buckets, firstIndex, lastIndex));
                for (long index = firstIndex; index <= lastIndex; index += ProbeTimes.SAMPLE_INTERVAL) {
                    trace.writeEntry(times, index);
                }
                trace.writeThreadsAndFlush();
                collectedIndex = lastIndex;
            }
        } catch (IOException failure) {
            LoggerFactory.getLogger(ProbeCollector.class)
                    .warn("Cannot write the probe trace, so stage timing stops", failure);
        }
    }

    private synchronized void addLatencies(ProbeSpan span, LatencyBuckets buckets, long firstIndex, long lastIndex) {
        for (long index = firstIndex; index <= lastIndex; index += ProbeTimes.SAMPLE_INTERVAL) {
            long startTimeNs = times.getTimeNs(span.start, index);
            long endTimeNs = times.getTimeNs(span.end, index);
            if (startTimeNs != ProbeTimes.NO_TIME && endTimeNs != ProbeTimes.NO_TIME) {
                buckets.addLatency(endTimeNs - startTimeNs, 1);
            }
        }
    }
}
