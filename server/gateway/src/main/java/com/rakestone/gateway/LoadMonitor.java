package com.rakestone.gateway;

import com.rakestone.gateway.pipeline.Pipeline;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;

/**
 * Decides how many threads the order path needs. The level rises at once, and falls a second after its last cause. See
 * journal/thread-layout.md.
 */
final class LoadMonitor implements Agent {
    enum Level {
        LOW,
        MEDIUM,
        /** Also the level while no orders are expected, so that a takeover starts with a thread for each stage. */
        HIGH
    }

    private static final long WINDOW_NS = TimeUnit.MILLISECONDS.toNanos(20);

    /** 10,000 entries a second. A request causes about two entries. */
    private static final long MAX_LOW_ENTRIES_PER_WINDOW = 200;

    /** 600,000 entries a second. */
    private static final long MAX_MEDIUM_ENTRIES_PER_WINDOW = 12_000;

    /** Detects a host on which merged stages saturate below the entry limit. */
    private static final long MAX_BACKLOG_DURATION_NS = TimeUnit.MILLISECONDS.toNanos(5);

    private static final long HOLD_DURATION_NS = TimeUnit.SECONDS.toNanos(1);

    private final BooleanSupplier areOrdersExpected;
    private final LongSupplier appliedIndex;
    private final LongSupplier backlogStartTimeNs;
    private final NanoClock clock;
    private volatile Level level = Level.HIGH;
    private long windowStartTimeNs;
    private long windowStartIndex;
    private long lastHighTimeNs;
    private long lastMediumTimeNs;

    LoadMonitor(
            BooleanSupplier areOrdersExpected,
            LongSupplier appliedIndex,
            LongSupplier backlogStartTimeNs,
            NanoClock clock) {
        this.areOrdersExpected = areOrdersExpected;
        this.appliedIndex = appliedIndex;
        this.backlogStartTimeNs = backlogStartTimeNs;
        this.clock = clock;
        windowStartTimeNs = clock.nanoTime();
        lastHighTimeNs = windowStartTimeNs;
        lastMediumTimeNs = windowStartTimeNs;
    }

    /** Any thread may call it. */
    Level getLevel() {
        return level;
    }

    /** Other threads read {@link #level} in every duty cycle, so no field is written more than once per window. */
    @Override
    public int doWork() {
        long nowNs = clock.nanoTime();
        long index = appliedIndex.getAsLong();
        long entryCount = index - windowStartIndex;
        if (lastMediumTimeNs != windowStartTimeNs && entryCount > MAX_LOW_ENTRIES_PER_WINDOW) {
            lastMediumTimeNs = windowStartTimeNs;
        }
        if (lastHighTimeNs != windowStartTimeNs && isLoadHigh(entryCount, nowNs)) {
            lastHighTimeNs = windowStartTimeNs;
        }
        if (nowNs - windowStartTimeNs >= WINDOW_NS) {
            windowStartTimeNs = nowNs;
            windowStartIndex = index;
        }
        Level newLevel = computeLevel(nowNs);
        if (newLevel != level) {
            level = newLevel;
        }
        return 0;
    }

    @Override
    public String roleName() {
        return "load-monitor";
    }

    private boolean isLoadHigh(long entryCount, long nowNs) {
        long startTimeNs = backlogStartTimeNs.getAsLong();
        return !areOrdersExpected.getAsBoolean()
                || entryCount > MAX_MEDIUM_ENTRIES_PER_WINDOW
                || (startTimeNs != Pipeline.NO_BACKLOG && nowNs - startTimeNs > MAX_BACKLOG_DURATION_NS);
    }

    private Level computeLevel(long nowNs) {
        if (nowNs - lastHighTimeNs < HOLD_DURATION_NS) {
            return Level.HIGH;
        }
        return nowNs - lastMediumTimeNs < HOLD_DURATION_NS ? Level.MEDIUM : Level.LOW;
    }
}
