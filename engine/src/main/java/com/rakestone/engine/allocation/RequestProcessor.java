package com.rakestone.engine.allocation;

import org.agrona.DirectBuffer;

/** Applies strategy requests on behalf of {@link WaitingRequests}. */
public interface RequestProcessor {
    /** Answers a valid request frame, unless its logon has ended or an allocation check defers it. */
    void applyRequest(DirectBuffer buffer, int frameOffset);

    /** Applies a deferred request again. Its ID has been blocked since the last attempt, so it has no outcome. */
    void applyDeferredRequest(DirectBuffer buffer, int frameOffset);

    /** Returns the order ID of the order whose chain has {@code targetId}; {@code targetId} itself if there is none. */
    long resolveOrderId(int strategyId, long targetId);
}
