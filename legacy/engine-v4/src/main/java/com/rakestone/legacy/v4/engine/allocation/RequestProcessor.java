package com.rakestone.legacy.v4.engine.allocation;

import org.agrona.DirectBuffer;

/** Applies strategy requests on behalf of {@link WaitingRequests}. */
public interface RequestProcessor {
    /**
     * Applies a valid entry. A request is answered unless its logon has ended or an allocation check defers it.
     *
     * @param isIdKnownUnused true for a deferred request, whose ID has been blocked since its last attempt
     */
    void applyValidEntry(DirectBuffer buffer, int frameOffset, boolean isIdKnownUnused);

    /** Returns the order ID of the order whose chain has {@code targetId}; {@code targetId} itself if there is none. */
    long resolveOrderId(int strategyId, long targetId);
}
