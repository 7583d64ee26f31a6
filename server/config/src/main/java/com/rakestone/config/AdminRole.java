package com.rakestone.config;

import com.rakestone.protocol.sbe.Role;
import java.util.EnumSet;

/** What an admin key may do. Each role includes the ones before it. */
public enum AdminRole {
    VIEW(Role.ADMIN_VIEW),
    RISK(Role.ADMIN_RISK),
    OPERATE(Role.ADMIN_OPERATE);

    private final Role connectionRole;

    AdminRole(Role connectionRole) {
        this.connectionRole = connectionRole;
    }

    public Role getConnectionRole() {
        return connectionRole;
    }

    /** Returns whether a connection that authenticated as {@code role} has this role's permissions. */
    public boolean isGrantedTo(Role role) {
        return EnumSet.range(this, OPERATE).stream().anyMatch(granted -> granted.connectionRole == role);
    }
}
