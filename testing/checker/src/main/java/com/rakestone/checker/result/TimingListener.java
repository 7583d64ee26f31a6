package com.rakestone.checker.result;

/** Receives the times of one strategy, on one thread. Listeners of different strategies may run concurrently. */
public interface TimingListener {
    TimingListener NONE = new TimingListener() {};

    /** Called once for each trace row. */
    default void onRequest(RequestTiming timing) {}

    /** Called once for each fill that is in both a ledger and the strategy's events. */
    default void onFill(long venueTimeNs, long receiveTimeNs) {}

    /** Called last, for example to merge this listener's histograms into shared ones. */
    default void onComplete() {}
}
