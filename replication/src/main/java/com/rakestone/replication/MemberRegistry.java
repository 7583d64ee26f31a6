package com.rakestone.replication;

import com.rakestone.protocol.sbe.MemberReportDecoder;
import com.rakestone.protocol.sbe.RefusalReason;
import com.rakestone.storage.metadata.Exclusion;
import com.rakestone.storage.metadata.MemberTable;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;

/**
 * Decides which process holds each replica ID. See journal/exclusion.md.
 *
 * <p>Every recovery takes a new generation, which both peers sync before they answer it. A peer's table is the first
 * thing that a process reads on a connection, so a replaced one learns that before it can vote or acknowledge. After
 * {@code move-replica}, the peers also refuse every process that is configured with another address.
 *
 * <p>A generation is a counter followed by random bits, and a placement is a counter followed by an address hash.
 */
final class MemberRegistry {
    private static final int SUFFIX_BITS = 28;
    private static final long SUFFIX_MASK = (1L << SUFFIX_BITS) - 1;

    /** A forced join cannot ask the missing peer, which may know of later recoveries. */
    private static final long FORCED_COUNTER_STEP = 1024;

    private final ReplicaCore core;
    private final RandomGenerator random;

    /** The highest generation of this replica ID that a peer has reported. It is never merged into the local table. */
    private long highestReportedGeneration;

    MemberRegistry(ReplicaCore core, RandomGenerator random) {
        this.core = core;
        this.random = random;
    }

    static long hashAddress(InetSocketAddress address) {
        CRC32C checksum = new CRC32C();
        checksum.update((address.getHostString() + ":" + address.getPort()).getBytes(StandardCharsets.UTF_8));
        return checksum.getValue() & SUFFIX_MASK;
    }

    void onReport(Peer peer, MemberReportDecoder report) {
        MemberTable reported = MemberTable.create(report::values);
        if (!checkPlacement(peer, getTable().mergeWith(reported))) {
            return;
        }
        peer.members = reported;
        highestReportedGeneration = Math.max(highestReportedGeneration, peer.members.getGeneration(core.replicaId));
        if (isSuperseded() && core.roles.getCurrent() instanceof VotingRole) {
            core.roles.excludeReplica(Exclusion.REPLACED, "replica " + peer.id + " knows a later generation");
            return;
        }
        if (isSuperseded()) {
            core.durableState.markRebuilding();
        }
        updateTable(getTable().mergeWith(peer.members).withGeneration(core.replicaId, getGeneration()));
    }

    /** Returns whether a recovery of this replica ID is missing from the local disk. */
    boolean isSuperseded() {
        return highestReportedGeneration > getGeneration();
    }

    /** The peers learn the generation only after its local sync, so a crash never makes this disk look superseded. */
    void startGeneration(boolean isForced) {
        long generation = createSuccessor(
                Math.max(getGeneration(), highestReportedGeneration),
                isForced ? FORCED_COUNTER_STEP : 1,
                random.nextLong(SUFFIX_MASK));
        updateTable(getTable().withGeneration(core.replicaId, generation));
    }

    boolean isGenerationSyncedBy(Peer peer) {
        return peer.members != null && peer.members.getGeneration(core.replicaId) == getGeneration();
    }

    /** Records that the epochs after the promised one continue a journal of unknown age. */
    void recordColdStart() {
        updateTable(getTable().withColdStartEpoch(core.durableState.getPromisedEpoch() + 1));
    }

    CommandReply movePeer(Peer peer, InetSocketAddress address) {
        long addressHash = hashAddress(address);
        Peer otherPeer = core.getOtherPeer(peer);
        boolean hasQuorumWithoutPeer =
                core.roles.getCurrent() instanceof VotingRole && otherPeer.isResponsive() && otherPeer.isVoter();
        if (peer.isResponsive() && peer.isVoter() && peer.addressHash != addressHash && !hasQuorumWithoutPeer) {
            return new CommandReply(
                    false,
                    "the group still needs the running replica %d: replica %d is %s, and %s"
                            .formatted(
                                    peer.id,
                                    core.replicaId,
                                    core.roles.getCurrent().getRole(),
                                    otherPeer.describeState()));
        }
        long placement = getTable().getPlacement(peer.id);
        if (placement == 0 || (placement & SUFFIX_MASK) != addressHash) {
            updateTable(getTable().withPlacement(peer.id, createSuccessor(placement, 1, addressHash)));
        }
        return new CommandReply(
                true,
                "replica %d accepts replica %d only at %s:%d"
                        .formatted(core.replicaId, peer.id, address.getHostString(), address.getPort()));
    }

    /** A recovering replica's disk may predate a move, so it checks the address only when it has the peer's table. */
    boolean checkPlacement(Peer peer) {
        return !(core.roles.getCurrent() instanceof VotingRole) || checkPlacement(peer, getTable());
    }

    /** Refuses the peer's connection and returns false if the replica has moved away from the peer's address. */
    private boolean checkPlacement(Peer peer, MemberTable table) {
        long placement = table.getPlacement(peer.id);
        if (placement == 0 || (placement & SUFFIX_MASK) == peer.addressHash) {
            return true;
        }
        String reason = "the replication_address of replica " + peer.id + " is not the one that move-replica recorded";
        Objects.requireNonNull(peer.getConnection()).refuse(RefusalReason.NOT_AUTHORIZED, reason);
        peer.disconnect(reason);
        return false;
    }

    static long createSuccessor(long value, long counterStep, long suffix) {
        return (((value >>> SUFFIX_BITS) + counterStep) << SUFFIX_BITS) | suffix;
    }

    private void updateTable(MemberTable table) {
        core.durableState.updateMembers(table);
        for (Peer peer : core.peers) {
            if (peer.isConnected()) {
                checkPlacement(peer, table);
            }
        }
    }

    private MemberTable getTable() {
        return core.durableState.getMembers();
    }

    private long getGeneration() {
        return getTable().getGeneration(core.replicaId);
    }
}
