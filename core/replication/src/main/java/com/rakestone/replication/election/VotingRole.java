package com.rakestone.replication.election;

import com.rakestone.protocol.sbe.ReplicaRole;
import com.rakestone.replication.log.ReplicatedLog;
import com.rakestone.replication.peer.Peer;
import com.rakestone.replication.peer.Peers;
import com.rakestone.storage.LogPosition;

/** What every recovered replica does, in any role: it follows the primary of a later epoch, and it votes. */
abstract class VotingRole extends RoleState {
    /** The epoch that this role leads, campaigns for or follows, or 0. */
    final long epoch;

    final Peers peers;
    final ReplicatedLog log;
    final RoleTransitions roles;
    final ElectionContext context;

    VotingRole(ElectionContext context, RoleTransitions roles, long epoch) {
        this.context = context;
        this.roles = roles;
        this.epoch = epoch;
        peers = context.peers();
        log = context.log();
    }

    @Override
    public long getActiveEpoch() {
        return epoch;
    }

    @Override
    public void onHeartbeat(Peer peer) {
        context.health().speed.onHeartbeat(peer);
        long peerEpoch = peer.heartbeat.activeEpoch();
        if (peer.heartbeat.role() == ReplicaRole.PRIMARY) {
            roles.preference.onPrimaryHeartbeat(peer);
            roles.deadlineClock.samplePrimaryHeartbeat(peer.heartbeat.journalTimeNs());
        }
        if (peer.heartbeat.role() == ReplicaRole.PRIMARY
                && peerEpoch != epoch
                && peerEpoch >= log.durableState.getPromisedEpoch()) {
            roles.followEpoch(peer, peerEpoch, "the owner of the epoch is primary");
        }
    }

    /** An epoch has one possible candidate, so a vote needs no record other than the promised epoch. */
    @Override
    public void onVoteRequest(Peer peer, long requestedEpoch, LogPosition candidatePosition) {
        log.durableState.observeEpoch(requestedEpoch);
        if (requestedEpoch < log.durableState.getPromisedEpoch()
                || candidatePosition.compareTo(log.journal.getLastPosition()) < 0) {
            peer.writer.sendVoteRefusal(requestedEpoch);
        } else {
            roles.followEpoch(peer, requestedEpoch, "voting for the owner of the epoch")
                    .grantVoteAfterSync();
        }
    }

    /** A replica that promised a later epoch can never follow this one, so only a new election brings it back. */
    final boolean stepDownIfSuperseded() {
        long highestEpoch = log.durableState.getHighestEpoch();
        if (highestEpoch > epoch) {
            roles.becomeStandby("a peer or a venue has seen a later epoch");
        }
        return highestEpoch > epoch;
    }
}
