package com.rakestone.replication.log;

import com.rakestone.storage.metadata.Exclusion;

/** What the log and the member registry need of this replica's current role. */
public interface LocalRole {
    /** Returns the epoch that this replica leads, or 0. */
    long getPrimaryEpoch();

    /** Returns whether this replica is the primary or follows one. */
    boolean hasPrimary();

    /** Returns whether this replica has completed recovery and has not stopped. */
    boolean isVoter();

    boolean isHeartbeatEnabled();

    /** Leaves the group permanently. */
    void excludeReplica(Exclusion exclusion, String reason);
}
