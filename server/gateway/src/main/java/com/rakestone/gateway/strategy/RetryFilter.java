package com.rakestone.gateway.strategy;

import com.rakestone.eventstore.OutcomeLookup;
import com.rakestone.gateway.lookup.MemoryLookups;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Separates one logon's new requests, which it journals, from those with a used ID, which it answers. The state machine
 * relies on this: it does not search the event history. New requests keep their order, except for {@link
 * DeferredRequests}. See journal/retries.md.
 *
 * <p>The state machine ignores every request of an earlier logon once it has accepted this one. So an ID is used exactly
 * if it is in the history or in {@link #pendingIds}, and it leaves the latter only when its outcome is in the history.
 * After this logon has ended, a found outcome is still right, and a journaled request is ignored.
 */
final class RetryFilter {
    /** A busy logon's queue grows beyond this while its stage has spare capacity. */
    static final int RESERVED_QUEUE_CAPACITY = 512;

    /** A slow lookup delays other requests for this long. A handover to a faster disk takes less. */
    private static final long MAX_BLOCKING_TIME_NS = TimeUnit.MILLISECONDS.toNanos(600);

    /** A client logs on again after 300 ms without an answer, so the time before this logon counts beyond this wait. */
    private static final long MIN_BLOCKING_TIME_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A cancel-all has no creation time, so its wait must end before that next logon, and after a handover's delay. */
    private static final long CANCEL_ALL_BLOCKING_TIME_NS = TimeUnit.MILLISECONDS.toNanos(250);

    /** Receives the requests whose ID is unused. */
    interface Journal {
        boolean hasCapacity(Request request);

        void appendRequest(Request request);
    }

    private final StageState stage;
    private final LogonScope scope;
    private final Journal journal;
    private final RetryResponder responder;
    private final MemoryLookups lookups;
    private final OutcomeLookup outcomes;
    private final PendingIds pendingIds = new PendingIds();

    /** A request with a pending lookup may be new, so those behind it wait. Their own lookups run meanwhile. */
    private final Queue<QueuedRequest> orderedRequests = new ArrayDeque<>();

    /** Retries that wait until their original outcome is sent. They delay no new request. */
    private final Queue<QueuedRequest> unansweredRetries = new ArrayDeque<>();

    private final DeferredRequests deferredRequests = new DeferredRequests();

    /** Requests whose position the journal has recorded. They delay only those that name one of their replaces. */
    private final Queue<QueuedRequest> overtakenRequests = new ArrayDeque<>();

    private final Deque<QueuedRequest> freeRequests = new ArrayDeque<>();
    private final FingerprintMatcher matcher = new FingerprintMatcher();
    private final PreviousDayCheck previousDayCheck = new PreviousDayCheck();

    private int queuedCount;
    private int queueCapacity = RESERVED_QUEUE_CAPACITY;

    RetryFilter(StageState stage, LogonScope scope, Journal journal, RetryResponder responder) {
        this.stage = stage;
        this.scope = scope;
        this.journal = journal;
        this.responder = responder;
        lookups = stage.channel.lookups;
        outcomes = Objects.requireNonNull(stage.history).outcomes;
    }

    /** A cancel may have to wait behind {@link #orderedRequests}, so they are limited to what one round trip journals. */
    boolean isFull() {
        return queuedCount == queueCapacity || orderedRequests.size() >= stage.inFlightLimit.getLimit();
    }

    /** From now on, a new order that the previous day has acked under the same ID gets ID_CONFLICT. */
    void enablePreviousDayCheck() {
        previousDayCheck.enableCheck(outcomes.getHighestRetainedId(scope.strategyId()));
    }

    boolean hasQueuedRequests() {
        return queuedCount > 0;
    }

    /** Returns whether a request that may be new is not journaled yet. */
    boolean hasUnjournaledRequest() {
        return !orderedRequests.isEmpty() || !deferredRequests.isEmpty() || !overtakenRequests.isEmpty();
    }

    /** Returns for how long the oldest request that is not journaled or answered has waited for its lookup. */
    long getLookupWaitNs() {
        QueuedRequest oldest = deferredRequests.isEmpty() ? orderedRequests.peek() : deferredRequests.getOldest();
        oldest = overtakenRequests.isEmpty() ? oldest : overtakenRequests.peek();
        return oldest != null && oldest.isLookupPending() ? stage.cycleTimeNs - oldest.enqueueTimeNs : 0;
    }

    /** Returns false if the request must wait. */
    boolean offerRequest(Request request) {
        if (isFull() || !journal.hasCapacity(request)) {
            return false;
        }
        long clientOrderId = request.getClientOrderId();
        if (!pendingIds.tryAcquireId(clientOrderId, request.hasHighestId)) {
            pendingIds.addDuplicate(copyRequest(request));
            return true;
        }
        boolean needsLookup = needsLookup(request);
        if (!needsLookup && orderedRequests.isEmpty() && deferredRequests.tryOvertake(request)) {
            journal.appendRequest(request);
        } else {
            enqueueRequest(copyRequest(request), needsLookup);
        }
        return true;
    }

    /** As {@link #offerRequest}, but a cancel with an unused ID also overtakes the queue, unless its target is pending. */
    boolean offerOvertakingCancel(Request cancel) {
        if (!journal.hasCapacity(cancel)) {
            return false;
        }
        if ((orderedRequests.isEmpty() && !isFull())
                || pendingIds.containsId(cancel.getTargetId())
                || needsLookup(cancel)
                || !deferredRequests.tryOvertake(cancel)
                || !pendingIds.tryAcquireId(cancel.getClientOrderId(), cancel.hasHighestId)) {
            return offerRequest(cancel);
        }
        journal.appendRequest(cancel);
        return true;
    }

    /** Journals and answers the requests that need not wait any longer. Returns their number. */
    int pollRequests() {
        return queuedCount == 0 ? 0 : pollQueues();
    }

    private int pollQueues() {
        int initialCount = queuedCount;
        while (!overtakenRequests.isEmpty() && isDispatchable(overtakenRequests.element())) {
            QueuedRequest request = overtakenRequests.remove();
            deferredRequests.onOvertakenRequestDispatched(request);
            dispatchRequest(request);
        }
        while (!deferredRequests.isEmpty()) {
            QueuedRequest request = deferredRequests.getOldest();
            if (deferredRequests.namesOvertakenReplace(request) && (request.isLookupPending() || !request.isIdUsed())) {
                deferredRequests.removeOldest();
                markOvertaken(request);
            } else if (isDispatchable(request)) {
                deferredRequests.removeOldest();
                dispatchRequest(request);
            } else if (isBlockedByDeferredRequests() && tryMarkOvertaken(request)) {
                deferredRequests.removeOldest();
            } else {
                break;
            }
        }
        while (!orderedRequests.isEmpty() && tryDispatchOrDefer(orderedRequests.element())) {
            orderedRequests.remove();
        }
        while (!unansweredRetries.isEmpty() && isAnswerable(unansweredRetries.element())) {
            answerRetries(unansweredRetries.remove());
        }
        return initialCount - queuedCount;
    }

    /** Reports the state machine's answer to a journaled request. An outcome must already be in the history. */
    void onAnswer(long clientOrderId) {
        QueuedRequest duplicate = pendingIds.releaseId(clientOrderId);
        if (duplicate != null) {
            enqueueRequest(duplicate, true);
        }
    }

    /** Follows the end of the logon. The client resends the queued requests under its next one. */
    void close() {
        stage.spareQueueCapacity += queueCapacity - RESERVED_QUEUE_CAPACITY;
        orderedRequests.forEach(request -> request.lookup.cancel());
        overtakenRequests.forEach(request -> request.lookup.cancel());
        deferredRequests.cancelLookups();
    }

    private boolean needsLookup(Request request) {
        return (!request.hasHighestId && outcomes.mayBeUsed(scope.strategyId(), request.getClientOrderId()))
                || previousDayCheck.coversRequest(request);
    }

    private boolean tryDispatchOrDefer(QueuedRequest request) {
        if (deferredRequests.tryDeferRequest(request, stage.cycleTimeNs)) {
            return true;
        }
        if (request.isLookupPending() && orderedRequests.size() > 1 && tryMarkOvertaken(request)) {
            return true;
        }
        if (!isDispatchable(request) || (!request.isIdUsed() && !deferredRequests.tryOvertake(request))) {
            return false;
        }
        dispatchRequest(request);
        return true;
    }

    private boolean isBlockedByDeferredRequests() {
        return deferredRequests.hasDependentRequest()
                || (!orderedRequests.isEmpty() && DeferredRequests.isBarrier(orderedRequests.element()));
    }

    private boolean hasBlockedTooLong(QueuedRequest request) {
        long waitNs = stage.cycleTimeNs - request.enqueueTimeNs;
        if (request.canExpire()) {
            return waitNs >= MIN_BLOCKING_TIME_NS && stage.cycleTimeNs - request.creationTimeNs >= MAX_BLOCKING_TIME_NS;
        }
        // Overtaking does not change the outcome of a cancel or a shed run.
        return waitNs
                >= (request.isCancel() || request.isShedRun() ? MIN_BLOCKING_TIME_NS : CANCEL_ALL_BLOCKING_TIME_NS);
    }

    /** The record of a shed run or a cancel-all determines what it covers, so it must follow the deferred requests. */
    private boolean tryMarkOvertaken(QueuedRequest request) {
        if (!request.isLookupPending()
                || !hasBlockedTooLong(request)
                || (DeferredRequests.isBarrier(request) && !deferredRequests.isEmpty())) {
            return false;
        }
        markOvertaken(request);
        return true;
    }

    private void markOvertaken(QueuedRequest request) {
        stage.journal.appendOvertakenRequest(scope, request);
        overtakenRequests.add(request);
        deferredRequests.onOvertaken(request);
    }

    private boolean isDispatchable(QueuedRequest request) {
        return !request.isLookupPending() && (request.isIdUsed() || journal.hasCapacity(request));
    }

    private void dispatchRequest(QueuedRequest request) {
        if (request.isIdUsed()) {
            unansweredRetries.add(request);
        } else {
            previousDayCheck.onNewRequest(request);
            journal.appendRequest(request);
            freeRequest(request);
        }
    }

    private boolean isAnswerable(QueuedRequest retry) {
        return responder.isOutcomeSent(retry.lookup)
                && (!RetryResponder.needsStateMachine(retry, retry.lookup) || journal.hasCapacity(retry));
    }

    /** One lookup answers {@code first} and each duplicate that waits for its ID. */
    private void answerRetries(QueuedRequest first) {
        long clientOrderId = first.getClientOrderId();
        for (QueuedRequest retry = first; retry != null; retry = pendingIds.releaseId(clientOrderId)) {
            if (RetryResponder.needsStateMachine(retry, first.lookup)) {
                // Its ID stays pending until the answer, which then releases the next duplicate.
                responder.deferAnswer(first.lookup);
                journal.appendRequest(retry);
                freeRequest(retry);
                return;
            }
            responder.sendAnswer(retry, first.lookup);
            freeRequest(retry);
        }
    }

    private void enqueueRequest(QueuedRequest request, boolean needsLookup) {
        request.hasLookup = needsLookup;
        request.enqueueTimeNs = stage.cycleTimeNs;
        if (needsLookup) {
            lookups.submitLookup(request.lookup, request.getClientOrderId(), previousDayCheck.coversRequest(request));
        }
        orderedRequests.add(request);
    }

    private QueuedRequest copyRequest(Request source) {
        queuedCount++;
        if (queuedCount == queueCapacity && stage.spareQueueCapacity > 0) {
            stage.spareQueueCapacity--;
            queueCapacity++;
        }
        QueuedRequest request = freeRequests.isEmpty()
                ? new QueuedRequest(
                        lookups.createLookup(scope.tradingDay(), scope.strategyId()), matcher, previousDayCheck)
                : freeRequests.pop();
        request.copyFrom(source);
        return request;
    }

    private void freeRequest(QueuedRequest request) {
        queuedCount--;
        if (queueCapacity > RESERVED_QUEUE_CAPACITY && queuedCount < queueCapacity / 2) {
            queueCapacity--;
            stage.spareQueueCapacity++;
        } else {
            freeRequests.push(request);
        }
    }
}
