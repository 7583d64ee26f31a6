package com.rakestone.simulation.invariant;

import com.rakestone.protocol.VenueDetails;
import com.rakestone.protocol.reference.ExposureAmounts;
import com.rakestone.protocol.reference.OpeningPosition;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One firm-wide position: its last load, plus the executions that the load does not include. */
public final class PositionModel {
    /**
     * A loaded position. It includes the executions of closed days that were booked before it.
     *
     * @param includesCurrentDay whether it includes those of {@code tradingDay} too: after its close, or in a correction
     * @param before indexes before the command read the positions
     * @param after the indexes of the load
     * @param cutoffNs unless it is 0, the venues' time up to which it includes them, whenever they are booked
     */
    public record Load(
            OpeningPosition position,
            int tradingDay,
            boolean includesCurrentDay,
            JournalIndexes before,
            JournalIndexes after,
            long cutoffNs) {
        boolean includesDay(int executionDay) {
            return executionDay < tradingDay || (executionDay == tradingDay && includesCurrentDay);
        }

        boolean precedesCutoff(Executions.Execution execution) {
            VenueDetails details = execution.delivery().event.venueDetails;
            long timeNs = details == null ? 0 : details.getTransactTimeNs();
            return includesDay(execution.tradingDay()) && timeNs != 0 && timeNs <= cutoffNs;
        }
    }

    /** {@code tolerance} is the total of the executions that were booked during the load, and so may be included. */
    record Quantity(long value, long tolerance) {}

    private final String account;
    private final String symbol;
    private final List<Load> loads;
    private final List<Executions.Execution> executions;

    PositionModel(String account, String symbol, List<Load> allLoads, List<Executions.Execution> allExecutions) {
        this.account = account;
        this.symbol = symbol;
        loads = allLoads.stream()
                .filter(load -> load.position().account().equals(account)
                        && load.position().symbol().equals(symbol))
                .toList();
        executions = allExecutions.stream()
                .filter(execution -> execution.account().equals(account)
                        && execution.symbol().equals(symbol))
                .toList();
    }

    /** Returns the sum of the groups' positions. Throws unless it is that of the model. */
    long requireMatchingQuantity(List<ExposureAmounts> exposures) {
        Quantity expected = computeOpeningQuantity(Integer.MAX_VALUE);
        long actual = exposures.stream()
                .filter(exposure -> exposure.account().equals(account))
                .flatMap(exposure -> exposure.symbols().stream())
                .filter(row -> row.symbol().equals(symbol))
                .mapToLong(ExposureAmounts.SymbolExposure::position)
                .sum();
        if (Math.abs(actual - expected.value()) > expected.tolerance()) {
            throw new AssertionError(
                    "POSITION_MISMATCH: %s has %d of %s; expected %s".formatted(account, actual, symbol, expected));
        }
        return actual;
    }

    /** Returns the position without the executions and loads of {@code tradingDay} and later days. */
    Quantity computeOpeningQuantity(int tradingDay) {
        Load load = loads.stream()
                .filter(candidate -> candidate.tradingDay() < tradingDay)
                .reduce((first, second) -> second)
                .orElse(null);
        return computeQuantity(load, tradingDay);
    }

    /** Returns the opening position of {@code tradingDay} that gives the same position as {@code load} does. */
    Quantity computeEquivalentOpening(Load load, int tradingDay) {
        Quantity closing = computeQuantity(load, tradingDay + 1);
        return new Quantity(closing.value() - sumDayQuantities(tradingDay), closing.tolerance());
    }

    long sumDayQuantities(int tradingDay) {
        return executions.stream()
                .filter(execution -> execution.tradingDay() == tradingDay)
                .mapToLong(Executions.Execution::quantity)
                .sum();
    }

    /** Returns the total size of the matching executions. */
    long sumAbsoluteQuantities(Predicate<Executions.Execution> filter) {
        return executions.stream()
                .filter(filter)
                .mapToLong(execution -> Math.abs(execution.quantity()))
                .sum();
    }

    /** A load without a cutoff keeps that of the last earlier one. */
    private Optional<Load> findCutoffLoad(Load load) {
        return loads.subList(0, loads.indexOf(load) + 1).stream()
                .filter(earlier -> earlier.cutoffNs() != 0)
                .reduce((first, second) -> second);
    }

    private Quantity computeQuantity(@Nullable Load load, int endDay) {
        long value = load == null ? 0 : load.position().position();
        long tolerance = 0;
        for (Executions.Execution execution : executions) {
            if (execution.tradingDay() >= endDay) {
                continue;
            }
            if (load == null || !load.includesDay(execution.tradingDay())) {
                value += execution.quantity();
            } else if (load.cutoffNs() != 0 || load.after().precedesEvent(execution.delivery())) {
                value += findCutoffLoad(load)
                                .filter(stated -> stated.precedesCutoff(execution))
                                .isPresent()
                        ? 0
                        : execution.quantity();
            } else if (load.before().precedesEvent(execution.delivery())) {
                tolerance += Math.abs(execution.quantity());
            }
        }
        return new Quantity(value, tolerance);
    }
}
