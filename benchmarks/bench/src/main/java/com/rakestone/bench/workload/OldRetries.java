package com.rakestone.bench.workload;

import com.rakestone.checker.history.TraceRow;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** Draws retries from a sample of all of one strategy's earlier requests. It repeats each at most once, to defeat caches. */
final class OldRetries {
    /** Over all strategies. At 25,000 retries per second, a full sample gives a mean age of 40 s. */
    private static final int MAX_TOTAL_SAMPLE_SIZE = 1_000_000;

    private final double retryProbability;
    private final double maxSampleSize;
    private final RandomGenerator random;
    private final List<TraceRow> sample = new ArrayList<>();

    OldRetries(TrafficOptions traffic, double strategyShare, RandomGenerator random) {
        this.random = random;
        retryProbability = traffic.oldRetryRate() / traffic.getTotalRate();
        maxSampleSize = retryProbability == 0 ? 0 : strategyShare * MAX_TOTAL_SAMPLE_SIZE;
    }

    /** Returns whether the next request is a retry, and if so copies it into {@code row}. */
    boolean tryDrawRetry(TraceRow row) {
        if (sample.isEmpty() || random.nextDouble() >= retryProbability) {
            return false;
        }
        Collections.swap(sample, random.nextInt(sample.size()), sample.size() - 1);
        row.copyFrom(sample.remove(sample.size() - 1));
        return true;
    }

    /** Samples four times as many requests as are retried, so the sample grows and ages. */
    void offerRequest(TraceRow row) {
        if (sample.size() < maxSampleSize && random.nextDouble() * (1 - retryProbability) < 4 * retryProbability) {
            sample.add(new TraceRow().copyFrom(row));
        }
    }
}
