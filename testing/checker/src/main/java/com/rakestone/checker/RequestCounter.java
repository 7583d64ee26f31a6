package com.rakestone.checker;

import com.rakestone.checker.result.RequestCounts;
import com.rakestone.protocol.sbe.Reason;
import java.util.EnumMap;
import java.util.Map;

/** Accumulates the per-request part of {@link RequestCounts}. */
final class RequestCounter {
    private final Map<Reason, Long> deniedCounts = new EnumMap<>(Reason.class);
    private long requestCount;
    private long retryCount;
    private long ackedCount;
    private long unansweredCount;
    private long arrivalCount;
    private long maxWaitNs;

    void countRequest(Request request, long waitNs) {
        requestCount++;
        retryCount += request.isRetry ? 1 : 0;
        arrivalCount += request.hasArrived ? 1 : 0;
        maxWaitNs = Math.max(maxWaitNs, waitNs);
        if (!request.hasOutcome()) {
            unansweredCount++;
        } else if (!request.isRetry && request.isAcked()) {
            ackedCount++;
        } else if (!request.isRetry) {
            deniedCounts.merge(request.reason, 1L, Long::sum);
        }
    }

    void addAll(RequestCounter other) {
        other.deniedCounts.forEach((reason, count) -> deniedCounts.merge(reason, count, Long::sum));
        requestCount += other.requestCount;
        retryCount += other.retryCount;
        ackedCount += other.ackedCount;
        unansweredCount += other.unansweredCount;
        arrivalCount += other.arrivalCount;
        maxWaitNs = Math.max(maxWaitNs, other.maxWaitNs);
    }

    RequestCounts toCounts(long fillCount, long journalEntryCount) {
        return new RequestCounts(
                requestCount,
                retryCount,
                ackedCount,
                deniedCounts,
                unansweredCount,
                arrivalCount,
                fillCount,
                maxWaitNs,
                journalEntryCount);
    }
}
