package com.rakestone.gateway.pipeline;

import com.rakestone.replication.Replica;
import java.util.List;

/** The queues to the sequencer, apart from those of the strategy and venue stages, and the state that it publishes. */
public final class SequencerChannel {
    /** Timer ticks and other local inputs of the engine stage. */
    public final ChunkQueue engineEntries;

    public final ChunkQueue adminEntries;
    public final TaskQueue tasks;

    /** The replica that the sequencer knows as primary, or {@link Replica#NO_REPLICA}. */
    public volatile int primaryId = Replica.NO_REPLICA;

    /** Set while the engine stage's lag exceeds the limit. */
    public volatile boolean isLagging;
    /** The lasting faults of other stages, for the status. */
    public volatile List<String> stageAlarms = List.of();

    SequencerChannel(int queueCapacity, int batchQueueCapacity, Runnable wakeup) {
        engineEntries = new ChunkQueue(queueCapacity, wakeup);
        adminEntries = new ChunkQueue(batchQueueCapacity, wakeup);
        tasks = new TaskQueue(wakeup);
    }
}
