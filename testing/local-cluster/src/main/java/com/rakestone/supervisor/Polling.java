package com.rakestone.supervisor;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Waits for a state of a cluster or of its processes. An interrupt does not end a wait, so cleanup code can use it. */
public final class Polling {
    private static final long INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);

    private Polling() {}

    /** Calls {@code source} until its value satisfies {@code condition} or {@code timeout} passes. Returns the last value. */
    public static <T> T pollUntil(Supplier<T> source, Predicate<T> condition, Duration timeout) {
        long deadlineNs = System.nanoTime() + timeout.toNanos();
        T value = source.get();
        while (!condition.test(value) && System.nanoTime() - deadlineNs < 0) {
            LockSupport.parkNanos(INTERVAL_NS);
            value = source.get();
        }
        return value;
    }

    /** Returns whether {@code condition} held within {@code timeout}. */
    public static boolean pollUntil(BooleanSupplier condition, Duration timeout) {
        return pollUntil(condition::getAsBoolean, Boolean::booleanValue, timeout);
    }
}
