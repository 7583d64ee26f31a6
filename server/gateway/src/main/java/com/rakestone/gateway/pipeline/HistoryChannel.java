package com.rakestone.gateway.pipeline;

import com.rakestone.gateway.lookup.DiskLookups;

/** The queues to the stages that wait for the event store's disk I/O. */
public final class HistoryChannel {
    public final TaskQueue tasks;
    public final DiskLookups diskLookups;
    public final ProgressFlag progress = new ProgressFlag();

    HistoryChannel(EngineChannel engine, Runnable wakeup) {
        tasks = new TaskQueue(wakeup);
        diskLookups = new DiskLookups(() -> engine.eventStore);
    }
}
