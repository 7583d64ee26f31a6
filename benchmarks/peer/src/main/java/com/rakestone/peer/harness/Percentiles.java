package com.rakestone.peer.harness;

import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/** A distribution of durations, in microseconds. */
public record Percentiles(double p50, double p90, double p99, double p999, double max) {
    /** Returns a histogram of nanoseconds. */
    public static Histogram createHistogram() {
        return new Histogram(TimeUnit.HOURS.toNanos(1), 3);
    }

    public static Percentiles fromHistogram(Histogram durationsNs) {
        return new Percentiles(
                durationsNs.getValueAtPercentile(50) / 1e3,
                durationsNs.getValueAtPercentile(90) / 1e3,
                durationsNs.getValueAtPercentile(99) / 1e3,
                durationsNs.getValueAtPercentile(99.9) / 1e3,
                durationsNs.getValueAtPercentile(100) / 1e3);
    }
}
