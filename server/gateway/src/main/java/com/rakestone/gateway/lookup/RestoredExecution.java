package com.rakestone.gateway.lookup;

import com.rakestone.protocol.Event;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.OrderKeys;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.ExecutionLookupEntryEncoder;
import com.rakestone.protocol.sbe.ImportLookupEntryEncoder;
import com.rakestone.protocol.sbe.Side;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Collects the events of a statement's execution that no ack links to its order, because a restore has lost the order or a
 * replace. Under another ID of the order, only an event with the statement's terms is that execution.
 */
final class RestoredExecution {
    final long executionId;

    private final List<Event> events = new ArrayList<>();
    private final InboundMessage message;
    private final int symbolId;
    private final boolean isBuy;

    /** {@code order} is null if the history lacks the ack of the ID that {@code message} names. */
    RestoredExecution(InboundMessage message, @Nullable OrderHistory order) {
        this.message = message;
        executionId = isReportedBust() ? message.referencedExecutionId : message.executionId;
        symbolId = order == null ? message.symbolId : OrderKeys.getSymbolId(order.orderKey);
        isBuy = (order == null ? message.side : OrderKeys.getSide(order.orderKey)) == Side.BUY;
    }

    boolean isMatch(Event event) {
        long orderKey = event.getOrderKey();
        return (event.type == EventType.FILLED || event.type == EventType.BUSTED)
                && event.executionId == executionId
                && orderKey != OrderKeys.NONE
                && (isReportedBust() || hasStatedTerms(event));
    }

    void addEvent(Event event) {
        events.add(event);
    }

    /**
     * Writes the fill that a session's bust names. Both sides of a trade can have its execution ID. So a fill under another
     * client order ID is the bust's only if it is the only one, and the history has every fill.
     */
    void encodeResult(ExecutionLookupEntryEncoder entry, @Nullable OrderHistory order, boolean mayLackFills) {
        List<Event> fills =
                events.stream().filter(event -> event.type == EventType.FILLED).toList();
        Optional<Event> fill = fills.stream()
                .filter(event -> hasStatedId(event) || (fills.size() == 1 && !mayLackFills))
                .findFirst()
                .filter(event -> order == null || !order.hasReferencedExecution());
        fill.ifPresent(event -> entry.strategyId(message.strategyId)
                .orderId(Math.abs(event.clientOrderId))
                .currentId(Math.abs(event.clientOrderId))
                .orderKey(event.getOrderKey())
                .latestExecutionId(executionId)
                .latestQuantity(event.quantity)
                .latestPrice(event.price)
                .isLatestBusted((short) (events.stream().anyMatch(bust -> isBustOf(bust, fill)) ? 1 : 0)));
    }

    /** Adds to what {@code order}, if it is not null, has written. */
    void encodeResult(ImportLookupEntryEncoder entry, @Nullable OrderHistory order) {
        boolean hasOwnFill = order != null && order.hasFillOfMessage();
        Optional<Event> fill = events.stream()
                .filter(event -> !hasOwnFill && event.type == EventType.FILLED)
                .max(Comparator.comparing(this::hasStatedId));
        fill.ifPresent(event -> {
            entry.quantity(event.quantity).price(event.price).fillIndex(event.journalIndex);
            if (order == null) {
                entry.orderId(Math.abs(event.clientOrderId))
                        .orderKey(event.getOrderKey())
                        .lacksAck((short) 1);
            }
        });
        if (events.stream().anyMatch(event -> isBustOf(event, fill))) {
            entry.isBusted((short) 1);
        }
    }

    /** If a venue reuses the execution ID, a bust under the ID of another fill is that fill's. */
    private boolean isBustOf(Event bust, Optional<Event> fill) {
        return bust.type == EventType.BUSTED
                && (fill.filter(event -> hasSameId(event, bust)).isPresent()
                        || events.stream()
                                .noneMatch(event -> event.type == EventType.FILLED && hasSameId(event, bust)));
    }

    /** An OUCH bust has only its fill's ID and its order's. */
    private boolean isReportedBust() {
        return message.referencedExecutionId != 0;
    }

    private boolean hasStatedTerms(Event event) {
        return OrderKeys.getSymbolId(event.getOrderKey()) == symbolId
                && (OrderKeys.getSide(event.getOrderKey()) == Side.BUY) == isBuy
                && (hasStatedId(event) || (event.quantity == message.quantity && event.price == message.price));
    }

    private boolean hasStatedId(Event event) {
        return Math.abs(event.clientOrderId) == message.clientOrderId;
    }

    private static boolean hasSameId(Event first, Event second) {
        return Math.abs(first.clientOrderId) == Math.abs(second.clientOrderId);
    }
}
