package com.rakestone.bench.support;

import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Blocks the calling thread. Times are on {@link System#nanoTime}. An interrupt ends a wait with an exception. */
public final class Waits {
    private static final long POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(5);

    private Waits() {}

    public static void sleepUntil(long timeNs) {
        for (long waitNs = timeNs - System.nanoTime(); waitNs > 0; waitNs = timeNs - System.nanoTime()) {
            LockSupport.parkNanos(waitNs);
            if (Thread.currentThread().isInterrupted()) {
                throw new CancellationException(
                        "thread " + Thread.currentThread().getName() + " was interrupted");
            }
        }
    }

    public static void sleepFor(Duration duration) {
        sleepUntil(System.nanoTime() + duration.toNanos());
    }

    /** Returns whether {@code condition} held within {@code timeout}. */
    public static boolean waitUntil(BooleanSupplier condition, Duration timeout) {
        return waitWhileProgressing(condition, () -> 0, timeout);
    }

    /** Returns true when {@code condition} holds, or false when {@code progress} has not changed for {@code timeout}. */
    public static boolean waitWhileProgressing(BooleanSupplier condition, LongSupplier progress, Duration timeout) {
        long lastValue = progress.getAsLong();
        long lastChangeTimeNs = System.nanoTime();
        while (!condition.getAsBoolean()) {
            long nowNs = System.nanoTime();
            long value = progress.getAsLong();
            if (value != lastValue) {
                lastValue = value;
                lastChangeTimeNs = nowNs;
            } else if (nowNs - lastChangeTimeNs >= timeout.toNanos()) {
                return false;
            }
            sleepUntil(nowNs + POLL_INTERVAL_NS);
        }
        return true;
    }
}
