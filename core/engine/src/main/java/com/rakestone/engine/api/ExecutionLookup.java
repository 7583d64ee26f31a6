package com.rakestone.engine.api;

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
 */
public record ExecutionLookup(
        long number,
        int currentDay,
        int venueId,
        InboundMessage message,
        SortedMap<Integer, Long> lastSequences,
        long lastUnindexedEntry) {}
