package com.rakestone.gateway.session;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Briefly holds most of one session's backlog after a takeover, while other sessions still recover. A recovery takes
 * several round trips through the journal, and each would wait behind the reports of that backlog. See
 * journal/failover-time.md.
 */
final class BacklogHold {
    /** The oldest requests are sent at once, so a small backlog is never held. */
    static final int UNHELD_REQUEST_COUNT = 512;

    /** Counts from the session's opening, and bounds the delay that a slow or unreachable venue causes. */
    static final long MAX_DURATION_NS = TimeUnit.MILLISECONDS.toNanos(25);

    /** Null once the hold has ended. */
    private TakeoverLog.@Nullable Measurement takeover;

    private boolean hasOpened;
    private long endTimeNs;
    private int sentCount;

    /** {@code takeover} is null on a standby. */
    void setTakeover(TakeoverLog.@Nullable Measurement takeover) {
        this.takeover = takeover;
        hasOpened = false;
    }

    /** Returns whether {@code adapter} must send nothing now. */
    boolean pollHold(VenueAdapter adapter, long nowNs) {
        if (takeover == null || adapter.getPhase() != VenueAdapter.Phase.SENDING) {
            return false;
        }
        if (!hasOpened) {
            hasOpened = true;
            endTimeNs = nowNs + MAX_DURATION_NS;
            sentCount = 0;
        }
        if (takeover.isComplete() || nowNs - endTimeNs >= 0) {
            takeover = null;
        }
        return takeover != null && sentCount >= UNHELD_REQUEST_COUNT;
    }

    void recordRequests(int count) {
        sentCount += count;
    }
}
