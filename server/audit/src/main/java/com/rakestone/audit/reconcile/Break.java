package com.rakestone.audit.reconcile;

/**
 * One difference between the journal and a ledger. A field that does not apply is 0 or empty.
 *
 * @param journalIndex the entry at which the difference was found
 */
public record Break(
        Kind kind, int groupId, long journalIndex, String venue, int strategyId, long orderId, String detail) {
    public enum Kind {
        REQUEST_MISSING_AT_VENUE,
        REQUEST_MISSING_IN_JOURNAL,
        REQUEST_REPEATED,
        REQUEST_MISMATCH,
        REPORT_MISSING_AT_VENUE,
        REPORT_MISSING_IN_JOURNAL,
        REPORT_MISMATCH,
        REPORT_OF_UNKNOWN_GROUP,
        SESSION_MISSING_IN_JOURNAL,
        LEDGER_MISSING,
        LEDGER_TRUNCATED,
        ENGINE_ALARM
    }
}
