package com.rakestone.transport;

import com.rakestone.protocol.sbe.Role;

/**
 * The identity that a key proves.
 *
 * @param id a strategy, venue, administrator or group ID, according to {@code role}
 * @param keyGeneration rises when the principal's key is replaced, so that older keys can be revoked
 */
public record Principal(Role role, int id, int keyGeneration) {
    /** No revocation reaches this generation, and no key file has it, so it proves possession of the cluster secret. */
    public static final int SECRET_HOLDER_GENERATION = Integer.MAX_VALUE;

    @Override
    public String toString() {
        return role + " " + id + " (key generation " + keyGeneration + ")";
    }
}
