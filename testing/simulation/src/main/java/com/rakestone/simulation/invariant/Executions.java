package com.rakestone.simulation.invariant;

import com.rakestone.checker.history.EventRow;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.simulation.cluster.VenueNode;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Matches the fills and busts of all ledgers and trading days with the strategies' events. Each is made at the venue
 * that its order named, and is delivered exactly once: at most once if the venue has lost its row.
 */
final class Executions implements Invariant {
    /** A delivered execution. {@code quantity} is its change of the position. */
    record Execution(String venue, String account, String symbol, int tradingDay, long quantity, EventRow delivery) {}

    private record Identity(
            int strategyId, long clientOrderId, EventType type, long executionId, long quantity, long price) {}

    private record Report(VenueNode venue, LedgerRow row, TraceRow order) {}

    private final SimulatedCluster cluster;
    private final List<Report> retainedReports = new ArrayList<>();
    private final List<Report> lostReports = new ArrayList<>();

    Executions(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    @Override
    public void onLedgerRow(VenueNode venue, LedgerRow row) {
        if (row.getType().isExecution()) {
            TraceRow order = cluster.getStrategies().stream()
                    .filter(strategy -> strategy.getStrategyId() == row.getStrategyId())
                    .flatMap(strategy -> strategy.getLogs().stream())
                    .filter(log -> log.getTradingDay() == row.getTradingDay())
                    .flatMap(log -> log.findRequest(row.getOrderId()).stream())
                    .filter(request -> request.venue.equals(venue.getName()))
                    .findFirst()
                    .orElseThrow(() -> new AssertionError("WRONG_VENUE: " + venue + " executed order "
                            + row.getOrderId() + ", which did not name it"));
            retainedReports.add(new Report(venue, row, order));
        }
    }

    @Override
    public void onLedgerRestored(VenueNode venue) {
        Set<LedgerRow> rows = new HashSet<>(venue.getRows());
        Predicate<Report> isLost = report -> report.venue().equals(venue) && !rows.contains(report.row());
        retainedReports.stream().filter(isLost).forEach(lostReports::add);
        retainedReports.removeIf(isLost);
    }

    /** Requires that every report has been delivered. */
    List<Execution> matchDeliveries() {
        Map<Identity, Queue<EventRow>> deliveries = collectDeliveries();
        List<Execution> executions = new ArrayList<>();
        for (Report report : retainedReports) {
            executions.add(removeDelivery(deliveries, report)
                    .orElseThrow(() -> new AssertionError("DROPPED_FILL: " + getIdentity(report.row()) + " of "
                            + report.venue() + " never reached its strategy")));
        }
        lostReports.forEach(report -> removeDelivery(deliveries, report).ifPresent(executions::add));
        deliveries.values().stream().flatMap(Queue::stream).findFirst().ifPresent(row -> {
            throw new AssertionError("UNREPORTED_FILL: no ledger has a row of its own for " + row.event);
        });
        return executions;
    }

    /** Omits the reports that have not reached their strategy yet. */
    List<Execution> listDeliveredExecutions() {
        Map<Identity, Queue<EventRow>> deliveries = collectDeliveries();
        return Stream.concat(retainedReports.stream(), lostReports.stream())
                .flatMap(report -> removeDelivery(deliveries, report).stream())
                .toList();
    }

    boolean isEveryReportDelivered() {
        return listDeliveredExecutions().size() == retainedReports.size() + lostReports.size();
    }

    private Map<Identity, Queue<EventRow>> collectDeliveries() {
        Map<Identity, Queue<EventRow>> deliveries = new LinkedHashMap<>();
        cluster.getStrategies().stream()
                .flatMap(strategy -> strategy.getLogs().stream())
                .flatMap(log -> log.getEvents().stream())
                .filter(row -> row.event.type == EventType.FILLED || row.event.type == EventType.BUSTED)
                .forEach(row -> deliveries
                        .computeIfAbsent(getIdentity(row), key -> new ArrayDeque<>())
                        .add(row));
        return deliveries;
    }

    private static Optional<Execution> removeDelivery(Map<Identity, Queue<EventRow>> deliveries, Report report) {
        LedgerRow row = report.row();
        TraceRow order = report.order();
        long quantity = (order.side == Side.BUY) == (row.getType() == LedgerRowType.FILLED)
                ? row.getQuantity()
                : -row.getQuantity();
        return Optional.ofNullable(deliveries.get(getIdentity(row)))
                .map(Queue::poll)
                .map(delivery -> requireEarlierOrder(delivery, order))
                .map(event ->
                        new Execution(order.venue, order.account, order.symbol, row.getTradingDay(), quantity, event));
    }

    private static EventRow requireEarlierOrder(EventRow delivery, TraceRow order) {
        Event.ExecutedOrder expected = delivery.event.reason == Reason.PREVIOUS_DAY
                ? new Event.ExecutedOrder(order.account, order.symbol, order.side)
                : null;
        if (!Objects.equals(delivery.event.executedOrder, expected)) {
            throw new AssertionError(
                    "WRONG_ORDER: the strategy got " + delivery.event + "; expected the order " + expected);
        }
        return delivery;
    }

    private static Identity getIdentity(LedgerRow row) {
        return new Identity(
                row.getStrategyId(),
                row.getClientOrderId(),
                row.getType().getEventType(),
                row.getExecutionId(),
                row.getQuantity(),
                row.getPrice());
    }

    private static Identity getIdentity(EventRow row) {
        Event event = row.event;
        // An ID that is not negated in an event of a later day would name an order of that day.
        long clientOrderId = event.reason == Reason.PREVIOUS_DAY ? -event.clientOrderId : event.clientOrderId;
        return new Identity(row.strategyId, clientOrderId, event.type, event.executionId, event.quantity, event.price);
    }
}
