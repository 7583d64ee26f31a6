package com.rakestone.gateway.lookup;

import com.rakestone.engine.api.ExecutionLookup;
import com.rakestone.eventstore.EventReader;
import com.rakestone.eventstore.EventStore;
import com.rakestone.eventstore.OutcomeLookup;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.EventHistory;
import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.OrderKeys;
import com.rakestone.protocol.sbe.EventType;
import java.util.Iterator;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Answers an {@link ExecutionLookup} from the event store, one page in each step. A step may block on the disk. */
public final class ExecutionSearch {
    private final ExecutionLookup lookup;
    private final InboundMessage message;
    private final EventReader reader;
    private final OutcomeLookup outcomes;
    private @Nullable OrderHistory history;
    private @Nullable Runnable nextStep;

    public ExecutionSearch(EventStore store, ExecutionLookup lookup) {
        this.lookup = lookup;
        message = lookup.message();
        reader = store.createReader();
        outcomes = store.createLookup();
        nextStep = message.strategyId == FixOrderId.GATEWAY_STRATEGY_ID
                ? () -> searchNextStrategy(lookup.lastSequences().keySet().iterator())
                : () -> searchOrder(message.strategyId, message.clientOrderId, () -> {});
    }

    /** Returns whether the store has every event that preceded the lookup, as the first step requires. */
    public boolean isStoreCurrent() {
        return lookup.lastSequences().entrySet().stream()
                .allMatch(last ->
                        reader.read(lookup.currentDay(), last.getKey(), Math.max(1, last.getValue()), 1, event -> {})
                                >= Math.min(1, last.getValue()));
    }

    /** Returns false if the search has ended. */
    public boolean runStep() {
        Runnable step = nextStep;
        nextStep = null;
        if (step != null) {
            step.run();
        }
        return nextStep != null;
    }

    /** Returns null if the store lacks the order. */
    public @Nullable OrderHistory getHistory() {
        return history;
    }

    /** No event has the ID of a gateway's cancel, so the venue's OrderID identifies the order. */
    private void searchNextStrategy(Iterator<Integer> strategyIds) {
        if (strategyIds.hasNext() && !message.venueOrderId.isEmpty()) {
            searchVenueOrderId(strategyIds.next(), 1, () -> searchNextStrategy(strategyIds));
        }
    }

    private void searchVenueOrderId(int strategyId, long firstSequence, Runnable onAbsent) {
        scanEvents(
                message.tradingDay,
                strategyId,
                firstSequence,
                event -> event.type == EventType.ACCEPTED
                        && event.venueDetails != null
                        && event.venueDetails.getOrderId().contentEquals(message.venueOrderId),
                event -> searchOrder(
                        strategyId,
                        event.clientOrderId,
                        () -> searchVenueOrderId(strategyId, event.sequence + 1, onAbsent)),
                onAbsent);
    }

    private void searchOrder(int strategyId, long clientOrderId, Runnable onAbsent) {
        Event outcome = new Event();
        if (message.tradingDay != lookup.currentDay()) {
            // Only the current day has an index.
            scanEvents(
                    message.tradingDay,
                    strategyId,
                    1,
                    event -> event.isOutcome() && event.clientOrderId == clientOrderId,
                    event -> followOutcome(strategyId, event, onAbsent),
                    onAbsent);
        } else if (outcomes.findOutcome(message.tradingDay, strategyId, clientOrderId, outcome)
                != EventHistory.NOT_FOUND) {
            followOutcome(strategyId, outcome, onAbsent);
        } else {
            nextStep = onAbsent;
        }
    }

    private void followOutcome(int strategyId, Event outcome, Runnable onAbsent) {
        boolean isAck = outcome.type == EventType.ACKED;
        if (isAck && outcome.getOrderKey() != OrderKeys.NONE && outcome.venueId == lookup.venueId()) {
            readHistory(strategyId, outcome);
        } else if (isAck && outcome.orderId != 0 && outcome.orderId != outcome.clientOrderId) {
            nextStep = () -> searchOrder(strategyId, outcome.orderId, onAbsent);
        } else {
            nextStep = onAbsent;
        }
    }

    private void readHistory(int strategyId, Event ack) {
        OrderHistory order = new OrderHistory(strategyId, ack, message);
        history = order;
        readEvents(message.tradingDay, strategyId, ack.sequence, order::applyEventOfOwnDay, () -> {
            if (message.tradingDay != lookup.currentDay()) {
                readEvents(lookup.currentDay(), strategyId, 1, order::applyEventOfLaterDay, () -> {});
            }
        });
    }

    private void readEvents(
            int tradingDay, int strategyId, long firstSequence, Consumer<Event> handler, Runnable onEnd) {
        nextStep = () -> {
            int count = reader.read(tradingDay, strategyId, firstSequence, Integer.MAX_VALUE, handler);
            if (count > 0) {
                readEvents(tradingDay, strategyId, firstSequence + count, handler, onEnd);
            } else {
                nextStep = onEnd;
            }
        };
    }

    /** Continues with a copy of the first event that matches. */
    private void scanEvents(
            int tradingDay,
            int strategyId,
            long firstSequence,
            Predicate<Event> filter,
            Consumer<Event> onFound,
            Runnable onAbsent) {
        nextStep = () -> {
            Event match = new Event();
            int count = reader.read(tradingDay, strategyId, firstSequence, Integer.MAX_VALUE, event -> {
                if (match.sequence == 0 && filter.test(event)) {
                    match.copyFrom(event);
                }
            });
            if (match.sequence != 0) {
                nextStep = () -> onFound.accept(match);
            } else if (count > 0) {
                scanEvents(tradingDay, strategyId, firstSequence + count, filter, onFound, onAbsent);
            } else {
                nextStep = onAbsent;
            }
        };
    }
}
