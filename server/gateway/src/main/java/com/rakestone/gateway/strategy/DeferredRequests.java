package com.rakestone.gateway.strategy;

import com.rakestone.protocol.sbe.CancelAllDecoder;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.LongHashSet;

/**
 * The requests of one logon whose lookup is slow, and which later requests therefore overtake. Nearly all are retries.
 * Because one may be new, a request that may act on it is deferred behind it until the journal records the
 * overtaking: otherwise the next logon would not know of it, and an order would survive its cancel. See journal/retries.md.
 */
final class DeferredRequests {
    /** Requests keep their order behind a lookup for this long. */
    static final long DEFERRAL_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(2);

    /** Bounds {@link #independentIds} at 1 MiB. */
    private static final int MAX_INDEPENDENT_ID_COUNT = 65_536;

    private final Deque<QueuedRequest> requests = new ArrayDeque<>();
    private final LongHashSet deferredIds = new LongHashSet();
    private int replaceCount;

    /** The IDs of the overtaken replaces. Only its lookup shows whether such an ID names the replace's order. */
    private final LongHashSet overtakenReplaceIds = new LongHashSet();

    /** The requests that may act on an earlier one. */
    private int dependentCount;

    /**
     * Every ID of some orders that no deferred replace names: the orders that overtook, and their replaces. Of any other
     * two IDs, only the state machine knows whether they name one order.
     */
    private LongHashSet independentIds = new LongHashSet();

    boolean isEmpty() {
        return requests.isEmpty();
    }

    boolean hasDependentRequest() {
        return dependentCount > 0;
    }

    /** Returns false if {@code request} keeps its position. A late cancel-all would cancel the orders that overtook it. */
    boolean tryDeferRequest(QueuedRequest request, long nowNs) {
        boolean isDeferred = request.isLookupPending()
                ? !isBarrier(request) && nowNs - request.enqueueTimeNs >= DEFERRAL_DELAY_NS
                : !request.isIdUsed() && mayActOnDeferredRequest(request);
        if (isDeferred) {
            request.isDependent = mayActOnDeferredRequest(request);
            requests.addLast(request);
            dependentCount += request.isDependent ? 1 : 0;
            deferredIds.add(request.getClientOrderId());
            if (request.isReplace()) {
                replaceCount++;
                if (independentIds.contains(request.getTargetId())) {
                    clearIndependentIds();
                }
            }
        }
        return isDeferred;
    }

    /** Returns whether the new {@code request} may be journaled now. If so, the caller must journal it. */
    boolean tryOvertake(Request request) {
        if (requests.isEmpty()) {
            return !namesOvertakenReplace(request);
        }
        if (isBarrier(request) || mayActOnDeferredRequest(request)) {
            return false;
        }
        if (independentIds.size() == MAX_INDEPENDENT_ID_COUNT) {
            clearIndependentIds();
        }
        if (!request.hasTarget() || (request.isReplace() && independentIds.contains(request.getTargetId()))) {
            independentIds.add(request.getClientOrderId());
        }
        return true;
    }

    /** Returns the oldest request, which must exist. */
    QueuedRequest getOldest() {
        return requests.getFirst();
    }

    void removeOldest() {
        QueuedRequest oldest = requests.removeFirst();
        deferredIds.remove(oldest.getClientOrderId());
        dependentCount -= oldest.isDependent ? 1 : 0;
        replaceCount -= oldest.isReplace() ? 1 : 0;
        if (requests.isEmpty()) {
            clearIndependentIds();
        }
    }

    void onOvertaken(Request request) {
        if (request.isReplace()) {
            overtakenReplaceIds.add(request.getClientOrderId());
        }
    }

    void onOvertakenRequestDispatched(Request request) {
        overtakenReplaceIds.remove(request.getClientOrderId());
    }

    boolean namesOvertakenReplace(Request request) {
        return !overtakenReplaceIds.isEmpty()
                && request.hasTarget()
                && overtakenReplaceIds.contains(request.getTargetId());
    }

    void cancelLookups() {
        requests.forEach(request -> request.lookup.cancel());
    }

    private boolean mayActOnDeferredRequest(Request request) {
        return (request.hasTarget() && deferredIds.contains(request.getTargetId()))
                || namesOvertakenReplace(request)
                || (request.isReplace() && replaceCount > 0 && !independentIds.contains(request.getTargetId()));
    }

    /** A cleared set would keep its capacity, and each later call would take time in proportion to that. */
    private void clearIndependentIds() {
        if (!independentIds.isEmpty()) {
            independentIds = new LongHashSet();
        }
    }

    /** Either may act on any earlier request. */
    static boolean isBarrier(Request request) {
        return request.type == CancelAllDecoder.TEMPLATE_ID || request.isShedRun();
    }
}
