package com.rakestone.replication;

import com.rakestone.protocol.sbe.ReplicaRole;

/** The last role of a diverged or replaced replica. It has no connections, and stops once its exclusion is synced. */
final class ExcludedRole extends RoleState {
    ExcludedRole(ReplicaCore core) {
        super(core);
    }

    @Override
    ReplicaRole getRole() {
        return ReplicaRole.STOPPED;
    }

    @Override
    void doWork() {
        core.durableState.requireNotExcluded(core.replicaId);
    }

    @Override
    String describeWait() {
        return "excluded from the group; syncing that to the data directory";
    }
}
