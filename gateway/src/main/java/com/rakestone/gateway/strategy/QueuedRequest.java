package com.rakestone.gateway.strategy;

import com.rakestone.gateway.lookup.Lookup;
import com.rakestone.protocol.EventHistory;
import com.rakestone.protocol.sbe.NewOrderDecoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** A reusable copy of a request that a {@link RetryFilter} has neither journaled nor answered yet. */
final class QueuedRequest {
    /** A new order is the longest request. */
    final UnsafeBuffer body = new UnsafeBuffer(new byte[NewOrderDecoder.BLOCK_LENGTH]);

    final Lookup lookup;
    int type;

    /** False if the ID was known to be unused without {@link #lookup}. */
    boolean hasLookup;

    /** The next request with the same ID, while this one waits for the answer to an earlier one. */
    @Nullable
    QueuedRequest nextDuplicate;

    QueuedRequest(Lookup lookup) {
        this.lookup = lookup;
    }

    void copyFrom(int type, DirectBuffer buffer, int offset, int length) {
        this.type = type;
        body.putBytes(0, buffer, offset, Math.min(length, body.capacity()));
    }

    long getClientOrderId() {
        return RequestJournal.getClientOrderId(body, 0);
    }

    boolean isLookupPending() {
        return hasLookup && !lookup.isComplete();
    }

    /** Valid unless {@link #isLookupPending}. */
    boolean isIdUsed() {
        return hasLookup && lookup.getFingerprint() != EventHistory.NOT_FOUND;
    }
}
