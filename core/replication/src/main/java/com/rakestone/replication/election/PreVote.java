package com.rakestone.replication.election;

import com.rakestone.protocol.sbe.PreVoteGrantDecoder;
import com.rakestone.protocol.sbe.PreVoteRequestDecoder;
import com.rakestone.replication.Detection;
import com.rakestone.replication.Replica;
import com.rakestone.replication.ReplicaOptions;
import com.rakestone.replication.log.LagMeter;
import com.rakestone.replication.log.ReplicatedLog;
import com.rakestone.replication.peer.Deadline;
import com.rakestone.replication.peer.Peer;
import com.rakestone.replication.peer.Peers;
import com.rakestone.replication.peer.TimeoutClock;
import com.rakestone.storage.LogPosition;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;

/**
 * Both sides of the pre-vote, for a standby that has lost its primary. A pre-vote changes no durable state, so a
 * replica that is cut off cannot depose a primary that a quorum still hears.
 */
final class PreVote {
    /** The time after which a refused pre-vote is repeated. */
    private static final long REQUEST_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(2);

    private final Peers peers;
    private final ReplicatedLog log;
    private final Health health;
    private final RoleTransitions roles;
    private final Detection detection;
    private final Deadline nextRequest;

    /** After a grant, the standby supports no other campaign for a while, so that one candidate emerges. */
    private final Deadline grantDeadline;

    /** Constant during the pre-vote, so that any two standbys compare the same two values. */
    private final long meanLagNs;

    /** The peers that have granted the current request. */
    private final BitSet grantorIds = new BitSet();

    /** A grantor may hear the primary again, so its grant expires. */
    private final Deadline grantorDeadline;

    private int granteeId = Replica.NO_REPLICA;
    private long requestId;

    PreVote(
            ReplicaOptions options,
            TimeoutClock clock,
            Peers peers,
            ReplicatedLog log,
            Health health,
            RoleTransitions roles,
            Detection detection) {
        this.peers = peers;
        this.log = log;
        this.health = health;
        this.roles = roles;
        this.detection = detection;
        meanLagNs = log.lag.getMeanLagNs();
        nextRequest = new Deadline(clock, REQUEST_INTERVAL_NS);
        grantDeadline = new Deadline(clock, options.failureTimeoutNs() / 2);
        grantorDeadline = new Deadline(clock, options.failureTimeoutNs());
        requestId = peers.createRequestId();
    }

    void doWork() {
        if (grantDeadline.isExpired()
                && peers.hasLocalVote()
                && health.isHealthy()
                && nextRequest.restartIfExpired()
                // A grant that cannot lead to an election would only keep its sender from campaigning.
                && peers.hasQuorumWith(Peer::isActiveVoter)) {
            for (Peer peer : peers.getVoters()) {
                if (peer.isActiveVoter()) {
                    peer.writer.sendPreVoteRequest(
                            requestId, log.journal.getLastPosition(), log.lag.isLagging(), meanLagNs);
                }
            }
        }
    }

    void onRequest(Peer peer, PreVoteRequestDecoder request) {
        if (isBetterCandidateThan(peer, request)) {
            // The peer has lost the primary too, so it will grant a request now.
            nextRequest.expire();
        } else if (grantDeadline.restartIfExpired() || granteeId == peer.id || canGrantsSplit()) {
            granteeId = peer.id;
            grantorIds.clear();
            requestId = peers.createRequestId();
            peer.writer.sendPreVoteGrant(request.requestId(), log.durableState.getPromisedEpoch());
        }
    }

    /** If a candidate needs several grants, exclusive ones could leave every candidate with too few. */
    private boolean canGrantsSplit() {
        return peers.getQuorum().getPeerCount() > 1;
    }

    void onGrant(Peer peer, PreVoteGrantDecoder grant) {
        if (grant.requestId() != requestId || !health.isHealthy()) {
            return;
        }
        if (grantorDeadline.restartIfExpired()) {
            grantorIds.clear();
        }
        grantorIds.set(peer.id);
        log.durableState.observeEpoch(grant.promisedEpoch());
        if (peers.hasLocalVote() && peers.hasQuorumWith(voter -> grantorIds.get(voter.id))) {
            roles.becomeCandidate(detection);
        }
    }

    String describeWait() {
        String problem = health.findProblem();
        return "no primary (%s): %s%s"
                .formatted(
                        detection.reason(),
                        peers.describeVoters(),
                        problem == null ? "" : "; this replica does not campaign because " + problem);
    }

    /** Ranks by position, health, not lagging, priority, a significantly lower mean lag, and the lower ID, in that order. */
    private boolean isBetterCandidateThan(Peer peer, PreVoteRequestDecoder request) {
        int order = log.journal.getLastPosition().compareTo(new LogPosition(request.lastEpoch(), request.lastIndex()));
        if (order != 0) {
            return order > 0;
        }
        boolean isFaster = peers.getLocalId() < peer.id
                ? !LagMeter.isSignificantlyLower(request.meanLagNs(), meanLagNs)
                : LagMeter.isSignificantlyLower(meanLagNs, request.meanLagNs());
        int peerPriorityOrder = roles.preference.comparePriority(peer);
        boolean isPreferred = peerPriorityOrder == 0 ? isFaster : peerPriorityOrder < 0;
        boolean isPeerLagging = request.flags().lagging();
        return health.isHealthy() && (log.lag.isLagging() == isPeerLagging ? isPreferred : isPeerLagging);
    }
}
