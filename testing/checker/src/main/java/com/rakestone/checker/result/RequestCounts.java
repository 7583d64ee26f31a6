package com.rakestone.checker.result;

import com.rakestone.protocol.sbe.Reason;
import java.util.Map;

/**
 * Totals over the trace and the events.
 *
 * @param requests trace rows, retries included
 * @param retries trace rows that repeat an ID, with the same fields or not
 * @param acked requests whose outcome is ACKED, retries excluded
 * @param denied requests whose outcome is DENIED, retries excluded
 * @param unanswered requests without an outcome, and retries without an answer
 * @param reachedVenue requests that arrived at a venue
 * @param fills FILLED events
 * @param maxWaitNs the longest wait, exempt ones included
 * @param journalEntries the highest journal index in an event, summed over the groups
 */
public record RequestCounts(
        long requests,
        long retries,
        long acked,
        Map<Reason, Long> denied,
        long unanswered,
        long reachedVenue,
        long fills,
        long maxWaitNs,
        long journalEntries) {}
