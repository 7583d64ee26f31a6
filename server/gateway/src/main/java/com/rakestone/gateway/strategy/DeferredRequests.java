package com.rakestone.gateway.strategy;

import com.rakestone.protocol.sbe.CancelAllDecoder;
import com.rakestone.protocol.sbe.ReplaceOrderDecoder;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The requests of one logon whose lookup is slow, and which later requests therefore overtake. Nearly all are retries.
 * Because one may be new, a request that would have acted on it waits for it, up to a timeout. After that it is denied
 * if it is new, so that no order survives its cancel and no replace undoes a later one. See journal/retries.md.
 */
final class DeferredRequests {
    /** Requests keep their order behind a lookup for this long. */
    static final long DEFERRAL_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(2);

    /** The timeout is this fraction of the maximum age: 100 ms by default. */
    static final int TIMEOUT_DIVISOR = 10;

    private final long timeoutNs;
    private final Deque<QueuedRequest> requests = new ArrayDeque<>();
    private final Long2ObjectHashMap<QueuedRequest> requestsById = new Long2ObjectHashMap<>();
    private @Nullable QueuedRequest newestReplace;

    /** The oldest requests that a cancel-all has overtaken. */
    private int countBeforeCancelAll;

    /** The oldest requests that a replace has overtaken. Only the state machine knows which IDs name one order. */
    private int countBeforeReplace;

    DeferredRequests(long maxOrderAgeNs) {
        timeoutNs = maxOrderAgeNs / TIMEOUT_DIVISOR;
    }

    boolean isEmpty() {
        return requests.isEmpty();
    }

    /** Returns false if {@code request} keeps its position. A late cancel-all would cancel the orders that overtook it. */
    boolean tryDeferRequest(QueuedRequest request, long nowNs) {
        if (request.type == CancelAllDecoder.TEMPLATE_ID
                || request.isShedRun()
                || nowNs - request.lookupStartTimeNs < DEFERRAL_DELAY_NS) {
            return false;
        }
        requests.addLast(request);
        requestsById.put(request.getClientOrderId(), request);
        newestReplace = isReplace(request) ? request : newestReplace;
        return true;
    }

    /** Returns whether the new {@code request} may be journaled now, and if so marks those that it overtakes. */
    boolean tryOvertake(Request request, long nowNs) {
        if (requests.isEmpty()) {
            return true;
        }
        if (request.isShedRun()) {
            // Its range may include a deferred request's ID.
            return false;
        }
        boolean isCancelAll = request.type == CancelAllDecoder.TEMPLATE_ID;
        QueuedRequest target = request.hasTarget() ? requestsById.get(request.getTargetId()) : null;
        if (isAwaited(target, nowNs)
                || (isReplace(request) && isAwaited(newestReplace, nowNs))
                || (isCancelAll && isAwaited(requests.getLast(), nowNs))) {
            return false;
        }
        if (target != null) {
            target.isOvertaken = true;
        }
        countBeforeCancelAll = isCancelAll ? requests.size() : countBeforeCancelAll;
        countBeforeReplace = isReplace(request) ? requests.size() : countBeforeReplace;
        return true;
    }

    /** Returns the oldest request, which must exist. */
    QueuedRequest getOldest() {
        QueuedRequest oldest = requests.getFirst();
        oldest.isOvertaken |= countBeforeCancelAll > 0 || (countBeforeReplace > 0 && isReplace(oldest));
        return oldest;
    }

    void removeOldest() {
        QueuedRequest oldest = requests.removeFirst();
        requestsById.remove(oldest.getClientOrderId());
        newestReplace = oldest.equals(newestReplace) ? null : newestReplace;
        countBeforeCancelAll = Math.max(0, countBeforeCancelAll - 1);
        countBeforeReplace = Math.max(0, countBeforeReplace - 1);
    }

    void cancelLookups() {
        requests.forEach(request -> request.lookup.cancel());
    }

    private boolean isAwaited(@Nullable QueuedRequest request, long nowNs) {
        return request != null && nowNs - request.lookupStartTimeNs < timeoutNs;
    }

    private static boolean isReplace(Request request) {
        return request.type == ReplaceOrderDecoder.TEMPLATE_ID;
    }
}
