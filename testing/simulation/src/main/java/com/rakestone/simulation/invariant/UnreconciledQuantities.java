package com.rakestone.simulation.invariant;

import com.rakestone.checker.history.Action;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.simulation.cluster.StrategyLog;
import com.rakestone.simulation.cluster.StrategyNode;
import com.rakestone.simulation.invariant.VenueBooks.PositionKey;
import com.rakestone.simulation.invariant.VenueBooks.Quantities;
import java.util.HashMap;
import java.util.Map;

/** Bounds the working quantities that the gateways reserve until a statement settles them, although no venue has them. */
final class UnreconciledQuantities {
    private final SimulatedCluster cluster;
    private final VenueResets resets;

    UnreconciledQuantities(SimulatedCluster cluster, VenueResets resets) {
        this.cluster = cluster;
        this.resets = resets;
    }

    Map<PositionKey, Quantities> computeUpperBounds() {
        Map<PositionKey, Quantities> bounds = new HashMap<>();
        for (StrategyNode strategy : cluster.getStrategies()) {
            strategy.getLogs().forEach(log -> addDetachedOrders(log, bounds));
        }
        return bounds;
    }

    private void addDetachedOrders(StrategyLog log, Map<PositionKey, Quantities> bounds) {
        Map<Long, TraceRow> ordersByRequestId = new HashMap<>();
        for (TraceRow request : log.getRequests()) {
            TraceRow order = request.action == Action.NEW ? request : ordersByRequestId.get(request.origClientOrderId);
            if (order != null
                    && resets.containsVenue(order.venue, log.getTradingDay())
                    && cluster.getVenues().stream()
                            .anyMatch(venue -> !venue.hasSimulatedProtocol()
                                    && venue.getName().equals(order.venue))) {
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
