package com.rakestone.simulation.fault;

import com.rakestone.simulation.cluster.VenueNode;
import org.jspecify.annotations.Nullable;

/** Faults that only a FIX venue has. */
enum FixFault implements Fault {
    /** The venue consumes the number of an order or replace and never answers, as when its Reject is lost. */
    UNANSWERED_REQUEST;

    @Override
    public @Nullable Runnable injectInto(FaultTarget target) {
        VenueNode venue = target.pickVenue();
        if (!venue.isFix()) {
            return null;
        }
        venue.setIgnoresNextOrder(true);
        return () -> venue.setIgnoresNextOrder(false);
    }

    @Override
    public boolean isServicePromised() {
        return false;
    }
}
