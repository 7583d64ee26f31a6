package com.rakestone.checker;

import com.rakestone.checker.result.Check;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.concurrent.TimeUnit;

/** Counts an account's acks in a sliding one-second window. Acks exactly one second apart share no window. */
final class RateCheck {
    private static final long WINDOW_NS = TimeUnit.SECONDS.toNanos(1);

    private final RunContext run;
    private final String account;
    private final LimitSchedule limits;
    private final LongHeapPriorityQueue earliestTimesNs = new LongHeapPriorityQueue();
    private long windowEndNs = Long.MIN_VALUE;

    RateCheck(RunContext run, String account) {
        this.run = run;
        this.account = account;
        limits = run.getLimits(account);
    }

    /** Checks the next ack of one group, in journal order. */
    void checkJournalTime(Admission ack, int strategyId) {
        addToWindow(ack.journalTimeNs(), ack.journalTimeNs());
        checkCount(Check.RATE_LIMIT, ack, strategyId, "journal_time_ns");
    }

    /**
     * Checks the next ack of any group, in order of receipt. Journal times of different groups do not compare, so a
     * window counts the requests that were both sent and answered inside it.
     */
    void checkCommonTime(Admission ack, int strategyId) {
        addToWindow(ack.earliestTimeNs(), ack.latestTimeNs());
        // A cut does not bind a group until it is confirmed, so every limit in force during the window is a candidate.
        Admission window = new Admission(ack.clientOrderId(), windowEndNs - WINDOW_NS, windowEndNs, 0, 0);
        checkCount(Check.CROSS_GROUP_RATE_LIMIT, window, strategyId, "receive_time_ns");
    }

    private void addToWindow(long earliestTimeNs, long latestTimeNs) {
        earliestTimesNs.enqueue(earliestTimeNs);
        windowEndNs = Math.max(windowEndNs, latestTimeNs);
        while (!earliestTimesNs.isEmpty() && earliestTimesNs.firstLong() <= windowEndNs - WINDOW_NS) {
            earliestTimesNs.dequeueLong();
        }
    }

    private void checkCount(Check check, Admission ack, int strategyId, String timeColumn) {
        long limit = limits.getLimit(ack, version -> version.limits().maxOrdersPerSecond());
        if (limit != LimitSchedule.UNDEFINED && earliestTimesNs.size() > limit) {
            run.violations.addViolation(
                    check,
                    strategyId,
                    ack.clientOrderId(),
                    "account " + account + " has " + earliestTimesNs.size() + " acks in the second ending at "
                            + timeColumn + "=" + windowEndNs + ", but max_orders_per_second is " + limit);
        }
    }
}
