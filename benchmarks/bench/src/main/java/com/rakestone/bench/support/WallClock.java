package com.rakestone.bench.support;

import java.time.Duration;
import java.time.Instant;

/** Relates this host's wall clock, which other hosts can share, to its monotonic clock, which times the records. */
public final class WallClock {
    private static final int SAMPLE_COUNT = 16;

    private WallClock() {}

    /** Returns the {@link System#nanoTime} of {@code instant}, provided that the wall clock is not stepped in between. */
    public static long toNanoTime(Instant instant) {
        // A delay between the two readings lowers a sample, so the highest is the most accurate.
        long bestTimeNs = Long.MIN_VALUE;
        for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
            long nowNs = System.nanoTime();
            bestTimeNs = Math.max(
                    bestTimeNs, nowNs + Duration.between(Instant.now(), instant).toNanos());
        }
        return bestTimeNs;
    }
}
