package com.rakestone.audit.reconcile;

import com.rakestone.audit.reconcile.Break.Kind;
import com.rakestone.audit.reconcile.VenueExecution.OrderKey;
import com.rakestone.audit.replay.Replay;
import com.rakestone.protocol.VenueReport;
import java.util.HashSet;
import java.util.Set;
import java.util.function.IntPredicate;

/** Matches the journals' orders with those that a FIX venue accepted, unless its statement has only executions. */
final class OrderReconciler {
    private final ExecutionStatement statement;
    private final Reconciliation result;
    private final boolean hasAcceptances;
    private final Set<OrderKey> unmatchedOrders = new HashSet<>();

    OrderReconciler(ExecutionStatement statement, Reconciliation result) {
        this.statement = statement;
        this.result = result;
        statement.orders.forEach((key, order) -> {
            if (order.acceptanceCount() > 0) {
                unmatchedOrders.add(key);
            }
        });
        hasAcceptances = !unmatchedOrders.isEmpty();
    }

    void addJournalOrder(OrderKey key) {
        unmatchedOrders.remove(key);
    }

    void compareAcceptance(VenueReport report, Replay replay) {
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
                    || (order.sessionId() != 0 && !isSessionSelected.test(order.sessionId()))) {
                return;
            }
            if (unmatchedOrders.contains(key)) {
                addBreak(Kind.REQUEST_MISSING_IN_JOURNAL, key, "the venue accepted this order");
            }
            if (order.acceptanceCount() > 1) {
                addBreak(
                        Kind.REQUEST_REPEATED,
                        key,
                        "the venue opened " + order.acceptanceCount() + " orders with this ID");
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
