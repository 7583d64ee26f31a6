package com.rakestone.storage.disk;

import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;

/** Spreads background I/O over time, so that journal writes rarely queue behind it. Not thread-safe. */
public final class IoRateLimiter {
    /** Unused time that carries over: enough for an agent that idles for a millisecond to reach its rate. */
    private static final long MAX_BURST_NS = TimeUnit.MILLISECONDS.toNanos(2);

    private final NanoClock clock;
    private long bytesPerSecond;
    private long readyTimeNs;

    public IoRateLimiter(NanoClock clock, long bytesPerSecond) {
        this.clock = clock;
        this.bytesPerSecond = bytesPerSecond;
        readyTimeNs = clock.nanoTime() - MAX_BURST_NS;
    }

    public void setBytesPerSecond(long bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
    }

    public boolean isReady() {
        return clock.nanoTime() >= readyTimeNs;
    }

    public void recordBytes(int byteCount) {
        long costNs = TimeUnit.SECONDS.toNanos(byteCount) / bytesPerSecond;
        readyTimeNs = Math.max(readyTimeNs, clock.nanoTime() - MAX_BURST_NS) + costNs;
    }
}
