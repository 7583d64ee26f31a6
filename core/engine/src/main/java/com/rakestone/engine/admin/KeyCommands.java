package com.rakestone.engine.admin;

import com.rakestone.engine.api.EngineOutput;
import com.rakestone.engine.api.KeyChange;
import com.rakestone.engine.api.KeyIdentity;
import com.rakestone.engine.order.EngineServices;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.State;
import com.rakestone.engine.state.StrategyTable;
import com.rakestone.engine.strategy.LogonHandler;
import com.rakestone.protocol.sbe.CommandEntryDecoder;
import com.rakestone.protocol.sbe.LogoutReason;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.protocol.sbe.StagedKeyDecoder;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Changes which keys are valid. A revoked generation never becomes valid again. See journal/key-revocation.md. */
final class KeyCommands {
    private static final int MAX_REVOCATIONS = 65_536;
    private static final int MAX_KEY_COUNT = 2 * Validation.MAX_ID;
    private static final List<Role> ADMIN_ROLES = List.of(Role.ADMIN_VIEW, Role.ADMIN_RISK, Role.ADMIN_OPERATE);

    private final State state;
    private final EngineOutput output;
    private final LogonHandler logons;

    KeyCommands(EngineServices services, LogonHandler logons) {
        this.logons = logons;
        state = services.state();
        output = services.output();
    }

    /** Refuses a command that was journaled after the revocation of its key, and records the generation in use. */
    void recordUse(KeyIdentity key) {
        if (key.generation() < getMinGeneration(key)) {
            throw new CommandRefusal("key " + key + " is revoked");
        }
        state.keys.raiseGeneration(key);
    }

    /** Returns the number of revoked keys. */
    long applyKeys(CommandEntryDecoder entry) {
        Validation.requireRange("key count", entry.rowCount(), 1, MAX_KEY_COUNT);
        List<KeyIdentity> keys = state.staging.decodeRows(
                new StagedKeyDecoder(), row -> requireKey(row.role(), row.keyId(), row.generation(), row.keyName()));
        List<KeyIdentity> oldKeys = state.keys.listKeys();
        validateChange(oldKeys, keys);
        long revokedCount = 0;
        Set<String> keptIds = keys.stream().map(KeyCommands::formatRoleAndId).collect(Collectors.toSet());
        for (KeyIdentity key : oldKeys) {
            if (!keptIds.contains(formatRoleAndId(key))) {
                revokedCount += raiseMinGeneration(key.role(), key.id(), getLatestGeneration(key) + 1);
                state.keys.deleteKey(key);
            }
        }
        for (KeyIdentity key : keys) {
            state.keys.putKey(key);
            if (key.generation() > 1) {
                revokedCount += revokeEarlierGenerations(key);
            }
        }
        state.group.setFlag(GroupTable.HAS_STALE_KEYS, false);
        output.onReferenceDataChanged(state.copyReferenceData());
        return revokedCount;
    }

    /** Returns the generation of the replacement. */
    long replaceKey(CommandEntryDecoder entry) {
        KeyIdentity key = requireKey(entry.role(), entry.targetId(), entry.minKeyGeneration(), entry.targetName());
        int latestGeneration = getLatestGeneration(key);
        for (KeyIdentity journaled : state.keys.listKeys()) {
            if (journaled.hasSameOwner(key)) {
                latestGeneration = Math.max(latestGeneration, getLatestGeneration(journaled));
            } else if (!key.name().isEmpty() && journaled.name().equals(key.name())) {
                throw new CommandRefusal("admin key '" + key.name() + "' has id " + journaled.id()
                        + " in the cluster, but " + key.id() + " in the file; correct the file, or run 'config apply'");
            }
        }
        int newGeneration = requireGeneration(latestGeneration + 1);
        revokeEarlierGenerations(key.withGeneration(newGeneration));
        output.onReferenceDataChanged(state.copyReferenceData());
        return newGeneration;
    }

    long revokeKeys(CommandEntryDecoder entry) {
        Role role = entry.role();
        if (role == Role.NULL_VAL || role == Role.SBE_UNKNOWN) {
            throw new CommandRefusal("unknown role " + entry.roleRaw());
        }
        int oldMinGeneration = state.revocations.getMinGeneration(role, entry.targetId());
        if (entry.minKeyGeneration() <= oldMinGeneration) {
            return 0;
        }
        if (oldMinGeneration == 0) {
            Validation.requireCapacity("a revocation capacity", state.revocations.size() + 1L, MAX_REVOCATIONS);
        }
        raiseMinGeneration(role, entry.targetId(), entry.minKeyGeneration());
        output.onReferenceDataChanged(state.copyReferenceData());
        return 1;
    }

    private void validateChange(List<KeyIdentity> oldKeys, List<KeyIdentity> keys) {
        KeyChange change = new KeyChange(oldKeys, state.revocations.listRevocations(), keys);
        change.findMissingOperateKey()
                .filter(problem -> state.group.getTradingDay() != 0)
                .or(change::findRevokedKey)
                .or(change::findReassignedKey)
                .ifPresent(problem -> {
                    throw new CommandRefusal(problem);
                });
    }

    /** An earlier generation of an admin key may have had another role. Returns 1 if it revoked any, otherwise 0. */
    private int revokeEarlierGenerations(KeyIdentity key) {
        int revokedCount = 0;
        for (Role role : key.role() == Role.STRATEGY ? List.of(Role.STRATEGY) : ADMIN_ROLES) {
            revokedCount |= raiseMinGeneration(role, key.id(), key.generation());
        }
        return revokedCount;
    }

    /** Returns 1 if the minimum rose, otherwise 0. */
    private int raiseMinGeneration(Role role, int principalId, int minGeneration) {
        if (minGeneration <= state.revocations.getMinGeneration(role, principalId)) {
            return 0;
        }
        state.revocations.setMinGeneration(role, principalId, minGeneration);
        if (role == Role.STRATEGY
                && state.strategies.isConfigured(principalId)
                && getLogonGeneration(principalId) < minGeneration) {
            logons.logOutStrategy(
                    principalId, LogoutReason.KEY_REVOKED, "the minimum keyGeneration is now " + minGeneration);
        }
        return 1;
    }

    private int getLatestGeneration(KeyIdentity key) {
        int generation = Math.max(key.generation(), getMinGeneration(key));
        return key.role() == Role.STRATEGY ? Math.max(generation, getLogonGeneration(key.id())) : generation;
    }

    private int getLogonGeneration(int strategyId) {
        return strategyId < state.strategies.getRowLimit()
                ? state.strategies.getInt(strategyId, StrategyTable.KEY_GENERATION)
                : 0;
    }

    private int getMinGeneration(KeyIdentity key) {
        return state.revocations.getMinGeneration(key.role(), key.id());
    }

    private static String formatRoleAndId(KeyIdentity key) {
        return key.role() + " " + key.id();
    }

    private static KeyIdentity requireKey(Role role, int id, int generation, String name) {
        if (role != Role.STRATEGY && !ADMIN_ROLES.contains(role)) {
            throw new CommandRefusal("role " + role + " is neither STRATEGY nor one of " + ADMIN_ROLES);
        }
        return new KeyIdentity(
                role,
                Validation.requireId("key id", id),
                requireGeneration(generation),
                role == Role.STRATEGY ? "" : Validation.requireName("key name", name));
    }

    private static int requireGeneration(int generation) {
        return (int) Validation.requireRange("key_generation", generation, 1, KeyIdentity.MAX_GENERATION);
    }
}
