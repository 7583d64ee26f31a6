package com.rakestone.bench.support;

import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/** A distribution of durations. Only {@link #addAll} may be called from several threads. */
public final class LatencyHistogram {
    /** Values are stored in tenths of a microsecond. */
    private static final long UNIT_NS = 100;

    private static final double UNITS_PER_US = 10;
    private static final int SIGNIFICANT_DIGITS = 3;
    private static final int PREALLOCATED_SIGNIFICANT_DIGITS = 2;

    private final Histogram histogram;

    public LatencyHistogram() {
        this(new Histogram(SIGNIFICANT_DIGITS));
    }

    private LatencyHistogram(Histogram histogram) {
        this.histogram = histogram;
    }

    /** Creates a small histogram, accurate to one percent, that never allocates. */
    public static LatencyHistogram createPreallocated() {
        return new LatencyHistogram(new Histogram(TimeUnit.DAYS.toNanos(1) / UNIT_NS, PREALLOCATED_SIGNIFICANT_DIGITS));
    }

    public static LatencyHistogram read(Path file) {
        return new LatencyHistogram(
                Histogram.decodeFromByteBuffer(ByteBuffer.wrap(Io.call(() -> Files.readAllBytes(file))), 0));
    }

    public void write(Path file) {
        ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
        int length = histogram.encodeIntoByteBuffer(buffer);
        Io.call(() -> Files.write(file, Arrays.copyOf(buffer.array(), length)));
    }

    /** Records a duration. A negative one, which the checker reports as a violation, counts as zero. */
    public void recordNs(long durationNs) {
        histogram.recordValue(Math.max(0, durationNs) / UNIT_NS);
    }

    public synchronized void addAll(LatencyHistogram other) {
        histogram.add(other.histogram);
    }

    public long getCount() {
        return histogram.getTotalCount();
    }

    public double getPercentileUs(double percentile) {
        return histogram.getValueAtPercentile(percentile) / UNITS_PER_US;
    }

    public Percentiles toPercentiles() {
        return new Percentiles(
                getCount(),
                getPercentileUs(50),
                getPercentileUs(90),
                getPercentileUs(99),
                getPercentileUs(99.9),
                getPercentileUs(99.99),
                getPercentileUs(100));
    }

    /** Percentiles in microseconds. They are 0 if {@code count} is 0. */
    public record Percentiles(long count, double p50, double p90, double p99, double p999, double p9999, double max) {}
}
