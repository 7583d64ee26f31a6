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
        try {
            cluster.runUntil(() -> findMismatch().isEmpty());
        } catch (AssertionError failure) {
            throw findMismatch()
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
                    if (actual.workingBuys() < open.workingBuys() || actual.workingSells() < open.workingSells()) {
                        throw new AssertionError(
                                "UNRESERVED_ORDER: " + key + " has " + actual + ", but the venues have " + open);
                    }
                });
    }

    private Optional<String> findMismatch() {
        if (!cluster.getGroups().stream().allMatch(this::hasCurrentPrimary)) {
            return Optional.of("NO_PROGRESS: a group has no primary that has applied its journal");
        }
        // PositionModel checks the positions, which loads change.
        return books.findMismatch(total -> new Quantities(0, total.workingBuys(), total.workingSells()))
                .or(this::findNotionalMismatch);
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
