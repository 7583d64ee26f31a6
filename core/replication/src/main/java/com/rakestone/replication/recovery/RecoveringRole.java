package com.rakestone.replication.recovery;

import com.rakestone.protocol.sbe.PositionReplyDecoder;
import com.rakestone.protocol.sbe.ReplicaRole;
import com.rakestone.replication.CommandReply;
import com.rakestone.replication.Quorum;
import com.rakestone.replication.ReplicaOptions;
import com.rakestone.replication.election.RoleState;
import com.rakestone.replication.election.RoleTransitions;
import com.rakestone.replication.log.JournalReceiver;
import com.rakestone.replication.log.ProgressTimeout;
import com.rakestone.replication.log.ReplicatedLog;
import com.rakestone.replication.peer.Deadline;
import com.rakestone.replication.peer.Peer;
import com.rakestone.replication.peer.Peers;
import com.rakestone.replication.peer.RebootTicket;
import com.rakestone.replication.peer.TimeoutClock;
import com.rakestone.storage.journal.JournalDamage;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a disk of unknown age at least as current as everything that this replica may have acknowledged or promised.
 * Until then the replica does not vote, campaign or acknowledge.
 *
 * <p>Each quorum that included this replica also included one of the {@linkplain Peers#selectRecoverySources sources}, so the
 * highest of their answers covers it. The query starts only after all their handshakes: before that, a peer could still
 * complete a quorum with an acknowledgement from an earlier incarnation, after the others had answered. It also waits until
 * they have synced a new generation, after which no other process with this replica ID can complete a quorum.
 */
public final class RecoveringRole extends RoleState {
    private static final Logger LOG = LoggerFactory.getLogger(RecoveringRole.class);

    private enum Step {
        CONNECTING,
        REGISTERING,
        QUERYING,
        COPYING,
        SYNCING_COPY,
        SYNCING_METADATA
    }

    private final Peers peers;
    private final ReplicatedLog log;
    private final MemberRegistry members;
    private final RoleTransitions roles;
    private final String reason;
    private final Deadline nextAttempt;
    private final ProgressTimeout copyProgress;
    private Step step = Step.CONNECTING;

    /** Empty unless the join was forced. */
    private List<Peer> forcedPeers = List.of();

    /** The peer whose current connection has shown, by a reboot ticket, that this disk has lost nothing. */
    private @Nullable Peer ticketHolder;

    private List<Peer> queriedPeers = List.of();
    private long queriedVoterSetVersion;
    private boolean hasGeneration;
    private @Nullable PositionQuery query;
    private @Nullable JournalReceiver receiver;
    private @Nullable Peer excessFaultyPeer;
    private @Nullable Peer stalledSource;
    private long copiedIndex;

    public RecoveringRole(
            ReplicaOptions options,
            TimeoutClock clock,
            Peers peers,
            ReplicatedLog log,
            MemberRegistry members,
            RoleTransitions roles,
            String reason) {
        this.peers = peers;
        this.log = log;
        this.members = members;
        this.roles = roles;
        this.reason = reason;
        nextAttempt = new Deadline(clock, options.heartbeatIntervalNs());
        copyProgress = new ProgressTimeout(clock);
    }

    @Override
    public ReplicaRole getRole() {
        return ReplicaRole.RECOVERING;
    }

    @Override
    public @Nullable JournalReceiver getReceiver() {
        return receiver;
    }

    @Override
    public void doWork() {
        JournalDamage damage = log.journal.getDamage();
        if (damage != null && log.durableState.isFaulty()) {
            removeDamage(damage);
            return;
        }
        if (members.isSuperseded()) {
            ticketHolder = null;
            hasGeneration = false;
            moveToStep(Step.CONNECTING);
        }
        if (step == Step.QUERYING
                && queriedVoterSetVersion != log.durableState.getMembers().getVoterSetVersion()) {
            // The sources were chosen for the former voter set.
            moveToStep(Step.CONNECTING);
        }
        switch (step) {
            case CONNECTING -> startRegistration();
            case REGISTERING -> startQuery();
            case QUERYING -> startCopy(Objects.requireNonNull(query));
            case COPYING -> continueCopy(Objects.requireNonNull(receiver), Objects.requireNonNull(query));
            case SYNCING_COPY, SYNCING_METADATA -> finishAfterSync();
        }
    }

    @Override
    public void onPositionReply(Peer peer, PositionReplyDecoder reply) {
        if (query != null) {
            query.onReply(peer, reply);
        }
    }

    @Override
    public void onRebootTicket(Peer holder, RebootTicket ticket) {
        if (hasGeneration || log.durableState.isFaulty() || log.journal.getDamage() != null) {
            return;
        }
        RebootTicket disk = log.durableState.describeDisk(peers.getLocalId());
        if (ticket.isSatisfiedBy(disk) && peers.getReplicas().length == Quorum.MIN_VOTER_COUNT - 1) {
            ticketHolder = holder;
        } else {
            LOG.warn("Replica {} cannot use the ticket {}: it has {}", peers.getLocalId(), ticket, disk);
        }
    }

    @Override
    public void onDisconnected(Peer peer) {
        if (ticketHolder != null && ticketHolder.id == peer.id) {
            // A copy of this process may use the ticket meanwhile.
            ticketHolder = null;
        }
        if (step == Step.QUERYING && queriedPeers.contains(peer)) {
            moveToStep(Step.CONNECTING);
        } else if (receiver != null) {
            receiver.onDisconnected(peer);
        }
    }

    @Override
    public String describeWait() {
        return "recovering because " + reason + "; " + describeStep();
    }

    public CommandReply forceJoin(boolean isDryRun) {
        List<Peer> reachablePeers = peers.listVoters(peer -> peer.isResponsive() && !isBlockingRegistration(peer));
        CommandReply reply = new ForceJoin(peers, log).assessLoss(reachablePeers);
        if (reply.isAccepted() && members.hasNewAddress()) {
            return new CommandReply(
                    false,
                    ("replica %d has a new replication_address, so its former process could form a second quorum with a"
                                    + " replica that does not know of this one. Start the peers, or give this host the former address")
                            .formatted(peers.getLocalId()));
        }
        if (reply.isAccepted() && !isDryRun) {
            LOG.warn("Force-join: {}", reply.message());
            forcedPeers = reachablePeers;
            hasGeneration = false;
            if (step == Step.REGISTERING || step == Step.QUERYING) {
                moveToStep(Step.CONNECTING);
            }
        }
        return reply;
    }

    /** A peer with a stalled disk sends heartbeats, but never syncs the generation. It then counts as unreachable. */
    private boolean isBlockingRegistration(Peer peer) {
        return step == Step.REGISTERING
                && peer.isResponsive()
                && !peer.heartbeat.flags().healthy()
                && !members.isGenerationSyncedBy(peer)
                && peers.hasQuorumWith(members::isGenerationSyncedBy);
    }

    private boolean isForced() {
        return !forcedPeers.isEmpty();
    }

    /** Returns enough peers that satisfy {@code condition}, or an empty list. */
    private List<Peer> selectSources(Predicate<Peer> condition) {
        if (ticketHolder != null && condition.test(ticketHolder)) {
            return List.of(ticketHolder);
        }
        if (!isForced()) {
            return peers.selectRecoverySources(condition);
        }
        return forcedPeers.stream().allMatch(condition) ? forcedPeers : List.of();
    }

    /** The rebuilding mark must be synced first, or a crash would make the removed entries look never written. */
    private void removeDamage(JournalDamage damage) {
        moveToStep(Step.CONNECTING);
        if (log.durableState.isEverythingSynced()) {
            log.journalEditor.truncateDamagedEntries(damage.lastIntactIndex());
        }
    }

    /** A peer that lacks the move would spread a moved process's generation, and so exclude its replacement. */
    private void startRegistration() {
        if (!members.isMovedAway()
                && !selectSources(peer -> peer.members != null).isEmpty()) {
            if (!hasGeneration) {
                members.startGeneration(isForced() || ticketHolder != null);
                hasGeneration = true;
            }
            moveToStep(Step.REGISTERING);
        }
    }

    private void startQuery() {
        if (ticketHolder != null) {
            // The new generation invalidates the ticket.
            if (members.isGenerationSyncedBy(ticketHolder)) {
                LOG.info(
                        "The disk of replica {} matches the ticket at replica {}", peers.getLocalId(), ticketHolder.id);
                moveToStep(Step.SYNCING_COPY);
            }
            return;
        }
        queriedPeers = selectSources(members::isGenerationSyncedBy);
        if (log.journal.isSynced() && !queriedPeers.isEmpty() && nextAttempt.restartIfExpired()) {
            query = new PositionQuery(peers.createRequestId(), queriedPeers, stalledSource);
            queriedVoterSetVersion = log.durableState.getMembers().getVoterSetVersion();
            moveToStep(Step.QUERYING);
        }
    }

    private void startCopy(PositionQuery answers) {
        if (!answers.isComplete()) {
            return;
        }
        List<Peer> faultyPeers = answers.getFaultyPeers();
        boolean hasTooManyFaults = log.durableState.isFaulty()
                && faultyPeers.size() >= peers.getQuorum().getMaxFaultCount();
        excessFaultyPeer = hasTooManyFaults && !isForced() ? faultyPeers.get(0) : null;
        if (excessFaultyPeer != null) {
            moveToStep(Step.CONNECTING);
            return;
        }
        log.durableState.promiseEpoch(answers.getHighestEpoch());
        if (log.durableState.getPromisedEpoch() > 0
                && (isForced() || queriedPeers.stream().filter(Peer::isVoter).count() < peers.getCoveringPeerCount())) {
            // A quorum of disks of unknown age may all be old copies, which only the venues can show.

            members.recordColdStart();
        }
        Peer source = answers.findSource(log.journal.getLastPosition());
        moveToStep(source == null ? Step.SYNCING_COPY : Step.COPYING);
        if (source != null) {
            receiver = log.createCopyReceiver(source, answers.getHighestPosition());
            copyProgress.recordProgress();
        }
    }

    private void continueCopy(JournalReceiver activeReceiver, PositionQuery answers) {
        if (log.journal.getLastPosition().compareTo(answers.getHighestPosition()) >= 0) {
            moveToStep(Step.SYNCING_COPY);
        } else if (activeReceiver.hasEnded()) {
            moveToStep(Step.CONNECTING);
        } else if (isCopyStalled()) {
            LOG.warn("Replica {} restarts its recovery: the source has stopped sending", peers.getLocalId());
            stalledSource = answers.findSource(log.journal.getLastPosition());
            moveToStep(Step.CONNECTING);
        } else {
            activeReceiver.doWork();
        }
    }

    /** A snapshot's transfer has a timeout of its own. */
    private boolean isCopyStalled() {
        if (copiedIndex != log.journal.getLastIndex() || log.snapshotDownload.isActive() || !log.journal.isSynced()) {
            copiedIndex = log.journal.getLastIndex();
            copyProgress.recordProgress();
        }
        return copyProgress.pollExpiry();
    }

    /** Metadata writes are not ordered with journal writes, so the rebuilding mark is cleared after the copy's sync. */
    private void finishAfterSync() {
        if (step == Step.SYNCING_COPY && log.durableState.isEverythingSynced()) {
            log.durableState.markRebuilt();
            if (members.hasNewAddress()) {
                // Synced first, so that a crash cannot make a later forced join look like that of a second process.
                members.recordVoterAddress();
            }
            moveToStep(Step.SYNCING_METADATA);
        }
        if (step == Step.SYNCING_METADATA && log.durableState.isEverythingSynced()) {
            roles.completeRecovery(isForced() ? "the join was forced" : "recovery is complete");
            members.recordVoterAddress();
        }
    }

    private void moveToStep(Step nextStep) {
        if (receiver != null) {
            receiver.close();
            receiver = null;
        }
        step = nextStep;
    }

    private String describeStep() {
        if (log.snapshotDownload.isActive()) {
            return log.snapshotDownload.describeProgress();
        }
        return switch (step) {
            case CONNECTING, REGISTERING, QUERYING -> describePeers();
            case COPYING ->
                "copying the journal up to index "
                        + Objects.requireNonNull(query).getHighestPosition().index();
            case SYNCING_COPY, SYNCING_METADATA -> "syncing the copy";
        };
    }

    private String describePeers() {
        if (members.isMovedAway()) {
            return "its replication_address is not the one that move-replica recorded";
        }
        if (excessFaultyPeer != null && !selectSources(Peer::isResponsive).isEmpty()) {
            return "replica " + excessFaultyPeer.id + " has lost data too, so an operator must run force-join";
        }
        for (Peer peer : isForced() ? forcedPeers : peers.listPossibleSources()) {
            if (isBlockingRegistration(peer)) {
                return "replica " + peer.id + " is unable to sync; repair its disk, or run force-join";
            }
        }
        String sources = peers.listPossibleSources().size() == 2
                ? "both peers"
                : peers.getCoveringPeerCount() + " recovered peers, or all peers";
        return "waiting for " + sources + ": " + peers.describeVoters();
    }
}
