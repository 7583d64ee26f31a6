package com.rakestone.gateway.lookup;

import com.rakestone.protocol.Event;
import com.rakestone.protocol.EventHistory;

/** A reusable search for the outcome of one client order ID. A lookup thread owns it until it {@link #isComplete}. */
public final class Lookup {
    final int tradingDay;
    final int strategyId;
    final Runnable stageWakeup;
    final Event outcome = new Event();
    long clientOrderId;

    /** Whether the previous day is searched for an ID that the current one lacks. */
    boolean includesPreviousDay;

    boolean isOfPreviousDay;
    private long fingerprint;
    private volatile boolean isComplete;
    private volatile boolean isCanceled;

    Lookup(int tradingDay, int strategyId, Runnable stageWakeup) {
        this.tradingDay = tradingDay;
        this.strategyId = strategyId;
        this.stageWakeup = stageWakeup;
    }

    public boolean isComplete() {
        return isComplete;
    }

    /** Returns the fingerprint of the request that used the ID, or {@link EventHistory#NOT_FOUND}. */
    public long getFingerprint() {
        return fingerprint;
    }

    /** Returns whether the current day lacks the ID, and the result is the previous day's. */
    public boolean isOfPreviousDay() {
        return isOfPreviousDay;
    }

    public Event getOutcome() {
        return outcome;
    }

    /** Lets the lookup threads skip this instance, which must not be used again. */
    public void cancel() {
        isCanceled = true;
    }

    boolean isCanceled() {
        return isCanceled;
    }

    void reset(long clientOrderId, boolean includesPreviousDay) {
        this.clientOrderId = clientOrderId;
        this.includesPreviousDay = includesPreviousDay;
        isComplete = false;
    }

    void complete(long fingerprint) {
        this.fingerprint = fingerprint;
        isComplete = true;
    }
}
