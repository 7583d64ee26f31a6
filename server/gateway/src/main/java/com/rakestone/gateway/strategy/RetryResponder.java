package com.rakestone.gateway.strategy;

import com.rakestone.engine.strategy.Fingerprints;
import com.rakestone.gateway.lookup.Lookup;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.EventCodec;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/** Answers one logon's requests whose ID has an outcome. Only the number of these answers is journaled. */
final class RetryResponder {
    private final RequestJournal journal;
    private final LogonScope scope;
    private final FrameOutbox outbox;
    private final EventStream events;
    private final Event answer = new Event();
    private final UnsafeBuffer frame = new UnsafeBuffer(new byte[EventCodec.MAX_FRAME_LENGTH]);

    /** By ID: the original outcomes of the requests that the state machine is comparing. */
    private final Long2ObjectHashMap<Event> deferredOutcomes = new Long2ObjectHashMap<>();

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
        return lookup.isOfPreviousDay() || events.hasSent(lookup.getOutcome().sequence);
    }

    /** An amendment under a shed run's last ID is no retry if it names an open order, which only the state machine knows. */
    static boolean needsStateMachine(QueuedRequest request, Lookup lookup) {
        return lookup.getFingerprint() == Fingerprints.SHED_REQUEST && request.hasTarget();
    }

    /** Must precede the entry of a request that {@link #needsStateMachine}. */
    void deferAnswer(Lookup lookup) {
        deferredOutcomes.put(
                lookup.getOutcome().clientOrderId, lookup.getOutcome().copy());
    }

    /** Returns false unless the state machine's unsequenced answer of {@code type} belongs to a deferred one. */
    boolean trySendDeferredAnswer(long clientOrderId, EventType type) {
        Event outcome = deferredOutcomes.isEmpty() ? null : deferredOutcomes.remove(clientOrderId);
        if (outcome != null) {
            sendAnswerFrame(outcome, type != EventType.ID_CONFLICT, Reason.NONE);
        }
        return outcome != null;
    }

    void sendAnswer(QueuedRequest request, Lookup lookup) {
        Event outcome = lookup.getOutcome();
        boolean isRetry = !lookup.isOfPreviousDay() && request.matchesOutcome(lookup);
        if (isRetry) {
            retryCount++;
        } else {
            conflictCount++;
            lastConflictId = outcome.clientOrderId;
        }
        sendAnswerFrame(outcome, isRetry, lookup.isOfPreviousDay() ? Reason.PREVIOUS_DAY : Reason.NONE);
    }

    private void sendAnswerFrame(Event outcome, boolean isRetry, Reason conflictReason) {
        if (isRetry) {
            answer.copyFrom(outcome).sequence = 0;
        } else {
            answer.reset(EventType.ID_CONFLICT, outcome.clientOrderId);
            answer.reason = conflictReason;
            answer.journalIndex = outcome.journalIndex;
            answer.journalTimeNs = outcome.journalTimeNs;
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
