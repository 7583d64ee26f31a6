package com.rakestone.engine.api;

import com.rakestone.engine.table.Hashes;
import com.rakestone.protocol.InboundMessage;
import java.util.SortedMap;

/**
 * Asks the primary to search the event history for the order and the earlier versions of an execution. It answers with
 * an ExecutionLookupEntry, or for an import with an ImportLookupEntry, that has {@code number}.
 *
 * @param currentDay the group's trading day, which may differ from that of {@code message}
 * @param venueId the venue that the order must have; 0 for any
 * @param lastSequences for each strategy that may own the order, the sequence of its last event of {@code currentDay}
 * @param lastUnindexedEntry the events up to this journal index are from version 4, so only a scan finds them
 * @param isRestoredDay whether a restore may have lost the order or one of its IDs, so that the execution is also sought by its own ID
 * @param statedVenueId the venue that a statement names for such an order, or 0
 * @param mayLackFills whether a restore still awaits that venue's statement, so that the only stored fill with an execution ID
 *     can be the other side of the trade
 */
public record ExecutionLookup(
        long number,
        int currentDay,
        int venueId,
        InboundMessage message,
        SortedMap<Integer, Long> lastSequences,
        long lastUnindexedEntry,
        boolean isRestoredDay,
        int statedVenueId,
        boolean mayLackFills) {
    /** Returns what the event index has in place of an order's ID for an execution of a restored day. No order's ID is negative. */
    public static long computeIndexKey(int venueId, long executionId) {
        return Hashes.combineHash(Hashes.combineHash(0, venueId), executionId) | Long.MIN_VALUE;
    }
}
