package com.rakestone.gateway;

import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;

/** Detects a load so low that one spinning thread can run the whole order path. See journal/thread-layout.md. */
final class LoadMonitor implements Agent {
    private static final long WINDOW_NS = TimeUnit.MILLISECONDS.toNanos(20);

    /** 5,000 entries a second. A request causes about two entries. */
    private static final long MAX_ENTRIES_PER_WINDOW = 100;

    private static final long MIN_LOW_DURATION_NS = TimeUnit.SECONDS.toNanos(1);

    private final BooleanSupplier areOrdersExpected;
    private final LongSupplier appliedIndex;
    private final NanoClock clock;
    private volatile boolean isLoadLow;
    private long windowStartTimeNs;
    private long windowStartIndex;
    private long lastHighTimeNs;

    /** @param areOrdersExpected the load is never low without it, so a takeover starts with a thread for each stage */
    LoadMonitor(BooleanSupplier areOrdersExpected, LongSupplier appliedIndex, NanoClock clock) {
        this.areOrdersExpected = areOrdersExpected;
        this.appliedIndex = appliedIndex;
        this.clock = clock;
        windowStartTimeNs = clock.nanoTime();
        lastHighTimeNs = windowStartTimeNs;
    }

    /** Any thread may call it. */
    boolean isLoadLow() {
        return isLoadLow;
    }

    /** Other threads read this object in every duty cycle, so no field is written more than once per window. */
    @Override
    public int doWork() {
        long nowNs = clock.nanoTime();
        if (lastHighTimeNs != windowStartTimeNs
                && (!areOrdersExpected.getAsBoolean()
                        || appliedIndex.getAsLong() - windowStartIndex > MAX_ENTRIES_PER_WINDOW)) {
            lastHighTimeNs = windowStartTimeNs;
        }
        if (nowNs - windowStartTimeNs >= WINDOW_NS) {
            windowStartTimeNs = nowNs;
            windowStartIndex = appliedIndex.getAsLong();
        }
        boolean isLowNow = nowNs - lastHighTimeNs >= MIN_LOW_DURATION_NS;
        if (isLowNow != isLoadLow) {
            isLoadLow = isLowNow;
        }
        return 0;
    }

    @Override
    public String roleName() {
        return "load-monitor";
    }
}
