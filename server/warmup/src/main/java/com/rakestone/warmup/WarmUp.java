package com.rakestone.warmup;

import com.rakestone.config.Layout;
import com.rakestone.transport.IntervalTimer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * Trades on a private cluster inside this JVM, so that the JIT compiler has compiled what a primary runs before this
 * node's first order or takeover. The cluster has its own random keys, ephemeral loopback ports and in-memory disks, so
 * nothing in it can reach a real venue or journal.
 */
public final class WarmUp {
    /** The log configuration drops this thread's records, since they describe no real replica. */
    public static final String THREAD_NAME = "warm-up";

    private static final long FAULT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(400);
    private static final long SUSPENSION_POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private WarmUp() {}

    /**
     * Runs on a daemon thread for a total of {@code duration}, but not while {@code isSuspended} is true. {@code layout}
     * is that of the real cluster.
     */
    public static CompletableFuture<Void> start(Duration duration, Layout layout, BooleanSupplier isSuspended) {
        if (duration.isZero()) {
            return CompletableFuture.completedFuture(null);
        }
        return CompletableFuture.runAsync(() -> runFor(duration, layout, isSuspended), WarmUp::startThread);
    }

    /** A suspension can last all day, so it closes the private cluster. */
    private static void runFor(Duration duration, Layout layout, BooleanSupplier isSuspended) {
        long remainingNs = duration.toNanos();
        while (remainingNs > 0) {
            if (isSuspended.getAsBoolean()) {
                LockSupport.parkNanos(SUSPENSION_POLL_INTERVAL_NS);
            } else {
                long deadlineNs = System.nanoTime() + remainingNs;
                runUntil(layout, cluster -> System.nanoTime() - deadlineNs >= 0 || isSuspended.getAsBoolean());
                remainingNs = deadlineNs - System.nanoTime();
            }
        }
    }

    static void runUntil(Layout layout, Predicate<WarmUpCluster> isDone) {
        try (WarmUpCluster cluster = new WarmUpCluster(layout)) {
            IntervalTimer faultTimer = new IntervalTimer(FAULT_INTERVAL_NS, System.nanoTime());
            while (!isDone.test(cluster)) {
                cluster.runDutyCycle();
                if (faultTimer.pollTick(System.nanoTime())) {
                    cluster.replacePrimary();
                }
            }
        }
    }

    private static void startThread(Runnable task) {
        Thread thread = new Thread(task, THREAD_NAME);
        thread.setDaemon(true);
        thread.start();
    }
}
