package com.rakestone.gateway.session.link;

import java.util.concurrent.TimeUnit;

/**
 * Spaces the logons that a venue refuses, because venues limit them or lock the account. A venue also refuses logons
 * while it still holds an earlier one, and those retries stay frequent so that they do not delay a takeover. See
 * journal/bugs/fix-refused-logons-flood.md.
 */
public final class LogonBackoff {
    /** The first retries are quick, because a refusal may only have shown which sequence numbers the venue expects. */
    private static final long FIRST_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final int INTERVAL_FACTOR = 4;

    /** A venue holds a silent logon for about three heartbeat intervals; this is the margin. */
    private static final long HOLD_MARGIN_NS = TimeUnit.SECONDS.toNanos(3);

    private final long maxIntervalNs;
    private final long maxHeldIntervalNs;
    private final long holdDurationNs;
    private long intervalNs;
    private long holdEndTimeNs;
    private long lastUpTimeNs;

    public LogonBackoff(int heartbeatIntervalSeconds, int maxIntervalMs, long nowNs) {
        long heartbeatIntervalNs = TimeUnit.SECONDS.toNanos(heartbeatIntervalSeconds);
        maxIntervalNs = TimeUnit.MILLISECONDS.toNanos(maxIntervalMs);
        maxHeldIntervalNs = heartbeatIntervalNs / 2;
        holdDurationNs = 3 * heartbeatIntervalNs + HOLD_MARGIN_NS;
        holdEndTimeNs = nowNs;
        lastUpTimeNs = nowNs;
    }

    /** Returns the minimum time between the starts of two logons. */
    public long getIntervalNs(long nowNs) {
        return mayBeHeld(nowNs) ? Math.min(intervalNs, maxHeldIntervalNs) : intervalNs;
    }

    /** Returns whether the venue may still hold a logon that it has not seen end. */
    public boolean mayBeHeld(long nowNs) {
        return nowNs - holdEndTimeNs < 0;
    }

    /** The replicated state shows no outage. A standby calls this too. */
    public void recordSessionUp(long nowNs) {
        lastUpTimeNs = nowNs;
    }

    /** After a long outage, the previous primary has already used the quick retries. */
    public void recordTakeover(long nowNs) {
        holdEndTimeNs = lastUpTimeNs + holdDurationNs;
        intervalNs = mayBeHeld(nowNs) ? 0 : maxIntervalNs;
    }

    /** A connection with a logon has ended, and the venue may not have noticed. */
    public void recordAbandonedLogon(long nowNs) {
        holdEndTimeNs = nowNs + holdDurationNs;
    }

    /** QuickFIX engines close a second logon without a Logout, so only a refusal with one counts while another may be held. */
    public void recordRefusal(boolean hasLogout, long nowNs) {
        if (hasLogout || !mayBeHeld(nowNs)) {
            intervalNs = Math.min(maxIntervalNs, Math.max(FIRST_INTERVAL_NS, INTERVAL_FACTOR * intervalNs));
        }
    }

    /** No attempt reaches the venue, so more of them cost it nothing, and its return must be noticed soon. */
    public void forgetRefusals() {
        intervalNs = 0;
    }

    /** The session is open, or has a new address, so the venue holds no other logon. */
    public void reset(long nowNs) {
        intervalNs = 0;
        holdEndTimeNs = nowNs;
    }
}
