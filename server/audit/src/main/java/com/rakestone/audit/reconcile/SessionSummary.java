package com.rakestone.audit.reconcile;

/**
 * How much of one session was compared.
 *
 * @param unansweredCount the requests that have no report at the end of the journal
 */
public record SessionSummary(
        int groupId,
        int sessionId,
        String venue,
        long requestCount,
        long reportCount,
        long executionCount,
        int unansweredCount) {}
