package com.rakestone.gateway.sequencer;

import java.util.concurrent.TimeUnit;

/** Decides whether slow ID lookups are a reason for a handover. See journal/retries.md. */
final class LookupHealth {
    /** Disk workers that start this many lookups in {@link #WINDOW_NS} have a healthy disk: 20,000 a second. */
    private static final int HEALTHY_LOOKUP_COUNT = 1000;

    private static final long WINDOW_NS = TimeUnit.MILLISECONDS.toNanos(50);

    /** How long lookups may stay slow on a healthy disk. A standby would get the same demand on a colder cache. */
    private static final long BURST_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(400);

    /**
     * A standby is impaired for this long after its last impairment, so that retries that no disk keeps up with do not
     * cause continuous handovers. A primary whose peers are both impaired cannot hand over.
     */
    static final long HOLD_DOWN_NS = TimeUnit.SECONDS.toNanos(5);

    private long windowStartTimeNs;
    private long windowStartCount;
    private boolean wasDiskHealthy;
    private long lastFastTimeNs;
    private long holdDownEndTimeNs;

    LookupHealth(long nowNs) {
        windowStartTimeNs = nowNs;
        lastFastTimeNs = nowNs;
        holdDownEndTimeNs = nowNs;
    }

    /** Returns whether the replica is impaired. {@code diskLookupCount} counts from the start of the process. */
    boolean updateImpairment(boolean hasSlowLookup, long diskLookupCount, boolean isPrimary, long nowNs) {
        boolean isDiskHealthy = updateDiskHealth(diskLookupCount, nowNs);
        if (!hasSlowLookup) {
            lastFastTimeNs = nowNs;
        } else if (!isDiskHealthy || nowNs - lastFastTimeNs > BURST_TIMEOUT_NS) {
            holdDownEndTimeNs = nowNs + HOLD_DOWN_NS;
            return true;
        }
        return !isPrimary && nowNs - holdDownEndTimeNs < 0;
    }

    private boolean updateDiskHealth(long diskLookupCount, long nowNs) {
        boolean isCountReached = diskLookupCount - windowStartCount >= HEALTHY_LOOKUP_COUNT;
        if (isCountReached || nowNs - windowStartTimeNs > WINDOW_NS) {
            wasDiskHealthy = isCountReached;
            windowStartTimeNs = nowNs;
            windowStartCount = diskLookupCount;
        }
        return wasDiskHealthy;
    }
}
