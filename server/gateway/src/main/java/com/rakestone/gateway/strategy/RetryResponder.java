package com.rakestone.gateway.strategy;

import com.rakestone.gateway.lookup.Lookup;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.EventCodec;
import com.rakestone.protocol.sbe.EventType;
import org.agrona.concurrent.UnsafeBuffer;

/** Answers one logon's requests whose ID has an outcome. Only the number of these answers is journaled. */
final class RetryResponder {
    private final RequestJournal journal;
    private final LogonScope scope;
    private final FrameOutbox outbox;
    private final EventStream events;
    private final FingerprintMatcher matcher = new FingerprintMatcher();
    private final Event answer = new Event();
    private final UnsafeBuffer frame = new UnsafeBuffer(new byte[EventCodec.MAX_FRAME_LENGTH]);

    // Since the last RetryCountsEntry.
    private int retryCount;
    private int conflictCount;
    private long lastConflictId;

    RetryResponder(RequestJournal journal, LogonScope scope, FrameOutbox outbox, EventStream events) {
        this.journal = journal;
        this.scope = scope;
        this.outbox = outbox;
        this.events = events;
    }

    /** An answer must follow the original outcome, because a client assigns answers to requests in order. */
    boolean isOutcomeSent(Lookup lookup) {
        return events.hasSent(lookup.getOutcome().sequence);
    }

    void sendAnswer(QueuedRequest request, Lookup lookup) {
        Event outcome = lookup.getOutcome();
        if (matcher.matchesRequest(lookup.getFingerprint(), request.type, request.body)) {
            answer.copyFrom(outcome).sequence = 0;
            retryCount++;
        } else {
            answer.reset(EventType.ID_CONFLICT, outcome.clientOrderId);
            answer.journalIndex = outcome.journalIndex;
            answer.journalTimeNs = outcome.journalTimeNs;
            conflictCount++;
            lastConflictId = outcome.clientOrderId;
        }
        EventCodec.encodeFrame(answer, frame.byteArray(), 0);
        outbox.sendFrame(frame, 0);
    }

    void journalCounts() {
        if (retryCount > 0 || conflictCount > 0) {
            journal.appendRetryCounts(scope, retryCount, conflictCount, lastConflictId);
            retryCount = 0;
            conflictCount = 0;
            lastConflictId = 0;
        }
    }
}
