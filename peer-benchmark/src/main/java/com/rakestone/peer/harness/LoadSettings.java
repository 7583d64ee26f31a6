package com.rakestone.peer.harness;

import java.util.concurrent.ThreadFactory;
import org.agrona.concurrent.IdleStrategy;
import org.agrona.concurrent.YieldingIdleStrategy;

/**
 * The parameters of one run. Messages are evenly paced, and those due during the warm-up are not measured.
 *
 * @param syncCpu the CPU that all threads that sync share, or {@link #NO_CPU} for one each
 */
public record LoadSettings(
        Durability durability, int rate, int warmupSeconds, int durationSeconds, Threading threading, int syncCpu) {
    public static final int NO_CPU = -1;
    public static final int MESSAGE_LENGTH = 64;

    public long countWarmupMessages() {
        return (long) rate * warmupSeconds;
    }

    public long countMessages() {
        return (long) rate * (warmupSeconds + durationSeconds);
    }

    /** With {@code syncCpu}, a second thread keeps that CPU from idling during a sync, as in the gateway. */
    public ThreadFactory createSyncThreadFactory(int threadIndex) {
        if (syncCpu == NO_CPU) {
            return threading.createThreadFactory(threadIndex);
        }
        ThreadFactory factory = threading.createThreadFactory(syncCpu - Threading.FIRST_PINNED_CPU);
        factory.newThread(() -> {
                    while (true) {
                        YieldingIdleStrategy.INSTANCE.idle();
                    }
                })
                .start();
        return factory;
    }

    public IdleStrategy createSyncIdleStrategy() {
        return syncCpu == NO_CPU ? threading.createIdleStrategy() : YieldingIdleStrategy.INSTANCE;
    }

    /** When a replica counts as holding a message. */
    public enum Durability {
        DISK,
        MEMORY
    }
}
