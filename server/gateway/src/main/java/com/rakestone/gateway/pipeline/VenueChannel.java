package com.rakestone.gateway.pipeline;

import java.util.concurrent.atomic.AtomicInteger;

/** The queues and the published state of one venue stage. Each session's requests have a queue of their own. */
public final class VenueChannel {
    /** Venue reports and session changes, to the sequencer. */
    public final ChunkQueue entries;

    public final TaskQueue tasks;

    /** The sessions for which the engine stage has published requests or state. */
    public final SignalSet changedSessions = new SignalSet();

    public final Runnable wakeup;
    public volatile int reachableVenueCount;
    public volatile int refusedLogonCount;

    /** The sequencer increments it to make a standby probe its venues at once. */
    public final AtomicInteger probeRequestCount = new AtomicInteger();

    VenueChannel(int queueCapacity, Runnable wakeup, Runnable sequencerWakeup) {
        this.wakeup = wakeup;
        entries = new ChunkQueue(queueCapacity, sequencerWakeup);
        tasks = new TaskQueue(wakeup);
    }
}
