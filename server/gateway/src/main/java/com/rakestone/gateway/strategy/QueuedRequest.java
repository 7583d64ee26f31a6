package com.rakestone.gateway.strategy;

import com.rakestone.gateway.lookup.Lookup;
import com.rakestone.protocol.EventHistory;
import org.jspecify.annotations.Nullable;

/** A request that a {@link RetryFilter} has neither journaled nor answered yet. */
final class QueuedRequest extends Request {
    final Lookup lookup;

    /** False if the ID was known to be unused without {@link #lookup}. */
    boolean hasLookup;

    long enqueueTimeNs;

    /** Whether it may have acted on a deferred request when it was deferred itself. */
    boolean isDependent;

    /** The next request with the same ID, while this one waits for the answer to an earlier one. */
    @Nullable
    QueuedRequest nextDuplicate;

    QueuedRequest(Lookup lookup) {
        this.lookup = lookup;
    }

    boolean isLookupPending() {
        return hasLookup && !lookup.isComplete();
    }

    /** Valid unless {@link #isLookupPending}. */
    boolean isIdUsed() {
        return hasLookup && lookup.getFingerprint() != EventHistory.NOT_FOUND;
    }
}
