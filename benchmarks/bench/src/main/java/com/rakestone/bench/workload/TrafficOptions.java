package com.rakestone.bench.workload;

import com.rakestone.bench.support.Ranges;

/**
 * The parameters of generated traffic. Equal parameters give an equal trace.
 *
 * @param rate the mean requests per second, without the flood
 * @param hasMicrobursts whether about ten bursts a second run for 1 ms at eight times the mean rate
 * @param hasRandomIds whether client order IDs are random 63-bit integers instead of increasing ones
 * @param workingOrderCount how many working orders to build up and then maintain; 0 derives it from the rate
 * @param floodRate if positive, the last strategy sends this many requests per second in addition to {@code rate}
 * @param oldRetryRate how many of the requests per second repeat a request of any age
 * @param replacePercent the share of replaces; the rest keeps its ratio of new orders to cancels
 * @param cancelsAtEnd whether the trace continues past its duration until every working order is canceled
 */
public record TrafficOptions(
        double rate,
        double durationSeconds,
        long seed,
        boolean hasMicrobursts,
        boolean hasRandomIds,
        int workingOrderCount,
        double floodRate,
        double oldRetryRate,
        double replacePercent,
        boolean cancelsAtEnd) {
    public static final int DEFAULT_REPLACE_PERCENT = 7;

    private static final int MAX_REPLACE_PERCENT = 99;
    private static final int MAX_RATE = 20_000_000;
    private static final int MAX_DURATION_SECONDS = 86_400;
    private static final int MAX_WORKING_ORDER_COUNT = 20_000_000;
    private static final int MAX_DEFAULT_WORKING_ORDER_COUNT = 50_000;

    /** Each request is retried at most once, so at a half no request would grow old. */
    private static final double MAX_OLD_RETRY_SHARE = 0.4;

    public TrafficOptions {
        Ranges.requireInRange("--rate", rate, 1, MAX_RATE);
        Ranges.requireInRange("--duration", durationSeconds, 0.1, MAX_DURATION_SECONDS);
        Ranges.requireInRange("--working-orders", workingOrderCount, 0, MAX_WORKING_ORDER_COUNT);
        Ranges.requireInRange("--flood-rate", floodRate, 0, MAX_RATE);
        Ranges.requireInRange("--old-retry-rate", oldRetryRate, 0, (rate + floodRate) * MAX_OLD_RETRY_SHARE);
        Ranges.requireInRange("--replace-percent", replacePercent, 0, MAX_REPLACE_PERCENT);
        if (workingOrderCount == 0) {
            workingOrderCount = (int) Math.min(MAX_DEFAULT_WORKING_ORDER_COUNT, Math.ceil(rate / 10));
        }
    }

    public static TrafficOptions createSteady(double rate, double durationSeconds, long seed) {
        return new TrafficOptions(rate, durationSeconds, seed, false, false, 0, 0, 0, DEFAULT_REPLACE_PERCENT, false);
    }

    /** Returns the share of cancels among all requests, given their share at the default {@link #replacePercent}. */
    double scaleCancelShare(double defaultShare) {
        return defaultShare * ((100 - replacePercent) / (100 - DEFAULT_REPLACE_PERCENT));
    }

    double getTotalRate() {
        return rate + floodRate;
    }
}
