package com.rakestone.gateway.pipeline;

import com.rakestone.gateway.lookup.MemoryLookups;
import com.rakestone.transport.Connection;
import com.rakestone.transport.Principal;
import org.agrona.concurrent.OneToOneConcurrentArrayQueue;
import org.agrona.concurrent.QueuedPipe;

/** The queues and the published state of one strategy stage. */
public final class StrategyChannel {
    /** An authenticated connection that is attached to no poller. */
    public record Arrival(Principal principal, Connection connection) {}

    /** Each arrival holds its buffers, and strategies keep reconnecting while their stage is stalled. */
    private static final int MAX_ARRIVAL_COUNT = 1024;

    /** Journal entries, to the sequencer. */
    public final ChunkQueue entries;

    /** {@link Notification} records, from the engine stage. */
    public final ChunkQueue notifications;

    /** To the engine stage: a logon token requests the next part of its state image, and a negated one discards the image. */
    public final ChunkQueue imageRequests;

    public final QueuedPipe<Arrival> arrivals = new OneToOneConcurrentArrayQueue<>(MAX_ARRIVAL_COUNT);
    public final ProgressFlag progress = new ProgressFlag();
    public final Runnable wakeup;
    public final MemoryLookups lookups;

    /** Whether a strategy was heard in the last 125 to 150 ms. */
    public volatile boolean hasResponsiveStrategy;

    /** Whether a strategy was heard in the last 50 to 75 ms. */
    public volatile boolean hasRecentFrame;

    StrategyChannel(
            int queueCapacity,
            Runnable wakeup,
            Runnable sequencerWakeup,
            Runnable engineWakeup,
            Runnable lookupWakeup) {
        this.wakeup = wakeup;
        entries = new ChunkQueue(queueCapacity, sequencerWakeup);
        notifications = new ChunkQueue(queueCapacity, wakeup);
        lookups = new MemoryLookups(lookupWakeup, wakeup);
        imageRequests = new ChunkQueue(queueCapacity, engineWakeup);
    }
}
