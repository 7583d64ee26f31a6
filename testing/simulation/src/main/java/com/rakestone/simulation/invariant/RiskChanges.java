package com.rakestone.simulation.invariant;

import com.rakestone.admin.GroupResult;
import com.rakestone.checker.history.LimitChange;
import com.rakestone.config.Routes;
import com.rakestone.protocol.reference.AccountLimits;
import com.rakestone.protocol.reference.LimitTable;
import com.rakestone.protocol.reference.LimitType;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.reference.SymbolLimits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The limit changes and position loads of a run, in the form that the history checker reads. A history has one opening
 * position, so a load during its day becomes the opposite change of the position limits.
 */
final class RiskChanges {
    /** Has either new {@code limits}, with their only group's {@code result} if there is one, or a {@code load}. */
    private record Change(
            String account,
            long requestTimeNs,
            long confirmTimeNs,
            @Nullable AccountLimits limits,
            @Nullable GroupResult result,
            PositionModel.@Nullable Load load) {}

    /**
     * What the limits of one history depend on.
     *
     * @param isUntimed selects the executions that move the position at a time that the history does not show
     */
    record DayScope(
            int tradingDay,
            Routes routes,
            List<Executions.Execution> executions,
            Predicate<Executions.Execution> isUntimed,
            List<SymbolDefinition> symbols) {}

    private final List<Change> changes = new ArrayList<>();
    private final List<PositionModel.Load> loads = new ArrayList<>();

    void addLimits(AccountLimits limits, List<GroupResult> results, long requestTimeNs, long confirmTimeNs) {
        changes.add(new Change(
                limits.account(),
                requestTimeNs,
                confirmTimeNs,
                limits,
                results.size() == 1 ? results.get(0) : null,
                null));
    }

    void addLoad(PositionModel.Load load, long requestTimeNs, long confirmTimeNs) {
        loads.add(load);
        changes.add(new Change(load.position().account(), requestTimeNs, confirmTimeNs, null, null, load));
    }

    boolean hasLoad(int tradingDay) {
        return loads.stream().anyMatch(load -> load.tradingDay() == tradingDay);
    }

    PositionModel createModel(String account, String symbol, List<Executions.Execution> executions) {
        return new PositionModel(account, symbol, loads, executions);
    }

    /** Returns the account's limits in the order in which they applied. The first element has those at the start. */
    List<LimitChange> listLimitVersions(AccountLimits initialLimits, DayScope day) {
        AccountLimits limits = initialLimits;
        Map<String, PositionModel.Load> loadsBySymbol = new HashMap<>();
        List<LimitChange> versions =
                new ArrayList<>(List.of(new LimitChange(0, 0, 0, buildTable(limits, loadsBySymbol, day))));
        for (Change change : changes) {
            if (!change.account().equals(limits.account())) {
                continue;
            }
            limits = Objects.requireNonNullElse(change.limits(), limits);
            PositionModel.Load load = change.load();
            if (load != null && load.tradingDay() != day.tradingDay()) {
                continue;
            } else if (load != null) {
                loadsBySymbol.put(load.position().symbol(), load);
            }
            versions.add(new LimitChange(
                    change.requestTimeNs(),
                    change.confirmTimeNs(),
                    getJournalIndex(change, day),
                    buildTable(limits, loadsBySymbol, day)));
        }
        return versions;
    }

    /** Returns 0 unless the change is in the only journal that has the account's orders of that day. */
    private static long getJournalIndex(Change change, DayScope day) {
        GroupResult result = change.result();
        return result != null && day.routes().getGroupIds(change.account()).equals(List.of(result.groupId()))
                ? result.journalIndex()
                : 0;
    }

    private LimitTable buildTable(AccountLimits limits, Map<String, PositionModel.Load> loadsBySymbol, DayScope day) {
        List<SymbolLimits> overrides = new ArrayList<>();
        boolean isReduceOnly = limits.getLimit(LimitType.REDUCE_ONLY) > 0;
        boolean hasExactPositions = true;
        for (SymbolDefinition symbol : day.symbols()) {
            PositionModel model = createModel(limits.account(), symbol.symbol(), day.executions());
            PositionModel.Quantity opening = model.computeOpeningQuantity(day.tradingDay());
            PositionModel.Load load = loadsBySymbol.get(symbol.symbol());
            PositionModel.Quantity loaded =
                    load == null ? opening : model.computeEquivalentOpening(load, day.tradingDay());
            long offset = loaded.value() - opening.value();
            long tolerance = loaded.tolerance() + model.sumAbsoluteQuantities(day.isUntimed());
            hasExactPositions &= offset == 0 && tolerance == 0;
            overrides.add(new SymbolLimits(
                    limits.account(),
                    symbol.symbol(),
                    (isReduceOnly ? 0 : symbol.getScale().fromWholeQuantity(limits.maxLongPosition()))
                            - offset
                            + tolerance,
                    (isReduceOnly ? 0 : symbol.getScale().fromWholeQuantity(limits.maxShortPosition()))
                            + offset
                            + tolerance));
        }
        // The overrides stand for the reduce-only mode. No other limit stands for the open notional of shifted
        // positions.
        AccountLimits checkedLimits = hasExactPositions
                ? limits
                : limits.withLimit(LimitType.REDUCE_ONLY, 0).withLimit(LimitType.MAX_OPEN_NOTIONAL, LimitType.NONE);
        return new LimitTable(List.of(checkedLimits), overrides);
    }
}
