package com.rakestone.simulation.cluster;

import com.rakestone.engine.api.EngineSummary;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The gateways of one group.
 *
 * @param replicas the current voters and learners, by replica ID
 * @param allGateways those, and the ones that they replaced
 */
public record ReplicaGroup(int id, List<GatewayNode> replicas, List<GatewayNode> allGateways) {
    /** Returns the unpaused replica that leads the highest epoch. */
    public Optional<GatewayNode> findPrimary() {
        return replicas.stream()
                .filter(replica -> replica.getPrimaryEpoch() != 0 && !replica.isPaused())
                .max(Comparator.comparingLong(GatewayNode::getPrimaryEpoch));
    }

    public List<GatewayNode> listVoters() {
        return replicas.stream().filter(replica -> !replica.isLearner()).toList();
    }

    public List<GatewayNode> listPeers(GatewayNode replica) {
        return replicas.stream().filter(peer -> !peer.equals(replica)).toList();
    }

    /** Returns whether every running replica has applied the primary's whole journal, and every request is answered. */
    public boolean isSettled() {
        return findPrimary()
                .filter(primary ->
                        replicas.stream().allMatch(replica -> !replica.isRunning() || hasConverged(replica, primary)))
                .filter(primary -> primary.getEngine().getTradingDay() != 0)
                .filter(primary -> primary.getEngine().getSummary().sessions().stream()
                        .noneMatch(session -> session.isDown() || session.unansweredCount() > 0))
                .filter(primary -> primary.getEngine().getAllocationSummary().peers().stream()
                        .allMatch(peer -> peer.unconfirmedCount() == 0))
                .isPresent();
    }

    public boolean hasTradingDay() {
        return findPrimary()
                .filter(primary -> primary.getEngine().getTradingDay() != 0)
                .isPresent();
    }

    public boolean isDayClosed() {
        return findPrimary()
                .filter(primary -> primary.getEngine().getAppliedIndex()
                        == primary.getReplica().getLastIndex())
                .filter(primary -> primary.getEngine().getSummary().dayState() == EngineSummary.DayState.CLOSED)
                .isPresent();
    }

    private static boolean hasConverged(GatewayNode replica, GatewayNode primary) {
        if (replica.getEngine().getAppliedIndex() != primary.getReplica().getLastIndex()) {
            return false;
        }
        var status = replica.getReplica().getStatus();
        return status.isCaughtUp() && status.detail().isEmpty() && status.promisedEpoch() == primary.getPrimaryEpoch();
    }
}
