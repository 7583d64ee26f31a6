package com.rakestone.replication.election;

import com.rakestone.protocol.sbe.PrimaryClockReportDecoder;
import com.rakestone.protocol.sbe.ReplicaRole;
import com.rakestone.protocol.sbe.VoteGrantDecoder;
import com.rakestone.protocol.sbe.VoteRefusalDecoder;
import com.rakestone.replication.Detection;
import com.rakestone.replication.Takeover;
import com.rakestone.replication.peer.Deadline;
import com.rakestone.replication.peer.Peer;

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

    CandidateRole(ElectionContext context, RoleTransitions roles, long epoch, Detection detection) {
        super(context, roles, epoch);
        this.detection = detection;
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
            roles.clockOffset.beginElection();
            electionDeadline.restart();
        }
        boolean hearsPeer = peers.getFirst().isResponsive() || peers.getSecond().isResponsive();
        if (electionDeadline.isExpired() && (wasRefused || !hearsPeer)) {
            roles.becomeStandby("no peer voted in epoch " + epoch);
        } else if (nextRequest.restartIfExpired()) {
            requestVotes();
        }
    }

    @Override
    public void onPrimaryClockReport(PrimaryClockReportDecoder report) {
        if (hasRequestedVotes && report.epoch() == epoch && report.primaryEpoch() == log.journal.getLastEpoch()) {
            roles.clockOffset.addVoterReport(report.wallClockTimeNs());
        }
    }

    @Override
    public void onVoteGrant(VoteGrantDecoder grant) {
        if (hasRequestedVotes && grant.epoch() == epoch) {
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
        for (Peer peer : peers.getAll()) {
            if (peer.isConnected()) {
                peer.writer.sendVoteRequest(epoch, log.journal.getLastPosition());
            }
        }
    }
}
