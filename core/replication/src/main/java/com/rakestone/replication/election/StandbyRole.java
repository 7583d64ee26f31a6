package com.rakestone.replication.election;

import com.rakestone.protocol.sbe.HandoverRequestDecoder;
import com.rakestone.protocol.sbe.PreVoteGrantDecoder;
import com.rakestone.protocol.sbe.PreVoteRequestDecoder;
import com.rakestone.protocol.sbe.ReplicaRole;
import com.rakestone.replication.Detection;
import com.rakestone.replication.Replica;
import com.rakestone.replication.log.JournalReceiver;
import com.rakestone.replication.peer.Deadline;
import com.rakestone.replication.peer.Peer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the owner of one epoch, from the vote for it onwards, and runs a pre-vote while that owner is lost. Losing
 * the owner promises nothing, so the standby resumes when it hears the owner again.
 */
final class StandbyRole extends VotingRole {
    private static final Logger LOG = LoggerFactory.getLogger(StandbyRole.class);

    private final @Nullable Peer owner;
    private @Nullable JournalReceiver receiver;

    /** Set exactly while the owner is lost. */
    private @Nullable PreVote preVote;

    private final Deadline streamRetry;
    private boolean isVotePending;

    /** The epoch's first batch answers this role's request, so a heartbeat that follows it was sent after the role began. */
    private final boolean lackedBatchOfEpoch;

    /** Creates a standby that has no primary. */
    StandbyRole(ElectionContext context, RoleTransitions roles, String reason) {
        this(context, roles, null, 0);
        long nowNs = context.clock().getCycleStartNs();
        preVote = new PreVote(
                context.options(),
                context.clock(),
                peers,
                log,
                context.health(),
                roles,
                new Detection(reason, false, nowNs, nowNs));
    }

    StandbyRole(ElectionContext context, RoleTransitions roles, @Nullable Peer owner, long epoch) {
        super(context, roles, epoch);
        this.owner = owner;
        lackedBatchOfEpoch = log.journal.getLastEpoch() < epoch;
        streamRetry = new Deadline(context.clock(), context.options().heartbeatIntervalNs());
    }

    @Override
    public ReplicaRole getRole() {
        return ReplicaRole.STANDBY;
    }

    @Override
    public long getActiveEpoch() {
        return preVote == null ? epoch : 0;
    }

    @Override
    public int getPrimaryId() {
        return owner != null && preVote == null && owner.hasRole(ReplicaRole.PRIMARY, epoch)
                ? owner.id
                : Replica.NO_REPLICA;
    }

    @Override
    public boolean isNeededByGroup() {
        return isAwaitingElectionResult();
    }

    @Override
    public @Nullable JournalReceiver getReceiver() {
        return receiver;
    }

    @Override
    public String describeWait() {
        if (preVote != null) {
            return preVote.describeWait();
        }
        return isAwaitingElectionResult()
                ? "awaiting the election in epoch " + epoch
                : log.snapshotDownload.describeProgress();
    }

    void grantVoteAfterSync() {
        isVotePending = true;
    }

    @Override
    public void doWork() {
        if (owner != null && log.durableState.getPromisedEpoch() > epoch) {
            roles.becomeStandby("the installed snapshot is from a later epoch than " + epoch);
            return;
        }
        if (owner != null) {
            checkOwner(owner);
            followOwner(owner);
        }
        if (preVote != null) {
            preVote.doWork();
        }
    }

    @Override
    public void onHeartbeat(Peer peer) {
        boolean isFromPrimary = isOwner(peer) && peer.hasRole(ReplicaRole.PRIMARY, epoch);
        if (isFromPrimary && lackedBatchOfEpoch && log.journal.getLastEpoch() == epoch) {
            roles.deadlineClock.limitEarlierSamples(peer.heartbeat.journalTimeNs());
        }
        super.onHeartbeat(peer);
        if (isFromPrimary) {
            log.journalEditor.recordPrimaryTime(
                    peer.heartbeat.journalTimeNs(), context.clock().readMonotonicNs());
        }
    }

    @Override
    public void onDisconnected(Peer peer) {
        if (isOwner(peer)) {
            // A vote counts only on the connection of its request.
            isVotePending = false;
            receiver = null;
        }
    }

    @Override
    public void onPreVoteRequest(Peer peer, PreVoteRequestDecoder request) {
        if (owner != null) {
            // The owner's connection may have closed in this duty cycle.
            checkOwner(owner);
        }
        if (preVote != null) {
            preVote.onRequest(peer, request);
        }
    }

    @Override
    public void onPreVoteGrant(Peer peer, PreVoteGrantDecoder grant) {
        if (preVote != null) {
            preVote.onGrant(peer, grant);
        }
    }

    @Override
    public void onHandoverRequest(Peer peer, HandoverRequestDecoder request) {
        if (isOwner(peer)
                && request.epoch() == epoch
                && peers.hasLocalVote()
                && context.health().isHealthy()) {
            long nowNs = context.clock().getCycleStartNs();
            roles.becomeCandidate(new Detection("the primary handed over", true, nowNs, nowNs));
        }
    }

    private boolean isOwner(Peer peer) {
        return owner != null && owner.id == peer.id;
    }

    private boolean isAwaitingElectionResult() {
        return preVote == null && getPrimaryId() == Replica.NO_REPLICA;
    }

    private void checkOwner(Peer peer) {
        String lossReason = findLossReason(peer);
        if (lossReason == null && preVote != null) {
            LOG.info("Replica {} hears the owner of epoch {} again", peers.getLocalId(), epoch);
            preVote = null;
        } else if (lossReason != null && preVote == null) {
            LOG.warn("Replica {} lost the owner of epoch {}: {}", peers.getLocalId(), epoch, lossReason);
            preVote = new PreVote(
                    context.options(),
                    context.clock(),
                    peers,
                    log,
                    context.health(),
                    roles,
                    new Detection(
                            lossReason,
                            false,
                            peer.getLastContactNs(),
                            context.clock().getCycleStartNs()));
        }
    }

    private @Nullable String findLossReason(Peer peer) {
        if (!peer.isConnected()) {
            return "the connection to the primary closed";
        } else if (!peer.isResponsive()) {
            return "the primary was silent for the failure timeout";
        }
        return peer.heartbeat.activeEpoch() == epoch ? null : "the primary left its epoch";
    }

    private void followOwner(Peer peer) {
        if (isVotePending && log.durableState.isPromiseSynced()) {
            isVotePending = false;
            roles.deadlineClock.onVote();
            peer.writer.sendVoteGrant(epoch);
        }
        if ((receiver == null || receiver.hasEnded())
                && peer.hasRole(ReplicaRole.PRIMARY, epoch)
                && streamRetry.restartIfExpired()) {
            receiver = log.createStandbyReceiver(peer, epoch);
        }
        if (receiver != null) {
            receiver.doWork();
        }
    }
}
