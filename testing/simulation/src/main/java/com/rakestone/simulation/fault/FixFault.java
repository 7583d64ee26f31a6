package com.rakestone.simulation.fault;

import com.rakestone.simulation.cluster.ClusterListener;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.simulation.cluster.VenueNode;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Faults that only a cluster with a FIX or OUCH venue has. */
enum FixFault implements Fault {
    /** The venue consumes the number of an order or replace and never answers, as when its Reject is lost. */
    UNANSWERED_REQUEST,
    /** The process freezes, and the default watchdog kills it. */
    FROZEN_PROCESS;

    private static final long WATCHDOG_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(250);

    @Override
    public @Nullable Runnable injectInto(FaultTarget target) {
        return this == FROZEN_PROCESS
                ? freezeProcess(target.cluster(), target.gateway())
                : ignoreNextOrder(target.pickVenue());
    }

    private static Runnable freezeProcess(SimulatedCluster cluster, GatewayNode gateway) {
        long killTimeNs = cluster.getTimeNs() + WATCHDOG_TIMEOUT_NS;
        gateway.setPaused(true);
        cluster.addListener(new ClusterListener() {
            @Override
            public void onStep() {
                if (cluster.getTimeNs() >= killTimeNs) {
                    cluster.removeListener(this);
                    gateway.kill();
                }
            }
        });
        return gateway::start;
    }

    private static @Nullable Runnable ignoreNextOrder(VenueNode venue) {
        if (!venue.isFix()) {
            return null;
        }
        venue.setIgnoresNextOrder(true);
        return () -> venue.setIgnoresNextOrder(false);
    }

    @Override
    public boolean isServicePromised() {
        return this == FROZEN_PROCESS;
    }
}
