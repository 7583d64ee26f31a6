package com.rakestone.replication;

import com.rakestone.protocol.Frame;
import com.rakestone.protocol.sbe.ReplicaRole;
import com.rakestone.storage.journal.Batch;
import com.rakestone.storage.journal.BatchBuilder;
import com.rakestone.storage.journal.JournalDamage;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Seals entries into batches, streams them to the standbys, and commits what two replicas hold. */
final class PrimaryRole extends VotingRole {
    final Handover handover;
    private final BatchBuilder batchBuilder;
    private final long epochStartIndex;
    private final Deadline quorumDeadline;
    private final Takeover takeover;
    private boolean isServing;

    PrimaryRole(ReplicaCore core, Takeover takeover) {
        super(core, takeover.epoch());
        this.takeover = takeover;
        batchBuilder = core.batchBuilder;
        epochStartIndex = takeover.epochStartIndex();
        handover = new Handover(core, takeover);
        quorumDeadline = new Deadline(core.clock, core.options.quorumTimeoutNs());
        quorumDeadline.restart();
    }

    @Override
    ReplicaRole getRole() {
        return ReplicaRole.PRIMARY;
    }

    @Override
    int getPrimaryId() {
        return core.replicaId;
    }

    @Override
    boolean isHeartbeatEnabled() {
        return !core.health.isPipelineStuck();
    }

    @Override
    boolean isNeededByGroup() {
        return true;
    }

    /** Until a peer has confirmed its state, a primary only replicates, which lets the peers compute their digests. */
    void startServingIfConfirmed() {
        if (!isServing && core.digests.isConfirmed()) {
            isServing = true;
            core.application.onBecamePrimary(takeover);
        }
    }

    int appendFrames(DirectBuffer frames, int startOffset, int endOffset, long reservedEntryCount) {
        if (!isServing || !hasStartedEpoch() || handover.isInProgress() || core.health.isPipelineStuck()) {
            return startOffset;
        }
        if (!batchBuilder.hasCapacity(Frame.getBodyLength(frames, startOffset)) && sealBatch() == 0) {
            throw new IllegalArgumentException("An entry of length %d exceeds maxBatchLength %d"
                    .formatted(Frame.getFrameLength(frames, startOffset), core.maxBatchLength));
        }
        int batchLength = Math.min(core.maxBatchLength, batchBuilder.getLength() + endOffset - startOffset);
        return core.journal.hasCapacity(batchLength)
                ? batchBuilder.appendFrames(frames, startOffset, endOffset, core.getWindowSpace() - reservedEntryCount)
                : startOffset;
    }

    /** The journal writer gets the batch first, so that the local sync overlaps the two socket writes. */
    int sealBatch() {
        int entryCount = batchBuilder.getEntryCount();
        if (entryCount == 0) {
            return 0;
        }
        long nowNs = core.clock.readMonotonicNs();
        long firstIndex = core.journal.getLastIndex() + 1;
        Batch batch = batchBuilder.seal(
                epoch, firstIndex, core.journalEditor.computeJournalTimeNs(nowNs), core.wallClock.nanoTime());
        if (!core.journalEditor.append(batch, nowNs)) {
            throw new IllegalStateException(
                    "The journal had capacity but refused the batch at firstIndex " + firstIndex);
        }
        batchBuilder.reset();
        for (Peer peer : core.peers) {
            if (peer.journalSender.sendBatches() > 0) {
                peer.writer.flush();
            }
        }
        return entryCount;
    }

    @Override
    void doWork() {
        if (!hasStartedEpoch() && core.journal.hasCapacity(Batch.HEADER_LENGTH + Frame.HEADER_LENGTH)) {
            batchBuilder.append(Replica.EPOCH_STARTED_TYPE, new UnsafeBuffer(), 0, 0);
            sealBatch();
        }
        advanceCommitIndex();
        core.congestion.sampleLatency(
                core.clock.getTimeNs(), core.applier.getCommitIndex(), core.journal.getLastIndex());
        if (isFollowedBy(core.peers[0]) || isFollowedBy(core.peers[1])) {
            quorumDeadline.restart();
        }
        if (quorumDeadline.isExpired()) {
            core.roles.becomeStandby("no standby followed epoch " + epoch + " within the quorum timeout");
        } else if (isServing && core.digests.isDisputed()) {
            core.roles.becomeStandby("a peer has another state digest, and none confirms this one");
        } else if (!stepDownIfSuperseded()) {
            startServingIfConfirmed();
            handover.doWork();
        }
    }

    private boolean hasStartedEpoch() {
        return core.journal.getLastIndex() >= epochStartIndex;
    }

    private boolean isFollowedBy(Peer peer) {
        return peer.isResponsive() && peer.hasRole(ReplicaRole.STANDBY, epoch) && !needsDamagedEntry(peer);
    }

    /** Such a standby can neither complete a commit nor accept a handover, and a repair starts only after a step-down. */
    private boolean needsDamagedEntry(Peer peer) {
        JournalDamage damage = core.journal.getDamage();
        return damage != null && peer.journalSender.getAcknowledgedIndex(epoch) <= damage.lastIntactIndex();
    }

    /**
     * Commits the median of the three durable indexes. Until a quorum holds {@code EpochStarted}, a replica with a
     * higher position could still win an election and replace older entries, however many replicas hold them.
     */
    private void advanceCommitIndex() {
        long localIndex = core.durableState.getDurableIndex();
        long firstIndex = core.peers[0].journalSender.getAcknowledgedIndex(epoch);
        long secondIndex = core.peers[1].journalSender.getAcknowledgedIndex(epoch);
        long quorumIndex =
                Math.max(Math.min(firstIndex, secondIndex), Math.min(localIndex, Math.max(firstIndex, secondIndex)));
        if (quorumIndex >= epochStartIndex) {
            core.applier.advanceCommitIndex(quorumIndex);
        }
    }
}
