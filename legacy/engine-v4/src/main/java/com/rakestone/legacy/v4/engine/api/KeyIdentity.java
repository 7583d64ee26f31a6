package com.rakestone.legacy.v4.engine.api;

import com.rakestone.legacy.v4.protocol.sbe.Role;

/**
 * Identifies a strategy key or an admin key. It contains no secret.
 *
 * @param name empty for a strategy key
 */
public record KeyIdentity(Role role, int id, int generation, String name) {
    /** A key file has nine digits for the generation. */
    public static final int MAX_GENERATION = 999_999_999;

    /** Returns whether both are the key of one strategy or one operator, in any role and generation. */
    public boolean hasSameOwner(KeyIdentity other) {
        return id == other.id && (role == Role.STRATEGY) == (other.role == Role.STRATEGY);
    }

    public KeyIdentity withGeneration(int newGeneration) {
        return new KeyIdentity(role, id, newGeneration, name);
    }

    /** Returns the name, followed by the three fields that a key file also shows, as in {@code desk:ADMIN_RISK:2:1}. */
    @Override
    public String toString() {
        return (name.isEmpty() ? "" : name + ":") + role + ":" + id + ":" + generation;
    }
}
