package com.rakestone.gateway.pipeline;

/** The queue to the venue stage, and the state that it publishes. Each session's requests have a queue of their own. */
public final class VenueChannel {
    public final TaskQueue tasks;
    public final Runnable wakeup;
    public final ProgressFlag progress = new ProgressFlag();
    public final ProgressFlag watchdogProgress = new ProgressFlag();
    public volatile int reachableVenueCount;

    VenueChannel(Runnable wakeup) {
        this.wakeup = wakeup;
        tasks = new TaskQueue(wakeup);
    }
}
