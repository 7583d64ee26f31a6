package com.rakestone.replication.election;

import com.rakestone.protocol.sbe.ReplicaRole;
import com.rakestone.replication.Application;
import com.rakestone.replication.CommandReply;
import com.rakestone.replication.Detection;
import com.rakestone.replication.EpochOwners;
import com.rakestone.replication.Replica;
import com.rakestone.replication.Takeover;
import com.rakestone.replication.log.JournalReceiver;
import com.rakestone.replication.log.ReplicatedLog;
import com.rakestone.replication.peer.Deadline;
import com.rakestone.replication.peer.Peer;
import com.rakestone.replication.peer.Peers;
import com.rakestone.storage.journal.JournalDamage;
import com.rakestone.storage.metadata.Exclusion;
import java.util.List;
import java.util.function.Function;
import org.agrona.concurrent.EpochNanoClock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes and logs every change of role.
 *
 * <pre>
 * STOPPED    -> STANDBY     at start, if the sync marker shows that the disk is current
 * STOPPED    -> RECOVERING  at start, otherwise
 * STOPPED    -> LEARNER     at start, if the configuration says so
 * RECOVERING -> STANDBY     recovery is complete
 * STANDBY    -> STANDBY     it follows, or votes in, a later epoch
 * STANDBY    -> CANDIDATE   it won a pre-vote, or the primary hands over
 * STANDBY    -> RECOVERING  its journal is damaged
 * CANDIDATE  -> PRIMARY     a quorum voted for it
 * CANDIDATE  -> STANDBY     the election failed, or there is a later epoch
 * PRIMARY    -> STANDBY     it hears no quorum, or there is a later epoch
 * any        -> STOPPED     clean shutdown, or the replica has diverged or been replaced
 * </pre>
 */
public final class RoleTransitions {
    private static final Logger LOG = LoggerFactory.getLogger(RoleTransitions.class);

    final DeadlineClock deadlineClock;
    final PrimaryPreference preference;

    private final ElectionContext context;
    private final Peers peers;
    private final ReplicatedLog log;
    private final Application application;
    private final EpochNanoClock wallClock;
    private final Function<String, RoleState> recoveryFactory;
    private final Deadline shutdownDeadline;
    private RoleState current;
    private boolean isRebootPlanned;

    /** {@code recoveryFactory} creates the recovering role from the reason for the recovery. */
    public RoleTransitions(
            ElectionContext context,
            Application application,
            EpochNanoClock wallClock,
            Function<String, RoleState> recoveryFactory) {
        this.context = context;
        this.application = application;
        this.wallClock = wallClock;
        this.recoveryFactory = recoveryFactory;
        peers = context.peers();
        log = context.log();
        deadlineClock =
                new DeadlineClock(log.journalEditor.getSyncMarker(), wallClock, context.clock()::readMonotonicNs);
        preference = new PrimaryPreference(context.options(), context.clock(), peers);
        shutdownDeadline = new Deadline(context.clock(), context.options().quorumTimeoutNs());
        current = new StoppedRole(context, null);
    }

    public void start() {

        String recoveryReason = log.durableState.findRecoveryReason();
        if (peers.isLocalLearner()) {
            transitionTo(new LearnerRole(context), "the replica is configured as a learner");
        } else if (recoveryReason == null) {
            completeRecovery("the sync marker shows that the disk is current");
        } else {
            if (log.durableState.isOlderThanSyncMarker()) {
                log.durableState.markRebuilding();
            }
            beginRecovery(recoveryReason);
        }
    }

    public RoleState getCurrent() {
        return current;
    }

    public @Nullable PrimaryRole getPrimaryRole() {
        return current instanceof PrimaryRole primary ? primary : null;
    }

    /** Returns the epoch that this replica leads, or 0. */
    public long getPrimaryEpoch() {
        return current instanceof PrimaryRole primary ? primary.epoch : 0;
    }

    public CommandReply prepareReboot() {
        if (findTicketHolder() == null) {
            return new CommandReply(
                    false,
                    "replica %d is %s, and needs to be in service with a peer: %s"
                            .formatted(peers.getLocalId(), current.getRole(), peers.describeVoters()));
        }
        isRebootPlanned = true;
        return new CommandReply(
                true, "replica " + peers.getLocalId() + " leaves a ticket with a peer at its next clean stop");
    }

    /** Returns one peer only: a ticket that the replica has used at one holder would stay valid at another. */
    private @Nullable Peer findTicketHolder() {
        List<Peer> activePeers = current instanceof VotingRole ? peers.listVoters(Peer::isActiveVoter) : List.of();
        return activePeers.isEmpty() ? null : activePeers.get(0);
    }

    public void beginShutdown() {
        if (!context.health().isShuttingDown()) {
            context.health().markShuttingDown();
            shutdownDeadline.restart();
        }
    }

    public void doWork() {
        JournalDamage damage = log.journal.getDamage();
        if (context.health().isShuttingDown()) {
            if (current.getRole() != ReplicaRole.STOPPED
                    && (!current.isNeededByGroup() || shutdownDeadline.isExpired())) {
                Peer ticketHolder = isRebootPlanned ? findTicketHolder() : null;
                transitionTo(new StoppedRole(context, ticketHolder), "shutdown was requested");
            }
        } else if (damage != null && current.getRole() == ReplicaRole.STANDBY && canStartRepair()) {
            log.durableState.markRebuilding();
            beginRecovery("the journal is damaged: " + damage.description());
        }
        current.doWork();
    }

    public void completeRecovery(String reason) {
        log.durableState.completeRecovery();
        becomeStandby(reason);
    }

    /** Becomes a standby that has no primary. */
    public void becomeStandby(String reason) {
        transitionTo(new StandbyRole(context, this, reason), reason);
    }

    /** Promises {@code epoch} and follows its owner, unless this replica already does. */
    StandbyRole followEpoch(Peer owner, long epoch, String reason) {
        if (current instanceof StandbyRole standby && standby.epoch == epoch) {
            return standby;
        }
        log.durableState.promiseEpoch(epoch);
        deadlineClock.onFollowEpoch();
        StandbyRole standby = new StandbyRole(context, this, owner, epoch);
        transitionTo(standby, reason);
        return standby;
    }

    /** Campaigns for the lowest epoch that this replica owns above every epoch that it knows. */
    void becomeCandidate(Detection detection) {
        long minimumEpoch = Math.max(log.durableState.getHighestEpoch(), log.durableState.getPromisedEpoch()) + 1;
        long epoch = EpochOwners.computeOwnedEpoch(peers.getLocalId(), minimumEpoch);
        log.durableState.promiseEpoch(epoch);
        transitionTo(new CandidateRole(context, this, epoch, detection), detection.reason());
    }

    void becomePrimary(Takeover takeover) {
        PrimaryRole primary = new PrimaryRole(context, this, application, wallClock, takeover);
        transitionTo(primary, "a quorum granted its votes");
        primary.startServingIfConfirmed();
    }

    /** Leaves the group permanently. */
    public void excludeReplica(Exclusion exclusion, String reason) {
        LOG.error("Replica {} is excluded as {}: {}", peers.getLocalId(), exclusion, reason);
        log.durableState.markExcluded(exclusion);
        transitionTo(new ExcludedRole(peers.getLocalId(), log.durableState), reason);
        for (Peer peer : peers.getAll()) {
            peer.disconnect("this replica is excluded");
        }
    }

    /** New handshakes make the peers forget what this replica has acknowledged. */
    private void beginRecovery(String reason) {
        log.durableState.beginRecovery();
        transitionTo(recoveryFactory.apply(reason), reason);
        for (Peer peer : peers.getAll()) {
            peer.disconnect("recovery needs a new handshake");
        }
    }

    /**
     * A repair discards intact entries after the damage, so it waits until enough peers can supply them. Until then the
     * replica still votes and acknowledges. Of two damaged replicas, the one with the lower ID is repaired first.
     */
    private boolean canStartRepair() {
        return !peers.selectRecoverySources(peer -> peer.isResponsive()
                        && canSupplyEntries(peer)
                        && (peer.heartbeat.flags().healthy() || peer.id > peers.getLocalId()))
                .isEmpty();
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
        for (Peer peer : peers.getAll()) {
            peer.nextHeartbeat.expire();
        }
        LOG.info(
                "Replica {}: {} -> {} at promisedEpoch {}, position ({}, {}): {}",
                peers.getLocalId(),
                previous.getRole(),
                next.getRole(),
                log.durableState.getPromisedEpoch(),
                log.journal.getLastEpoch(),
                log.journal.getLastIndex(),
                reason);
        if (previous instanceof PrimaryRole primary) {
            application.onStoppedBeingPrimary(primary.epoch, reason);
        }
    }
}
