package com.rakestone.gateway.pipeline;

import com.rakestone.engine.api.CommandResult;
import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.eventstore.EventStore;
import com.rakestone.gateway.lookup.DiskLookups;
import com.rakestone.gateway.lookup.MemoryLookups;
import com.rakestone.replication.Replica;
import com.rakestone.transport.FrameQueue;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.agrona.BitUtil;
import org.jspecify.annotations.Nullable;

/**
 * Everything that the stages of one gateway share. Each queue has one producer and each field one writer.
 *
 * <pre>
 * strategy stages --entries--+
 * engine stage ----entries---+--&gt; sequencer --committed batches--&gt; engine stage --&gt; event stage --&gt; strategy stages
 * venue stage -----entries---+
 * admin stage -----entries---+
 * </pre>
 */
public final class Pipeline {
    public static final long NO_BACKLOG = Long.MAX_VALUE;

    /** Eight of the longest batches, or of the longest entries with their headers, must fit a queue. */
    private static final int BATCHES_PER_QUEUE = 8;

    private static final long MAX_LOOKUP_WAIT_MS = 100;

    public final List<StrategyChannel> strategyChannels;

    /** Timer ticks and other local inputs, from the engine stage to the sequencer. */
    public final ChunkQueue engineEntries;

    /** Venue reports and session changes, from the venue stage to the sequencer. */
    public final ChunkQueue venueEntries;

    public final ChunkQueue adminEntries;
    public final CommitQueue commits;

    /** Copies of entries that are being synced, as a hint for the engine stage's cache. Any of them may be dropped. */
    public final FrameQueue uncommittedEntries;

    public final Queue<CommandResult> commandResults = new ConcurrentLinkedQueue<>();
    public final Runnable adminWakeup;
    public final Runnable engineWakeup;
    public final Runnable venueWakeup;
    public final TaskQueue sequencerTasks;
    public final TaskQueue engineTasks;
    public final TaskQueue venueTasks;
    public final TaskQueue historyTasks;
    public final DiskLookups diskLookups;
    public final AppliedPosition appliedPosition = new AppliedPosition();
    public final ProgressFlag engineProgress = new ProgressFlag();
    public final ProgressFlag venueProgress = new ProgressFlag();
    public final ProgressFlag eventProgress = new ProgressFlag();
    public final ProgressFlag historyProgress = new ProgressFlag();
    public final ProgressFlag adminProgress = new ProgressFlag();
    public final ProgressFlag acceptorProgress = new ProgressFlag();

    /** The replica that the sequencer knows as primary, or {@link Replica#NO_REPLICA}. */
    public volatile int primaryId = Replica.NO_REPLICA;

    /** Set by the sequencer while the engine stage's lag exceeds the limit. */
    public volatile boolean isLagging;

    /** The epoch in which this replica is the primary and has applied EpochStarted; otherwise 0. */
    public volatile long servingEpoch;

    /**
     * As {@link #servingEpoch}, but set by the event stage, after the {@link #referenceData} of every earlier entry. With
     * older reference data, the admin stage would initialize an existing group again.
     */
    public volatile long adminEpoch;

    /** Since when committed batches have been waiting for the engine stage without a break, or {@link #NO_BACKLOG}. */
    public volatile long backlogStartTimeNs = NO_BACKLOG;

    public volatile int reachableVenueCount;
    /**
     * Set by the event stage before the result of the command that changed it. As a message it could wait behind events,
     * and a strategy stage would deny an order for a symbol whose addition was confirmed.
     */
    public volatile ReferenceSnapshot referenceData = ReferenceSnapshot.EMPTY;

    /** Null while a snapshot is being loaded. */
    public volatile @Nullable EventStore eventStore;

    public Pipeline(int strategyStageCount, int queueCapacity, int maxBatchLength, StageWakeups wakeups) {
        Runnable sequencerWakeup = wakeups.getWakeup(Stage.SEQUENCER, 0);
        engineWakeup = wakeups.getWakeup(Stage.ENGINE, 0);
        venueWakeup = wakeups.getWakeup(Stage.VENUE, 0);
        int batchQueueCapacity = BitUtil.findNextPositivePowerOfTwo(BATCHES_PER_QUEUE * maxBatchLength);
        strategyChannels = IntStream.range(0, strategyStageCount)
                .mapToObj(index -> new StrategyChannel(
                        queueCapacity,
                        wakeups.getWakeup(Stage.STRATEGY, index),
                        sequencerWakeup,
                        engineWakeup,
                        new MemoryLookups(
                                () -> eventStore,
                                wakeups.getWakeup(Stage.LOOKUP, index),
                                wakeups.getWakeup(Stage.STRATEGY, index))))
                .toList();
        engineEntries = new ChunkQueue(queueCapacity, sequencerWakeup);
        venueEntries = new ChunkQueue(queueCapacity, sequencerWakeup);
        adminEntries = new ChunkQueue(batchQueueCapacity, sequencerWakeup);
        uncommittedEntries = new FrameQueue(Math.max(queueCapacity, batchQueueCapacity), engineWakeup);
        commits = new CommitQueue(batchQueueCapacity, engineWakeup);
        adminWakeup = wakeups.getWakeup(Stage.ADMIN, 0);
        sequencerTasks = new TaskQueue(sequencerWakeup);
        engineTasks = new TaskQueue(engineWakeup);
        venueTasks = new TaskQueue(venueWakeup);
        diskLookups = new DiskLookups(() -> eventStore);
        historyTasks = new TaskQueue(wakeups.getWakeup(Stage.HISTORY, 0));
    }

    /** Returns whether a request has been waiting for its ID lookup for over {@value #MAX_LOOKUP_WAIT_MS} ms. */
    public boolean hasSlowLookup() {
        return hasChannel(channel -> channel.lookupWaitNs > TimeUnit.MILLISECONDS.toNanos(MAX_LOOKUP_WAIT_MS));
    }

    public boolean hasResponsiveStrategy() {
        return hasChannel(channel -> channel.hasResponsiveStrategy);
    }

    /** A primary reports silence early, since a handover also waits for its reason to persist. See journal/elections.md. */
    public boolean areStrategiesReachable() {
        return servingEpoch == 0 ? hasResponsiveStrategy() : hasChannel(channel -> channel.hasRecentFrame);
    }

    private boolean hasChannel(Predicate<StrategyChannel> condition) {
        for (int index = 0; index < strategyChannels.size(); index++) {
            if (condition.test(strategyChannels.get(index))) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether a strategy is connected, and its next order would wait for {@code stage}. */
    public boolean areOrdersExpected(Stage stage) {
        boolean isOnOrderPath = switch (stage) {
            case SEQUENCER, JOURNAL -> true;
            case STRATEGY, ENGINE, VENUE, EVENTS -> servingEpoch != 0;
            default -> false;
        };
        return isOnOrderPath && hasResponsiveStrategy();
    }

    /** Returns the channel of the stage that owns every connection of a strategy. */
    public StrategyChannel getChannel(int strategyId) {
        return strategyChannels.get(getChannelIndex(strategyId, strategyChannels.size()));
    }

    public static int getChannelIndex(int strategyId, int channelCount) {
        return strategyId % channelCount;
    }
}
