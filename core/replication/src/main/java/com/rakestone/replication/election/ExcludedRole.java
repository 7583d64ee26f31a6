package com.rakestone.replication.election;

import com.rakestone.protocol.sbe.ReplicaRole;
import com.rakestone.replication.log.DurableState;

/** The last role of a diverged or replaced replica. It has no connections, and stops once its exclusion is synced. */
public final class ExcludedRole extends RoleState {
    private final int replicaId;
    private final DurableState durableState;

    ExcludedRole(int replicaId, DurableState durableState) {
        this.replicaId = replicaId;
        this.durableState = durableState;
    }

    @Override
    public ReplicaRole getRole() {
        return ReplicaRole.STOPPED;
    }

    @Override
    public void doWork() {
        durableState.requireNotExcluded(replicaId);
    }

    @Override
    public String describeWait() {
        return "excluded from the group; syncing that to the data directory";
    }
}
