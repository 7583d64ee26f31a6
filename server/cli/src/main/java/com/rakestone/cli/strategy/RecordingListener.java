package com.rakestone.cli.strategy;

import com.rakestone.client.ClientListener;
import com.rakestone.client.StateImage;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Keeps the open orders of the state images, and the events that follow them. */
final class RecordingListener implements ClientListener {
    private final List<StateImage.OpenOrder> openOrders = new ArrayList<>();
    private final List<Event> events = new ArrayList<>();
    private final ClientListener printer;

    RecordingListener(ClientListener printer) {
        this.printer = printer;
    }

    @Override
    public void onStateImage(int groupId, StateImage image) {
        openOrders.addAll(image.openOrders());
    }

    @Override
    public void onEvent(int groupId, Event event) {
        events.add(event.copy());
        printer.onEvent(groupId, event);
    }

    /** Finds an order by its first or its current ID. */
    Optional<StateImage.OpenOrder> findOpenOrder(long clientOrderId) {
        return openOrders.stream()
                .filter(order -> order.orderId() == clientOrderId || order.clientOrderId() == clientOrderId)
                .findFirst();
    }

    /** Returns each group's outcome, retry answer or conflict for a request. */
    List<Event> getAnswers(long clientOrderId) {
        return events.stream()
                .filter(event -> event.clientOrderId == clientOrderId
                        && (event.isOutcome() || event.type == EventType.ID_CONFLICT))
                .toList();
    }

    /** Finds the first event, other than an outcome, of a request, or that ends the order with the ID {@code targetId}. */
    Optional<Event> findVenueReport(long clientOrderId, long targetId) {
        return events.stream()
                .filter(event -> event.clientOrderId == clientOrderId
                        ? !event.isOutcome()
                        : event.clientOrderId == targetId
                                && (event.type == EventType.CANCELED || event.type == EventType.REJECTED))
                .findFirst();
    }
}
