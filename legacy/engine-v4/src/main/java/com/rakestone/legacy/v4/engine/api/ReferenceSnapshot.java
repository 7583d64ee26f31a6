package com.rakestone.legacy.v4.engine.api;

import com.rakestone.legacy.v4.protocol.NameTable;
import com.rakestone.legacy.v4.protocol.Versions;
import java.util.List;

/**
 * A copy of the journaled data that the gateway's other threads need. Nobody modifies it, so any thread may read it.
 *
 * @param tradingDay 0 until the first day opens
 * @param adminKeys empty until a list of keys is journaled
 * @param journalGeneration 0 until the first restore
 * @param hasStaleKeys whether the keys are those of a backup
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
        List<Permission> permissions) {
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
                List.of());
    }
}
