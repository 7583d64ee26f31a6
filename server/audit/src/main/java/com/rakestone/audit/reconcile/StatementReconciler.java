package com.rakestone.audit.reconcile;

import com.rakestone.audit.reconcile.Break.Kind;
import com.rakestone.audit.reconcile.GroupSelection.Owner;
import com.rakestone.audit.reconcile.VenueExecution.OrderKey;
import com.rakestone.audit.replay.Replay;
import com.rakestone.engine.api.ReferenceSnapshot;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.TradingDays;
import com.rakestone.protocol.VenueReport;
import com.rakestone.protocol.reference.SymbolScales;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Side;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Matches the executions that the journals booked at one FIX or OUCH venue with the venue's statement. The statement may cover
 * more than the selected day, so the executions of every replayed day are matched.
 */
final class StatementReconciler {
    private record RecoveredFills(long quantity, Break firstBreak) {}

    private final Map<OrderKey, RecoveredFills> recoveredFills = new LinkedHashMap<>();
    private final ExecutionStatement statement;
    private final Reconciliation result;
    private final Map<Long, List<Integer>> indexesByExecutionId = new HashMap<>();
    private final Map<OrderKey, List<Integer>> indexesByOrder = new HashMap<>();
    private final BitSet matchedIndexes = new BitSet();
    private final int selectedDay;
    private final OrderReconciler orders;
    private final Set<Integer> replayedDays = new HashSet<>();

    /** Of the last replayed day. */
    private SymbolScales scales = SymbolScales.DEFAULT;

    /** Those that opened before the selected day. After a correction, they can have later dates. */
    private final Set<Integer> earlierDays = new HashSet<>();

    /** Those on which the journal booked an execution of the statement. */
    private final Set<Integer> coveredDays = new HashSet<>();

    StatementReconciler(ExecutionStatement statement, int selectedDay, Reconciliation result) {
        this.selectedDay = selectedDay;
        orders = new OrderReconciler(statement, result);
        this.statement = statement;
        this.result = result;
        for (int index = 0; index < statement.executions.size(); index++) {
            indexesByExecutionId
                    .computeIfAbsent(statement.executions.get(index).executionId(), id -> new ArrayList<>(1))
                    .add(index);
            OrderKey order = statement.executions.get(index).order();
            if (order != null) {
                indexesByOrder.computeIfAbsent(order, key -> new ArrayList<>(1)).add(index);
            }
        }
    }

    void addReplayedDay(int day, ReferenceSnapshot referenceData) {
        if (statement.hasCsvFile && statement.groupSelection != null) {
            statement.groupSelection.addReferenceData(referenceData);
        }
        if (!replayedDays.contains(selectedDay)) {
            earlierDays.add(day);
        }
        replayedDays.add(day);
        scales = referenceData::getScale;
    }

    OrderReconciler getOrders() {
        return orders;
    }

    void compareReport(VenueReport report, Replay replay) {
        if (report.isExecution) {
            compareExecution(report, replay);
        } else if (replay.isCurrentDaySelected()) {
            orders.compareReport(report, replay);
        }
    }

    boolean hasUnmatchedExecution(IntPredicate isSessionSelected) {
        return streamUnmatchedExecutions(isSessionSelected).anyMatch(execution -> execution.order() != null);
    }

    /** Returns the days of the unmatched executions' orders that were not replayed. */
    IntStream streamSkippedDays(IntPredicate isSessionSelected) {
        return streamUnmatchedExecutions(isSessionSelected)
                .flatMap(execution -> Stream.ofNullable(execution.order()))
                .mapToInt(OrderKey::tradingDay)
                .filter(this::isSkipped);
    }

    /** Reports the venue's executions and orders that no journal has, except those of other days and sessions. */
    void reportUnmatchedRows(IntPredicate isSessionSelected) {
        streamUnmatchedExecutions(isSessionSelected).forEach(this::reportUnmatchedExecution);
        recoveredFills.values().forEach(fills -> result.addBreak(fills.firstBreak()));
        orders.reportUnmatchedOrders(this::isDaySelected, isSessionSelected);
    }

    private void compareExecution(VenueReport report, Replay replay) {
        boolean isSelected = replay.isCurrentDaySelected();
        String account = report.getAccount(replay.getReferenceData().accounts());
        String symbol = report.getSymbol(replay.getReferenceData().symbols());
        String venueSymbol = statement.venueSymbols.getOrDefault(symbol, symbol);
        Scale scale = replay.getReferenceData().catalog().getScale(report.symbolId);
        if (report.executionId == 0) {
            countRecoveredFill(
                    report,
                    replay,
                    VenueExecution.describeTerms(account, symbol, isBuy(report), describeAmounts(report, scale)));
            return;
        }
        // An ID can recur on another day, in another session and on the other side of the trade.
        int index = listCandidates(report, isSelected).stream()
                .filter(candidate ->
                        !matchedIndexes.get(candidate) && isCandidate(getExecution(candidate), report, isSelected))
                .min(Comparator.comparingInt(
                        candidate -> findDifferences(getExecution(candidate), report, account, venueSymbol, scale)
                                .getCount()))
                .orElse(-1);
        if (index < 0) {
            if (isSelected) {
                addBreak(
                        Kind.REPORT_MISSING_AT_VENUE,
                        report,
                        replay,
                        VenueExecution.describeTerms(account, symbol, isBuy(report), describeAmounts(report, scale)));
            }
            return;
        }
        matchedIndexes.set(index);
        coveredDays.add(replay.getTradingDay());
        Differences differences = findDifferences(getExecution(index), report, account, venueSymbol, scale);
        if (differences.getCount() > 0 && (isSelected || isDaySelected(report.tradingDay))) {
            addBreak(
                    Kind.REPORT_MISMATCH,
                    report,
                    replay,
                    getExecution(index).location() + ": " + differences.takeDescription());
        }
    }

    /** A fill without an execution ID is in no statement. It is a break until an import has busted it in favour of the real ones. */
    private void countRecoveredFill(VenueReport report, Replay replay, String terms) {
        OrderKey order = new OrderKey(report.tradingDay, report.strategyId, report.orderId);
        if (report.getType() == EventType.FILLED && replay.isCurrentDaySelected()) {
            recoveredFills.merge(
                    order,
                    new RecoveredFills(
                            report.quantity, createBreak(Kind.REPORT_MISSING_AT_VENUE, report, replay, terms)),
                    (first, next) -> new RecoveredFills(first.quantity() + next.quantity(), first.firstBreak()));
        } else if (report.getType() == EventType.BUSTED) {
            recoveredFills.computeIfPresent(
                    order,
                    (key, fills) -> fills.quantity() <= report.quantity
                            ? null
                            : new RecoveredFills(fills.quantity() - report.quantity, fills.firstBreak()));
        }
    }

    /** Prefers the rows of the report's order, because every order can have the same execution IDs. */
    private List<Integer> listCandidates(VenueReport report, boolean isSelected) {
        List<Integer> indexes = indexesByExecutionId.getOrDefault(report.executionId, List.of());
        if (indexes.size() <= 2) {
            return indexes;
        }
        List<Integer> ownIndexes = Stream.of(report.orderId, report.clientOrderId)
                .distinct()
                .flatMap(id ->
                        indexesByOrder
                                .getOrDefault(new OrderKey(report.tradingDay, report.strategyId, id), List.of())
                                .stream())
                .filter(index -> getExecution(index).executionId() == report.executionId
                        && !matchedIndexes.get(index)
                        && isCandidate(getExecution(index), report, isSelected))
                .toList();
        return ownIndexes.isEmpty() ? indexes : ownIndexes;
    }

    /** A bust in a FIX log has only its fill's ID, so its terms are those of that fill. */
    private VenueExecution findTerms(VenueExecution execution) {
        return execution.amounts().quantity().signum() != 0
                ? execution
                : indexesByExecutionId.getOrDefault(execution.executionId(), List.of()).stream()
                        .map(this::getExecution)
                        .filter(fill -> !fill.isBust()
                                && fill.isBuy() == execution.isBuy()
                                && Objects.equals(fill.order(), execution.order()))
                        .findFirst()
                        .orElse(execution);
    }

    private void reportUnmatchedExecution(VenueExecution execution) {
        result.getMissingExecutions()
                .addExecution(execution, findTerms(execution), scales.getScale(execution.symbol()));
        OrderKey order = execution.order();
        String terms = VenueExecution.describeTerms(
                execution.account(),
                execution.symbol(),
                execution.isBuy(),
                execution.amounts().describeAmounts(scales.getScale(execution.symbol())));
        String note = order != null && isSkipped(order.tradingDay())
                ? "; the journal of its order's trading day " + order.tradingDay() + " could not be read"
                : "";
        boolean isGroupUnknown = findOwner(execution) == Owner.UNKNOWN;
        if (isGroupUnknown) {
            note += "; its strategy and account do not show its group, so omit --group";
        }
        result.addBreak(new Break(
                isGroupUnknown ? Kind.REPORT_OF_UNKNOWN_GROUP : Kind.REPORT_MISSING_IN_JOURNAL,
                0,
                0,
                statement.venue,
                order == null ? 0 : order.strategyId(),
                order == null || order.isGatewayCancel() ? 0 : order.clientOrderId(),
                execution.location() + " (" + (execution.isBust() ? EventType.BUSTED : EventType.FILLED) + "): " + terms
                        + note));
    }

    private Stream<VenueExecution> streamUnmatchedExecutions(IntPredicate isSessionSelected) {
        return IntStream.range(0, statement.settledCount)
                .filter(index -> !matchedIndexes.get(index))
                .mapToObj(this::getExecution)
                .filter(execution -> execution.sessionId() == 0 || isSessionSelected.test(execution.sessionId()))
                .filter(this::mayBeOfSelectedDay)
                .filter(execution -> findOwner(execution) != Owner.OTHER_GROUP);
    }

    private Owner findOwner(VenueExecution execution) {
        GroupSelection selection = statement.groupSelection;
        return statement.hasCsvFile && selection != null
                ? selection.findOwner(
                        execution.order(), statement.hasConstantAccount ? "" : execution.account(), selectedDay)
                : Owner.SELECTED_GROUP;
    }

    /** A bust can be made on any day after its order's. A fill belongs to its order's day, if the statement covers it. */
    private boolean mayBeOfSelectedDay(VenueExecution execution) {
        OrderKey order = execution.order();
        if (order == null || isDaySelected(order.tradingDay())) {
            return true;
        }
        int day = order.tradingDay();
        return (day < selectedDay || earlierDays.contains(day))
                && (execution.isBust() || (replayedDays.contains(day) && !coveredDays.contains(day)));
    }

    private boolean isDaySelected(int day) {
        return selectedDay == TradingDays.ALL || selectedDay == day;
    }

    private boolean isSkipped(int day) {
        return !isDaySelected(day) && !replayedDays.contains(day);
    }

    private VenueExecution getExecution(int index) {
        return statement.executions.get(index);
    }

    /** An execution without a date is taken to be of the selected day, on which an earlier day's order can be busted too. */
    private boolean isCandidate(VenueExecution execution, VenueReport report, boolean isDaySelected) {
        OrderKey order = execution.order();
        return execution.isBust() == (report.getType() == EventType.BUSTED)
                && ((order != null && order.tradingDay() == report.tradingDay)
                        || (isDaySelected && (order == null || statement.hasUndatedIds)));
    }

    /** The client order ID is not compared, because a venue may name any version of a replaced order. */
    private Differences findDifferences(
            VenueExecution execution, VenueReport report, String account, String venueSymbol, Scale scale) {
        Differences differences = new Differences();
        if (execution.order() != null && !execution.order().isGatewayCancel()) {
            differences.compareNumber(
                    "strategy", report.strategyId, execution.order().strategyId());
        }
        if (!execution.account().isEmpty() && !statement.hasConstantAccount) {
            differences.compareValue("account", account, execution.account());
        }
        if (!execution.symbol().isEmpty()) {
            differences.compareValue("symbol", venueSymbol, execution.symbol());
        }
        differences.compareValue(
                "side", VenueExecution.formatSide(isBuy(report)), VenueExecution.formatSide(execution.isBuy()));
        if (execution.amounts().quantity().signum() != 0) {
            differences.compareAmounts(report.quantity, report.price, scale, execution.amounts());
        }
        return differences;
    }

    private static String describeAmounts(VenueReport report, Scale scale) {
        return "quantity " + scale.formatQuantity(report.quantity) + ", price " + scale.formatPrice(report.price);
    }

    private static boolean isBuy(VenueReport report) {
        return report.getSide() == Side.BUY;
    }

    private void addBreak(Kind kind, VenueReport report, Replay replay, String detail) {
        result.addBreak(createBreak(kind, report, replay, detail));
    }

    private Break createBreak(Kind kind, VenueReport report, Replay replay, String detail) {
        return new Break(
                kind,
                replay.getGroupId(),
                replay.getIndex(),
                statement.venue,
                report.strategyId,
                report.orderId,
                "session " + report.sessionId + " execution " + report.executionId + " (" + report.getType() + "): "
                        + detail);
    }
}
