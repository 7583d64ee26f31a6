package com.rakestone.replication;

import com.rakestone.protocol.sbe.ReplicaRole;
import com.rakestone.storage.journal.JournalDamage;
import com.rakestone.storage.metadata.Exclusion;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes and logs every change of role.
 *
 * <pre>
 * STOPPED    -> STANDBY     at start, if the witness shows that the disk is current
 * STOPPED    -> RECOVERING  at start, otherwise
 * RECOVERING -> STANDBY     recovery is complete
 * STANDBY    -> STANDBY     it follows, or votes in, a later epoch
 * STANDBY    -> CANDIDATE   it won a pre-vote, or the primary hands over
 * STANDBY    -> RECOVERING  its journal is damaged
 * CANDIDATE  -> PRIMARY     a peer voted for it
 * CANDIDATE  -> STANDBY     the election failed, or there is a later epoch
 * PRIMARY    -> STANDBY     it hears no quorum, or there is a later epoch
 * any        -> STOPPED     clean shutdown, or the replica has diverged or been replaced
 * </pre>
 */
final class RoleTransitions {
    private static final Logger LOG = LoggerFactory.getLogger(RoleTransitions.class);

    private final ReplicaCore core;
    private final Deadline shutdownDeadline;
    private RoleState current;
    private boolean isShuttingDown;

    RoleTransitions(ReplicaCore core) {
        this.core = core;
        shutdownDeadline = new Deadline(core.clock, core.options.quorumTimeoutNs());
        current = new StoppedRole(core);
    }

    void start() {

        String recoveryReason = core.durableState.findRecoveryReason();
        if (recoveryReason == null) {
            completeRecovery("the witness shows that the disk is current");
        } else {
            if (core.durableState.isOlderThanWitness()) {
                core.durableState.markRebuilding();
            }
            beginRecovery(recoveryReason);
        }
    }

    RoleState getCurrent() {
        return current;
    }

    @Nullable
    PrimaryRole getPrimaryRole() {
        return current instanceof PrimaryRole primary ? primary : null;
    }

    /** Returns the epoch that this replica leads, or 0. */
    long getPrimaryEpoch() {
        return current instanceof PrimaryRole primary ? primary.epoch : 0;
    }

    boolean isShuttingDown() {
        return isShuttingDown;
    }

    void beginShutdown() {
        if (!isShuttingDown) {
            isShuttingDown = true;
            shutdownDeadline.restart();
        }
    }

    void doWork() {
        JournalDamage damage = core.journal.getDamage();
        if (isShuttingDown) {
            if (current.getRole() != ReplicaRole.STOPPED
                    && (!current.isNeededByGroup() || shutdownDeadline.isExpired())) {
                transitionTo(new StoppedRole(core), "shutdown was requested");
            }
        } else if (damage != null && current.getRole() == ReplicaRole.STANDBY && canStartRepair()) {
            core.durableState.markRebuilding();
            beginRecovery("the journal is damaged: " + damage.description());
        }
        current.doWork();
    }

    void completeRecovery(String reason) {
        core.durableState.completeRecovery();
        becomeStandby(reason);
    }

    /** Becomes a standby that has no primary. */
    void becomeStandby(String reason) {
        transitionTo(new StandbyRole(core, reason), reason);
    }

    /** Promises {@code epoch} and follows its owner, unless this replica already does. */
    StandbyRole followEpoch(Peer owner, long epoch, String reason) {
        if (current instanceof StandbyRole standby && standby.epoch == epoch) {
            return standby;
        }
        core.durableState.promiseEpoch(epoch);
        StandbyRole standby = new StandbyRole(core, owner, epoch);
        transitionTo(standby, reason);
        return standby;
    }

    /** Campaigns for the lowest epoch that this replica owns above every epoch that it knows. */
    void becomeCandidate(Detection detection) {
        long minimumEpoch = Math.max(core.durableState.getHighestEpoch(), core.durableState.getPromisedEpoch()) + 1;
        long epoch = minimumEpoch + Math.floorMod(core.replicaId - minimumEpoch, Membership.REPLICA_COUNT);
        core.durableState.promiseEpoch(epoch);
        transitionTo(new CandidateRole(core, epoch, detection), detection.reason());
    }

    void becomePrimary(Takeover takeover) {
        PrimaryRole primary = new PrimaryRole(core, takeover);
        transitionTo(primary, "a peer granted its vote");
        primary.startServingIfConfirmed();
    }

    /** Leaves the group permanently. */
    void excludeReplica(Exclusion exclusion, String reason) {
        LOG.error("Replica {} is excluded as {}: {}", core.replicaId, exclusion, reason);
        core.durableState.markExcluded(exclusion);
        transitionTo(new ExcludedRole(core), reason);
        for (Peer peer : core.peers) {
            peer.disconnect("this replica is excluded");
        }
    }

    /** New handshakes make both peers forget what this replica has acknowledged. */
    private void beginRecovery(String reason) {
        core.durableState.beginRecovery();
        transitionTo(new RecoveringRole(core, reason), reason);
        for (Peer peer : core.peers) {
            peer.disconnect("recovery needs a new handshake");
        }
    }

    /**
     * A repair discards intact entries after the damage, so it waits until both peers can supply them. Until then the
     * replica still votes and acknowledges. Of two damaged replicas, the one with the lower ID is repaired first.
     */
    private boolean canStartRepair() {
        for (Peer peer : core.peers) {
            if (!peer.isResponsive()
                    || !canSupplyEntries(peer)
                    || (!peer.heartbeat.flags().healthy() && peer.id < core.replicaId)) {
                return false;
            }
        }
        return true;
    }

    /** Without a primary, a recovering peer that lost no data may itself be waiting for the damaged entries. */
    private boolean canSupplyEntries(Peer peer) {
        return peer.isVoter()
                || (current.getPrimaryId() == Replica.NO_REPLICA
                        && peer.heartbeat.role() == ReplicaRole.RECOVERING
                        && !peer.heartbeat.flags().faulty());
    }

    private void transitionTo(RoleState next, String reason) {
        RoleState previous = current;
        JournalReceiver receiver = previous.getReceiver();
        if (receiver != null) {
            receiver.close();
        }
        current = next;
        for (Peer peer : core.peers) {
            peer.nextHeartbeat.expire();
        }
        LOG.info(
                "Replica {}: {} -> {} at promisedEpoch {}, position ({}, {}): {}",
                core.replicaId,
                previous.getRole(),
                next.getRole(),
                core.durableState.getPromisedEpoch(),
                core.journal.getLastEpoch(),
                core.journal.getLastIndex(),
                reason);
        if (previous instanceof PrimaryRole primary) {
            core.application.onStoppedBeingPrimary(primary.epoch, reason);
        }
    }
}
