package com.rakestone.gateway.pipeline;

import com.rakestone.gateway.lookup.DiskLookups;

/** The queues to the stages that wait for the event store's disk I/O, and the progress of all disk stages. */
public final class HistoryChannel {
    public final TaskQueue tasks;
    public final DiskLookups diskLookups;
    public final ProgressFlag progress = new ProgressFlag();
    /** As {@link #progress}, for a reader with a longer timeout. */
    public final ProgressFlag alarmProgress = new ProgressFlag();

    public final ProgressFlag storageProgress = new ProgressFlag();
    public final ProgressFlag archiveProgress = new ProgressFlag();

    HistoryChannel(EngineChannel engine, Runnable wakeup) {
        tasks = new TaskQueue(wakeup);
        diskLookups = new DiskLookups(() -> engine.eventStore);
    }
}
