package com.rakestone.simulation.procedure;

import com.rakestone.simulation.cluster.ClusterListener;
import com.rakestone.simulation.cluster.Node;
import com.rakestone.simulation.cluster.ReplicaGroup;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.simulation.cluster.VenueNode;
import com.rakestone.simulation.cluster.WireFrame;
import com.rakestone.simulation.fault.Choices;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import quickfix.field.ResetSeqNumFlag;

/** Freezes the next primary that sends a Logon with ResetSeqNumFlag, and delivers that Logon after its successor's. */
final class DelayedReset implements ClusterListener {
    private static final Duration LINK_DELAY = Duration.ofMillis(5);

    private final SimulatedCluster cluster;
    private final ReplicaGroup group;
    private final VenueNode venue;
    private @Nullable Node sender;

    DelayedReset(SimulatedCluster cluster) {
        this.cluster = cluster;
        group = Choices.pickElement(cluster.getRandom(), cluster.getGroups());
        venue = Choices.pickElement(cluster.getRandom(), cluster.getVenues());
        group.replicas().forEach(replica -> cluster.getLink(replica, venue).setDelayNs(LINK_DELAY.toNanos()));
        cluster.addListener(this);
    }

    static boolean isReset(WireFrame frame) {
        return frame.hasType(WireFrame.Schema.FIX, 'A')
                && !frame.getFixField(ResetSeqNumFlag.FIELD).isEmpty();
    }

    @Override
    public void onFrameSent(WireFrame frame) {
        if (isReset(frame)
                && frame.destination().equals(venue)
                && group.replicas().contains(frame.source())) {
            sender = frame.source();
        }
    }

    @Override
    public void onStep() {
        if (sender != null) {
            cluster.removeListener(this);
            cluster.getLink(sender, venue).setBlocked(true);
            sender.setPaused(true);
        }
    }

    /** Runs {@code traffic} on the successor's logon, and then delivers the Logon. Returns false if none was sent. */
    boolean deliverAfter(Runnable traffic) {
        cluster.runFor(Duration.ofMillis(600));
        cluster.removeListener(this);
        if (sender == null) {
            return false;
        }
        // The venue drops the frozen primary's logon after three heartbeat intervals.
        cluster.runFor(Duration.ofSeconds(5));
        traffic.run();
        cluster.getLink(sender, venue).setBlocked(false);
        cluster.runFor(LINK_DELAY.multipliedBy(4));
        sender.restart();
        return true;
    }
}
