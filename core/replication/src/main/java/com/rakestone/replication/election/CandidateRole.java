package com.rakestone.replication.election;

import com.rakestone.protocol.sbe.ReplicaRole;
import com.rakestone.protocol.sbe.VoteGrantDecoder;
import com.rakestone.protocol.sbe.VoteRefusalDecoder;
import com.rakestone.replication.Detection;
import com.rakestone.replication.Quorum;
import com.rakestone.replication.Takeover;
import com.rakestone.replication.peer.Deadline;
import com.rakestone.replication.peer.Peer;

/**
 * Syncs its promise, then requests votes. A slow sync, its own or a voter's, is no
 * reason to give up: a new election would need the same syncs.
 */
final class CandidateRole extends VotingRole {
    private final Detection detection;
    private final Deadline nextRequest;
    private final Deadline electionDeadline;
    private final boolean[] hasVotedById;
    private boolean hasRequestedVotes;
    private boolean wasRefused;

    CandidateRole(ElectionContext context, RoleTransitions roles, long epoch, Detection detection) {
        super(context, roles, epoch);
        this.detection = detection;
        hasVotedById = new boolean[Quorum.MAX_VOTER_COUNT];
        nextRequest = new Deadline(context.clock(), context.options().heartbeatIntervalNs());
        electionDeadline = new Deadline(context.clock(), context.options().failureTimeoutNs());
    }

    @Override
    public ReplicaRole getRole() {
        return ReplicaRole.CANDIDATE;
    }

    @Override
    public boolean isNeededByGroup() {
        return true;
    }

    @Override
    public String describeWait() {
        return (hasRequestedVotes ? "awaiting a vote in epoch " : "syncing the promise of epoch ") + epoch;
    }

    @Override
    public void doWork() {
        if (stepDownIfSuperseded() || !log.durableState.isPromiseSynced()) {
            return;
        }
        if (!hasRequestedVotes) {
            hasRequestedVotes = true;
            electionDeadline.restart();
        }

        if (electionDeadline.isExpired()
                && (wasRefused || !peers.hasLocalVote() || !peers.hasQuorumWith(Peer::isResponsive))) {
            roles.becomeStandby("no quorum voted in epoch " + epoch);
        } else if (nextRequest.restartIfExpired()) {
            requestVotes();
        }
    }

    @Override
    public void onDisconnected(Peer peer) {
        if (!peer.isLearner) {
            // A vote counts only on the connection of its request.
            hasVotedById[peer.id] = false;
        }
    }

    @Override
    public void onVoteGrant(Peer peer, VoteGrantDecoder grant) {
        hasVotedById[peer.id] |= hasRequestedVotes && grant.epoch() == epoch;
        if (peers.hasLocalVote() && peers.hasQuorumWith(voter -> hasVotedById[voter.id] && !voter.isSuperseded)) {
            long epochStartIndex = log.journal.getLastIndex() + 1;
            roles.becomePrimary(new Takeover(
                    epoch,
                    epochStartIndex,
                    detection,
                    context.clock().readMonotonicNs(),
                    log.durableState.getMembers().getColdStartEpoch()));
        }
    }

    @Override
    public void onVoteRefusal(VoteRefusalDecoder refusal) {
        wasRefused |= refusal.epoch() == epoch;
    }

    private void requestVotes() {
        for (Peer peer : peers.getVoters()) {
            if (peer.isConnected()) {
                peer.writer.sendVoteRequest(epoch, log.journal.getLastPosition());
            }
        }
    }
}
