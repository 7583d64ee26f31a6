package com.rakestone.warmup;

import com.rakestone.config.Layout;
import com.rakestone.config.VenueProtocolName;
import com.rakestone.transport.IntervalTimer;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Trades on a private cluster inside this JVM, so that the JIT compiler has compiled what a primary runs before this
 * node's first order or takeover. The cluster has its own random keys, ephemeral loopback ports and in-memory disks, so
 * nothing in it can reach a real venue or journal.
 */
public final class WarmUp {
    /** The log configuration drops this thread's records, since they describe no real replica. */
    public static final String THREAD_NAME = "warm-up";

    private static final int REPLAY_REQUEST_COUNT = 200_000;
    private static final int REPLAY_DURATION_DIVISOR = 4;
    private static final int REQUESTS_PER_POLL = 1000;
    private static final int PRICE_UPDATE_COUNT = 700;
    private static final int REQUESTS_PER_PRICE_UPDATE = 64;
    private static final long FAULT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(400);

    /** A stall precedes each takeover. Without one, a resend has too few messages to get its code compiled. */
    private static final long STALL_DURATION_NS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final long FIRST_ORDER_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);
    private static final long SUSPENSION_POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private WarmUp() {}

    /**
     * Trades on a daemon thread for a total of {@code duration} after the first accepted order, but not while
     * {@code isSuspended} is true. {@code layout}, {@code protocols} and {@code hasFixClients} are those of the real cluster.
     */
    public static CompletableFuture<Void> start(
            Duration duration,
            Layout layout,
            Set<VenueProtocolName> protocols,
            boolean hasFixClients,
            BooleanSupplier isSuspended) {
        if (duration.isZero()) {
            return CompletableFuture.completedFuture(null);
        }
        return CompletableFuture.runAsync(
                () -> runFor(duration, layout, protocols, hasFixClients, isSuspended), WarmUp::startThread);
    }

    /** Applies entries to a private state machine on a daemon thread, for about a second or until {@code isDone} is true. */
    public static CompletableFuture<Void> startReplay(Set<VenueProtocolName> protocols, BooleanSupplier isDone) {
        return CompletableFuture.runAsync(() -> runReplay(protocols, isDone), WarmUp::startThread);
    }

    private static void runReplay(Set<VenueProtocolName> protocols, BooleanSupplier isDone) {
        try (WarmUpEngine engine = new WarmUpEngine()) {
            ReplayWarmUp requests = new ReplayWarmUp(engine, protocols);
            for (int count = 0; count < REPLAY_REQUEST_COUNT && !isDone.getAsBoolean(); count += REQUESTS_PER_POLL) {
                requests.applyRequests(count + REQUESTS_PER_POLL);
            }
        }
    }

    /**
     * The JVM drops a queued compilation whose method is no longer called, so the calls must last until C2 has caught up. Each
     * repetition has a new engine, which bounds the memory of its event store.
     */
    private static void repeatReplay(long durationNs, Set<VenueProtocolName> protocols, BooleanSupplier isSuspended) {
        long deadlineNs = System.nanoTime() + durationNs;
        BooleanSupplier isDone = () -> System.nanoTime() - deadlineNs >= 0 || isSuspended.getAsBoolean();
        while (!isDone.getAsBoolean()) {
            runReplay(protocols, isDone);
        }
    }

    /** An operator can enable these limits or start a price feed at the peak. */
    static void runOptionalLimits(Set<VenueProtocolName> protocols, BooleanSupplier isSuspended) {
        try (WarmUpEngine engine = new WarmUpEngine()) {
            WarmUpMarket.createOptionalLimits(WarmUpEngine.STRATEGY_ID).forEach(engine::applyCommand);
            ReplayWarmUp requests = new ReplayWarmUp(engine, protocols);
            for (int update = 1; update <= PRICE_UPDATE_COUNT && !isSuspended.getAsBoolean(); update++) {
                requests.applyRequests(update * REQUESTS_PER_PRICE_UPDATE);
                engine.applyCommand(WarmUpMarket.createPriceUpdate(update));
            }
        }
    }

    /** A suspension can last all day, so it closes the private cluster. Returns the number of accepted orders. */
    static long runFor(
            Duration duration,
            Layout layout,
            Set<VenueProtocolName> protocols,
            boolean hasFixClients,
            BooleanSupplier isSuspended) {
        long remainingNs = duration.toNanos();
        long orderCount = 0;
        while (remainingNs > 0) {
            if (isSuspended.getAsBoolean()) {
                LockSupport.parkNanos(SUSPENSION_POLL_INTERVAL_NS);
                continue;
            }
            runOptionalLimits(protocols, isSuspended);
            repeatReplay(remainingNs / REPLAY_DURATION_DIVISOR, protocols, isSuspended);
            try (WarmUpCluster cluster = new WarmUpCluster(layout, protocols, hasFixClients)) {
                awaitFirstOrder(cluster, isSuspended);
                long deadlineNs = System.nanoTime() + remainingNs;
                runUntil(cluster, () -> System.nanoTime() - deadlineNs >= 0 || isSuspended.getAsBoolean());
                remainingNs = deadlineNs - System.nanoTime();
                orderCount += cluster.getAcceptedOrderCount();
            }
        }
        return orderCount;
    }

    static void runUntil(WarmUpCluster cluster, BooleanSupplier isDone) {
        IntervalTimer faultTimer = new IntervalTimer(FAULT_INTERVAL_NS, System.nanoTime());
        boolean isStalled = false;
        while (!isDone.getAsBoolean()) {
            cluster.runDutyCycle();
            long nowNs = System.nanoTime();
            if (faultTimer.pollTick(nowNs)) {
                cluster.replacePrimary();
                isStalled = false;
            } else if (!isStalled && faultTimer.getDelayNs(nowNs) <= STALL_DURATION_NS) {
                cluster.stallFixVenues();
                isStalled = true;
            }
        }
    }

    /** In a cold JVM the election and the initial commands take 0.5 to 2 s. See journal/catch-up.md. */
    private static void awaitFirstOrder(WarmUpCluster cluster, BooleanSupplier isSuspended) {
        long deadlineNs = System.nanoTime() + FIRST_ORDER_TIMEOUT_NS;
        while (cluster.getAcceptedOrderCount() == 0
                && System.nanoTime() - deadlineNs < 0
                && !isSuspended.getAsBoolean()) {
            cluster.runDutyCycle();
        }
    }

    private static void startThread(Runnable task) {
        Thread thread = new Thread(task, THREAD_NAME);
        thread.setDaemon(true);
        thread.start();
    }
}
