package com.rakestone.simulation.procedure;

import com.rakestone.simulation.cluster.ClusterListener;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.simulation.cluster.VenueNode;
import com.rakestone.simulation.fault.Choices;
import com.rakestone.simulation.invariant.VenueBooks;
import com.rakestone.simulation.invariant.VenueBooks.Execution;
import com.rakestone.simulation.invariant.VenueBooks.Order;
import com.rakestone.venue.ledger.LedgerField;
import com.rakestone.venue.ledger.LedgerRow;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Makes the venues bust fills of any age. FIX venues also correct fills and restate orders. */
final class VenueChanges implements ClusterListener {
    private static final int MAX_RAISE = 40;

    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final VenueBooks books;
    private final LedgerLimits limits;
    private final Consumer<String> counter;
    private final long maxIntervalNs;
    private final Set<LedgerRow> reducedFills = new HashSet<>();
    private final Set<VenueNode> contradictingVenues = new HashSet<>();
    private final Set<Integer> endedSessionIds = new HashSet<>();
    private boolean isEnabled;
    private boolean raisesQuantities;
    private long nextChangeTimeNs;

    VenueChanges(SimulatedCluster cluster, VenueBooks books, LedgerLimits limits, Consumer<String> counter) {
        this.cluster = cluster;
        this.books = books;
        this.limits = limits;
        this.counter = counter;
        random = cluster.getRandom();
        maxIntervalNs = TimeUnit.MILLISECONDS.toNanos(Choices.drawLogUniform(random, 20, 400));
    }

    void setEnabled(boolean isEnabled) {
        this.isEnabled = isEnabled;
    }

    /** Lets busts restore quantity, and restatements raise it. The gateway answers both with a break. */
    void setRaisesQuantities(boolean raisesQuantities) {
        this.raisesQuantities = raisesQuantities;
    }

    /** Returns whether {@code venue} has ever raised an order's quantity. */
    boolean hasContradiction(VenueNode venue) {
        return contradictingVenues.contains(venue);
    }

    /** No gateway reads these sessions any more. */
    void endSessions(List<Integer> sessionIds) {
        endedSessionIds.addAll(sessionIds);
    }

    /** Leaves the fills so far alone. The gateway answers the bust of one that a reset has discarded with a break. */
    void keepEarlierFills() {
        books.getExecutions().forEach(execution -> reducedFills.add(execution.row()));
    }

    /**
     * A Broken Trade has no quantity, so the gateway needs its fill, which it keeps for one further day. Call this before
     * a day closes.
     */
    void keepOuchFillsOfOtherDays(int tradingDay) {
        books.getExecutions().stream()
                .filter(execution ->
                        execution.order().venue.isOuch() && execution.row().getTradingDay() != tradingDay)
                .forEach(execution -> reducedFills.add(execution.row()));
    }

    @Override
    public void onStep() {
        if (isEnabled && cluster.getTimeNs() >= nextChangeTimeNs) {
            nextChangeTimeNs = cluster.getTimeNs() + random.nextLong(maxIntervalNs);
            if (random.nextInt(3) == 0) {
                restateOrder();
            } else {
                reduceFill();
            }
        }
    }

    private void restateOrder() {
        List<Order> orders = books.getOrders().stream()
                .filter(order -> order.venue.isFix() && order.venue.isRunning() && order.getOpenQuantity() > 0)
                .toList();
        if (orders.isEmpty()) {
            return;
        }
        Order order = pickRecentElement(orders);
        long oldQuantity = order.getOpenQuantity();
        long newQuantity = random.nextLong(1, oldQuantity + 1 + (raisesQuantities ? MAX_RAISE : 0));
        counter.accept(newQuantity > oldQuantity ? "RAISING_RESTATEMENT" : "RESTATEMENT");
        if (newQuantity > oldQuantity) {
            contradictingVenues.add(order.venue);
            limits.recordRaise(order.key, newQuantity - oldQuantity);
        }
        order.venue.changeFixMarket(market -> market.restateOrder(order.arrival, newQuantity));
    }

    private void reduceFill() {
        List<Execution> fills = books.getExecutions().stream()
                .filter(execution -> execution.getQuantity() > 0
                        && execution.order().venue.isRunning()
                        && !reducedFills.contains(execution.row())
                        && !endedSessionIds.contains(execution.row().getSessionId()))
                .toList();
        if (!fills.isEmpty()) {
            Execution fill = pickRecentElement(fills);
            reducedFills.add(fill.row());
            reduceFill(fill.order(), new LedgerRow().copyFrom(fill.row()));
        }
    }

    private void reduceFill(Order order, LedgerRow fill) {
        fill.setField(LedgerField.CLIENT_ORDER_ID, order.currentId);
        boolean canRestore =
                order.getOpenQuantity() > 0 || (!order.isCanceled && order.filledQuantity == fill.getQuantity());
        if (!order.venue.isFix() || random.nextInt(3) == 0) {
            counter.accept("BUST");
            order.venue.bustFill(fill);
        } else if (raisesQuantities && canRestore) {
            counter.accept("RESTORING_BUST");
            contradictingVenues.add(order.venue);
            order.venue.changeFixMarket(market -> market.reduceFill(fill, 0, true));
        } else {
            counter.accept("CORRECTION");
            order.venue.changeFixMarket(market -> market.reduceFill(fill, random.nextLong(fill.getQuantity()), false));
        }
    }

    private <T> T pickRecentElement(List<T> elements) {
        return elements.get(elements.size() - (int) Choices.drawLogUniform(random, 1, elements.size()));
    }
}
