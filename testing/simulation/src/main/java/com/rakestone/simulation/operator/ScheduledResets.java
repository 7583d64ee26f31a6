package com.rakestone.simulation.operator;

import com.rakestone.engine.api.OutboundQueue;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.simulation.cluster.VenueNode;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * The nightly restart of the FIX venues with {@code sequence_reset = "scheduled"}. A session with an unread report keeps
 * its numbers, because no gateway can recover a discarded report, and every check would then fail.
 */
public final class ScheduledResets {
    private static final Duration DOWNTIME = Duration.ofMillis(60);

    private ScheduledResets() {}

    /** Every group's day must be closed. */
    public static void restartVenues(SimulatedCluster cluster, Consumer<String> counter) {
        for (VenueNode venue : cluster.getVenues()) {
            if (venue.hasScheduledReset() && venue.isRunning()) {
                venue.kill();
                cluster.runFor(DOWNTIME);
                resetNumbers(cluster, venue, counter);
                if (!venue.isRunning()) {
                    venue.start();
                }
            }
        }
    }

    private static void resetNumbers(SimulatedCluster cluster, VenueNode venue, Consumer<String> counter) {
        cluster.getConfiguration().sessions().stream()
                .filter(session -> session.venue().equals(venue.getName()))
                .forEach(session -> cluster.getGroups().stream()
                        .filter(group -> group.id() == session.group() && group.isDayClosed())
                        .flatMap(group -> group.findPrimary().stream())
                        .map(primary -> primary.getEngine().getOutboundQueue(session.id()))
                        .filter(queue -> queue.mayConnect() || queue.isStandingBy())
                        .filter(queue -> queue.getPhase() == OutboundQueue.Phase.DOWN)
                        .filter(queue -> venue.tryResetNumbers(session.id(), queue.getNextInboundNumber()))
                        .forEach(queue -> counter.accept("SCHEDULED_RESET")));
    }
}
