package com.rakestone.acceptor;

import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs at most one refused connection a second. An instance belongs to one thread. */
final class RefusalLog {
    private static final Logger LOG = LoggerFactory.getLogger(RefusalLog.class);
    private static final long INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    private long nextTimeNs;

    RefusalLog(long nowNs) {
        nextTimeNs = nowNs;
    }

    void logRefusal(String host, String reason, long nowNs) {
        if (nowNs - nextTimeNs >= 0) {
            nextTimeNs = nowNs + INTERVAL_NS;
            LOG.warn("A FIX connection from {} is refused: {}", host, reason.replaceAll("[^ -~]", "?"));
        }
    }
}
