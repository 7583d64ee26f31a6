package com.rakestone.replication.election;

import com.rakestone.protocol.sbe.ReplicaRole;
import com.rakestone.replication.EpochOwners;
import com.rakestone.replication.Replica;
import com.rakestone.replication.log.JournalReceiver;
import com.rakestone.replication.log.ProgressTimeout;
import com.rakestone.replication.log.ReplicatedLog;
import com.rakestone.replication.peer.Deadline;
import com.rakestone.replication.peer.Peer;
import com.rakestone.replication.peer.Peers;
import com.rakestone.storage.journal.JournalDamage;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the committed entries from one voter at a time, and neither votes nor acknowledges. Its journal is always a prefix
 * of the group's, so it needs no recovery, and a change of primary does not interrupt it. See journal/learners.md.
 */
final class LearnerRole extends RoleState {
    private static final Logger LOG = LoggerFactory.getLogger(LearnerRole.class);

    private static final long MIN_PROGRESS_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(250);

    /** A change of source discards the batches in flight, so one that is merely better waits this long after the last. */
    private static final long SOURCE_HOLD_DOWN_NS = TimeUnit.SECONDS.toNanos(1);

    /** In ascending order of preference. A standby spares the primary the work. */
    private enum SourceRank {
        UNUSABLE,
        STALLED,
        BEHIND,
        PRIMARY,
        STANDBY
    }

    private final Peers peers;
    private final ReplicatedLog log;
    private final Deadline nextSelection;
    private final Deadline sourceHoldDown;
    private final ProgressTimeout progress;

    private @Nullable JournalReceiver receiver;
    private @Nullable Peer source;
    private int stalledSourceId = Replica.NO_REPLICA;
    private long copiedIndex;

    LearnerRole(ElectionContext context) {
        peers = context.peers();
        log = context.log();
        nextSelection = new Deadline(context.clock(), context.options().heartbeatIntervalNs());
        sourceHoldDown = new Deadline(context.clock(), SOURCE_HOLD_DOWN_NS);
        progress = new ProgressTimeout(context.clock(), MIN_PROGRESS_TIMEOUT_NS);
        log.durableState.markRebuilt();
        log.applier.advanceCommitIndex(log.journal.getLastIndex());
    }

    @Override
    public ReplicaRole getRole() {
        return ReplicaRole.LEARNER;
    }

    /** Returns the highest epoch that a responsive voter leads or follows, or 0. */
    @Override
    public long getActiveEpoch() {
        long epoch = 0;
        for (Peer voter : peers.getVoters()) {
            if (voter.isActiveVoter() && voter.heartbeat.role() != ReplicaRole.CANDIDATE) {
                epoch = Math.max(epoch, voter.heartbeat.activeEpoch());
            }
        }
        return epoch;
    }

    @Override
    public int getPrimaryId() {
        long epoch = getActiveEpoch();
        return epoch == 0 ? Replica.NO_REPLICA : EpochOwners.getOwner(epoch);
    }

    @Override
    public @Nullable JournalReceiver getReceiver() {
        return receiver;
    }

    @Override
    public String describeWait() {
        if (getActiveEpoch() == 0) {
            return "no primary is known: " + peers.describeVoters();
        }
        return source == null && findBestSource() == null
                ? "no voter has committed this learner's last entry, at index " + log.journal.getLastIndex()
                : log.snapshotDownload.describeProgress();
    }

    @Override
    public void onDisconnected(Peer peer) {
        if (receiver != null) {
            receiver.onDisconnected(peer);
        }
    }

    @Override
    public void doWork() {
        if (nextSelection.restartIfExpired()) {
            repairDamage();
            closeFailedStream();
            selectSource();
        }
        if (receiver != null) {
            receiver.doWork();
        }
    }

    /** The intact entries after the damage may be the last copy, so they stay until a voter can supply them. */
    private void repairDamage() {
        JournalDamage damage = log.journal.getDamage();
        if (damage != null && findBestSource() != null) {
            closeStream();
            log.journalEditor.truncateDamagedEntries(damage.lastIntactIndex());
        }
    }

    private void closeFailedStream() {
        long lastIndex = log.journal.getLastIndex();
        boolean isBehind = false;
        for (Peer voter : peers.getVoters()) {
            isBehind |= voter.isActiveVoter() && voter.heartbeat.commitIndex() > lastIndex;
        }
        if (!isBehind) {
            progress.resetTimeout();
            stalledSourceId = Replica.NO_REPLICA;
        }
        // A snapshot's transfer has a timeout of its own.
        if (!isBehind || lastIndex != copiedIndex || log.snapshotDownload.isActive() || !log.journal.isSynced()) {
            copiedIndex = lastIndex;
            progress.recordProgress();
        }
        if (source != null && progress.pollExpiry()) {
            stalledSourceId = source.id;
            closeStream();
        } else if (receiver != null && receiver.hasEnded()) {
            closeStream();
        }
    }

    private void selectSource() {
        Peer best = findBestSource();
        if (best == null) {
            return;
        }
        if (source == null || (sourceHoldDown.isExpired() && best.id != source.id && isReplaceable(source, best))) {
            if (sourceHoldDown.restartIfExpired()) {
                LOG.info("Learner {} copies the journal from replica {}", peers.getLocalId(), best.id);
            }
            closeStream();
            source = best;
            receiver = log.createCopyReceiver(best, log.journal.getLastPosition());
            progress.recordProgress();
        }
    }

    /** The batches of the current source are newer than its heartbeat, so its commit index is not compared. */
    private boolean isReplaceable(Peer current, Peer candidate) {
        return current.isResponsive() && rankRole(candidate).compareTo(rankRole(current)) > 0;
    }

    private @Nullable Peer findBestSource() {
        Peer best = null;
        SourceRank bestRank = SourceRank.UNUSABLE;
        for (Peer voter : peers.getVoters()) {
            SourceRank rank = rankSource(voter);
            int order = rank.compareTo(bestRank);
            if (order > 0
                    || (order == 0 && best != null && voter.heartbeat.commitIndex() > best.heartbeat.commitIndex())) {
                best = voter;
                bestRank = rank;
            }
        }
        return best;
    }

    private SourceRank rankSource(Peer voter) {
        return voter.isActiveVoter() && voter.heartbeat.commitIndex() >= log.journal.getLastIndex()
                ? rankRole(voter)
                : SourceRank.UNUSABLE;
    }

    private SourceRank rankRole(Peer voter) {
        if (voter.id == stalledSourceId) {
            return SourceRank.STALLED;
        }
        if (voter.heartbeat.activeEpoch() == 0
                || !voter.heartbeat.flags().healthy()
                || voter.heartbeat.flags().lagging()) {
            return SourceRank.BEHIND;
        }
        return voter.heartbeat.role() == ReplicaRole.STANDBY ? SourceRank.STANDBY : SourceRank.PRIMARY;
    }

    private void closeStream() {
        if (receiver != null) {
            receiver.close();
        }
        receiver = null;
        source = null;
    }
}
