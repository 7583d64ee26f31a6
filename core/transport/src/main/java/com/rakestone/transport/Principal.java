package com.rakestone.transport;

import com.rakestone.protocol.sbe.Role;

/**
 * The identity that a key proves.
 *
 * @param id a strategy, venue, administrator or group ID, according to {@code role}
 * @param keyGeneration rises when the principal's key is replaced, so that older keys can be revoked
 */
public record Principal(Role role, int id, int keyGeneration) {
    @Override
    public String toString() {
        return role + " " + id + " (key generation " + keyGeneration + ")";
    }
}
