package com.rakestone.simulation.invariant;

import com.rakestone.checker.history.TraceRow;
import com.rakestone.client.ResumePoint;
import com.rakestone.client.StateImage;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.ExtraFields;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.simulation.cluster.ObserverNode;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.transport.Principal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** A state image has the orders that the strategy's events imply, and a revoked key receives nothing. */
public final class ObserverCheck implements Invariant {
    /** {@code addedVenues} maps the placeholder of each venue that the observer has no route to, to its name. */
    private record ReceivedImage(int strategyId, int groupId, StateImage image, Map<String, String> addedVenues) {
        StateImage.OpenOrder resolveVenue(StateImage.OpenOrder order) {
            return new StateImage.OpenOrder(
                    order.orderId(),
                    order.clientOrderId(),
                    addedVenues.getOrDefault(order.venue(), order.venue()),
                    order.account(),
                    order.symbol(),
                    order.side(),
                    order.quantity(),
                    order.filledQuantity(),
                    order.price(),
                    order.timeInForce(),
                    order.instructions());
        }
    }

    private final SimulatedCluster cluster;
    private final VenueResets resets;
    private final List<ReceivedImage> images = new ArrayList<>();
    private final Map<Principal, Map<Integer, Event>> latestEventsByKey = new HashMap<>();
    private final Map<Principal, JournalIndexes> revocations = new LinkedHashMap<>();

    ObserverCheck(SimulatedCluster cluster, VenueResets resets) {
        this.cluster = cluster;
        this.resets = resets;
    }

    public void recordRevocation(Principal key, JournalIndexes indexes) {
        revocations.put(key, indexes);
    }

    @Override
    public void onStateImage(ObserverNode observer, int groupId, StateImage image) {
        Map<String, String> addedVenues = cluster.getConfiguration().venues().stream()
                .filter(venue -> !observer.hasRouteTo(venue.name()))
                .collect(Collectors.toMap(venue -> StateImage.formatUnknownVenue(venue.id()), venue -> venue.name()));
        images.add(new ReceivedImage(observer.getPrincipal().id(), groupId, image, addedVenues));
    }

    @Override
    public void onObservedEvent(ObserverNode observer, int groupId, Event event) {
        latestEventsByKey
                .computeIfAbsent(observer.getPrincipal(), key -> new TreeMap<>())
                .merge(
                        groupId,
                        event.copy(),
                        (first, second) -> first.journalIndex > second.journalIndex ? first : second);
    }

    @Override
    public void checkSettledState() {
        revocations.forEach((key, indexes) -> latestEventsByKey
                .getOrDefault(key, Map.of())
                .forEach((groupId, event) -> {
                    if (indexes.precedesEvent(groupId, event)) {
                        throw new AssertionError("REVOKED_KEY: " + key + " received " + event + " of index "
                                + event.journalIndex + " after " + indexes);
                    }
                }));
        cluster.runUntil(() -> cluster.getNodes().stream()
                .noneMatch(node -> node instanceof ObserverNode observer
                        && observer.isRunning()
                        && revocations.containsKey(observer.getPrincipal())));
        images.forEach(this::checkImage);
        images.clear();
    }

    private void checkImage(ReceivedImage received) {
        ResumePoint point = received.image().resumePoint();
        Set<StateImage.OpenOrder> actualOrders = received.image().openOrders().stream()
                .map(received::resolveVenue)
                .filter(order -> !resets.containsVenue(order.venue()))
                .collect(Collectors.toCollection(LinkedHashSet::new));
        List<OrderModel.Order> orders = cluster.getStrategies().stream()
                .filter(strategy -> strategy.getStrategyId() == received.strategyId())
                .flatMap(strategy -> strategy.getLogs().stream())
                .filter(log -> log.getTradingDay() == point.tradingDay())
                .flatMap(log -> new OrderModel(log, received.groupId(), point.lastSequence()).getOrders().stream())
                .filter(order -> order.mayBeOpen() && !resets.containsVenue(order.request.venue))
                .toList();
        for (OrderModel.Order order : orders) {
            if (!actualOrders.remove(toOpenOrder(order)) && order.isOpen()) {
                throw new AssertionError("IMAGE_MISMATCH: " + toOpenOrder(order) + " is not in " + received);
            }
        }
        if (!actualOrders.isEmpty()) {
            throw new AssertionError("IMAGE_MISMATCH: " + actualOrders + " are not open at " + point);
        }
    }

    private static StateImage.OpenOrder toOpenOrder(OrderModel.Order order) {
        TraceRow request = order.request;
        return new StateImage.OpenOrder(
                request.clientOrderId,
                order.currentId,
                request.venue,
                request.account,
                request.symbol,
                request.side,
                order.quantity,
                order.filledQuantity,
                order.price,
                request.timeInForce,
                Objects.requireNonNullElse(request.instructions, OrderInstructions.NONE)
                        .withScale(request.scale)
                        .withExtraFields(new ExtraFields()));
    }
}
