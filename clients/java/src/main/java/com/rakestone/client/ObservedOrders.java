package com.rakestone.client;

import com.rakestone.protocol.Event;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.OrderState;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.sbe.NamedAckEventDecoder;
import java.util.Map;
import java.util.TreeMap;

/** With an observer key: one group's orders, as their acks state them. Of the instructions, an ack has only the scale. */
final class ObservedOrders {
    final CachedOrders orders = new CachedOrders();
    final WallClockOffsets offsets = new WallClockOffsets();

    private final Map<Integer, String> venuesById = new TreeMap<>();

    ObservedOrders(GroupRoute route) {
        route.venueIds().forEach((venue, venueId) -> venuesById.put(venueId, venue));
    }

    /** Must precede {@link #applyEvent} for the same {@code event}. */
    void addRequest(NamedAckEventDecoder ack, Event event) {
        if (event.orderId != 0) {
            orders.addAmendment(event.clientOrderId, event.orderId, event.replaceQuantity);
        } else if (event.quantity != 0) {
            orders.addOrder(new OrderState(
                    event.clientOrderId,
                    event.clientOrderId,
                    venuesById.getOrDefault(event.venueId, Integer.toString(event.venueId)),
                    ack.account(),
                    ack.symbol(),
                    ack.side(),
                    ack.timeInForce(),
                    event.scaleCode == Scale.DEFAULT_CODE
                            ? OrderInstructions.NONE
                            : OrderInstructions.NONE.withScale(event.getScale()),
                    event.quantity,
                    event.price,
                    0,
                    OrderState.Status.PENDING,
                    0));
        }
    }

    /** Sets the event's order and wall-clock time. */
    void applyEvent(Event event) {
        event.order = orders.applyEvent(event);
        event.wallClockNs = offsets.toWallClockNs(event.journalTimeNs);
    }
}
