package com.rakestone.simulation.cluster;

import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.agrona.concurrent.EpochNanoClock;
import org.agrona.concurrent.SystemEpochNanoClock;
import quickfix.SystemTime;
import quickfix.SystemTimeSource;

/** QuickFIX/J's one static clock. It has the time of the cluster that the calling thread runs, or else the system's. */
final class FixClock implements SystemTimeSource {
    private static final long SECOND_NS = TimeUnit.SECONDS.toNanos(1);
    private static final ThreadLocal<EpochNanoClock> CLOCK = ThreadLocal.withInitial(SystemEpochNanoClock::new);

    static {
        SystemTime.setTimeSource(new FixClock());
    }

    private FixClock() {}

    static <T> T callInSimulatedTime(SimulatedCluster cluster, Supplier<T> action) {
        EpochNanoClock previous = CLOCK.get();
        CLOCK.set(cluster::getWallClockTimeNs);
        try {
            return action.get();
        } finally {
            CLOCK.set(previous);
        }
    }

    @Override
    public long getTime() {
        return TimeUnit.NANOSECONDS.toMillis(getTimeFromNanos());
    }

    @Override
    public long getTimeFromNanos() {
        return CLOCK.get().nanoTime();
    }

    @Override
    public LocalDateTime getNow() {
        long timeNs = getTimeFromNanos();
        return LocalDateTime.ofEpochSecond(timeNs / SECOND_NS, (int) (timeNs % SECOND_NS), ZoneOffset.UTC);
    }
}
