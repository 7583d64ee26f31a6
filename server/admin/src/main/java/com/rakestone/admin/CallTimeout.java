package com.rakestone.admin;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Measures the wait for replicas. It pauses while the client itself is busy, as in a new JVM's first TLS handshake. */
final class CallTimeout {
    /** Bounds the pauses of a call that repeats a failing handshake. */
    private static final long MAX_PAUSE_NS = TimeUnit.SECONDS.toNanos(3);

    private final long deadlineNs;
    private long previousTimeNs;
    private long pausedNs;

    CallTimeout(long nowNs, Duration timeout) {
        deadlineNs = nowNs + timeout.toNanos();
        previousTimeNs = nowNs;
    }

    boolean pollExpiry(long nowNs, boolean isClientBusy) {
        if (isClientBusy) {
            pausedNs = Math.min(MAX_PAUSE_NS, pausedNs + nowNs - previousTimeNs);
        }
        previousTimeNs = nowNs;
        return nowNs - pausedNs - deadlineNs >= 0;
    }
}
