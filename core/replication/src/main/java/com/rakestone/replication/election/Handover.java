package com.rakestone.replication.election;

import com.rakestone.protocol.sbe.ReplicaRole;
import com.rakestone.replication.Application;
import com.rakestone.replication.CommandReply;
import com.rakestone.replication.Replica;
import com.rakestone.replication.ReplicaOptions;
import com.rakestone.replication.Takeover;
import com.rakestone.replication.log.LagMeter;
import com.rakestone.replication.log.ReplicatedLog;
import com.rakestone.replication.peer.Deadline;
import com.rakestone.replication.peer.Peer;
import com.rakestone.replication.peer.Peers;
import com.rakestone.replication.peer.TimeoutClock;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Transfers the primary role to a standby. The primary stops accepting entries, sends the standby its last batch and
 * asks it to campaign. It stays primary until the vote request arrives, and resumes if none does.
 */
public final class Handover {
    /** How long the reason for an automatic handover must persist. */
    private static final long CONDITION_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(200);

    /** An impairment has a timeout of its own. This delay only lets the peers report one that has a common cause. */
    private static final long IMPAIRMENT_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(50);

    /** A standby with this mean lag has just replayed its journal in a cold JVM, or lacks CPU time. */
    private static final long BUSY_MEAN_LAG_NS = TimeUnit.MILLISECONDS.toNanos(25);

    /**
     * How long an impairment must persist if the best standby is busy. A standby does no lookups, so it would show the
     * same impairment only after the handover. A stalled thread still costs under one second. See journal/handovers.md.
     */
    private static final long BUSY_STANDBY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(500);

    /** The time after a handover, or a failed attempt, in which no automatic handover starts. */
    public static final long HOLD_DOWN_NS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final Logger LOG = LoggerFactory.getLogger(Handover.class);

    private final Peers peers;
    private final ReplicatedLog log;
    private final Health health;
    private final RoleTransitions roles;
    private final SlowPrimaryDetector slowPrimary;
    private final PrimaryLag primaryLag;
    private final Predicate<Peer> fasterStandbyFilter = this::isFaster;
    private final Predicate<Peer> equalStandbyFilter = this::canServeAsWell;
    private final Predicate<Peer> preferredStandbyFilter;
    private final long epoch;
    private final Deadline attemptDeadline;

    /** Filters out conditions that reach all replicas a moment apart, such as a venue restart. */
    private final Deadline conditionDelay;

    private final Deadline impairmentDelay;
    private final Deadline busyStandbyDelay;

    /** The backlog of a takeover slows the lookups of any new primary, so the longer delay applies until this expires. */
    private final Deadline takeoverBacklog;

    private final Deadline holdDown;
    private @Nullable Peer target;
    private boolean isRequestSent;
    private boolean isNetworkSlow;

    Handover(ElectionContext context, RoleTransitions roles, Application application, Takeover takeover) {
        this.roles = roles;
        ReplicaOptions options = context.options();
        TimeoutClock clock = context.clock();
        peers = context.peers();
        log = context.log();
        health = context.health();
        slowPrimary = new SlowPrimaryDetector(options, clock, peers, health.speed);
        primaryLag = new PrimaryLag(clock, log.lag, application::getAppliedIndex);
        epoch = takeover.epoch();
        attemptDeadline = new Deadline(clock, options.failureTimeoutNs());
        conditionDelay = new Deadline(clock, CONDITION_DELAY_NS);
        impairmentDelay = new Deadline(clock, IMPAIRMENT_DELAY_NS);
        busyStandbyDelay = new Deadline(clock, BUSY_STANDBY_DELAY_NS);
        takeoverBacklog = new Deadline(clock, HOLD_DOWN_NS);
        holdDown = new Deadline(clock, HOLD_DOWN_NS);
        preferredStandbyFilter = roles.preference::isDue;
        roles.preference.restartDelays();
        conditionDelay.restart();
        busyStandbyDelay.restart();
        takeoverBacklog.restart();
        if (takeover.detection().isHandover()) {
            holdDown.restart();
        }
    }

    boolean isInProgress() {
        return target != null;
    }

    /** Returns whether {@link #start} would start an attempt now. */
    public boolean canStart(int targetId) {
        for (Peer peer : peers.getAll()) {
            if ((targetId == Replica.NO_REPLICA || targetId == peer.id) && isEligible(peer)) {
                return target == null;
            }
        }
        return false;
    }

    /** {@code targetId} is a replica ID, or {@link Replica#NO_REPLICA} for the best standby. */
    public CommandReply start(int targetId, String reason) {
        if (target != null) {
            return new CommandReply(target.id == targetId, "a handover to replica " + target.id + " is in progress");
        }
        if (targetId == peers.getLocalId()) {
            return new CommandReply(true, "replica " + targetId + " is already the primary");
        }
        Peer standby = findBestStandby(peer -> targetId == Replica.NO_REPLICA || targetId == peer.id);
        if (standby == null) {
            String subject = targetId == Replica.NO_REPLICA ? "no replica is" : "replica " + targetId + " is not";
            return new CommandReply(
                    false,
                    subject + " a healthy, caught-up standby"
                            + (targetId >= peers.getQuorum().voterCount() ? " with a vote" : ""));
        }
        startAttempt(standby, reason);
        return new CommandReply(true, "handing over to replica " + standby.id);
    }

    /** Starts a handover to a standby whose ID is below {@code replicaCount}, unless the last one is too recent. */
    void tryStartToFirstReplicas(int replicaCount, String reason) {
        Peer standby = target == null && holdDown.isExpired() ? findBestStandby(peer -> peer.id < replicaCount) : null;
        if (standby != null) {
            startAttempt(standby, reason);
        }
    }

    public void doWork() {
        slowPrimary.update();
        primaryLag.update();
        roles.preference.update(equalStandbyFilter);
        if (target == null) {
            if (!tryStartForSlowness() && !tryStartForPriority()) {
                startIfNeeded();
            }
        } else if (attemptDeadline.isExpired() && isNetworkSlow) {
            abandonEpoch();
            return;
        } else if (attemptDeadline.isExpired()) {
            LOG.warn("Replica {} resumes: its handover to replica {} timed out", peers.getLocalId(), target.id);
            roles.preference.onHandoverTimeout(target);
            target = null;
            holdDown.restart();
        }
        if (target != null && !isRequestSent && log.getSender(target).hasSentAllBatches()) {
            target.writer.sendHandoverRequest(epoch);
            isRequestSent = true;
        }
    }

    /** The request can wait for seconds behind the batches in a slow link's socket. A closed connection resets at once. */
    private void abandonEpoch() {
        String reason = "the handover request is delayed by this replica's slow network";
        roles.becomeStandby(reason);
        for (Peer peer : peers.getReplicas()) {
            peer.disconnect(reason);
        }
    }

    private boolean tryStartForSlowness() {
        Peer standby = holdDown.isExpired() ? findBestStandby(fasterStandbyFilter) : null;
        SlowPrimaryDetector.Cause cause = standby == null ? null : slowPrimary.findCause(standby);
        if (standby == null || cause == null) {
            return false;
        }
        startAttempt(standby, cause.description);
        // The successor calibrates only if a heartbeat has shown it the delay.
        standby.nextHeartbeat.expire();
        isNetworkSlow = cause == SlowPrimaryDetector.Cause.NETWORK;
        return true;
    }

    /** A standby that reaches less would hand the role back. */
    private boolean isFaster(Peer standby) {
        return slowPrimary.findCause(standby) != null && !health.reachability.isStrictlyMoreThan(standby.reachability);
    }

    /** While requests wait, a handover's backlog would add to their delay. */
    private boolean tryStartForPriority() {
        Peer standby = health.speed.areRequestsDelayed() ? null : findBestStandby(preferredStandbyFilter);
        if (standby != null) {
            startAttempt(standby, "the standby has a higher primary_priority");
        }
        return standby != null;
    }

    /** A standby that reaches less, or is much farther from a quorum, would hand the role back. */
    private boolean canServeAsWell(Peer standby) {
        return isEligible(standby)
                && standby.reachability.isAtLeast(health.reachability)
                && standby.heartbeat.quorumRoundTripNs()
                        < health.speed.computeQuorumRoundTripNs() + HostSpeed.MIN_SIGNIFICANT_DELAY_NS;
    }

    private void startIfNeeded() {
        Peer standby = findBestStandby(peer -> true);
        String reason = standby == null ? null : findReason(standby);
        boolean hasOwnImpairment = standby != null
                && health.reachability.isImpaired()
                && standby.reachability.isStrictlyMoreThan(health.reachability);
        if (reason == null && !hasOwnImpairment) {
            conditionDelay.restart();
        }
        if (!hasOwnImpairment) {
            busyStandbyDelay.restart();
        }
        if (!hasOwnImpairment || !takeoverBacklog.isExpired()) {
            impairmentDelay.restart();
        }
        if (standby == null) {
            return;
        }
        // A primary that still replays has won only because of its longer journal, and serves no request yet.
        boolean isDue = (primaryLag.isReplaying() || conditionDelay.isExpired() || impairmentDelay.isExpired())
                && holdDown.isExpired();
        if (reason != null && (isDue || health.isShuttingDown())) {
            startAttempt(standby, reason);
        } else if (isDue && (standby.heartbeat.meanLagNs() < BUSY_MEAN_LAG_NS || busyStandbyDelay.isExpired())) {
            startAttempt(standby, health.getImpairmentCause());
        }
    }

    /** Returns a reason other than an impairment to hand over to {@code standby}, or null. */
    private @Nullable String findReason(Peer standby) {
        if (standby.reachability.isStrictlyMoreThan(health.reachability)) {
            if (standby.reachability.getVenueCount() > health.reachability.getVenueCount()) {
                return "the standby reaches more venues";
            }
            if (standby.reachability.areStrategiesConnected() && !health.reachability.areStrategiesConnected()) {
                return "the standby hears a strategy, and this replica hears none";
            }
        }
        return primaryLag.isStateMachineSlow() ? "the state machine is lagging" : health.findProblem();
    }

    private void startAttempt(Peer standby, String reason) {
        LOG.info("Replica {} hands epoch {} over to replica {}: {}", peers.getLocalId(), epoch, standby.id, reason);
        target = standby;
        isRequestSent = false;
        isNetworkSlow = false;
        attemptDeadline.restart();
    }

    private @Nullable Peer findBestStandby(Predicate<Peer> filter) {
        Peer best = null;
        for (Peer peer : peers.getVoters()) {
            if (filter.test(peer) && isEligible(peer) && (best == null || isBetter(peer, best))) {
                best = peer;
            }
        }
        return best;
    }

    private boolean isEligible(Peer peer) {
        return peers.hasVote(peer) && isCurrentStandby(peer);
    }

    boolean isCurrentStandby(Peer peer) {
        return peer.isResponsive()
                && peer.hasRole(ReplicaRole.STANDBY, epoch)
                && log.getSender(peer).isStreamingInEpoch(epoch)
                && peer.heartbeat.flags().healthy()
                && peer.heartbeat.flags().stateConfirmed()
                && !peer.heartbeat.flags().lagging();
    }

    /** Ranks by reachability, priority, a significantly lower mean lag, and the acknowledged index, in that order. */
    private boolean isBetter(Peer peer, Peer other) {
        boolean reachesMore = peer.reachability.isStrictlyMoreThan(other.reachability);
        if (reachesMore || other.reachability.isStrictlyMoreThan(peer.reachability)) {
            return reachesMore;
        }
        if (peer.heartbeat.primaryPriority() != other.heartbeat.primaryPriority()) {
            return peer.heartbeat.primaryPriority() > other.heartbeat.primaryPriority();
        }
        boolean isFaster = LagMeter.isSignificantlyLower(peer.heartbeat.meanLagNs(), other.heartbeat.meanLagNs());
        if (isFaster || LagMeter.isSignificantlyLower(other.heartbeat.meanLagNs(), peer.heartbeat.meanLagNs())) {
            return isFaster;
        }
        return log.getSender(peer).getAcknowledgedIndex(epoch)
                > log.getSender(other).getAcknowledgedIndex(epoch);
    }
}
