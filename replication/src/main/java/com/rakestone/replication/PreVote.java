package com.rakestone.replication;

import com.rakestone.protocol.sbe.PreVoteGrantDecoder;
import com.rakestone.protocol.sbe.PreVoteRequestDecoder;
import com.rakestone.storage.Position;
import java.util.concurrent.TimeUnit;

/**
 * Both sides of the pre-vote, for a standby that has lost its primary. A pre-vote changes no durable state, so a
 * replica that is cut off cannot depose a primary that the other standby still hears.
 */
final class PreVote {
    /** The time after which a refused pre-vote is repeated. */
    private static final long REQUEST_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(2);

    private final ReplicaCore core;
    private final Detection detection;
    private final Deadline nextRequest;

    /** After a grant, the standby supports no other campaign for a while, so that one candidate emerges. */
    private final Deadline grantDeadline;

    /** Constant during the pre-vote, so that both standbys compare the same two values. */
    private final long meanLagNs;

    private int granteeId = Replica.NO_REPLICA;
    private long requestId;

    PreVote(ReplicaCore core, Detection detection) {
        this.core = core;
        this.detection = detection;
        meanLagNs = core.lag.getMeanLagNs();
        nextRequest = new Deadline(core.clock, REQUEST_INTERVAL_NS);
        grantDeadline = new Deadline(core.clock, core.options.failureTimeoutNs() / 2);
        requestId = core.createRequestId();
    }

    void doWork() {
        if (grantDeadline.isExpired() && core.health.isHealthy() && nextRequest.restartIfExpired()) {
            for (Peer peer : core.peers) {
                // A grant that cannot be heard would only keep that peer from campaigning.
                if (peer.isResponsive() && peer.isVoter()) {
                    peer.writer.sendPreVoteRequest(requestId, meanLagNs);
                }
            }
        }
    }

    void onRequest(Peer peer, PreVoteRequestDecoder request) {
        if (isBetterCandidateThan(peer, request)) {
            // The peer has lost the primary too, so it will grant a request now.
            nextRequest.expire();
        } else if (grantDeadline.restartIfExpired() || granteeId == peer.id) {
            granteeId = peer.id;
            requestId = core.createRequestId();
            peer.writer.sendPreVoteGrant(request.requestId());
        }
    }

    void onGrant(PreVoteGrantDecoder grant) {
        if (grant.requestId() == requestId && core.health.isHealthy()) {
            core.durableState.observeEpoch(grant.promisedEpoch());
            core.roles.becomeCandidate(detection);
        }
    }

    String describeWait() {
        String problem = core.health.findProblem();
        return "no primary (%s): %s, %s%s"
                .formatted(
                        detection.reason(),
                        core.peers[0].describeState(),
                        core.peers[1].describeState(),
                        problem == null ? "" : "; this replica does not campaign because " + problem);
    }

    /** Ranks by position, health, not lagging, a significantly lower mean lag, and the lower ID, in that order. */
    private boolean isBetterCandidateThan(Peer peer, PreVoteRequestDecoder request) {
        int order = core.journal.getLastPosition().compareTo(new Position(request.lastEpoch(), request.lastIndex()));
        if (order != 0) {
            return order > 0;
        }
        boolean isPreferred = core.replicaId < peer.id
                ? !LagMeter.isSignificantlyLower(request.meanLagNs(), meanLagNs)
                : LagMeter.isSignificantlyLower(meanLagNs, request.meanLagNs());
        boolean isPeerLagging = request.flags().lagging();
        return core.health.isHealthy() && (core.lag.isLagging() == isPeerLagging ? isPreferred : isPeerLagging);
    }
}
