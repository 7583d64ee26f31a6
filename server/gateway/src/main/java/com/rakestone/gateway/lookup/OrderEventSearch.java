package com.rakestone.gateway.lookup;

import com.rakestone.eventstore.EventReader;
import com.rakestone.eventstore.EventStore;
import com.rakestone.eventstore.OrderLookup;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.Reason;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.agrona.collections.LongArrayList;
import org.agrona.collections.LongHashSet;

/**
 * Finds the sequences of one order's events, and of those of its acked cancels and replaces. The ID index gives the first
 * one. No index has the later ones, so it scans the strategy's pages from there, in short steps that may block on the disk.
 */
public final class OrderEventSearch {
    /** The history thread also writes the event store and serves replays, which wait for a whole step. */
    private static final int PAGES_PER_STEP = 32;

    private final int tradingDay;
    private final int strategyId;
    private final long lastSequence;
    private final boolean isRestored;
    private final EventReader reader;
    private final OrderLookup outcomes;
    private final Consumer<Event> matcher = this::matchEvent;
    private final LongHashSet requestIds = new LongHashSet();
    private final LongArrayList unlocatedIds = new LongArrayList();
    private final NavigableSet<Long> sequences = new TreeSet<>();
    private final Event outcome = new Event();
    private long nextSequence;
    private boolean isDayReleased;

    /** After a restore, which {@code isRestored} states, an order's events can precede any outcome of its ID. */
    public OrderEventSearch(
            EventStore store,
            int tradingDay,
            int strategyId,
            long clientOrderId,
            long lastSequence,
            boolean isRestored) {
        this.tradingDay = tradingDay;
        this.strategyId = strategyId;
        this.lastSequence = lastSequence;
        this.isRestored = isRestored;
        reader = store.createReader();
        outcomes = store.createOrderLookup();
        nextSequence = lastSequence + 1;
        addRequestId(clientOrderId);
    }

    /** The fill of a correction has the negated ID. So has another day's execution, which belongs to no order of this one. */
    public static long getRequestId(Event event) {
        return event.reason == Reason.CORRECTION ? Math.abs(event.clientOrderId) : event.clientOrderId;
    }

    public void runStep() {
        for (int pageCount = 0; pageCount < PAGES_PER_STEP && !isComplete() && !isDayReleased; pageCount++) {
            if (!unlocatedIds.isEmpty()) {
                rewindToOutcome(unlocatedIds.removeAt(unlocatedIds.size() - 1));
                return;
            }
            int maxCount = (int) Math.min(Integer.MAX_VALUE, lastSequence - nextSequence + 1);
            int eventCount = reader.scan(tradingDay, strategyId, nextSequence, maxCount, requestIds, matcher);
            isDayReleased = eventCount <= 0;
            nextSequence += Math.max(0, eventCount);
        }
    }

    public boolean isComplete() {
        return nextSequence > lastSequence && unlocatedIds.isEmpty();
    }

    /** Returns whether the store no longer has the day, so that the search cannot complete. */
    public boolean isDayReleased() {
        return isDayReleased;
    }

    public long getRemainingCount() {
        return lastSequence - nextSequence + 1;
    }

    /** Returns the first result after {@code sequence}, or 0. */
    public long findNextSequence(long sequence) {
        return Objects.requireNonNullElse(sequences.higher(sequence), 0L);
    }

    private void rewindToOutcome(long requestId) {
        boolean isLocated = !isRestored && outcomes.tryFindOutcome(tradingDay, strategyId, requestId, outcome);
        nextSequence = Math.min(nextSequence, isLocated ? outcome.sequence : 1);
    }

    /** The ack of a cancel or replace names its order. Before version 3, only REPLACED does, which follows that ack. */
    private void matchEvent(Event event) {
        if (requestIds.contains(getRequestId(event))) {
            sequences.add(event.sequence);
            if (event.orderId != 0) {
                addRequestId(event.orderId);
            }
        } else if (event.orderId != 0 && requestIds.contains(event.orderId)) {
            sequences.add(event.sequence);
            if (event.isOutcome()) {
                requestIds.add(event.clientOrderId);
            } else {
                addRequestId(event.clientOrderId);
            }
        }
    }

    private void addRequestId(long requestId) {
        if (requestIds.add(requestId)) {
            unlocatedIds.addLong(requestId);
        }
    }
}
