package com.rakestone.gateway.strategy;

import com.rakestone.gateway.lookup.Lookup;
import com.rakestone.protocol.EventHistory;
import org.jspecify.annotations.Nullable;

/** A request that a {@link RetryFilter} has neither journaled nor answered yet. */
final class QueuedRequest extends Request {
    final Lookup lookup;
    private final FingerprintMatcher matcher;
    private final PreviousDayCheck previousDayCheck;

    /** False if the ID was known to be unused without {@link #lookup}. */
    boolean hasLookup;

    long enqueueTimeNs;

    /** Whether it may have acted on a deferred request when it was deferred itself. */
    boolean isDependent;

    /** The next request with the same ID, while this one waits for the answer to an earlier one. */
    @Nullable
    QueuedRequest nextDuplicate;

    QueuedRequest(Lookup lookup, FingerprintMatcher matcher, PreviousDayCheck previousDayCheck) {
        this.previousDayCheck = previousDayCheck;
        this.lookup = lookup;
        this.matcher = matcher;
    }

    boolean isLookupPending() {
        return hasLookup && !lookup.isComplete();
    }

    /** Valid unless {@link #isLookupPending}. */
    boolean isIdUsed() {
        return hasOutcome() && (!lookup.isOfPreviousDay() || previousDayCheck.isRetry(this));
    }

    /** Returns whether {@code completedLookup} has found a request with the same fields. */
    boolean matchesOutcome(Lookup completedLookup) {
        return matcher.matchesRequest(completedLookup.getFingerprint(), type, body, getExtraFields());
    }

    boolean hasOutcome() {
        return hasLookup && lookup.getFingerprint() != EventHistory.NOT_FOUND;
    }
}
