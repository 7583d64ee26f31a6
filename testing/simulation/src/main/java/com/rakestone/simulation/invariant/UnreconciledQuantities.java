package com.rakestone.simulation.invariant;

import com.rakestone.checker.history.Action;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.Routes;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.simulation.cluster.ClusterListener;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.simulation.cluster.StrategyLog;
import com.rakestone.simulation.cluster.StrategyNode;
import com.rakestone.simulation.invariant.VenueBooks.PositionKey;
import com.rakestone.simulation.invariant.VenueBooks.Quantities;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Bounds the working quantities that the gateways reserve until {@code clear-breaks}, although no venue has them. */
final class UnreconciledQuantities implements ClusterListener {
    private final SimulatedCluster cluster;
    private final VenueResets resets;
    private final Executions executions;
    private final RiskChanges changes;
    private final Set<String> movedAccounts = new HashSet<>();
    private ClusterConfiguration configuration;

    UnreconciledQuantities(SimulatedCluster cluster, VenueResets resets, Executions executions, RiskChanges changes) {
        this.cluster = cluster;
        this.resets = resets;
        this.executions = executions;
        this.changes = changes;
        configuration = cluster.getConfiguration();
    }

    @Override
    public void onStep() {
        if (!configuration.equals(cluster.getConfiguration())) {
            Routes oldRoutes = configuration.buildRoutes();
            configuration = cluster.getConfiguration();
            Routes newRoutes = configuration.buildRoutes();
            cluster.listAccounts().stream()
                    .filter(account -> !oldRoutes.getGroupIds(account).equals(newRoutes.getGroupIds(account)))
                    .forEach(movedAccounts::add);
        }
    }

    Map<PositionKey, Quantities> computeUpperBounds() {
        Map<PositionKey, Quantities> bounds = new HashMap<>();
        for (Executions.Execution execution : executions.listDeliveredExecutions()) {
            if (changes.mayLoadInclude(execution) || mayBeTransferred(execution)) {
                long quantity = Math.abs(execution.quantity());
                bounds.merge(
                        new PositionKey(execution.account(), execution.symbol()),
                        new Quantities(0, quantity, quantity),
                        Quantities::addQuantities);
            }
        }
        for (StrategyNode strategy : cluster.getStrategies()) {
            strategy.getLogs().forEach(log -> addDetachedOrders(log, bounds));
        }
        return bounds;
    }

    /** A transfer has no date, so any load of the account's new group may include it. */
    private boolean mayBeTransferred(Executions.Execution execution) {
        Event event = execution.delivery().event;
        return movedAccounts.contains(execution.account())
                && (event.type == EventType.BUSTED || event.reason == Reason.PREVIOUS_DAY);
    }

    private void addDetachedOrders(StrategyLog log, Map<PositionKey, Quantities> bounds) {
        Map<Long, TraceRow> ordersByRequestId = new HashMap<>();
        for (TraceRow request : log.getRequests()) {
            TraceRow order = request.action == Action.NEW ? request : ordersByRequestId.get(request.origClientOrderId);
            if (order != null
                    && resets.containsVenue(order.venue, log.getTradingDay())
                    && cluster.getVenues().stream()
                            .anyMatch(venue -> venue.isFix() && venue.getName().equals(order.venue))) {
                ordersByRequestId.putIfAbsent(request.clientOrderId, order);
                bounds.merge(
                        new PositionKey(order.account, order.symbol),
                        order.side == Side.BUY
                                ? new Quantities(0, request.quantity, 0)
                                : new Quantities(0, 0, request.quantity),
                        Quantities::addQuantities);
            }
        }
    }
}
