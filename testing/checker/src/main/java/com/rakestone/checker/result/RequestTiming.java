package com.rakestone.checker.result;

/** The times of one trace row, on the history's clock. The checker reuses an instance for every row. */
public final class RequestTiming {
    /** The time of something that did not happen. */
    public static final long NO_TIME = Long.MIN_VALUE;

    public int groupId;
    public long clientOrderId;
    public boolean isNewOrder;
    /** Whether the row repeats an earlier row's ID. A retry has no arrival. */
    public boolean isRetry;

    public long intendedTimeNs;

    /** The arrival at the venue, or {@link #NO_TIME}. */
    public long arrivalTimeNs;

    /** When the strategy received the outcome or, for a retry, the answer; or {@link #NO_TIME}. */
    public long outcomeTimeNs;

    /**
     * The arrival, the denial, the event that ended the order unsent, the answer to a retry, or the end of the run.
     * Without ledgers or a common clock, the receipt of the venue's answer replaces the arrival.
     */
    public long waitEndTimeNs;

    public long getWaitNs() {
        return waitEndTimeNs - intendedTimeNs;
    }
}
