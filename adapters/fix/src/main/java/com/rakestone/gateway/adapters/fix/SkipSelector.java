package com.rakestone.gateway.adapters.fix;

import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.sbe.InboundType;
import java.util.concurrent.TimeUnit;

/**
 * Selects the message that skips an outbound number. FIX prescribes a GapFill, for which QuickFIX/J takes time in
 * proportion to the number. So a long series of high numbers gets Heartbeats with PossDupFlag, unless the venue has
 * refused one. See journal/bugs/fix-heartbeat-skip-refused.md.
 */
final class SkipSelector {
    private static final long BUDGET_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    /** One connection can end for any reason. */
    private static final int MAX_FAILED_CONNECTION_COUNT = 2;

    private final long maxGapFillNumber;

    /** The sum of the higher numbers that get a GapFill in one interval: 2% of the sum of the lower ones. */
    private final long budget;

    private long intervalNumber;
    private long usedBudget;

    /** The first number that this connection has skipped with a Heartbeat, until the venue confirms it; otherwise 0. */
    private long unconfirmedNumber;

    private int failedConnectionCount;
    private boolean hasVenueAccepted;
    private boolean hasVenueRefused;

    SkipSelector(long maxGapFillNumber) {
        this.maxGapFillNumber = maxGapFillNumber;
        budget = maxGapFillNumber * maxGapFillNumber / 100;
    }

    /** Returns whether {@code number} is skipped with a Heartbeat, and records that. */
    boolean selectHeartbeat(long number, long wallClockNs) {
        if (number <= maxGapFillNumber || hasVenueRefused) {
            return false;
        }
        if (intervalNumber != wallClockNs / BUDGET_INTERVAL_NS) {
            intervalNumber = wallClockNs / BUDGET_INTERVAL_NS;
            usedBudget = 0;
        }
        if (usedBudget + number <= budget) {
            usedBudget += number;
            return false;
        }
        if (unconfirmedNumber == 0 && !hasVenueAccepted) {
            unconfirmedNumber = number;
        }
        return true;
    }

    /** A venue refuses a Heartbeat with a Reject, or ignores it and requests its number again. */
    void observeMessage(InboundMessage message) {
        if (unconfirmedNumber == 0) {
            return;
        }
        if (message.type == InboundType.HEARTBEAT && message.argument > unconfirmedNumber) {
            hasVenueAccepted = !hasVenueRefused;
            unconfirmedNumber = 0;
        } else if (message.type == InboundType.MESSAGE_REJECT || message.type == InboundType.RESEND_REQUEST) {
            hasVenueRefused |= message.argument == unconfirmedNumber;
        }
    }

    void observeDisconnection() {
        if (unconfirmedNumber != 0) {
            hasVenueRefused |= ++failedConnectionCount >= MAX_FAILED_CONNECTION_COUNT;
            unconfirmedNumber = 0;
        }
    }
}
