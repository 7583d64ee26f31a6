package com.rakestone.simulation.invariant;

import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.simulation.cluster.StrategyNode;
import java.util.EnumSet;
import java.util.Set;

/** No request is denied for a reason whose cause the run does not have. */
record DenialReasons(SimulatedCluster cluster) implements Invariant {
    private static final Set<Reason> IMPOSSIBLE_REASONS =
            EnumSet.of(Reason.TOO_MANY_REPLACES, Reason.REPLACE_CAPACITY, Reason.LIMIT_MISSING);

    @Override
    public void onEvent(StrategyNode strategy, Event event) {
        if (event.type == EventType.DENIED
                && (IMPOSSIBLE_REASONS.contains(event.reason)
                        || (event.reason == Reason.VENUE_BREAK && !isVenueRestored(strategy, event)))) {
            throw new AssertionError("FALSE_DENIAL: " + strategy + " received " + event);
        }
    }

    private boolean isVenueRestored(StrategyNode strategy, Event event) {
        String venueName = strategy.getLog().findRequest(event.clientOrderId).orElseThrow().venue;
        return cluster.getVenues().stream()
                .anyMatch(venue -> venue.isRestored() && venue.getName().equals(venueName));
    }
}
