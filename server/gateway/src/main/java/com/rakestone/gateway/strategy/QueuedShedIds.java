package com.rakestone.gateway.strategy;

import com.rakestone.protocol.sbe.ShedRunDecoder;

/**
 * A range that contains the IDs that one logon's unjournaled shed runs deny. A cancel that names one must not overtake.
 * A run's own range also covers the working orders since the client first shed, so this starts at the first skipped ID.
 */
final class QueuedShedIds {
    private static final long NO_GAP = Long.MAX_VALUE;

    /** The lowest ID that the client has skipped since its last run. An earlier logon may have skipped any. */
    private long firstSkippedId = 1;

    private long minId = 1;
    private long maxId;

    /** May be repeated for a request that had to wait. {@code highestId} is that of the earlier requests. */
    void onRequestOffered(Request request, long highestId) {
        long id = request.getClientOrderId();
        if (id > highestId && id - highestId > 1) {
            firstSkippedId = Math.min(firstSkippedId, highestId + 1);
        }
        if (request.isShedRun()) {
            long firstId = request.getLong(ShedRunDecoder.firstClientOrderIdEncodingOffset());
            long startId = Math.min(id, Math.max(firstId, firstSkippedId));
            minId = minId > maxId ? startId : Math.min(minId, startId);
            maxId = Math.max(maxId, id);
            firstSkippedId = NO_GAP;
        }
    }

    void onRunJournaled(long runId) {
        minId = Math.max(minId, runId + 1);
    }

    boolean containsId(long clientOrderId) {
        return clientOrderId >= minId && clientOrderId <= maxId;
    }
}
