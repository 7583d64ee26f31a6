package com.rakestone.simulation.invariant;

import com.rakestone.simulation.cluster.ReplicaGroup;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.simulation.cluster.VenueNode;
import com.rakestone.simulation.invariant.VenueBooks.PositionKey;
import com.rakestone.simulation.invariant.VenueBooks.Quantities;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Compares the gateways with the venues' own books. Unlike the history checks, it includes the orders of a detached
 * venue, and holds after a raised band or rate.
 */
public final class BookCheck implements Invariant {
    private static final long CHECK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(20);

    private final SimulatedCluster cluster;
    private final HistoryCheck history;
    private final VenueBooks books;
    private final Map<Integer, Long> highestEpochsByGroupId = new HashMap<>();
    private long nextCheckTimeNs;

    public BookCheck(SimulatedCluster cluster, HistoryCheck history) {
        this.cluster = cluster;
        this.history = history;
        books = new VenueBooks(cluster);
        cluster.addListener(books);
    }

    @Override
    public void onStep() {
        for (ReplicaGroup group : cluster.getGroups()) {
            group.allGateways()
                    .forEach(gateway -> highestEpochsByGroupId.merge(group.id(), gateway.getPrimaryEpoch(), Math::max));
        }
        if (cluster.getTimeNs() >= nextCheckTimeNs
                && cluster.getGroups().stream().allMatch(this::hasCurrentPrimary)) {
            nextCheckTimeNs = cluster.getTimeNs() + CHECK_INTERVAL_NS;
            checkReservations();
        }
    }

    /** Resting orders keep filling, so the two sides need to agree only at some step. */
    @Override
    public void checkSettledState() {
        awaitMatch(this::findMismatch);
    }

    /**
     * As {@link #checkSettledState}, but runs {@code releaseAction} while the only difference is a working quantity that
     * exceeds the venues' by at most {@link UnreconciledQuantities}. A venue can bust a fill at any step.
     */
    public void reconcileAndCheck(Runnable releaseAction) {
        awaitMatch(() -> findMissingPrimary()
                .or(this::findUnexplainedQuantity)
                .or(this::findNotionalMismatch)
                .or(() -> {
                    Optional<String> excess = findWorkingQuantityMismatch();
                    excess.ifPresent(description -> releaseAction.run());
                    return excess;
                }));
    }

    private void awaitMatch(Supplier<Optional<String>> mismatchFinder) {
        try {
            cluster.runUntil(() -> mismatchFinder.get().isEmpty());
        } catch (AssertionError failure) {
            throw mismatchFinder
                    .get()
                    .map(mismatch -> new AssertionError(mismatch, failure))
                    .orElse(failure);
        }
    }

    private boolean hasCurrentPrimary(ReplicaGroup group) {
        return group.findPrimary()
                .filter(primary -> primary.getPrimaryEpoch() == highestEpochsByGroupId.getOrDefault(group.id(), 0L))
                .filter(primary -> primary.getEngine().getAppliedIndex()
                        == primary.getReplica().getLastIndex())
                .isPresent();
    }

    /** A venue that has lost rows can have orders that it had reported as ended. */
    private void checkReservations() {
        Map<PositionKey, Quantities> reserved = books.sumGatewayQuantities();
        books.sumQuantities(order -> order.getOpenQuantity() > 0 && !order.venue.isRestored())
                .forEach((key, open) -> {
                    Quantities actual = reserved.getOrDefault(key, Quantities.ZERO);
                    if (exceedsWorkingQuantities(open, actual)) {
                        throw new AssertionError(
                                "UNRESERVED_ORDER: " + key + " has " + actual + ", but the venues have " + open);
                    }
                });
    }

    private Optional<String> findMismatch() {
        return findMissingPrimary().or(this::findWorkingQuantityMismatch).or(this::findNotionalMismatch);
    }

    private Optional<String> findMissingPrimary() {
        return cluster.getGroups().stream().allMatch(this::hasCurrentPrimary)
                ? Optional.empty()
                : Optional.of("NO_PROGRESS: a group has no primary that has applied its journal");
    }

    /** {@link PositionModel} checks the positions, which loads change. */
    private Optional<String> findWorkingQuantityMismatch() {
        return books.findMismatch(total -> new Quantities(0, total.workingBuys(), total.workingSells()));
    }

    private Optional<String> findUnexplainedQuantity() {
        if (findWorkingQuantityMismatch().isEmpty()) {
            return Optional.empty();
        }
        Map<PositionKey, Quantities> reserved = books.sumGatewayQuantities();
        Map<PositionKey, Quantities> open = books.sumQuantities(order -> true);
        Map<PositionKey, Quantities> bounds =
                history.getUnreconciledQuantities().computeUpperBounds();
        for (PositionKey key : books.listKeys()) {
            Quantities actual = reserved.getOrDefault(key, Quantities.ZERO);
            Quantities minimum = open.getOrDefault(key, Quantities.ZERO);
            Quantities maximum = minimum.addQuantities(bounds.getOrDefault(key, Quantities.ZERO));
            if (exceedsWorkingQuantities(minimum, actual) || exceedsWorkingQuantities(actual, maximum)) {
                return Optional.of("EXPOSURE_MISMATCH: before the settlement, " + key + " has " + actual
                        + "; expected working quantities from " + minimum + " to " + maximum);
            }
        }
        return Optional.empty();
    }

    private static boolean exceedsWorkingQuantities(Quantities quantities, Quantities limit) {
        return quantities.workingBuys() > limit.workingBuys() || quantities.workingSells() > limit.workingSells();
    }

    /** The gateways keep the fills that a venue has lost. */
    private Optional<String> findNotionalMismatch() {
        if (cluster.getVenues().stream().anyMatch(VenueNode::isRestored)) {
            return Optional.empty();
        }
        FilledNotionals notionals = new FilledNotionals(books, cluster.getSymbols());
        history.listRaisedSymbols().forEach(notionals::recordValuation);
        return notionals.findMismatch(List.of(cluster.getTradingDay()));
    }
}
