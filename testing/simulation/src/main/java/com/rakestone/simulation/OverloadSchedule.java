package com.rakestone.simulation;

import com.rakestone.checker.history.TraceRow;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.simulation.cluster.ClusterListener;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.ReplicaGroup;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.simulation.cluster.StrategyNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** One strategy sends more than its share. Until faults start, that may delay neither its cancels nor other strategies. */
final class OverloadSchedule implements ClusterListener {
    /** The client's window and the gateway's backlog both hold this many plain orders, so no cancel waits in a socket. */
    private static final int MAX_UNANSWERED_REQUESTS = 800;

    private static final int REQUESTS_PER_STEP = 2;
    private static final int RESTING_ORDER_COUNT = 6;
    private static final Duration CANCEL_INTERVAL = Duration.ofMillis(400);

    /** With 16 requests in flight, a strategy's share is then below 640 requests a second. */
    private static final Duration REPLICATION_ROUND_TRIP = Duration.ofMillis(25);

    private final SimulatedCluster cluster;
    private final StrategyNode strategy;
    private final RandomTrader trader;
    private long floodEndTimeNs = Long.MAX_VALUE;

    OverloadSchedule(SimulatedCluster cluster, StrategyNode strategy, RandomTrader trader) {
        this.cluster = cluster;
        this.strategy = strategy;
        this.trader = trader;
    }

    /** Returns {@code remainingDuration} before the flood ends. */
    void runFlood(Duration remainingDuration) {
        List<TraceRow> restingOrders = Stream.generate(trader::sendRestingOrder)
                .limit(RESTING_ORDER_COUNT)
                .toList();
        cluster.runUntil(strategy::isIdle);
        setReplicationDelay(REPLICATION_ROUND_TRIP.dividedBy(2));
        cluster.addListener(this);
        for (TraceRow order : restingOrders) {
            long cancelId = trader.sendCancel(order).clientOrderId;
            boolean followsRetry = hasUnansweredRetry(order);
            cluster.runFor(CANCEL_INTERVAL);
            // A cancel keeps its position in the backlog if it names a waiting request.
            boolean mustOvertake = !followsRetry && !hasUnansweredRetry(order);
            if (mustOvertake
                    && strategy.getLog().getEvents().stream().noneMatch(row -> row.event.clientOrderId == cancelId)) {
                throw new AssertionError("SLOW_CANCEL: cancel " + cancelId + " of " + strategy + " has no answer after "
                        + CANCEL_INTERVAL.toMillis() + " ms; "
                        + strategy.getLog().getUnansweredRequests().size() + " of "
                        + strategy.getLog().getRequests().size() + " requests are unanswered");
            }
        }
        floodEndTimeNs = cluster.getTimeNs() + remainingDuration.toNanos();
    }

    @Override
    public void onStep() {
        if (cluster.getTimeNs() >= floodEndTimeNs) {
            setReplicationDelay(Duration.ZERO);
            cluster.removeListener(this);
        } else if (strategy.canTrade()
                && strategy.getLog().getUnansweredRequests().size() < MAX_UNANSWERED_REQUESTS) {
            trader.sendFloodRequests(REQUESTS_PER_STEP);
        }
    }

    @Override
    public void onEvent(StrategyNode recipient, Event event) {
        if (floodEndTimeNs == Long.MAX_VALUE
                && !recipient.equals(strategy)
                && event.type == EventType.DENIED
                && event.reason == Reason.ORDER_TOO_OLD) {
            throw new AssertionError(
                    "STARVED_STRATEGY: during the flood of " + strategy + ", " + recipient + " received " + event);
        }
    }

    private boolean hasUnansweredRetry(TraceRow order) {
        return strategy.getLog().getUnansweredRequests().stream()
                .anyMatch(request -> request.clientOrderId == order.clientOrderId);
    }

    private void setReplicationDelay(Duration delay) {
        for (ReplicaGroup group : cluster.getGroups()) {
            for (GatewayNode source : group.replicas()) {
                group.replicas()
                        .forEach(destination ->
                                cluster.getLink(source, destination).setDelayNs(delay.toNanos()));
            }
        }
    }
}
