package com.rakestone.eventstore;

import com.rakestone.protocol.EventRecord;
import com.rakestone.protocol.VenueDetails;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLongFieldUpdater;
import org.jspecify.annotations.Nullable;

/**
 * One strategy's events of the day, and the choice of index for each outcome. The event stage appends; any thread
 * may query.
 *
 * <p>The tree can find every ID that raised the high-water mark. It is relied on only for an ID that follows a streak of
 * such IDs. Random IDs never form a streak, so their range in the tree stays empty and a new ID costs no tree search.
 */
final class StrategyHistory {
    /** Random IDs raise the high-water mark 12 times in a row with a probability of 1/12!, or 2e-9. */
    private static final int MIN_STREAK_LENGTH = 12;

    private static final AtomicLongFieldUpdater<StrategyHistory> HIGH_WATER_MARK =
            AtomicLongFieldUpdater.newUpdater(StrategyHistory.class, "highWaterMark");
    private static final AtomicLongFieldUpdater<StrategyHistory> MAX_TREE_ID =
            AtomicLongFieldUpdater.newUpdater(StrategyHistory.class, "maxTreeId");

    final int strategyId;
    final EventTree tree;
    private long lastSequence;
    private long streakLength;
    private volatile long highWaterMark;

    /** With {@link #maxTreeId}, the range of the IDs that are not in the secondary index. Zero while there is none. */
    private volatile long minTreeId;

    private volatile long maxTreeId;

    StrategyHistory(int strategyId, EventTree tree) {
        this.strategyId = strategyId;
        this.tree = tree;
    }

    static StrategyHistory restoreState(PageLog log, int pageLength, ByteBuffer state) {
        StrategyHistory history = new StrategyHistory(state.getInt(), EventTree.restoreState(log, pageLength, state));
        history.lastSequence = state.getLong();
        history.streakLength = state.getLong();
        history.highWaterMark = state.getLong();
        history.minTreeId = state.getLong();
        history.maxTreeId = state.getLong();
        return history;
    }

    int getStateLength() {
        return Integer.BYTES + tree.getStateLength() + 5 * Long.BYTES;
    }

    void captureState(ByteBuffer state) {
        tree.captureState(state.putInt(strategyId));
        state.putLong(lastSequence)
                .putLong(streakLength)
                .putLong(highWaterMark)
                .putLong(minTreeId)
                .putLong(maxTreeId);
    }

    void appendEvent(long[] words, int offset, @Nullable VenueDetails venueDetails, SecondaryIndex secondaryIndex) {
        long sequence = words[offset + EventRecord.SEQUENCE];
        long clientOrderId = words[offset + EventRecord.CLIENT_ORDER_ID];
        if (sequence != lastSequence + 1) {
            throw new IllegalArgumentException("Event of strategyId=%d has sequence=%d, expected %d"
                    .formatted(strategyId, sequence, lastSequence + 1));
        }
        lastSequence++;
        tree.appendEvent(words, offset, venueDetails, highWaterMark);
        if (EventRecord.isOutcome(EventRecord.getTypeCode(words[offset + EventRecord.HEADER]))
                && !tryIndexInTree(clientOrderId)) {
            secondaryIndex.addEntry(IdHash.compute(strategyId, clientOrderId), sequence);
        }
    }

    long getHighWaterMark() {
        return highWaterMark;
    }

    boolean isAboveHighWaterMark(long clientOrderId) {
        return clientOrderId > highWaterMark;
    }

    boolean isInTreeRange(long clientOrderId) {
        return clientOrderId <= maxTreeId && clientOrderId >= minTreeId;
    }

    private boolean tryIndexInTree(long clientOrderId) {
        if (!isAboveHighWaterMark(clientOrderId)) {
            streakLength = 0;
            return false;
        }
        HIGH_WATER_MARK.lazySet(this, clientOrderId);
        if (++streakLength < MIN_STREAK_LENGTH) {
            return false;
        }
        if (minTreeId == 0) {
            minTreeId = clientOrderId;
        }
        MAX_TREE_ID.lazySet(this, clientOrderId);
        return true;
    }
}
