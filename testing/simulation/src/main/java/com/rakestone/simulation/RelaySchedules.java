package com.rakestone.simulation;

import com.rakestone.engine.api.Command;
import com.rakestone.gateway.pipeline.Stage;
import com.rakestone.protocol.sbe.RelayRequestDecoder;
import com.rakestone.simulation.cluster.ClusterListener;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.ReplicaGroup;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.simulation.cluster.StrategyNode;
import com.rakestone.simulation.cluster.WireFrame;
import com.rakestone.simulation.fault.Choices;
import com.rakestone.simulation.invariant.HistoryCheck;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;

/** Sequences of faults that involve the relays, and during which service is still promised. */
final class RelaySchedules {
    /** Covers each schedule. */
    static final Duration TRAFFIC_DURATION = Duration.ofMillis(2500);

    private static final Duration FAULT_DURATION = Duration.ofMillis(1500);

    /** Long enough for the clients to dial the relays, and too short for a takeover. */
    private static final Duration STALL_DURATION = Duration.ofMillis(200);

    private static final Duration MAX_COMMAND_DURATION = Duration.ofSeconds(1);

    private final SimulatedCluster cluster;
    private final HistoryCheck history;
    private final RandomGenerator random;
    private final ReplicaGroup group;
    private final GatewayNode primary;

    /** {@code cluster} must be settled. */
    RelaySchedules(SimulatedCluster cluster, HistoryCheck history) {
        this.cluster = cluster;
        this.history = history;
        random = cluster.getRandom();
        group = Choices.pickElement(random, cluster.getGroups());
        primary = group.findPrimary().orElseThrow();
    }

    /** One strategy reaches only one standby. Then the primary falls silent, and closes no connection. */
    void silencePrimaryBehindRelay() {
        StrategyNode strategy = Choices.pickElement(random, cluster.getStrategies());
        List<GatewayNode> missedReplicas = List.of(primary, Choices.pickElement(random, group.listPeers(primary)));
        cluster.setPartitioned(strategy, missedReplicas, true);
        cluster.runFor(Duration.ofMillis(random.nextInt(400, 800)));
        boolean isPause = random.nextBoolean();
        primary.setPaused(isPause);
        cluster.setPartitioned(primary, group.listPeers(primary), !isPause);
        history.exemptFromWaitLimit(cluster.getTimeNs(), "the start of the fault");
        cluster.runFor(FAULT_DURATION);
        primary.setPaused(false);
        cluster.setPartitioned(primary, group.listPeers(primary), false);
        cluster.setPartitioned(strategy, missedReplicas, false);
    }

    /** The primary stalls briefly. No client may then dial its relay, and no command may wait for its handshakes. */
    void stallPrimary() {
        ClusterListener dialCheck = createDialCheck(primary.getPrimaryEpoch());
        cluster.runFor(STALL_DURATION);
        cluster.addListener(dialCheck);
        primary.setStageStalled(Stage.STRATEGY, true);
        cluster.runFor(STALL_DURATION);
        primary.setStageStalled(Stage.STRATEGY, false);
        cluster.runFor(FAULT_DURATION);
        cluster.removeListener(dialCheck);

        primary.setStageStalled(Stage.ACCEPTOR, true);
        long startTimeNs = cluster.getTimeNs();
        cluster.getOperator().executeCommand(group.id(), new Command.QueryExposure("", true));
        Duration duration = Duration.ofNanos(cluster.getTimeNs() - startTimeNs);
        primary.setStageStalled(Stage.ACCEPTOR, false);
        if (duration.compareTo(MAX_COMMAND_DURATION) > 0) {
            throw new AssertionError("SLOW_COMMAND: a command took " + duration + " behind stalled handshakes");
        }
    }

    private ClusterListener createDialCheck(long epoch) {
        return new ClusterListener() {
            @Override
            public void onFrameSent(WireFrame frame) {
                if (frame.hasType(WireFrame.Schema.STRATEGY, RelayRequestDecoder.TEMPLATE_ID)
                        && frame.destination().equals(primary)
                        && primary.getPrimaryEpoch() == epoch) {
                    throw new AssertionError("RECONNECT_STORM: " + frame.source() + " dials the primary's own relay");
                }
            }
        };
    }
}
