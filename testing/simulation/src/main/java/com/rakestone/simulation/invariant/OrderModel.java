package com.rakestone.simulation.invariant;

import com.rakestone.checker.history.Action;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.simulation.cluster.StrategyLog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One strategy's orders in one group and trading day, derived from its requests and events alone. */
final class OrderModel {
    /** An acked order. */
    static final class Order {
        final TraceRow request;
        final Event ack;
        final List<Event> reports = new ArrayList<>();
        long currentId;
        long quantity;
        long price;
        long filledQuantity;
        private int pendingReplaceCount;
        Reason endReason = Reason.NONE;
        private boolean isEnded;

        Order(TraceRow request, Event ack) {
            this.request = request;
            this.ack = ack;
            currentId = request.clientOrderId;
            quantity = request.quantity;
            price = request.hasLimitPrice() ? request.price : ack.price;
        }

        boolean isOpen() {
            return !isEnded && filledQuantity < quantity;
        }

        /** A filled order can stay open until its replaces are answered. */
        boolean mayBeOpen() {
            return isOpen() || (!isEnded && pendingReplaceCount > 0);
        }
    }

    private final StrategyLog log;
    private final Map<Long, Order> ordersByAnyId = new HashMap<>();
    private final List<Order> orders = new ArrayList<>();
    private long lastCancelAllSequence;

    /** Applies the events up to {@code lastSequence}. */
    OrderModel(StrategyLog log, int groupId, long lastSequence) {
        this.log = log;
        log.getSequencedEvents(groupId).stream().limit(lastSequence).forEach(this::applyEvent);
    }

    List<Order> getOrders() {
        return orders;
    }

    boolean isFollowedByCancelAll(Order order) {
        return order.ack.sequence < lastCancelAllSequence;
    }

    private void applyEvent(Event event) {
        Order order = ordersByAnyId.get(event.clientOrderId);
        if (event.isOutcome()) {
            log.findRequest(event.clientOrderId).ifPresent(request -> applyOutcome(request, event));
        } else if (order != null) {
            applyReport(order, event);
        }
    }

    /** The ID of a denied replace names its order too. */
    private void applyOutcome(TraceRow request, Event outcome) {
        Order target = ordersByAnyId.get(request.origClientOrderId);
        if (request.action == Action.REPLACE && target != null) {
            ordersByAnyId.put(request.clientOrderId, target);
        }
        if (outcome.type == EventType.ACKED) {
            applyAck(request, target, outcome);
        }
    }

    private void applyAck(TraceRow request, @Nullable Order target, Event ack) {
        if (request.action == Action.NEW) {
            Order order = new Order(request, ack);
            orders.add(order);
            ordersByAnyId.put(request.clientOrderId, order);
        } else if (request.action == Action.REPLACE && target != null) {
            target.pendingReplaceCount++;
        } else if (request.action == Action.CANCEL_ALL) {
            lastCancelAllSequence = ack.sequence;
        }
    }

    private static void applyReport(Order order, Event event) {
        order.reports.add(event);
        switch (event.type) {
            case FILLED -> order.filledQuantity += event.quantity;
            case CANCELED, REJECTED -> {
                order.isEnded = true;
                order.endReason = event.reason;
            }
            case REPLACE_REJECTED -> order.pendingReplaceCount--;
            case REPLACED -> {
                // A restatement keeps the order's ID.
                order.pendingReplaceCount -= event.clientOrderId == order.currentId ? 0 : 1;
                order.currentId = event.clientOrderId;
                order.quantity = event.quantity;
                order.price = event.price;
            }
            default -> {}
        }
    }
}
