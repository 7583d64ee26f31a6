package com.rakestone.legacy.v4.engine.api;

import com.rakestone.legacy.v4.protocol.sbe.Role;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A change of the cluster's list of keys. The state machine enforces its checks, and a client can run them beforehand. */
public final class KeyChange {
    private final Map<List<Object>, KeyIdentity> oldKeys = new LinkedHashMap<>();
    private final Map<List<Object>, Integer> minGenerations = new HashMap<>();
    private final List<KeyIdentity> newKeys;

    public KeyChange(List<KeyIdentity> oldKeys, List<Command.RevokeKeys> revocations, List<KeyIdentity> newKeys) {
        this.newKeys = newKeys;
        oldKeys.forEach(key -> this.oldKeys.put(toPrincipal(key), key));
        revocations.forEach(revocation ->
                minGenerations.put(List.of(revocation.role(), revocation.principalId()), revocation.minGeneration()));
    }

    public Optional<String> findMissingOperateKey() {
        return newKeys.stream().anyMatch(key -> key.role() == Role.ADMIN_OPERATE)
                ? Optional.empty()
                : Optional.of("admin_keys has no key with role operate, so no later change would be possible");
    }

    /** Describes an added key whose generation is revoked. */
    public Optional<String> findRevokedKey() {
        return newKeys.stream()
                .filter(key -> !oldKeys.isEmpty()
                        && !oldKeys.containsKey(toPrincipal(key))
                        && key.generation() < getMinGeneration(key))
                .findFirst()
                .map(key -> "key " + key + " was revoked; " + describeRemedy(getMinGeneration(key)));
    }

    /** Describes a key whose file the holder of another name already has: a key's secret does not depend on its name. */
    public Optional<String> findReassignedKey() {
        for (KeyIdentity key : newKeys) {
            KeyIdentity oldKey = oldKeys.getOrDefault(toPrincipal(key), key);
            int usedGeneration = Math.max(oldKey.generation(), getMinGeneration(key));
            if (!oldKey.name().equals(key.name()) && key.generation() <= usedGeneration) {
                return Optional.of("admin key '" + key.name() + "' has the id and role of '" + oldKey.name()
                        + "', whose key file would stay valid; " + describeRemedy(usedGeneration + 1));
            }
        }
        return Optional.empty();
    }

    private int getMinGeneration(KeyIdentity key) {
        return minGenerations.getOrDefault(toPrincipal(key), 0);
    }

    private static String describeRemedy(int generation) {
        return "set its key_generation to " + generation + ", and run 'keys issue'";
    }

    private static List<Object> toPrincipal(KeyIdentity key) {
        return List.of(key.role(), key.id());
    }
}
