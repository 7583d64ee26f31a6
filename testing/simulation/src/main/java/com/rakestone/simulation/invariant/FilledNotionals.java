package com.rakestone.simulation.invariant;

import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.reference.Valuation;
import com.rakestone.simulation.invariant.VenueBooks.Execution;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Bounds each account's filled notional. An execution counts at a rate that its symbol had before it was booked. */
public final class FilledNotionals {
    /** The lowest and highest of some factors or amounts. */
    private record Range(long min, long max) {
        Range includeRange(Range other) {
            return new Range(Math.min(min, other.min), Math.max(max, other.max));
        }
    }

    private final VenueBooks books;
    private final Map<String, Scale> scalesBySymbol = new HashMap<>();
    private final Map<String, Range> currentFactors = new HashMap<>();
    private final Map<String, Range> recentFactors = new HashMap<>();
    private final Map<String, Range> allFactors = new HashMap<>();

    /** The factors of the first executions of the books, which the gateways have booked. */
    private final List<Range> bookedFactors = new ArrayList<>();

    public FilledNotionals(VenueBooks books, List<SymbolDefinition> symbols) {
        this.books = books;
        symbols.forEach(this::recordValuation);
    }

    /** Call this before the command. */
    public void recordValuation(SymbolDefinition symbol) {
        long factor = symbol.valuation().orElse(Valuation.IDENTITY).computeFactor(symbol.getScale());
        scalesBySymbol.put(symbol.symbol(), symbol.getScale());
        Range range = new Range(factor, factor);
        currentFactors.put(symbol.symbol(), range);
        recentFactors.merge(symbol.symbol(), range, Range::includeRange);
        allFactors.merge(symbol.symbol(), range, Range::includeRange);
    }

    /** A restored group books executions again, at the rates of its backup or at later ones. */
    public void recordRestore() {
        bookedFactors.clear();
        recentFactors.putAll(allFactors);
    }

    /** Call this when the gateways have booked every execution. */
    public void recordBooking() {
        while (bookedFactors.size() < books.getExecutions().size()) {
            bookedFactors.add(getFactors(bookedFactors.size()));
        }
        recentFactors.putAll(currentFactors);
    }

    /** {@code dates} are the current one, and any wrong ones that it has corrected. Every group must have a primary. */
    public Optional<String> findMismatch(List<Integer> dates) {
        return books.listKeys().stream()
                .map(VenueBooks.PositionKey::account)
                .distinct()
                .flatMap(account -> findMismatch(account, dates).stream())
                .findFirst();
    }

    private Optional<String> findMismatch(String account, List<Integer> dates) {
        Range expected = computeNotional(account, dates);
        long actual = books.listGatewayExposures().stream()
                .filter(exposure -> exposure.account().equals(account))
                .mapToLong(ResultData.AccountExposure::filledNotional)
                .sum();
        return actual >= expected.min() && actual <= expected.max()
                ? Optional.empty()
                : Optional.of("NOTIONAL_MISMATCH: " + account + " has filled " + actual + " on " + dates + "; expected "
                        + expected);
    }

    /** Returns the bounds of the executions of {@code account} on {@code tradingDays}. */
    private Range computeNotional(String account, List<Integer> tradingDays) {
        long min = 0;
        long max = 0;
        for (int index = 0; index < books.getExecutions().size(); index++) {
            Execution execution = books.getExecutions().get(index);
            if (execution.order().key.account().equals(account)
                    && tradingDays.contains(execution.row().getTradingDay())) {
                long lowValue = Valuation.convertPrice(
                        Math.abs(execution.row().getPrice()), getFactors(index).min());
                long highValue = Valuation.convertPrice(
                        Math.abs(execution.row().getPrice()), getFactors(index).max());
                long keptQuantity = getKeptQuantity(execution);
                long addedQuantity = Math.max(0, execution.getQuantity()) + keptQuantity;
                long removedQuantity = addedQuantity - execution.getQuantity();
                long divisor = scalesBySymbol
                        .getOrDefault(execution.order().key.symbol(), Scale.DEFAULT)
                        .getNotionalDivisor();
                min += divideUp(addedQuantity * lowValue, divisor) - divideUp(removedQuantity * highValue, divisor);
                max += divideUp(addedQuantity * highValue, divisor) - divideUp(removedQuantity * lowValue, divisor);
            }
        }
        return new Range(min, max);
    }

    /** A correction is booked as a bust of the whole fill, and a new fill of the quantity that this returns. */
    private long getKeptQuantity(Execution execution) {
        return execution.getQuantity() > 0
                ? 0
                : books.getExecutions().stream()
                        .filter(other ->
                                other.row().getExecutionId() == execution.row().getExecutionId())
                        .mapToLong(Execution::getQuantity)
                        .sum();
    }

    /** A bust releases its amount at a rate of its own time or of its fill's. */
    private Range getFactors(int executionIndex) {
        if (executionIndex < bookedFactors.size()) {
            return bookedFactors.get(executionIndex);
        }
        Execution execution = books.getExecutions().get(executionIndex);
        return Objects.requireNonNull((execution.getQuantity() > 0 ? recentFactors : allFactors)
                .get(execution.order().key.symbol()));
    }

    private static long divideUp(long dividend, long divisor) {
        return -Math.floorDiv(-dividend, divisor);
    }
}
