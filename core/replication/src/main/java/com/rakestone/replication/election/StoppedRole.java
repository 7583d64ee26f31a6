package com.rakestone.replication.election;

import com.rakestone.protocol.sbe.ReplicaRole;
import com.rakestone.replication.log.DurableState;
import com.rakestone.storage.journal.Journal;

/** The last role of a clean shutdown. The replica no longer votes or acknowledges, and syncs what it holds. */
public final class StoppedRole extends RoleState {
    private final Journal journal;
    private final DurableState durableState;
    private boolean isComplete;

    StoppedRole(Journal journal, DurableState durableState) {
        this.journal = journal;
        this.durableState = durableState;
    }

    @Override
    public ReplicaRole getRole() {
        return ReplicaRole.STOPPED;
    }

    @Override
    public void doWork() {
        if (journal.isSynced()) {
            durableState.markCleanStop();
            isComplete = durableState.isEverythingSynced();
        }
    }

    public boolean isComplete() {
        return isComplete;
    }
}
