package com.rakestone.client;

import com.rakestone.protocol.Event;
import com.rakestone.protocol.OrderState;
import com.rakestone.protocol.OrderState.Status;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/** One group's orders, by the ID of each of their requests. */
final class CachedOrders {
    /** How many IDs of finished orders and completed requests stay in the index, for late events. */
    static final int RETAINED_ID_COUNT = 65_536;

    private static final class Entry {
        /** The quantities of the acked cancels and replaces that await the venue's answer, by ID and oldest first. */
        final Map<Long, Long> ackedAmendments = new LinkedHashMap<>();

        OrderState state;

        Entry(OrderState state) {
            this.state = state;
        }

        void setTerms(long clientOrderId, long quantity, long price, long filledQuantity) {
            Status status = computeStatus(quantity, filledQuantity);
            setState(clientOrderId, quantity, price, filledQuantity, status, state.pendingRequestCount());
        }

        /** Must follow a change of {@link #ackedAmendments}. */
        void updateStatus(int pendingRequestIncrement) {
            setStatus(computeStatus(state.quantity(), state.filledQuantity()), pendingRequestIncrement);
        }

        /** As in the gateway, an order works while any of its versions has quantity left. */
        private Status computeStatus(long quantity, long filledQuantity) {
            if (state.status() != Status.WORKING && state.status() != Status.FILLED) {
                return state.status();
            }
            boolean canFill = filledQuantity < quantity
                    || ackedAmendments.values().stream().anyMatch(newQuantity -> filledQuantity < newQuantity);
            return canFill ? Status.WORKING : Status.FILLED;
        }

        void setStatus(Status status, int pendingRequestIncrement) {
            setState(
                    state.clientOrderId(),
                    state.quantity(),
                    state.price(),
                    state.filledQuantity(),
                    status,
                    state.pendingRequestCount() + pendingRequestIncrement);
        }

        private void setState(
                long clientOrderId, long quantity, long price, long filledQuantity, Status status, int pendingCount) {
            state = new OrderState(
                    state.orderId(),
                    clientOrderId,
                    state.venue(),
                    state.account(),
                    state.symbol(),
                    state.side(),
                    state.timeInForce(),
                    state.instructions(),
                    quantity,
                    price,
                    filledQuantity,
                    status,
                    pendingCount);
        }
    }

    private final Long2ObjectHashMap<Entry> entriesById = new Long2ObjectHashMap<>();
    private final Set<Entry> openEntries = new LinkedHashSet<>();

    /** The requests without an outcome. The value is a replace's total quantity, or 0. */
    private final Long2ObjectHashMap<Long> unansweredQuantitiesById = new Long2ObjectHashMap<>();

    private final LongArrayQueue retainedIds = new LongArrayQueue(0L);

    void loadImage(StateImage image) {
        for (StateImage.OpenOrder order : image.openOrders()) {
            discardRequest(order.orderId());
            discardRequest(order.clientOrderId());
            Entry entry = new Entry(new OrderState(
                    order.orderId(),
                    order.clientOrderId(),
                    order.venue(),
                    order.account(),
                    order.symbol(),
                    order.side(),
                    order.timeInForce(),
                    order.instructions(),
                    order.quantity(),
                    order.price(),
                    order.filledQuantity(),
                    order.filledQuantity() < order.quantity() ? Status.WORKING : Status.FILLED,
                    0));
            entriesById.put(order.orderId(), entry);
            entriesById.put(order.clientOrderId(), entry);
            updateOpenEntries(entry);
        }
    }

    /** Must follow {@link #loadImage}. The newest replaces of an order are first. */
    void loadReplaces(List<StateImageBuilder.Replace> replaces) {
        for (int index = replaces.size() - 1; index >= 0; index--) {
            StateImageBuilder.Replace replace = replaces.get(index);
            Entry entry = entriesById.get(replace.orderId());
            long id = replace.clientOrderId();
            if (entry == null || id == entry.state.clientOrderId()) {
                continue;
            }
            discardRequest(id);
            entriesById.put(id, entry);
            if (replace.isPending()) {
                entry.ackedAmendments.put(id, replace.quantity());
                entry.updateStatus(1);
                updateOpenEntries(entry);
            } else {
                retainId(id);
            }
        }
    }

    /** Ignores a retry. */
    void addOrder(OrderState order) {
        if (isUnusedId(order.orderId())) {
            Entry entry = new Entry(order);
            entriesById.put(order.orderId(), entry);
            unansweredQuantitiesById.put(order.orderId(), Long.valueOf(0));
            openEntries.add(entry);
        }
    }

    /** Ignores a retry, and a cancel or replace of an unknown order. {@code quantity} is a replace's total, or 0. */
    void addAmendment(long clientOrderId, long origClientOrderId, long quantity) {
        Entry entry = entriesById.get(origClientOrderId);
        if (entry != null && isUnusedId(clientOrderId)) {
            entriesById.put(clientOrderId, entry);
            unansweredQuantitiesById.put(clientOrderId, Long.valueOf(quantity));
            entry.setStatus(entry.state.status(), 1);
        }
    }

    /** Reverts the addition of a request that has no outcome. */
    void discardRequest(long clientOrderId) {
        if (unansweredQuantitiesById.remove(clientOrderId) != null) {
            Entry entry = Objects.requireNonNull(entriesById.remove(clientOrderId));
            if (entry.state.orderId() == clientOrderId) {
                entry.setStatus(Status.DENIED, 0);
                openEntries.remove(entry);
            } else {
                entry.setStatus(entry.state.status(), -1);
            }
        }
    }

    /** Returns the event's order in its new state, or null if it has none in the index. */
    @Nullable
    OrderState applyEvent(Event event) {
        long id = event.clientOrderId;
        if (event.sequence == 0 && event.type != EventType.DENIED) {
            // Without an outcome of its own, the request has repeated an ID of an earlier instance.
            discardRequest(id);
            return findOrder(id);
        }
        if (event.type == EventType.FILLED && event.reason == Reason.CORRECTION) {
            // Its ID is negated, because it changes no order.
            return findOrder(-id);
        }
        Entry entry = entriesById.get(event.type == EventType.REPLACED ? event.orderId : id);
        if (entry == null) {
            return null;
        }
        OrderState previous = entry.state;
        switch (event.type) {
            case ACKED, DENIED -> applyOutcome(entry, event);
            case FILLED ->
                entry.setTerms(
                        previous.clientOrderId(),
                        previous.quantity(),
                        previous.price(),
                        previous.filledQuantity() + event.quantity);
            case CANCELED -> endOrder(entry, Status.CANCELED);
            case REJECTED -> endOrder(entry, Status.REJECTED);
            case REPLACED -> {
                discardRequest(id);
                entriesById.put(id, entry);
                entry.setTerms(id, event.quantity, event.price, previous.filledQuantity());
                completeAmendment(entry, id);
                if (previous.clientOrderId() != previous.orderId()) {
                    retainId(previous.clientOrderId());
                }
            }
            case REPLACE_REJECTED, CANCEL_REJECTED -> {
                completeAmendment(entry, id);
                retainId(id);
            }
            default -> {}
        }
        if (entry.state.isOpen() != previous.isOpen()) {
            updateOpenEntries(entry);
        }
        return entry.state;
    }

    @Nullable
    OrderState findOrder(long clientOrderId) {
        Entry entry = entriesById.get(clientOrderId);
        return entry == null ? null : entry.state;
    }

    Stream<OrderState> streamOpenOrders() {
        return openEntries.stream().map(entry -> entry.state);
    }

    int getIndexSize() {
        return entriesById.size();
    }

    private void applyOutcome(Entry entry, Event outcome) {
        long id = outcome.clientOrderId;
        boolean isAcked = outcome.type == EventType.ACKED;
        Long quantity = unansweredQuantitiesById.remove(id);
        if (quantity == null) {
            return;
        }
        if (id == entry.state.orderId()) {
            entry.setStatus(isAcked ? Status.WORKING : Status.DENIED, 0);
            if (isAcked && !entry.state.instructions().getOrderType().hasLimitPrice()) {
                entry.setTerms(id, entry.state.quantity(), outcome.price, 0);
            }
        } else if (isAcked) {
            entry.ackedAmendments.put(id, quantity);
        } else {
            entry.setStatus(entry.state.status(), -1);
            retainId(id);
        }
    }

    private void endOrder(Entry entry, Status status) {
        entry.setStatus(status, -entry.ackedAmendments.size());
        entry.ackedAmendments.keySet().forEach(this::retainId);
        entry.ackedAmendments.clear();
    }

    private void completeAmendment(Entry entry, long id) {
        if (entry.ackedAmendments.remove(id) != null) {
            entry.updateStatus(-1);
        }
    }

    private void updateOpenEntries(Entry entry) {
        if (entry.state.isOpen()) {
            openEntries.add(entry);
            return;
        }
        openEntries.remove(entry);
        retainId(entry.state.orderId());
        if (entry.state.clientOrderId() != entry.state.orderId()) {
            retainId(entry.state.clientOrderId());
        }
    }

    /** Evicts the oldest retained ID, unless it is the first or the current ID of an open order. */
    private void retainId(long id) {
        retainedIds.addLong(id);
        if (retainedIds.size() > RETAINED_ID_COUNT) {
            long oldestId = retainedIds.pollLong();
            OrderState order = findOrder(oldestId);
            if (order != null
                    && !unansweredQuantitiesById.containsKey(oldestId)
                    && !(order.isOpen() && (oldestId == order.orderId() || oldestId == order.clientOrderId()))) {
                entriesById.remove(oldestId);
            }
        }
    }

    private boolean isUnusedId(long clientOrderId) {
        return clientOrderId > 0 && !entriesById.containsKey(clientOrderId);
    }
}
