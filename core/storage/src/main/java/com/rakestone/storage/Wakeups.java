package com.rakestone.storage;

/** Wakes the threads that storage hands work to. Each action is cheap when its thread is already running. */
public record Wakeups(Runnable journalWriter, Runnable replication, Runnable background) {
    /** For agents that share one thread or never block. */
    public static final Wakeups NONE = new Wakeups(() -> {}, () -> {}, () -> {});
}
