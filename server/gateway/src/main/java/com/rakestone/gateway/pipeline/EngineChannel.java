package com.rakestone.gateway.pipeline;

import com.rakestone.eventstore.EventStore;
import com.rakestone.transport.FrameQueue;
import org.jspecify.annotations.Nullable;

/** The queues to the engine stage, and the state that it publishes. */
public final class EngineChannel {
    public static final long NO_BACKLOG = Long.MAX_VALUE;

    public final CommitQueue commits;

    /** Copies of entries that are being synced, as a hint for the CPU's cache. Any of them may be dropped. */
    public final FrameQueue uncommittedEntries;

    public final TaskQueue tasks;
    public final Runnable wakeup;
    public final ProgressFlag progress = new ProgressFlag();
    public final AppliedPosition appliedPosition = new AppliedPosition();

    /** The epoch in which this replica is the primary and has applied EpochStarted; otherwise 0. */
    public volatile long servingEpoch;

    /** Since when committed batches have been waiting without a break, or {@link #NO_BACKLOG}. */
    public volatile long backlogStartTimeNs = NO_BACKLOG;

    /** Null while a snapshot is being loaded. */
    public volatile @Nullable EventStore eventStore;

    EngineChannel(int queueCapacity, int batchQueueCapacity, Runnable wakeup) {
        this.wakeup = wakeup;
        commits = new CommitQueue(batchQueueCapacity, wakeup);
        uncommittedEntries = new FrameQueue(Math.max(queueCapacity, batchQueueCapacity), wakeup);
        tasks = new TaskQueue(wakeup);
    }
}
