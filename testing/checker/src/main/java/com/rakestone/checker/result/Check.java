package com.rakestone.checker.result;

/** The checks, each with the number of the promise that it tests. testing/checker/README.md defines them. */
public enum Check {
    LOST_REQUEST(1),
    UNAUTHORIZED_ARRIVAL(1),
    ARRIVAL_MISMATCH(1),
    LOST_REPORT(1),
    UNREPORTED_EVENT(1),
    DUPLICATE_ARRIVAL(2),
    STALE_EPOCH(2),
    LEDGER_EXPOSURE(3),
    JOURNAL_EXPOSURE(3),
    FINAL_EXPOSURE(3),
    ORDER_LIMIT(3),
    RATE_LIMIT(3),
    CROSS_GROUP_RATE_LIMIT(3),
    STRATEGY_LIMIT(3),
    FIRM_LIMIT(3),
    SELF_TRADE(3),
    EXPOSURE_MISMATCH(3),
    SEQUENCE(4),
    JOURNAL_ORDER(4),
    LIFECYCLE(4),
    REPORT_ORDER(4),
    OUTCOME(5),
    RETRY(5),
    UNANSWERED(5),
    WAIT(5);

    private final int promise;

    Check(int promise) {
        this.promise = promise;
    }

    /** Returns the number of the promise, from 1 to 5. */
    public int getPromise() {
        return promise;
    }
}
