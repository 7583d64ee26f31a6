package com.rakestone.audit.reconcile;

import com.rakestone.audit.reconcile.Break.Kind;
import com.rakestone.audit.reconcile.VenueExecution.OrderKey;
import com.rakestone.audit.reconcile.VenueOrder.State;
import com.rakestone.audit.replay.Replay;
import com.rakestone.audit.trail.RequestRecords;
import com.rakestone.audit.trail.TrailRecord;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.VenueReport;
import com.rakestone.protocol.sbe.EventType;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;

/** Compares the journals' orders, their terms and their states with those that a FIX venue accepted, unless its statement has only executions. */
final class OrderReconciler {
    private final ExecutionStatement statement;
    private final Reconciliation result;
    private final boolean hasAcceptances;
    private final Set<OrderKey> unmatchedOrders = new HashSet<>();
    private final Set<OrderKey> matchedReplaces = new HashSet<>();

    /** The requests without an outcome. An ID can have several, if one is held or its logon has ended. */
    private final Map<OrderKey, List<TrailRecord>> undecidedRequests = new HashMap<>();

    /** Those of the selected days in the current journal, with whether a report has canceled or rejected each. */
    private final Map<OrderKey, Boolean> journalOrders = new LinkedHashMap<>();

    OrderReconciler(ExecutionStatement statement, Reconciliation result) {
        this.statement = statement;
        this.result = result;
        statement.orders.forEach((key, order) -> {
            if (order.acceptanceCount > 0) {
                unmatchedOrders.add(key);
            }
        });
        hasAcceptances = !unmatchedOrders.isEmpty();
    }

    boolean hasAcceptances() {
        return hasAcceptances;
    }

    void addRequest(TrailRecord request) {
        OrderKey key = new OrderKey(request.tradingDay, request.strategyId, request.clientOrderId);
        if (request.type.equals(RequestRecords.NEW)
                && request.venue.equals(statement.venue)
                && unmatchedOrders.contains(key)) {
            undecidedRequests.computeIfAbsent(key, unused -> new ArrayList<>(1)).add(request);
        }
    }

    void compareEvent(int strategyId, Event event, Replay replay) {
        OrderKey key = new OrderKey(replay.getTradingDay(), strategyId, event.clientOrderId);
        if (event.type == EventType.ACKED) {
            unmatchedOrders.remove(key);
            compareOrderTerms(key, replay);
        } else if (event.type == EventType.REPLACED) {
            compareReplaceTerms(key, event, replay);
        }
    }

    void compareReport(VenueReport report, Replay replay) {
        if (report.getType() == EventType.ACCEPTED) {
            compareAcceptance(report, replay);
        } else if (report.getType() == EventType.CANCELED || report.getType() == EventType.REJECTED) {
            journalOrders.replace(new OrderKey(report.tradingDay, report.strategyId, report.orderId), true);
        }
    }

    /** Follows the replay of each journal. */
    void compareFinalStates(Replay replay) {
        journalOrders.forEach((key, hasEndReport) -> {
            VenueOrder order = statement.addOrder(key);
            boolean isWorking = !hasEndReport
                    && key.tradingDay() == replay.getTradingDay()
                    && replay.getEngine()
                            .findOrder(key.strategyId(), key.clientOrderId())
                            .filter(row -> row.filledQuantity() < row.quantity() || order.state == State.WORKING)
                            .isPresent();
            if (order.state == (isWorking ? State.ENDED : State.WORKING)) {
                addBreak(
                        isWorking ? Kind.REPORT_MISSING_IN_JOURNAL : Kind.REPORT_MISSING_AT_VENUE,
                        key,
                        isWorking
                                ? "the order works in the journal, but has ended at the venue"
                                : "the order has ended in the journal, but works at the venue");
            }
        });
        statement.replaces.forEach((key, replace) -> {
            if (journalOrders.containsKey(replace.order()) && !matchedReplaces.contains(key)) {
                addBreak(
                        Kind.REPORT_MISSING_IN_JOURNAL,
                        replace.order(),
                        replace.terms().location() + ": the venue confirmed replace " + key.clientOrderId());
            }
        });
        journalOrders.clear();
        undecidedRequests.clear();
    }

    private void compareOrderTerms(OrderKey key, Replay replay) {
        List<TrailRecord> requests = undecidedRequests.remove(key);
        VenueTerms terms = requests == null ? null : statement.addOrder(key).terms;
        if (requests != null && terms != null) {
            journalOrders.put(key, false);
            requests.stream()
                    .map(request -> terms.compareOrder(request, statement))
                    .min(Comparator.comparingInt(Differences::getCount))
                    .ifPresent(differences -> reportDifferences(key, terms, differences, replay));
        }
    }

    private void compareReplaceTerms(OrderKey key, Event event, Replay replay) {
        ExecutionStatement.Replace replace = statement.replaces.get(key);
        if (replace != null && matchedReplaces.add(key) && replay.isCurrentDaySelected()) {
            VenueTerms terms = replace.terms();
            long quantity = statement.addOrder(replace.order()).hasBust ? 0 : event.quantity;
            reportDifferences(
                    replace.order(), terms, terms.compareAmounts(quantity, event.price, event.getScale()), replay);
        }
    }

    private void reportDifferences(OrderKey key, VenueTerms terms, Differences differences, Replay replay) {
        if (differences.getCount() > 0) {
            result.addBreak(new Break(
                    Kind.REQUEST_MISMATCH,
                    replay.getGroupId(),
                    replay.getIndex(),
                    statement.venue,
                    key.strategyId(),
                    key.clientOrderId(),
                    terms.location() + ": " + differences.takeDescription()));
        }
    }

    private void compareAcceptance(VenueReport report, Replay replay) {
        if (hasAcceptances
                && !statement.orders.containsKey(new OrderKey(report.tradingDay, report.strategyId, report.orderId))) {
            result.addBreak(new Break(
                    Kind.REQUEST_MISSING_AT_VENUE,
                    replay.getGroupId(),
                    replay.getIndex(),
                    statement.venue,
                    report.strategyId,
                    report.orderId,
                    "session " + report.sessionId
                            + " has the order's acceptance, but the venue's record lacks the order"));
        }
    }

    void reportUnmatchedOrders(IntPredicate isDaySelected, IntPredicate isSessionSelected) {
        statement.orders.forEach((key, order) -> {
            if (!isDaySelected.test(key.tradingDay())
                    || (order.sessionId != 0 && !isSessionSelected.test(order.sessionId))) {
                return;
            }
            if (unmatchedOrders.contains(key)) {
                addBreak(Kind.REQUEST_MISSING_IN_JOURNAL, key, "the venue accepted this order");
            }
            if (order.acceptanceCount > 1) {
                addBreak(
                        Kind.REQUEST_REPEATED,
                        key,
                        "the venue opened " + order.acceptanceCount + " orders with this ID");
            }
        });
        statement.foreignOrderIds.forEach(id -> result.addBreak(new Break(
                Kind.REQUEST_MISSING_IN_JOURNAL,
                0,
                0,
                statement.venue,
                0,
                0,
                "the venue accepted ClOrdID '" + id + "', which no gateway made")));
    }

    private void addBreak(Kind kind, OrderKey key, String detail) {
        result.addBreak(new Break(
                kind,
                0,
                0,
                statement.venue,
                key.strategyId(),
                key.clientOrderId(),
                detail + " on trading day " + key.tradingDay()));
    }
}
