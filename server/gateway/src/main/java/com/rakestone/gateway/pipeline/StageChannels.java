package com.rakestone.gateway.pipeline;

import com.rakestone.gateway.lookup.MemoryLookups;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.BitUtil;

/**
 * The channels of one gateway. A channel has the queues to its stage, and the state that only this stage writes.
 *
 * <pre>
 * strategy stages --entries--+
 * engine stage ----entries---+--&gt; sequencer --committed batches--&gt; engine stage --&gt; event stage --&gt; strategy stages
 * venue stages ----entries---+
 * admin stage -----entries---+
 * </pre>
 */
public record StageChannels(
        StrategyChannels strategies,
        SequencerChannel sequencer,
        EngineChannel engine,
        VenueChannels venues,
        EventChannel events,
        HistoryChannel history,
        AdminStageChannel admin) {
    /** Eight of the longest batches, or of the longest entries with their headers, must fit a queue. */
    private static final int BATCHES_PER_QUEUE = 8;

    public static StageChannels create(
            int strategyStageCount, int venueStageCount, int queueCapacity, int maxBatchLength, StageWakeups wakeups) {
        Runnable sequencerWakeup = wakeups.getWakeup(Stage.SEQUENCER, 0);
        int batchQueueCapacity = BitUtil.findNextPositivePowerOfTwo(BATCHES_PER_QUEUE * maxBatchLength);
        EngineChannel engine = new EngineChannel(queueCapacity, batchQueueCapacity, wakeups.getWakeup(Stage.ENGINE, 0));
        List<VenueChannel> venues = IntStream.range(0, venueStageCount)
                .mapToObj(index ->
                        new VenueChannel(queueCapacity, wakeups.getWakeup(Stage.VENUE, index), sequencerWakeup))
                .toList();
        List<StrategyChannel> strategies = IntStream.range(0, strategyStageCount)
                .mapToObj(index -> new StrategyChannel(
                        queueCapacity,
                        wakeups.getWakeup(Stage.STRATEGY, index),
                        sequencerWakeup,
                        engine.wakeup,
                        new MemoryLookups(
                                () -> engine.eventStore,
                                wakeups.getWakeup(Stage.LOOKUP, index),
                                wakeups.getWakeup(Stage.STRATEGY, index))))
                .toList();
        AdminStageChannel admin = new AdminStageChannel(wakeups.getWakeup(Stage.ADMIN, 0));
        return new StageChannels(
                new StrategyChannels(strategies),
                new SequencerChannel(queueCapacity, batchQueueCapacity, sequencerWakeup),
                engine,
                new VenueChannels(venues),
                new EventChannel(),
                new HistoryChannel(engine, wakeups.getWakeup(Stage.HISTORY, 0)),
                admin);
    }

    /** A primary reports silence early, since a handover also waits for its reason to persist. See journal/elections.md. */
    public boolean areStrategiesReachable() {
        return engine.servingEpoch == 0 ? strategies.hasResponsiveStrategy() : strategies.hasRecentFrame();
    }

    /** Returns whether a strategy is connected, and its next order would wait for {@code stage}. */
    public boolean areOrdersExpected(Stage stage) {
        boolean isOnOrderPath = switch (stage) {
            case SEQUENCER, JOURNAL -> true;
            case STRATEGY, ENGINE, VENUE, EVENTS -> engine.servingEpoch != 0;
            default -> false;
        };
        return isOnOrderPath && strategies.hasResponsiveStrategy();
    }
}
