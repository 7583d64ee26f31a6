package com.rakestone.replication.election;

import com.rakestone.protocol.sbe.ReplicaRole;
import com.rakestone.replication.CommandReply;
import com.rakestone.replication.Takeover;
import com.rakestone.replication.log.ReplicatedLog;
import com.rakestone.replication.peer.Peer;
import com.rakestone.replication.peer.Peers;
import com.rakestone.storage.metadata.MemberTable;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A primary's changes of the voter set, by one voter at a time. An operator starts the step to four voters, and any primary
 * takes the second step. See journal/voter-changes.md.
 *
 * <p>Majorities of two consecutive sets intersect, but those of three and of five voters need not. So a step waits until a
 * majority has synced the current set while it followed this epoch, and holds every entry that an earlier set may have committed.
 */
public final class VoterChange {
    private static final Logger LOG = LoggerFactory.getLogger(VoterChange.class);

    private final Peers peers;
    private final ReplicatedLog log;
    private final Handover handover;
    private final Consumer<MemberTable> memberUpdater;
    private final long epoch;
    private final Predicate<Peer> confirmationFilter = this::hasConfirmed;

    /** The version with which this primary was elected, or its latest change. */
    private long version;

    /** The last index that this primary had when it began to use {@link #version}. */
    private long barrierIndex;

    VoterChange(ElectionContext context, Handover handover, Takeover takeover) {
        this.handover = handover;
        peers = context.peers();
        log = context.log();
        memberUpdater = context.memberUpdater();
        epoch = takeover.epoch();
        version = log.durableState.getMembers().getVoterSetVersion();
        barrierIndex = takeover.epochStartIndex();
    }

    /** Returns whether a peer has reported a later version. Old acknowledgements could form a quorum of that set. */
    boolean isSuperseded() {
        return log.durableState.getMembers().getVoterSetVersion() != version;
    }

    void doWork() {
        if (peers.getQuorum().isTransitional()) {
            tryTakeStep(createNextTable().getVoterCount());
        }
    }

    /**
     * Starts the change to {@code voterCount} if each of those replicas is ready. The reply is accepted once they have all
     * synced it, because two rolled-back disks could otherwise recover from a third replica that also has the former set.
     */
    public CommandReply changeVoters(int voterCount) {
        if (isSuperseded() || peers.getQuorum().isTransitional()) {
            return new CommandReply(false, "the group has 4 voters, and needs a majority of them for the second step");
        }
        boolean isApplied = peers.getQuorum().voterCount() == voterCount;
        List<Peer> awaitedPeers = Arrays.stream(peers.getReplicas())
                .filter(peer -> peer.id < voterCount && !(isApplied ? hasConfirmed(peer) : isReady(peer, voterCount)))
                .toList();
        if (awaitedPeers.isEmpty() && isApplied && hasLocalConfirmation()) {
            return new CommandReply(true, "the group has " + voterCount + " voters");
        }
        if (awaitedPeers.isEmpty() && !isApplied) {
            tryTakeStep(voterCount);
        }
        return new CommandReply(
                false,
                "the group has " + peers.getQuorum().voterCount() + " voters"
                        + awaitedPeers.stream()
                                .map(peer -> "; " + describeWait(peer, voterCount))
                                .collect(Collectors.joining()));
    }

    private boolean isReady(Peer peer, int voterCount) {
        return peer.listedReplicaCount >= voterCount && handover.isCurrentStandby(peer) && hasConfirmed(peer);
    }

    private static String describeWait(Peer peer, int voterCount) {
        return peer.isConnected() && peer.listedReplicaCount < voterCount
                ? "replica " + peer.id + " must restart with a configuration of " + voterCount + " replicas"
                : "a healthy, caught-up standby is needed, and " + peer.describeState();
    }

    private void tryTakeStep(int finalVoterCount) {
        if (peers.getLocalId() >= finalVoterCount) {
            handover.tryStartToFirstReplicas(finalVoterCount, "this replica is to lose its vote");
        } else if (hasLocalConfirmation() && peers.hasQuorumWith(confirmationFilter)) {
            MemberTable table = createNextTable();
            memberUpdater.accept(table);
            version = table.getVoterSetVersion();
            barrierIndex = log.journal.getLastIndex();
            LOG.info(
                    "Replica {} changes the group to {} voters at index {}",
                    peers.getLocalId(),
                    table.getVoterCount(),
                    barrierIndex);
        }
    }

    private MemberTable createNextTable() {
        return log.durableState.getMembers().withVoterSetVersion(version + 1);
    }

    private boolean hasLocalConfirmation() {
        return log.durableState.getSyncedMembers().getVoterSetVersion() == version
                && log.durableState.getDurableIndex() >= barrierIndex;
    }

    /** Such a peer sends the version to any later candidate before its vote. */
    private boolean hasConfirmed(Peer peer) {
        return peer.getHeartbeatVoterSetVersion() == version
                && peer.hasRole(ReplicaRole.STANDBY, epoch)
                && log.getSender(peer).getAcknowledgedIndex(epoch) >= barrierIndex;
    }
}
