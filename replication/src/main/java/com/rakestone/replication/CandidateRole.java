package com.rakestone.replication;

import com.rakestone.protocol.sbe.ReplicaRole;
import com.rakestone.protocol.sbe.VoteGrantDecoder;
import com.rakestone.protocol.sbe.VoteRefusalDecoder;

/**
 * Syncs its promise, then requests votes. One vote and its own are a quorum. A slow sync, its own or a voter's, is no
 * reason to give up: a new election would need the same syncs.
 */
final class CandidateRole extends VotingRole {
    private final Detection detection;
    private final Deadline nextRequest;
    private final Deadline electionDeadline;
    private boolean hasRequestedVotes;
    private boolean wasRefused;

    CandidateRole(ReplicaCore core, long epoch, Detection detection) {
        super(core, epoch);
        this.detection = detection;
        nextRequest = new Deadline(core.clock, core.options.heartbeatIntervalNs());
        electionDeadline = new Deadline(core.clock, core.options.failureTimeoutNs());
    }

    @Override
    ReplicaRole getRole() {
        return ReplicaRole.CANDIDATE;
    }

    @Override
    boolean isNeededByGroup() {
        return true;
    }

    @Override
    String describeWait() {
        return (hasRequestedVotes ? "awaiting a vote in epoch " : "syncing the promise of epoch ") + epoch;
    }

    @Override
    void doWork() {
        if (stepDownIfSuperseded() || !core.durableState.isPromiseSynced()) {
            return;
        }
        if (!hasRequestedVotes) {
            hasRequestedVotes = true;
            electionDeadline.restart();
        }
        boolean hearsPeer = core.peers[0].isResponsive() || core.peers[1].isResponsive();
        if (electionDeadline.isExpired() && (wasRefused || !hearsPeer)) {
            core.roles.becomeStandby("no peer voted in epoch " + epoch);
        } else if (nextRequest.restartIfExpired()) {
            requestVotes();
        }
    }

    @Override
    void onVoteGrant(VoteGrantDecoder grant) {
        if (hasRequestedVotes && grant.epoch() == epoch) {
            long epochStartIndex = core.journal.getLastIndex() + 1;
            core.roles.becomePrimary(new Takeover(
                    epoch,
                    epochStartIndex,
                    detection,
                    core.clock.readMonotonicNs(),
                    core.durableState.getMembers().getColdStartEpoch()));
        }
    }

    @Override
    void onVoteRefusal(VoteRefusalDecoder refusal) {
        wasRefused |= refusal.epoch() == epoch;
    }

    private void requestVotes() {
        for (Peer peer : core.peers) {
            if (peer.isConnected()) {
                peer.writer.sendVoteRequest(epoch);
            }
        }
    }
}
