package com.rakestone.gateway;

import com.rakestone.replication.election.StallMeter;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** The thread that samples the replica's {@link StallMeter}. */
final class StallSampler implements AutoCloseable {
    private static final long INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(1);

    /** Without a strategy no request waits, and an idle gateway should use little CPU time. */
    private static final long IDLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(25);

    private final Thread thread;

    StallSampler(StallMeter meter, BooleanSupplier hasStrategy) {
        thread = new Thread(() -> sampleUntilInterrupted(meter, hasStrategy), "stall-sampler");
        thread.setDaemon(true);
    }

    void start() {
        thread.start();
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private static void sampleUntilInterrupted(StallMeter meter, BooleanSupplier hasStrategy) {
        while (!Thread.currentThread().isInterrupted()) {
            long intervalNs = hasStrategy.getAsBoolean() ? INTERVAL_NS : IDLE_INTERVAL_NS;
            LockSupport.parkNanos(intervalNs);
            meter.recordSample(intervalNs);
        }
    }
}
