package com.rakestone.eventstore;

import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;

/**
 * Does all of the store's writing, one chunk at a time. The pauses between chunks leave the disk to the journal; they
 * are omitted only when a backlog would otherwise stall the engine.
 */
public final class EventStoreAgent implements Agent {
    private static final long LOG_WRITE_INTERVAL_NS = 1_500_000;
    private static final long INDEX_STEP_INTERVAL_NS = 1_500_000;

    private final StoreResources resources;
    private final PageLog log;
    private final PageLogFiles logFiles;
    private final SecondaryIndex index;
    private final NanoClock clock;
    private long nextLogWriteNs;
    private long nextIndexStepNs;

    EventStoreAgent(
            StoreResources resources, PageLog log, PageLogFiles logFiles, SecondaryIndex index, NanoClock clock) {
        this.resources = resources;
        this.log = log;
        this.logFiles = logFiles;
        this.index = index;
        this.clock = clock;
        nextLogWriteNs = clock.nanoTime();
        nextIndexStepNs = nextLogWriteNs;
    }

    @Override
    public int doWork() {
        long nowNs = clock.nanoTime();
        int workCount = 0;
        if ((nowNs - nextLogWriteNs >= 0 || log.isBacklogged()) && logFiles.writeNextChunk()) {
            nextLogWriteNs = nowNs + LOG_WRITE_INTERVAL_NS;
            workCount++;
        }
        if ((nowNs - nextIndexStepNs >= 0 || !index.hasSpareMemtable()) && index.runBackgroundStep()) {
            nextIndexStepNs = nowNs + INDEX_STEP_INTERVAL_NS;
            workCount++;
        }
        logFiles.retireExpiredSegments();
        return workCount + resources.readers.runDueActions() + resources.captures.runDueActions();
    }

    @Override
    public String roleName() {
        return "event-store";
    }
}
