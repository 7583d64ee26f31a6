package com.rakestone.gateway.monitoring;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.agrona.concurrent.NanoClock;

/**
 * Shares asynchronous results among HTTP requests. However many arrive, each key is loaded at most once per {@code
 * maxAge}, and never while an earlier load is incomplete. Thread-safe.
 */
final class ResultCache<T> {
    private record Entry<T>(CompletableFuture<T> load, CompletableFuture<T> result, long startTimeNs) {}

    private final NanoClock clock;
    private final Duration maxAge;
    private final Duration timeout;
    private final Map<String, Entry<T>> entries = new HashMap<>();

    ResultCache(NanoClock clock, Duration maxAge, Duration timeout) {
        this.clock = clock;
        this.maxAge = maxAge;
        this.timeout = timeout;
    }

    /** The result is shared, so the caller must not complete it. It fails if the load exceeds {@code timeout}. */
    synchronized CompletableFuture<T> getResult(String key, Supplier<CompletableFuture<T>> loader) {
        long nowNs = clock.nanoTime();
        entries.values().removeIf(entry -> entry.load().isDone() && nowNs - entry.startTimeNs() >= maxAge.toNanos());
        return entries.computeIfAbsent(key, absentKey -> {
                    CompletableFuture<T> load = loader.get();
                    return new Entry<>(load, load.copy().orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS), nowNs);
                })
                .result();
    }
}
