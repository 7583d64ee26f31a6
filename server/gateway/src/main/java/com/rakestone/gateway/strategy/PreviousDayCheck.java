package com.rakestone.gateway.strategy;

import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.NewOrderDecoder;

/** Decides which of a logon's new orders are retries of the previous trading day's. See journal/retries.md. */
final class PreviousDayCheck {
    /** 0 while the check is off. */
    private long highestId;

    void enableCheck(long highestPreviousDayId) {
        highestId = highestPreviousDayId;
    }

    boolean coversRequest(Request request) {
        return request.getClientOrderId() <= highestId && request.type == NewOrderDecoder.TEMPLATE_ID;
    }

    /** The lookup of {@code request} must have found an outcome of the previous day. A denied order has not traded. */
    boolean isRetry(QueuedRequest request) {
        return coversRequest(request)
                && request.lookup.getOutcome().type == EventType.ACKED
                && request.matchesOutcome(request.lookup);
    }

    /** Another request under one of the previous day's IDs shows that the program has restarted its IDs. */
    void onNewRequest(QueuedRequest request) {
        if (request.hasOutcome() && !request.matchesOutcome(request.lookup)) {
            highestId = 0;
        }
    }
}
