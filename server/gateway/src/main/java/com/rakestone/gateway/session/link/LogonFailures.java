package com.rakestone.gateway.session.link;

import java.util.concurrent.TimeUnit;

/**
 * Remembers that this replica could not log on to a venue, as with a wrong clock, CA file or password, so that it hands
 * over. A standby cannot test a logon, so the failure lasts until the outage ends. If the venue refuses every replica,
 * the role therefore stays with the last one. See journal/bugs/fix-logon-fails-only-on-primary.md and journal/slow-primary.md.
 */
public final class LogonFailures {
    /** How the latest attempt ended. */
    public enum Outcome {
        /** With a Logout or a TLS error. The cause may be this replica, or the venue's hours. */
        REFUSED,
        /** The venue closed the connection without a message. The path works, and a standby would get the same result. */
        CLOSED,
        UNANSWERED
    }

    /** A venue keeps a frozen primary's logon for about three heartbeat intervals; this is the margin. */
    private static final long TIMEOUT_MARGIN_SECONDS = 7;

    /** A standby may be tried again after this many timeouts, in case that it is now the only one that can log on. */
    private static final int TIMEOUTS_PER_RETRY = 60;

    private static final int MAX_DOUBLING_COUNT = 6;

    private final long initialTimeoutNs;
    private Outcome outcome = Outcome.REFUSED;
    private int doublingCount;
    private boolean hasFailed;
    private long startTimeNs;

    public LogonFailures(int heartbeatIntervalSeconds, long nowNs) {
        initialTimeoutNs = TimeUnit.SECONDS.toNanos(3L * heartbeatIntervalSeconds + TIMEOUT_MARGIN_SECONDS);
        startTimeNs = nowNs;
    }

    public void recordOpenSession() {
        doublingCount = 0;
        outcome = Outcome.REFUSED;
    }

    public void recordOutcome(Outcome latestOutcome) {
        outcome = latestOutcome;
    }

    /** Returns whether {@link #pollFailure} reports a failure that the venue's answers have caused. */
    public boolean isRefused() {
        return hasFailed && outcome != Outcome.UNANSWERED;
    }

    /** Returns whether this replica counts as unable to log on. Each failure doubles the timeout of the next. */
    public boolean pollFailure(boolean isSessionDown, boolean isLoggingOn, long nowNs) {
        boolean isConnecting = isLoggingOn && outcome != Outcome.CLOSED;
        long timeoutNs = initialTimeoutNs << doublingCount;
        if (!isSessionDown || (hasFailed && !isConnecting && nowNs - startTimeNs >= TIMEOUTS_PER_RETRY * timeoutNs)) {
            doublingCount = Math.min(MAX_DOUBLING_COUNT, doublingCount + (hasFailed ? 1 : 0));
            hasFailed = false;
        } else if (isConnecting && nowNs - startTimeNs >= timeoutNs) {
            hasFailed = true;
        }
        if (!isSessionDown || hasFailed == isConnecting) {
            startTimeNs = nowNs;
        }
        return hasFailed;
    }
}
