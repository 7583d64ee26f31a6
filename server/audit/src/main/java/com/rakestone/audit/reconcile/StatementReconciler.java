package com.rakestone.audit.reconcile;

import com.rakestone.audit.reconcile.Break.Kind;
import com.rakestone.audit.reconcile.VenueExecution.OrderKey;
import com.rakestone.audit.replay.Replay;
import com.rakestone.protocol.VenueReport;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Side;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/** Matches the executions that the journals booked at one FIX venue with the venue's statement. */
final class StatementReconciler {
    private final ExecutionStatement statement;
    private final Reconciliation result;
    private final Map<Long, List<Integer>> indexesByExecutionId = new HashMap<>();
    private final BitSet matchedIndexes = new BitSet();

    StatementReconciler(ExecutionStatement statement, Reconciliation result) {
        this.statement = statement;
        this.result = result;
        for (int index = 0; index < statement.executions.size(); index++) {
            indexesByExecutionId
                    .computeIfAbsent(statement.executions.get(index).executionId(), id -> new ArrayList<>(1))
                    .add(index);
        }
    }

    void compareExecution(VenueReport report, Replay replay) {
        String account = report.getAccount(replay.getReferenceData().accounts());
        String symbol = report.getSymbol(replay.getReferenceData().symbols());
        String venueSymbol = statement.venueSymbols.getOrDefault(symbol, symbol);
        // An ID can recur on another day, in another session and on the other side of the trade.
        int index = indexesByExecutionId.getOrDefault(report.executionId, List.of()).stream()
                .filter(candidate -> !matchedIndexes.get(candidate) && isCandidate(getExecution(candidate), report))
                .min(Comparator.comparingInt(
                        candidate -> findDifferences(getExecution(candidate), report, account, venueSymbol)
                                .getCount()))
                .orElse(-1);
        if (index < 0) {
            addBreak(
                    Kind.REPORT_MISSING_AT_VENUE,
                    report,
                    replay,
                    VenueExecution.describeTerms(account, symbol, isBuy(report), report.quantity, report.price));
            return;
        }
        matchedIndexes.set(index);
        Differences differences = findDifferences(getExecution(index), report, account, venueSymbol);
        if (differences.getCount() > 0) {
            addBreak(
                    Kind.REPORT_MISMATCH,
                    report,
                    replay,
                    getExecution(index).location() + ": " + differences.takeDescription());
        }
    }

    /** Reports the venue's executions that no journal has, except those of other days and sessions. */
    void reportUnmatchedExecutions(IntPredicate isDaySelected, IntPredicate isSessionSelected) {
        for (int index = matchedIndexes.nextClearBit(0);
                index < statement.settledCount;
                index = matchedIndexes.nextClearBit(index + 1)) {
            VenueExecution execution = getExecution(index);
            OrderKey order = execution.order();
            if ((order == null || isDaySelected.test(order.tradingDay()))
                    && (execution.sessionId() == 0 || isSessionSelected.test(execution.sessionId()))) {
                result.addBreak(new Break(
                        Kind.REPORT_MISSING_IN_JOURNAL,
                        0,
                        0,
                        statement.venue,
                        order == null ? 0 : order.strategyId(),
                        order == null ? 0 : order.clientOrderId(),
                        execution.location() + " (" + (execution.isBust() ? EventType.BUSTED : EventType.FILLED) + "): "
                                + VenueExecution.describeTerms(
                                        execution.account(),
                                        execution.symbol(),
                                        execution.isBuy(),
                                        execution.quantity(),
                                        execution.price())));
            }
        }
    }

    private VenueExecution getExecution(int index) {
        return statement.executions.get(index);
    }

    private static boolean isCandidate(VenueExecution execution, VenueReport report) {
        OrderKey order = execution.order();
        return execution.isBust() == (report.getType() == EventType.BUSTED)
                && (order == null || order.tradingDay() == report.tradingDay);
    }

    /** The client order ID is not compared, because a venue may name any version of a replaced order. */
    private static Differences findDifferences(
            VenueExecution execution, VenueReport report, String account, String venueSymbol) {
        Differences differences = new Differences();
        if (execution.order() != null) {
            differences.compareNumber(
                    "strategy", report.strategyId, execution.order().strategyId());
        }
        if (!execution.account().isEmpty()) {
            differences.compareValue("account", account, execution.account());
        }
        if (!execution.symbol().isEmpty()) {
            differences.compareValue("symbol", venueSymbol, execution.symbol());
        }
        differences.compareValue(
                "side", VenueExecution.formatSide(isBuy(report)), VenueExecution.formatSide(execution.isBuy()));
        if (execution.quantity() != 0) {
            differences.compareAmounts(report.quantity, report.price, execution.quantity(), execution.price());
        }
        return differences;
    }

    private static boolean isBuy(VenueReport report) {
        return report.getSide() == Side.BUY;
    }

    private void addBreak(Kind kind, VenueReport report, Replay replay, String detail) {
        result.addBreak(new Break(
                kind,
                replay.getGroupId(),
                replay.getIndex(),
                statement.venue,
                report.strategyId,
                report.orderId,
                "session " + report.sessionId + " execution " + report.executionId + " (" + report.getType() + "): "
                        + detail));
    }
}
