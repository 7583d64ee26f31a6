package com.rakestone.replication;

import com.rakestone.protocol.sbe.PositionReplyDecoder;
import com.rakestone.protocol.sbe.ReplicaRole;
import com.rakestone.storage.journal.JournalDamage;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a disk of unknown age at least as current as everything that this replica may have acknowledged or promised.
 * Until then the replica does not vote, campaign or acknowledge.
 *
 * <p>Each quorum that included this replica also included one of its peers, so the higher of both peers' answers covers
 * it. The query starts only after both handshakes: before that, a peer could still complete a quorum with an
 * acknowledgement from an earlier incarnation, after the other peer had answered. It also waits until both have
 * synced a new generation, after which no other process with this replica ID can complete a quorum.
 */
final class RecoveringRole extends RoleState {
    private static final Logger LOG = LoggerFactory.getLogger(RecoveringRole.class);

    private enum Step {
        CONNECTING,
        REGISTERING,
        QUERYING,
        COPYING,
        SYNCING_COPY,
        SYNCING_METADATA
    }

    private final String reason;
    private final Deadline nextAttempt;
    private Step step = Step.CONNECTING;

    /** Both peers, unless the join was forced. */
    private List<Peer> requiredPeers;

    private boolean isForced;
    private boolean hasGeneration;
    private @Nullable PositionQuery query;
    private @Nullable JournalReceiver receiver;
    private @Nullable Peer secondFaultyReplica;

    RecoveringRole(ReplicaCore core, String reason) {
        super(core);
        this.reason = reason;
        nextAttempt = new Deadline(core.clock, core.options.heartbeatIntervalNs());
        requiredPeers = List.of(core.peers);
    }

    @Override
    ReplicaRole getRole() {
        return ReplicaRole.RECOVERING;
    }

    @Override
    @Nullable
    JournalReceiver getReceiver() {
        return receiver;
    }

    @Override
    void doWork() {
        JournalDamage damage = core.journal.getDamage();
        if (damage != null && core.durableState.isFaulty()) {
            removeDamage(damage);
            return;
        }
        if (core.members.isSuperseded()) {
            hasGeneration = false;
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
    void onPositionReply(Peer peer, PositionReplyDecoder reply) {
        if (query != null) {
            query.onReply(peer, reply);
        }
    }

    @Override
    void onDisconnected(Peer peer) {
        if (step == Step.QUERYING) {
            moveToStep(Step.CONNECTING);
        } else if (receiver != null) {
            receiver.onDisconnected(peer);
        }
    }

    @Override
    String describeWait() {
        return "recovering because " + reason + "; " + describeStep();
    }

    CommandReply forceJoin(boolean isDryRun) {
        List<Peer> reachablePeers =
                Arrays.stream(core.peers).filter(Peer::isResponsive).toList();
        CommandReply reply = ForceJoin.assessLoss(core, reachablePeers);
        if (reply.isAccepted() && !isDryRun) {
            LOG.warn("Force-join: {}", reply.message());
            requiredPeers = reachablePeers;
            isForced = true;
            hasGeneration = false;
            if (step == Step.REGISTERING || step == Step.QUERYING) {
                moveToStep(Step.CONNECTING);
            }
        }
        return reply;
    }

    /** The rebuilding mark must be synced first, or a crash would make the removed entries look never written. */
    private void removeDamage(JournalDamage damage) {
        moveToStep(Step.CONNECTING);
        if (core.durableState.isEverythingSynced()) {
            core.journalEditor.truncateDamagedEntries(damage.lastIntactIndex());
        }
    }

    private void startRegistration() {
        if (requiredPeers.stream().allMatch(peer -> peer.members != null)) {
            if (!hasGeneration) {
                core.members.startGeneration(isForced);
                hasGeneration = true;
            }
            moveToStep(Step.REGISTERING);
        }
    }

    private void startQuery() {
        if (core.journal.isSynced()
                && requiredPeers.stream().allMatch(core.members::isGenerationSyncedBy)
                && nextAttempt.restartIfExpired()) {
            query = new PositionQuery(core.createRequestId(), requiredPeers);
            moveToStep(Step.QUERYING);
        }
    }

    private void startCopy(PositionQuery answers) {
        if (!answers.isComplete()) {
            return;
        }
        secondFaultyReplica = core.durableState.isFaulty() && !isForced ? answers.findFaultyPeer() : null;
        if (secondFaultyReplica != null) {
            moveToStep(Step.CONNECTING);
            return;
        }
        core.durableState.promiseEpoch(answers.getHighestEpoch());
        if (core.durableState.getPromisedEpoch() > 0
                && (isForced || !requiredPeers.stream().allMatch(Peer::isVoter))) {
            // Two disks of unknown age may both be old copies, which only the venues can show.

            core.members.recordColdStart();
        }
        Peer source = answers.findSource(core.journal.getLastPosition());
        moveToStep(source == null ? Step.SYNCING_COPY : Step.COPYING);
        if (source != null) {
            receiver = JournalReceiver.createForRecovery(core, source, answers.getHighestPosition());
        }
    }

    private void continueCopy(JournalReceiver activeReceiver, PositionQuery answers) {
        if (core.journal.getLastPosition().compareTo(answers.getHighestPosition()) >= 0) {
            moveToStep(Step.SYNCING_COPY);
        } else if (activeReceiver.hasEnded()) {
            moveToStep(Step.CONNECTING);
        } else {
            activeReceiver.doWork();
        }
    }

    /** Metadata writes are not ordered with journal writes, so the rebuilding mark is cleared after the copy's sync. */
    private void finishAfterSync() {
        if (step == Step.SYNCING_COPY && core.durableState.isEverythingSynced()) {
            core.durableState.markRebuilt();
            moveToStep(Step.SYNCING_METADATA);
        }
        if (step == Step.SYNCING_METADATA && core.durableState.isEverythingSynced()) {
            core.roles.completeRecovery(isForced ? "the join was forced" : "recovery is complete");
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
        if (core.snapshotDownload.isActive()) {
            return core.snapshotDownload.describeProgress();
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
        if (secondFaultyReplica != null && requiredPeers.stream().allMatch(Peer::isResponsive)) {
            return "replica " + secondFaultyReplica.id + " has lost data too, so an operator must run force-join";
        }
        return "waiting for both peers: " + core.peers[0].describeState() + ", " + core.peers[1].describeState();
    }
}
