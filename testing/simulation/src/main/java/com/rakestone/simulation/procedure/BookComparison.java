package com.rakestone.simulation.procedure;

import com.rakestone.protocol.reference.OpeningPosition;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.simulation.cluster.ResumingTrader;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.simulation.invariant.FilledNotionals;
import com.rakestone.simulation.invariant.VenueBooks;
import com.rakestone.simulation.invariant.VenueBooks.PositionKey;
import com.rakestone.simulation.invariant.VenueBooks.Quantities;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Compares the gateways' exposure, and the strategies' events, with the venues' books. Every group must have a primary. */
record BookComparison(
        SimulatedCluster cluster, VenueBooks books, FilledNotionals notionals, List<ResumingTrader> traders) {

    /** Returns the venues' positions. */
    List<OpeningPosition> listPositions() {
        Map<PositionKey, Quantities> totals = books.sumQuantities(order -> true);
        return books.listKeys().stream()
                .map(key -> new OpeningPosition(
                        key.account(),
                        key.symbol(),
                        totals.getOrDefault(key, Quantities.ZERO).position()))
                .toList();
    }

    Optional<String> findEventMismatch(int date) {
        return traders.stream()
                .flatMap(trader -> findEventMismatch(trader, date).stream())
                .findFirst();
    }

    /** A correction is delivered as a bust and a fill, so only the net quantities are comparable. */
    private Optional<String> findEventMismatch(ResumingTrader trader, int date) {
        long expected = books.getExecutions().stream()
                .filter(execution -> execution.row().getStrategyId() == trader.getStrategyId()
                        && execution.row().getTradingDay() == date)
                .mapToLong(VenueBooks.Execution::getQuantity)
                .sum();
        long actual = trader.getEventsByGroup().values().stream()
                .flatMap(List::stream)
                .filter(event -> event.reason != Reason.PREVIOUS_DAY)
                .mapToLong(event -> switch (event.type) {
                    case FILLED -> event.quantity;
                    case BUSTED -> -event.quantity;
                    default -> 0;
                })
                .sum();
        return actual == expected
                ? Optional.empty()
                : Optional.of("DROPPED_FILL: strategy " + trader.getStrategyId() + " has received a quantity of "
                        + actual + " on " + date + "; expected " + expected);
    }
}
