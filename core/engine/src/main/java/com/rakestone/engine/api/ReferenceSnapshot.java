package com.rakestone.engine.api;

import com.rakestone.protocol.NameTable;
import com.rakestone.protocol.Names;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.Versions;
import com.rakestone.protocol.sbe.Role;
import java.util.List;

/**
 * A copy of the journaled data that the gateway's other threads need. Nobody modifies it, so any thread may read it.
 *
 * @param tradingDay 0 until the first day opens
 * @param adminKeys empty until a list of keys is journaled
 * @param journalGeneration 0 until the first restore
 * @param hasStaleKeys whether the keys are those of a backup
 * @param isRestoredDay whether a restore may have lost requests of {@code tradingDay}
 */
public record ReferenceSnapshot(
        int tradingDay,
        NameTable accounts,
        NameTable symbols,
        List<Topology.Session> sessions,
        List<Integer> strategyIds,
        List<Command.RevokeKeys> revocations,
        List<KeyIdentity> adminKeys,
        long journalGeneration,
        boolean hasStaleKeys,
        int activeVersion,
        List<Permission> permissions,
        SymbolCatalog catalog,
        boolean isRestoredDay,
        boolean isRestoreUnconfirmed) {
    /** An empty {@code account} stands for any account that the strategy may have lost in the trading day. */
    public record Permission(int strategyId, String account) {}

    public static final ReferenceSnapshot EMPTY =
            new ReferenceSnapshot(0, new NameTable(), new NameTable(), List.of(), List.of(), List.of(), List.of());

    /** Describes a group that was never restored. */
    public ReferenceSnapshot(
            int tradingDay,
            NameTable accounts,
            NameTable symbols,
            List<Topology.Session> sessions,
            List<Integer> strategyIds,
            List<Command.RevokeKeys> revocations,
            List<KeyIdentity> adminKeys) {
        this(
                tradingDay,
                accounts,
                symbols,
                sessions,
                strategyIds,
                revocations,
                adminKeys,
                0,
                false,
                Versions.SUPPORTED.max());
    }

    /** Describes a group without permissions. */
    public ReferenceSnapshot(
            int tradingDay,
            NameTable accounts,
            NameTable symbols,
            List<Topology.Session> sessions,
            List<Integer> strategyIds,
            List<Command.RevokeKeys> revocations,
            List<KeyIdentity> adminKeys,
            long journalGeneration,
            boolean hasStaleKeys,
            int activeVersion) {
        this(
                tradingDay,
                accounts,
                symbols,
                sessions,
                strategyIds,
                revocations,
                adminKeys,
                journalGeneration,
                hasStaleKeys,
                activeVersion,
                List.of(),
                SymbolCatalog.EMPTY,
                false,
                false);
    }

    /** Returns the default scale for an unknown name. */
    public Scale getScale(String symbol) {
        return catalog.hasScales() && Names.isValid(symbol) ? catalog.getScale(symbols.findId(symbol)) : Scale.DEFAULT;
    }

    /** This includes the accounts that a strategy with events has lost in the trading day. */
    public boolean hasAccount(int strategyId) {
        return permissions.stream()
                .anyMatch(permission -> permission.strategyId() == strategyId
                        && !permission.account().isEmpty());
    }

    /** Returns the lowest generation of this key that is still valid; 0 if none was revoked. */
    public int getMinKeyGeneration(Role role, int principalId) {
        for (Command.RevokeKeys revocation : revocations) {
            if (revocation.role() == role && revocation.principalId() == principalId) {
                return revocation.minGeneration();
            }
        }
        return 0;
    }
}
