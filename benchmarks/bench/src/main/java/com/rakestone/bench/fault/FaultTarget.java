package com.rakestone.bench.fault;

import java.util.Locale;

/**
 * Selects the gateways of a fault when it is injected.
 *
 * @param venue empty if {@code role} is ALL
 * @param groupId the group that serves {@code venue}; 0 if {@code role} is ALL
 */
public record FaultTarget(TargetRole role, String venue, int groupId) {
    static final FaultTarget ALL = new FaultTarget(TargetRole.ALL, "", 0);

    /** STANDBY is the running standby with the lowest ID. */
    public enum TargetRole {
        PRIMARY,
        STANDBY,
        ALL
    }

    boolean includesGroup(int otherGroupId) {
        return role == TargetRole.ALL || groupId == otherGroupId;
    }

    boolean includesVenue(String name) {
        return role == TargetRole.ALL || venue.equals(name);
    }

    /** Returns the form that faults.csv uses. */
    @Override
    public String toString() {
        return role.name().toLowerCase(Locale.ROOT) + (role == TargetRole.ALL ? "" : ":" + venue);
    }
}
