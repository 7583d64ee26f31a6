package com.rakestone.gateway.adapters.fix;

import com.rakestone.transport.IntervalTimer;
import java.util.concurrent.TimeUnit;

/** Measures for how long a connection has had no input, in ticks, so that this process's own pause does not count. */
final class SilenceTimeout {
    private static final long TICK_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final int TICKS_PER_SECOND = 10;
    private static final int MAX_DOUBLING_COUNT = 4;

    /** A venue with a longer interval must answer TestRequests. */
    private static final int MAX_VENUE_INTERVAL_SECONDS = 300;

    private final IntervalTimer timer;
    private final int configuredSeconds;
    private int heartbeatIntervalSeconds;
    private int tickCount;

    /** The recoveries in a row that the venue's silence has ended. Each doubles the timeout of the next. */
    private int silentRecoveryCount;

    /** What the silence so far requires. */
    enum Action {
        NONE,
        SEND_TEST_REQUEST,
        DISCONNECT
    }

    SilenceTimeout(int heartbeatIntervalSeconds, long nowNs) {
        configuredSeconds = heartbeatIntervalSeconds;
        this.heartbeatIntervalSeconds = heartbeatIntervalSeconds;
        timer = new IntervalTimer(TICK_NS, nowNs);
    }

    long getTickDelayNs(long nowNs) {
        return timer.getDelayNs(nowNs);
    }

    /** The venue sends Heartbeats at the longer of the two intervals, at worst. 0 restores the configured one. */
    void setVenueInterval(int seconds) {
        heartbeatIntervalSeconds = Math.max(configuredSeconds, Math.min(MAX_VENUE_INTERVAL_SECONDS, seconds));
    }

    void recordInput() {
        tickCount = 0;
    }

    void recordOpenSession() {
        silentRecoveryCount = 0;
    }

    boolean hasRecentInput() {
        return tickCount == 0;
    }

    int getSilenceSeconds() {
        return tickCount / TICKS_PER_SECOND;
    }

    /** QuickFIX engines check their heartbeat timers once a second, so a Heartbeat can be that late. */
    Action pollAction(boolean isRecovering, long nowNs) {
        if (!timer.pollTick(nowNs)) {
            return Action.NONE;
        }
        int timeoutSeconds = (2 * heartbeatIntervalSeconds + 1) << (isRecovering ? silentRecoveryCount : 0);
        if (++tickCount > timeoutSeconds * TICKS_PER_SECOND) {
            silentRecoveryCount = Math.min(MAX_DOUBLING_COUNT, silentRecoveryCount + (isRecovering ? 1 : 0));
            return Action.DISCONNECT;
        }
        return tickCount == (heartbeatIntervalSeconds + 1) * TICKS_PER_SECOND + 1
                ? Action.SEND_TEST_REQUEST
                : Action.NONE;
    }
}
