package com.rakestone.bench.support;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Starts and waits for the background threads of a run. None of them keeps the JVM alive. */
public final class DaemonThreads {
    private DaemonThreads() {}

    public static Thread start(String name, Runnable task) {
        Thread thread = new Thread(task, name);
        thread.setDaemon(true);
        thread.start();
        return thread;
    }

    public static void join(Thread thread) {
        try {
            thread.join();
        } catch (InterruptedException cause) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException("interrupted while waiting for thread " + thread.getName(), cause);
        }
    }

    public static <T> CompletableFuture<T> submit(String name, Supplier<T> task) {
        return CompletableFuture.supplyAsync(task, runnable -> start(name, runnable));
    }
}
