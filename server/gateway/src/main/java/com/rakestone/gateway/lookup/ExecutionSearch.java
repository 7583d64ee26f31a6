package com.rakestone.gateway.lookup;

import com.rakestone.engine.api.ExecutionLookup;
import com.rakestone.eventstore.EventReader;
import com.rakestone.eventstore.OrderLookup;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.EventRecord;
import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.OrderKeys;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.ExecutionLookupEntryEncoder;
import com.rakestone.protocol.sbe.ImportLookupEntryEncoder;
import com.rakestone.protocol.sbe.Reason;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.agrona.collections.MutableBoolean;
import org.agrona.collections.MutableInteger;
import org.agrona.collections.MutableLong;
import org.jspecify.annotations.Nullable;

/** Answers an {@link ExecutionLookup} from the event store, one page in each step. A step may block on the disk. */
public final class ExecutionSearch {
    private final ExecutionLookup lookup;
    private final InboundMessage message;
    private final EventReader reader;
    private final OrderLookup orders;
    private @Nullable OrderHistory history;
    private @Nullable RestoredExecution restoredExecution;
    private @Nullable Runnable nextStep;

    /** The ID in the message, if it is that of a replace; otherwise 0. */
    private long namedReplaceId;

    public ExecutionSearch(EventReader reader, OrderLookup orders, ExecutionLookup lookup) {
        this.lookup = lookup;
        message = lookup.message();
        this.reader = reader;
        this.orders = orders;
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
        if (nextStep == null && lookup.isRestoredDay() && restoredExecution == null) {
            searchRestoredExecution();
        }
        return nextStep != null;
    }

    public ExecutionLookup getLookup() {
        return lookup;
    }

    /** Returns null if the store lacks the order. */
    public @Nullable OrderHistory getHistory() {
        return history;
    }

    public void encodeResult(ExecutionLookupEntryEncoder entry) {
        if (history != null) {
            history.encodeResult(entry);
        }
        if (restoredExecution != null) {
            restoredExecution.encodeResult(entry, history, lookup.mayLackFills());
        }
    }

    public void encodeResult(ImportLookupEntryEncoder entry) {
        if (history != null) {
            history.encodeResult(entry);
        }
        if (restoredExecution != null) {
            restoredExecution.encodeResult(entry, history);
        }
    }

    private void searchRestoredExecution() {
        RestoredExecution execution = new RestoredExecution(message, history);
        restoredExecution = execution;
        long key = ExecutionLookup.computeIndexKey(
                history == null ? lookup.statedVenueId() : history.venueId, execution.executionId);
        Runnable readCurrentDay = () -> {
            if (message.tradingDay != lookup.currentDay()) {
                readRestoredDay(lookup.currentDay(), key, execution, () -> {});
            }
        };
        readRestoredDay(message.tradingDay, key, execution, readCurrentDay);
    }

    /** Version 4 has indexed nothing, and has linked the IDs of every order that has an ack. */
    private void readRestoredDay(int eventDay, long key, RestoredExecution execution, Runnable onEnd) {
        List<Event> matches = new ArrayList<>();
        Consumer<Event> collector = event -> {
            if (execution.isMatch(event) && isOfMessageDay(eventDay, event)) {
                Event copy = new Event();
                copy.copyFrom(event);
                matches.add(copy);
            }
        };
        LongStream keys = history == null ? LongStream.of(key, message.clientOrderId) : LongStream.of(key);
        readDay(eventDay, message.strategyId, keys.toArray(), history == null ? 1 : 0, collector, collector, () -> {
            // A history has the executions under its order's acked IDs, and another order may have this execution ID.
            matches.stream().filter(event -> history == null || !hasAck(event)).forEach(execution::addEvent);
            nextStep = onEnd;
        });
    }

    private boolean isOfMessageDay(int eventDay, Event event) {
        return eventDay == message.tradingDay
                ? event.reason != Reason.PREVIOUS_DAY
                : event.reason == Reason.PREVIOUS_DAY
                        && event.getOrderDayCode() == EventRecord.computeOrderDayCode(message.tradingDay);
    }

    private boolean hasAck(Event event) {
        Event outcome = new Event();
        return orders.tryFindOutcome(message.tradingDay, message.strategyId, Math.abs(event.clientOrderId), outcome)
                && outcome.type == EventType.ACKED;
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
        if (orders.tryFindOutcome(message.tradingDay, strategyId, clientOrderId, outcome)) {
            followOutcome(strategyId, outcome, onAbsent);
        } else if (message.tradingDay != lookup.currentDay() && hasUnindexedEvents(message.tradingDay, strategyId)) {
            // Version 4 discarded a day's index of IDs at its end.
            scanEvents(
                    message.tradingDay,
                    strategyId,
                    1,
                    event -> event.isOutcome() && event.clientOrderId == clientOrderId,
                    event -> followOutcome(strategyId, event, onAbsent),
                    onAbsent);
        } else {
            nextStep = onAbsent;
        }
    }

    private boolean hasUnindexedEvents(int tradingDay, int strategyId) {
        MutableBoolean hasEvents = new MutableBoolean();
        reader.read(tradingDay, strategyId, 1, 1, event -> hasEvents.set(isUnindexed(event)));
        return hasEvents.get();
    }

    private boolean isUnindexed(Event event) {
        return event.journalIndex <= lookup.lastUnindexedEntry();
    }

    private void followOutcome(int strategyId, Event outcome, Runnable onAbsent) {
        boolean isAck = outcome.type == EventType.ACKED;
        if (isAck
                && outcome.getOrderKey() != OrderKeys.NONE
                && (lookup.venueId() == 0 || outcome.venueId == lookup.venueId())) {
            readHistory(strategyId, outcome);
        } else if (isAck && outcome.orderId != 0 && outcome.orderId != outcome.clientOrderId) {
            namedReplaceId = outcome.replaceQuantity == 0 ? 0 : outcome.clientOrderId;
            nextStep = () -> searchOrder(strategyId, outcome.orderId, onAbsent);
        } else {
            nextStep = onAbsent;
        }
    }

    private void readHistory(int strategyId, Event ack) {
        OrderHistory order = new OrderHistory(strategyId, ack, namedReplaceId, message);
        history = order;
        Runnable readReplaces = () -> {
            readReplace(order, namedReplaceId);
            readReplace(order, order.getCurrentId());
            order.unconfirmedIds.forEachLong(id -> readReplace(order, id));
        };
        Runnable readCurrentDay = message.tradingDay == lookup.currentDay()
                ? readReplaces
                : () -> readDay(lookup.currentDay(), order, isUnindexed(ack) ? 1 : 0, readReplaces);
        readDay(message.tradingDay, order, isUnindexed(ack) ? ack.sequence : 0, readCurrentDay);
    }

    /** The replaces before an order's first fill are not indexed, so their acks supply the order's quantity. */
    private void readReplace(OrderHistory order, long clientOrderId) {
        Event ack = new Event();
        if (clientOrderId != 0
                && clientOrderId != order.orderId
                && orders.tryFindOutcome(message.tradingDay, order.strategyId, clientOrderId, ack)
                && ack.orderId == order.orderId) {
            order.raiseQuantity(ack.replaceQuantity);
        }
    }

    /** A restore makes no search, so it indexes a forgotten order's execution under the ID that its report has. */
    private void readDay(int eventDay, OrderHistory order, long firstScannedSequence, Runnable onEnd) {
        readDay(
                eventDay,
                order.strategyId,
                new long[] {order.orderId, message.clientOrderId},
                firstScannedSequence,
                event -> order.applyScannedEvent(eventDay, event),
                order::applyIndexedEvent,
                onEnd);
    }

    /** Scans the events of version 4 from {@code firstScannedSequence}, unless that is 0, and then reads those that the index has under {@code keys}. */
    private void readDay(
            int eventDay,
            int strategyId,
            long[] keys,
            long firstScannedSequence,
            Consumer<Event> scanned,
            Consumer<Event> indexed,
            Runnable onEnd) {
        nextStep = () -> {
            if (firstScannedSequence == 0) {
                long[] sequences = LongStream.of(keys)
                        .distinct()
                        .flatMap(key -> orders.listIndexedSequences(eventDay, strategyId, message.tradingDay, key))
                        .sorted()
                        .distinct()
                        .toArray();
                readIndexedEvents(eventDay, strategyId, indexed, sequences, 0, onEnd);
                return;
            }
            MutableLong nextSequence = new MutableLong();
            reader.read(eventDay, strategyId, firstScannedSequence, Integer.MAX_VALUE, event -> {
                nextSequence.set(isUnindexed(event) ? event.sequence + 1 : 0);
                if (isUnindexed(event)) {
                    scanned.accept(event);
                }
            });
            readDay(eventDay, strategyId, keys, nextSequence.get(), scanned, indexed, onEnd);
        };
    }

    private void readIndexedEvents(
            int eventDay, int strategyId, Consumer<Event> consumer, long[] sequences, int startIndex, Runnable onEnd) {
        nextStep = startIndex == sequences.length
                ? onEnd
                : () -> {
                    MutableInteger index = new MutableInteger(startIndex);
                    reader.read(eventDay, strategyId, sequences[startIndex], Integer.MAX_VALUE, event -> {
                        if (index.get() < sequences.length && event.sequence == sequences[index.get()]) {
                            index.increment();
                            consumer.accept(event);
                        }
                    });
                    // An index entry precedes its event, which may not be stored yet.
                    readIndexedEvents(
                            eventDay, strategyId, consumer, sequences, Math.max(index.get(), startIndex + 1), onEnd);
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
