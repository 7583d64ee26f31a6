package com.rakestone.replication.recovery;

import com.rakestone.protocol.sbe.RefusalReason;
import com.rakestone.protocol.sbe.ReplicaRole;
import com.rakestone.replication.CommandReply;
import com.rakestone.replication.Membership;
import com.rakestone.replication.log.DurableState;
import com.rakestone.replication.log.LocalRole;
import com.rakestone.replication.peer.Peer;
import com.rakestone.replication.peer.Peers;
import com.rakestone.replication.peer.RebootTicket;
import com.rakestone.storage.metadata.Exclusion;
import com.rakestone.storage.metadata.MemberTable;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;
import org.agrona.concurrent.NanoClock;

/**
 * Decides which process holds each replica ID. See journal/exclusion.md.
 *
 * <p>Every recovery takes a new generation, which the peers sync before they answer it. A peer's table is the first
 * thing that a process reads on a connection, so a replaced one learns that before it can vote or acknowledge. After
 * {@code move-replica}, the peers also refuse every process that is configured with another address.
 *
 * <p>A generation is a counter followed by random bits, and a placement or a voter address is a counter followed by an
 * address hash.
 */
public final class MemberRegistry {
    private static final int SUFFIX_BITS = 28;
    private static final long SUFFIX_MASK = (1L << SUFFIX_BITS) - 1;

    /** A forced join, or one with a ticket, cannot ask the missing peer, which may know of later recoveries. */
    private static final long FORCED_COUNTER_STEP = 1024;

    /** Limits how long a replaced process that is cut off from its group could vouch for a disk. */
    private static final long TICKET_LIFETIME_NS = TimeUnit.MINUTES.toNanos(30);

    private final int replicaId;
    private final long localAddressHash;
    private final Peers peers;
    private final DurableState durableState;
    private final LocalRole localRole;
    private final RandomGenerator random;
    private final NanoClock clock;
    private final Map<Integer, HeldTicket> ticketsByReplicaId = new HashMap<>();

    private record HeldTicket(RebootTicket ticket, long receiveTimeNs) {}

    /** The highest generation of this replica ID that a peer has reported. It is never merged into the local table. */
    private long highestReportedGeneration;

    public MemberRegistry(
            Membership membership,
            Peers peers,
            DurableState durableState,
            LocalRole localRole,
            RandomGenerator random,
            NanoClock clock) {
        this.clock = clock;
        replicaId = membership.replicaId();
        localAddressHash = hashLocalAddress(membership);
        this.peers = peers;
        this.durableState = durableState;
        this.localRole = localRole;
        this.random = random;
    }

    public static long hashLocalAddress(Membership membership) {
        return hashAddress(membership.replicaAddresses().get(membership.replicaId()));
    }

    public static long hashAddress(InetSocketAddress address) {
        CRC32C checksum = new CRC32C();
        checksum.update((address.getHostString() + ":" + address.getPort()).getBytes(StandardCharsets.UTF_8));
        return checksum.getValue() & SUFFIX_MASK;
    }

    public void onReport(Peer peer, MemberTable reported) {
        if (!checkPlacement(peer, getTable().mergeWith(reported))) {
            return;
        }
        peer.members = reported;
        highestReportedGeneration = Math.max(highestReportedGeneration, peer.members.getGeneration(replicaId));
        if (isSuperseded() && (localRole.isVoter() || hasVotedElsewhereSince(reported))) {
            localRole.excludeReplica(Exclusion.REPLACED, "replica " + peer.id + " knows a later generation");
            return;
        }
        if (isSuperseded()) {
            durableState.markRebuilding();
        }
        updateTable(getTable().mergeWith(peer.members).withGeneration(replicaId, getGeneration()));
        if (localRole.isVoter()) {
            recordVoterAddress();
        }
    }

    public void holdTicket(RebootTicket ticket) {
        ticketsByReplicaId.put(ticket.replicaId(), new HeldTicket(ticket, clock.nanoTime()));
    }

    /** Every recovery of {@code peer} registers a generation here first, so with the same one it has not voted since its stop. */
    public void returnTicket(Peer peer) {
        HeldTicket held = ticketsByReplicaId.get(peer.id);
        if (held != null
                && held.ticket().generation() == getTable().getGeneration(peer.id)
                && clock.nanoTime() - held.receiveTimeNs() < TICKET_LIFETIME_NS) {
            peer.writer.sendRebootTicket(held.ticket());
        }
    }

    /** Tells a replaced process from one with a rolled-back disk, where no placement decides between two addresses. */
    private boolean hasVotedElsewhereSince(MemberTable reported) {
        MemberTable merged = getTable().mergeWith(reported);
        return merged.getPlacement(replicaId) == 0 && hasVotedHere() && hasVotedElsewhere(merged);
    }

    private boolean hasVotedHere() {
        return getTable().getVoterAddress(replicaId) != 0 && !hasVotedElsewhere(getTable());
    }

    private boolean hasVotedElsewhere(MemberTable table) {
        return !isPlacedAt(table.getVoterAddress(replicaId), localAddressHash);
    }

    /** Returns whether the last process that voted with this replica ID had another address than the configured one. */
    boolean hasNewAddress() {
        return hasVotedElsewhere(getTable());
    }

    void recordVoterAddress() {
        if (!hasVotedHere()) {
            long voterAddress = createSuccessor(getTable().getVoterAddress(replicaId), 1, localAddressHash);
            updateTable(getTable().withVoterAddress(replicaId, voterAddress));
        }
    }

    /** Returns whether a recovery of this replica ID is missing from the local disk. */
    boolean isSuperseded() {
        return highestReportedGeneration > getGeneration();
    }

    /** Returns whether {@code move-replica} has given this replica ID to another address than the configured one. */
    boolean isMovedAway() {
        return !isPlacedAt(getTable().getPlacement(replicaId), localAddressHash);
    }

    /** The peers learn the generation only after its local sync, so a crash never makes this disk look superseded. */
    void startGeneration(boolean omitsPeer) {
        long generation = createSuccessor(
                Math.max(getGeneration(), highestReportedGeneration),
                omitsPeer ? FORCED_COUNTER_STEP : 1,
                random.nextLong(SUFFIX_MASK));
        // Without a version from any source, the group is new or restored, and every listed replica votes.
        long version = getTable().getVoterSetVersion();
        updateTable(getTable()
                .withGeneration(replicaId, generation)
                .withVoterSetVersion(version == 0 ? peers.getQuorum().voterCount() : version));
    }

    boolean isGenerationSyncedBy(Peer peer) {
        return peer.members != null && peer.members.getGeneration(replicaId) == getGeneration();
    }

    /** Records that the epochs after the promised one continue a journal of unknown age. */
    void recordColdStart() {
        updateTable(getTable().withColdStartEpoch(durableState.getPromisedEpoch() + 1));
    }

    public CommandReply movePeer(Peer peer, InetSocketAddress address, ReplicaRole role) {
        long addressHash = hashAddress(address);
        boolean hasQuorumWithoutPeer =
                localRole.isVoter() && peers.hasQuorumWith(voter -> voter.id != peer.id && voter.isActiveVoter());
        if (peer.isActiveVoter() && peer.addressHash != addressHash && !hasQuorumWithoutPeer) {
            return new CommandReply(
                    false,
                    "the group still needs the running replica %d: replica %d is %s, and %s"
                            .formatted(peer.id, replicaId, role, peers.describeVoters()));
        }
        long placement = getTable().getPlacement(peer.id);
        if (placement == 0 || (placement & SUFFIX_MASK) != addressHash) {
            updateTable(getTable().withPlacement(peer.id, createSuccessor(placement, 1, addressHash)));
        }
        return new CommandReply(
                true,
                "replica %d accepts replica %d only at %s:%d"
                        .formatted(replicaId, peer.id, address.getHostString(), address.getPort()));
    }

    /**
     * Answers a peer's hello with the member table, and returns false if it refuses the peer's address. The table has
     * the placement of that check even before its sync, so that a refused process takes no generation. A recovering
     * replica's disk may predate a move, so it checks the address only when it has the peer's table.
     */
    public boolean admitPeer(Peer peer) {
        peer.writer.sendMembers(durableState
                .getSyncedMembers()
                .withPlacement(peer.id, getTable().getPlacement(peer.id)));
        return !localRole.isVoter() || checkPlacement(peer, getTable());
    }

    /** Refuses the peer's connection and returns false if the replica has moved away from the peer's address. */
    private boolean checkPlacement(Peer peer, MemberTable table) {
        if (isPlacedAt(table.getPlacement(peer.id), peer.addressHash)) {
            return true;
        }
        String reason = "the replication_address of replica " + peer.id + " is not the one that move-replica recorded";
        Objects.requireNonNull(peer.getConnection()).refuse(RefusalReason.NOT_AUTHORIZED, reason);
        peer.disconnect(reason);
        return false;
    }

    private static boolean isPlacedAt(long placement, long addressHash) {
        return placement == 0 || (placement & SUFFIX_MASK) == addressHash;
    }

    public static long createSuccessor(long value, long counterStep, long suffix) {
        return (((value >>> SUFFIX_BITS) + counterStep) << SUFFIX_BITS) | suffix;
    }

    /** The table takes effect at once, and is sent to the peers after its sync. */
    public void updateTable(MemberTable table) {
        durableState.updateMembers(table);
        peers.adoptVoterSet(table);
        for (Peer peer : peers.getReplicas()) {
            // With five voters a recovery omits one peer, which learns of it from the others before their next
            // acknowledgement or vote.
            peer.isSuperseded =
                    peer.members != null && peer.members.getGeneration(peer.id) < table.getGeneration(peer.id);
            if (peer.isConnected()) {
                checkPlacement(peer, table);
            }
        }
    }

    private MemberTable getTable() {
        return durableState.getMembers();
    }

    private long getGeneration() {
        return getTable().getGeneration(replicaId);
    }
}
