package com.rakestone.warmup;

import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.agrona.concurrent.NanoClock;

/**
 * Tells whether a primary has enough real traffic to compile its order path without the warm-up, which would then only
 * compete with it. Idle strategies and a few orders leave the code cold. See journal/warm-up.md.
 */
public final class LoadDetector {
    private static final long SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);

    /** 10,000 entries a second, with which a method reaches the optimizing compiler within two seconds. */
    private static final long MAX_ENTRY_INTERVAL_NS = TimeUnit.MICROSECONDS.toNanos(100);

    private final BooleanSupplier isPrimary;
    private final LongSupplier appliedIndex;
    private final NanoClock clock;
    private long sampleTimeNs;
    private long sampleIndex;
    private boolean isRateHigh;

    public LoadDetector(BooleanSupplier isPrimary, LongSupplier appliedIndex, NanoClock clock) {
        this.isPrimary = isPrimary;
        this.appliedIndex = appliedIndex;
        this.clock = clock;
        sampleTimeNs = clock.nanoTime();
        sampleIndex = appliedIndex.getAsLong();
    }

    public boolean isUnderLoad() {
        long elapsedNs = clock.nanoTime() - sampleTimeNs;
        if (elapsedNs >= SAMPLE_INTERVAL_NS) {
            long index = appliedIndex.getAsLong();
            isRateHigh = index - sampleIndex >= elapsedNs / MAX_ENTRY_INTERVAL_NS;
            sampleIndex = index;
            sampleTimeNs += elapsedNs;
        }
        return isRateHigh && isPrimary.getAsBoolean();
    }
}
