package com.rakestone.gateway.strategy;

import com.rakestone.protocol.sbe.CancelAllDecoder;
import com.rakestone.protocol.sbe.ReplaceOrderDecoder;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Long2LongCounterMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The requests of one logon whose lookup is slow, and which later requests therefore overtake. Nearly all are retries.
 * Because one may be new, a request that acts on it is deferred behind it, without a timeout: if it overtook, the next
 * logon would not know that, and an order would survive its cancel. See journal/retries.md.
 */
final class DeferredRequests {
    /** Requests keep their order behind a lookup for this long. */
    static final long DEFERRAL_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(2);

    /** A replace waits for one with another target for this fraction of the maximum age: 100 ms by default. */
    static final int TIMEOUT_DIVISOR = 10;

    private final long timeoutNs;
    private final Deque<QueuedRequest> requests = new ArrayDeque<>();
    private final Long2ObjectHashMap<QueuedRequest> requestsById = new Long2ObjectHashMap<>();
    private final Long2LongCounterMap replaceCountsByTargetId = new Long2LongCounterMap(0);
    private @Nullable QueuedRequest newestReplace;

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
        boolean isDeferred = request.isLookupPending()
                ? !isBarrier(request) && nowNs - request.enqueueTimeNs >= DEFERRAL_DELAY_NS
                : !request.isIdUsed() && actsOnDeferredRequest(request);
        if (isDeferred) {
            requests.addLast(request);
            requestsById.put(request.getClientOrderId(), request);
            if (isReplace(request)) {
                newestReplace = request;
                replaceCountsByTargetId.incrementAndGet(request.getTargetId());
            }
        }
        return isDeferred;
    }

    /** Returns whether the new {@code request} may be journaled now, and if so marks the replaces that it overtakes. */
    boolean tryOvertake(Request request, long nowNs) {
        if (requests.isEmpty()) {
            return true;
        }
        if (isBarrier(request) || actsOnDeferredRequest(request) || (isReplace(request) && awaitsReplace(nowNs))) {
            return false;
        }
        countBeforeReplace = isReplace(request) ? requests.size() : countBeforeReplace;
        return true;
    }

    /** Returns the oldest request, which must exist. */
    QueuedRequest getOldest() {
        QueuedRequest oldest = requests.getFirst();
        oldest.isOvertaken |= countBeforeReplace > 0 && isReplace(oldest);
        return oldest;
    }

    void removeOldest() {
        QueuedRequest oldest = requests.removeFirst();
        requestsById.remove(oldest.getClientOrderId());
        if (isReplace(oldest)) {
            replaceCountsByTargetId.decrementAndGet(oldest.getTargetId());
        }
        newestReplace = oldest.equals(newestReplace) ? null : newestReplace;
        countBeforeReplace = Math.max(0, countBeforeReplace - 1);
    }

    void cancelLookups() {
        requests.forEach(request -> request.lookup.cancel());
    }

    private boolean actsOnDeferredRequest(Request request) {
        return (request.hasTarget() && requestsById.containsKey(request.getTargetId()))
                || (isReplace(request) && replaceCountsByTargetId.containsKey(request.getTargetId()));
    }

    private boolean awaitsReplace(long nowNs) {
        return newestReplace != null && nowNs - newestReplace.enqueueTimeNs < timeoutNs;
    }

    /** Either may act on any earlier request. */
    private static boolean isBarrier(Request request) {
        return request.type == CancelAllDecoder.TEMPLATE_ID || request.isShedRun();
    }

    private static boolean isReplace(Request request) {
        return request.type == ReplaceOrderDecoder.TEMPLATE_ID;
    }
}
