package com.rakestone.replication.election;

import com.rakestone.replication.log.LagMeter;
import com.rakestone.replication.peer.Deadline;
import com.rakestone.replication.peer.TimeoutClock;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Decides, for one epoch, whether the primary's lag is its own. A standby serves no strategy, so under overload it keeps
 * up only until it takes over. An overloaded state machine applies entries at about its highest rate, and a slow one
 * does not.
 */
final class PrimaryLag {
    private static final long PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(250);

    /** Overload alone lowers the rate by a factor of about 5 if the same thread serves thousands of strategies. */
    private static final int MIN_SLOWDOWN_FACTOR = 16;

    private final LagMeter lag;
    private final LongSupplier appliedIndex;
    private final Deadline periodEnd;
    private long periodStartIndex;
    private long lastPeriodEntryCount;
    private long maxPeriodEntryCount;

    /** Set while a primary that was elected during its replay has not caught up. */
    private boolean isReplaying;

    PrimaryLag(TimeoutClock clock, LagMeter lag, LongSupplier appliedIndex) {
        this.lag = lag;
        this.appliedIndex = appliedIndex;
        periodEnd = new Deadline(clock, PERIOD_NS);
        periodEnd.restart();
        periodStartIndex = appliedIndex.getAsLong();
        isReplaying = lag.isLagging();
    }

    void update() {
        isReplaying &= lag.isLagging();
        if (periodEnd.restartIfExpired()) {
            lastPeriodEntryCount = appliedIndex.getAsLong() - periodStartIndex;
            periodStartIndex += lastPeriodEntryCount;
            maxPeriodEntryCount = isReplaying ? 0 : Math.max(maxPeriodEntryCount, lastPeriodEntryCount);
        }
    }

    boolean isReplaying() {
        return isReplaying;
    }

    boolean isStateMachineSlow() {
        return lag.isLagging() && (isReplaying || lastPeriodEntryCount * MIN_SLOWDOWN_FACTOR <= maxPeriodEntryCount);
    }
}
