package com.rakestone.replication.election;

import com.rakestone.replication.Replica;
import com.rakestone.replication.log.LocalRole;
import com.rakestone.storage.metadata.Exclusion;
import java.util.function.Supplier;

/** Shows the current role to components that are created before the {@link RoleTransitions}. */
public record CurrentRole(Supplier<RoleTransitions> roles) implements LocalRole {
    @Override
    public long getPrimaryEpoch() {
        return roles.get().getPrimaryEpoch();
    }

    @Override
    public boolean hasPrimary() {
        return roles.get().getCurrent().getPrimaryId() != Replica.NO_REPLICA;
    }

    @Override
    public boolean isVoter() {
        return roles.get().getCurrent() instanceof VotingRole;
    }

    @Override
    public boolean isHeartbeatEnabled() {
        return roles.get().getCurrent().isHeartbeatEnabled();
    }

    @Override
    public void excludeReplica(Exclusion exclusion, String reason) {
        roles.get().excludeReplica(exclusion, reason);
    }
}
