package com.rakestone.simulation.invariant;

import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.simulation.cluster.ClusterListener;
import com.rakestone.simulation.cluster.ClusterOptions;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.simulation.cluster.VenueNode;
import com.rakestone.venue.ledger.LedgerRow;
import com.rakestone.venue.ledger.LedgerRowType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The orders and executions that the venues' ledgers show. No gateway and no strategy contributes to it. */
public final class VenueBooks implements ClusterListener {
    /** An account and a symbol. */
    public record PositionKey(String account, String symbol) {}

    /** A position, and the open quantities of its orders. */
    public record Quantities(long position, long workingBuys, long workingSells) {
        public static final Quantities ZERO = new Quantities(0, 0, 0);

        public Quantities addQuantities(Quantities other) {
            return new Quantities(
                    position + other.position, workingBuys + other.workingBuys, workingSells + other.workingSells);
        }
    }

    /** An order as its venue has it. */
    public static final class Order {
        public final VenueNode venue;
        public final LedgerRow arrival;
        public final PositionKey key;
        public long currentId;
        public boolean isCanceled;
        public long filledQuantity;
        private long quantity;
        private long executedQuantity;

        private Order(VenueNode venue, LedgerRow arrival, PositionKey key) {
            this.venue = venue;
            this.arrival = arrival;
            this.key = key;
            currentId = arrival.getClientOrderId();
            quantity = arrival.getQuantity();
        }

        public long getOpenQuantity() {
            return isCanceled ? 0 : quantity - filledQuantity;
        }

        private Quantities getQuantities() {
            return arrival.getSide() == Side.BUY
                    ? new Quantities(executedQuantity, getOpenQuantity(), 0)
                    : new Quantities(-executedQuantity, 0, getOpenQuantity());
        }
    }

    /** A FILLED or BUSTED row. */
    public record Execution(Order order, LedgerRow row) {
        /** Is negative for a bust, whatever the side is. */
        public long getQuantity() {
            return row.getType() == LedgerRowType.FILLED ? row.getQuantity() : -row.getQuantity();
        }
    }

    private record OrderKey(int sessionId, int tradingDay, int strategyId, long orderId) {}

    private static final Logger LOG = LoggerFactory.getLogger(VenueBooks.class);

    private final SimulatedCluster cluster;
    private final Map<OrderKey, Order> orders = new LinkedHashMap<>();
    private final List<Execution> executions = new ArrayList<>();

    public VenueBooks(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    public Collection<Order> getOrders() {
        return orders.values();
    }

    public List<Execution> getExecutions() {
        return executions;
    }

    /** Returns the totals of the orders that {@code filter} selects. */
    public Map<PositionKey, Quantities> sumQuantities(Predicate<Order> filter) {
        Map<PositionKey, Quantities> totals = new LinkedHashMap<>();
        orders.values().stream()
                .filter(filter)
                .forEach(order -> totals.merge(order.key, order.getQuantities(), Quantities::addQuantities));
        return totals;
    }

    /** Returns the totals of every group's primary. Each group must have one. */
    Map<PositionKey, Quantities> sumGatewayQuantities() {
        Map<PositionKey, Quantities> totals = new LinkedHashMap<>();
        for (ResultData.AccountExposure exposure : listGatewayExposures()) {
            exposure.positions()
                    .forEach(row -> totals.merge(
                            new PositionKey(exposure.account(), row.symbol()),
                            new Quantities(row.position(), row.workingBuyQuantity(), row.workingSellQuantity()),
                            Quantities::addQuantities));
        }
        return totals;
    }

    /** Compares the parts of the gateways' and the venues' totals that {@code selector} keeps. */
    public Optional<String> findMismatch(UnaryOperator<Quantities> selector) {
        Map<PositionKey, Quantities> expected = sumQuantities(order -> true);
        Map<PositionKey, Quantities> actual = sumGatewayQuantities();
        return listKeys().stream()
                .filter(key -> !selector.apply(actual.getOrDefault(key, Quantities.ZERO))
                        .equals(selector.apply(expected.getOrDefault(key, Quantities.ZERO))))
                .map(key -> "EXPOSURE_MISMATCH: " + key + " has " + actual.get(key) + "; expected " + expected.get(key))
                .findFirst();
    }

    List<ResultData.AccountExposure> listGatewayExposures() {
        return cluster.getGroups().stream()
                .map(group -> group.findPrimary().orElseThrow().getEngine())
                .flatMap(engine -> engine.getExposures().stream().map(summary -> engine.getExposure(summary.account())))
                .toList();
    }

    /** Each simulated strategy trades only its first account. */
    public PositionKey createKey(VenueNode venue, LedgerRow row) {
        return new PositionKey(
                cluster.getConfiguration()
                        .getStrategy(row.getStrategyId())
                        .accounts()
                        .get(0),
                venue.getSymbol(row));
    }

    public List<PositionKey> listKeys() {
        return cluster.listAccounts().stream()
                .flatMap(account ->
                        ClusterOptions.SYMBOLS.stream().map(symbol -> new PositionKey(account, symbol.symbol())))
                .toList();
    }

    @Override
    public void onLedgerRestored(VenueNode venue) {
        orders.values().removeIf(order -> order.venue.equals(venue));
        executions.removeIf(execution -> execution.order().venue.equals(venue));
        venue.getRows().forEach(row -> onLedgerRow(venue, row));
    }

    @Override
    public void onLedgerRow(VenueNode venue, LedgerRow row) {
        OrderKey key = new OrderKey(row.getSessionId(), row.getTradingDay(), row.getStrategyId(), row.getOrderId());
        Order order = orders.get(key);
        if (row.getType() == LedgerRowType.NEW) {
            orders.put(key, new Order(venue, row, createKey(venue, row)));
        } else if (order != null) {
            applyReport(order, row);
        }
    }

    private void applyReport(Order order, LedgerRow row) {
        switch (row.getType()) {
            case FILLED, BUSTED -> {
                Execution execution = new Execution(order, row);
                executions.add(execution);
                LOG.debug(
                        "{} {} of {}: order {} of strategy {} on {}, session {}",
                        row.getType(),
                        row.getQuantity(),
                        order.key,
                        row.getOrderId(),
                        row.getStrategyId(),
                        row.getTradingDay(),
                        row.getSessionId());
                order.executedQuantity += execution.getQuantity();
                if (row.getType() == LedgerRowType.FILLED || row.restoresQuantity()) {
                    order.filledQuantity += execution.getQuantity();
                }
            }
            case REPLACED -> {
                order.currentId = row.getClientOrderId();
                order.quantity = row.getQuantity();
            }
            case CANCELED, REJECTED -> order.isCanceled = true;
            default -> {}
        }
    }
}
