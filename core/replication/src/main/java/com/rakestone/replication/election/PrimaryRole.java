package com.rakestone.replication.election;

import com.rakestone.protocol.Frame;
import com.rakestone.protocol.sbe.ClockOffsetEntryEncoder;
import com.rakestone.protocol.sbe.ReplicaRole;
import com.rakestone.replication.Application;
import com.rakestone.replication.Quorum;
import com.rakestone.replication.Replica;
import com.rakestone.replication.Takeover;
import com.rakestone.replication.peer.Deadline;
import com.rakestone.replication.peer.Peer;
import com.rakestone.storage.journal.Batch;
import com.rakestone.storage.journal.BatchBuilder;
import com.rakestone.storage.journal.JournalDamage;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.EpochNanoClock;
import org.agrona.concurrent.UnsafeBuffer;

/** Seals entries into batches, streams them to the standbys, and commits what a quorum holds. */
public final class PrimaryRole extends VotingRole {
    private static final int MAX_FIRST_BATCH_LENGTH =
            Batch.HEADER_LENGTH + 2 * Frame.HEADER_LENGTH + ClockOffsetEntryEncoder.BLOCK_LENGTH;

    private static final long COMMIT_STALL_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

    public final Handover handover;
    public final VoterChange voterChange;
    private final Application application;
    private final EpochNanoClock wallClock;
    private final ClockStepDetector clockSteps;
    private final BatchBuilder batchBuilder;
    private final long epochStartIndex;
    private final Deadline quorumDeadline;
    private final Deadline commitDeadline;
    private final Deadline nextClockSample;
    private final Takeover takeover;
    private final long[] durableIndexById;
    private final Predicate<Peer> isFollower = this::isFollowedBy;
    private boolean isServing;

    // Set from fixBatchTime until sealBatch.
    private boolean hasBatchTime;
    private long batchTimeNs;
    private long batchWallClockTimeNs;
    private long observedCommitIndex;

    PrimaryRole(
            ElectionContext context,
            RoleTransitions roles,
            Application application,
            EpochNanoClock wallClock,
            Takeover takeover) {
        super(context, roles, takeover.epoch());
        this.application = application;
        this.wallClock = wallClock;
        this.takeover = takeover;
        durableIndexById = new long[Quorum.MAX_VOTER_COUNT];
        clockSteps = new ClockStepDetector(wallClock, context.clock()::readMonotonicNs);
        batchBuilder = log.batchBuilder;
        epochStartIndex = takeover.epochStartIndex();
        handover = new Handover(context, roles, application, takeover);
        voterChange = new VoterChange(context, handover, takeover);
        quorumDeadline = new Deadline(context.clock(), context.options().quorumTimeoutNs());
        quorumDeadline.restart();
        commitDeadline = new Deadline(context.clock(), COMMIT_STALL_TIMEOUT_NS);
        commitDeadline.restart();
        nextClockSample = new Deadline(context.clock(), context.options().heartbeatIntervalNs());
    }

    /** Returns whether entries have waited for a second without any commit. */
    public boolean isCommitStalled() {
        return commitDeadline.isExpired();
    }

    @Override
    public ReplicaRole getRole() {
        return ReplicaRole.PRIMARY;
    }

    @Override
    public int getPrimaryId() {
        return peers.getLocalId();
    }

    @Override
    public boolean isHeartbeatEnabled() {
        return !context.health().isPipelineStalled();
    }

    @Override
    public boolean isNeededByGroup() {
        return true;
    }

    /** Until a quorum has confirmed its state, a primary only replicates, which lets the peers compute their digests. */
    void startServingIfConfirmed() {
        if (!isServing && log.digests.isConfirmed()) {
            isServing = true;
            application.onBecamePrimary(takeover);
        }
    }

    public int appendFrames(DirectBuffer frames, int startOffset, int endOffset, long reservedEntryCount) {
        if (!isServing
                || !hasStartedEpoch()
                || handover.isInProgress()
                || context.health().isPipelineStalled()) {
            return startOffset;
        }
        if (!batchBuilder.hasCapacity(Frame.getBodyLength(frames, startOffset)) && appendOpenBatch() == 0) {
            throw new IllegalArgumentException("An entry of length %d exceeds maxBatchLength %d"
                    .formatted(Frame.getFrameLength(frames, startOffset), log.maxBatchLength));
        }
        int batchLength = Math.min(log.maxBatchLength, batchBuilder.getLength() + endOffset - startOffset);
        return log.journal.hasCapacity(batchLength)
                ? batchBuilder.appendFrames(frames, startOffset, endOffset, log.getWindowSpace() - reservedEntryCount)
                : startOffset;
    }

    public long fixBatchTime() {
        if (!hasBatchTime) {
            hasBatchTime = true;
            batchTimeNs = context.clock().readMonotonicNs();
            batchWallClockTimeNs = wallClock.nanoTime();
        }
        return batchTimeNs;
    }

    public int sealBatch() {
        int entryCount = appendOpenBatch();
        hasBatchTime = false;
        return entryCount;
    }

    /** The journal writer gets the batch first, so that the local sync overlaps the socket writes. */
    private int appendOpenBatch() {
        int entryCount = batchBuilder.getEntryCount();
        if (entryCount == 0) {
            return 0;
        }
        long nowNs = hasBatchTime ? batchTimeNs : context.clock().readMonotonicNs();
        long wallClockTimeNs = hasBatchTime ? batchWallClockTimeNs : wallClock.nanoTime();
        long firstIndex = log.journal.getLastIndex() + 1;
        Batch batch =
                batchBuilder.seal(epoch, firstIndex, log.journalEditor.computeJournalTimeNs(nowNs), wallClockTimeNs);
        if (!log.journalEditor.append(batch, nowNs)) {
            throw new IllegalStateException(
                    "The journal had capacity but refused the batch at firstIndex " + firstIndex);
        }
        batchBuilder.reset();
        for (Peer peer : peers.getVoters()) {
            if (log.getSender(peer).sendBatches() > 0) {
                peer.writer.flush();
            }
        }
        return entryCount;
    }

    @Override
    public void doWork() {
        if (voterChange.isSuperseded()) {
            roles.becomeStandby("another primary has changed the voters");
            return;
        }
        if (!hasStartedEpoch() && log.journal.hasCapacity(MAX_FIRST_BATCH_LENGTH)) {
            batchBuilder.append(Replica.EPOCH_STARTED_TYPE, new UnsafeBuffer(), 0, 0);
            appendClockOffset(roles.deadlineClock.computeOffsetNs(log.journal.getLastJournalTimeNs()));
            sealBatch();
        } else if (canAppendClockStep()) {
            appendClockOffset(clockSteps.pollBackwardStepNs());
            sealBatch();
        }
        if (hasStartedEpoch() && nextClockSample.restartIfExpired()) {
            roles.deadlineClock.sampleOwnTime(
                    log.journalEditor.computeJournalTimeNs(context.clock().readMonotonicNs()));
        }
        advanceCommitIndex();
        observeCommitProgress();
        log.congestion.sampleLatency(
                context.clock().getTimeNs(), log.applier.getCommitIndex(), log.journal.getLastIndex());
        if (peers.hasQuorumWith(isFollower)) {
            quorumDeadline.restart();
        }
        if (quorumDeadline.isExpired()) {
            roles.becomeStandby("no quorum followed epoch " + epoch + " within the quorum timeout");
        } else if (isServing && log.digests.isDisputed()) {
            roles.becomeStandby("a peer has another state digest, and none confirms this one");
        } else if (!stepDownIfSuperseded()) {
            startServingIfConfirmed();
            voterChange.doWork();
            handover.doWork();
        }
    }

    private void observeCommitProgress() {
        long commitIndex = log.applier.getCommitIndex();
        if (commitIndex > observedCommitIndex || commitIndex == log.journal.getLastIndex()) {
            observedCommitIndex = commitIndex;
            commitDeadline.restart();
        }
    }

    /** The entry must precede the requests that are stamped with the stepped clock. */
    private boolean canAppendClockStep() {
        return batchBuilder.isEmpty()
                && !handover.isInProgress()
                && log.getWindowSpace() > 0
                && log.journal.hasCapacity(MAX_FIRST_BATCH_LENGTH);
    }

    private void appendClockOffset(long offsetNs) {
        if (offsetNs != 0) {
            UnsafeBuffer body = new UnsafeBuffer(new byte[ClockOffsetEntryEncoder.BLOCK_LENGTH]);
            new ClockOffsetEntryEncoder().wrap(body, 0).offsetNs(offsetNs);
            batchBuilder.append(ClockOffsetEntryEncoder.TEMPLATE_ID, body, 0, body.capacity());
        }
    }

    private boolean hasStartedEpoch() {
        return log.journal.getLastIndex() >= epochStartIndex;
    }

    private boolean isFollowedBy(Peer peer) {
        return peer.isResponsive() && peer.hasRole(ReplicaRole.STANDBY, epoch) && !needsDamagedEntry(peer);
    }

    /** Such a standby can neither complete a commit nor accept a handover, and a repair starts only after a step-down. */
    private boolean needsDamagedEntry(Peer peer) {
        JournalDamage damage = log.journal.getDamage();
        return damage != null && log.getSender(peer).getAcknowledgedIndex(epoch) <= damage.lastIntactIndex();
    }

    /**
     * Commits what a majority of the voters holds durably. Until a quorum holds {@code EpochStarted}, a replica with a
     * higher position could still win an election and replace older entries, however many replicas hold them.
     */
    private void advanceCommitIndex() {
        durableIndexById[peers.getLocalId()] = log.durableState.getDurableIndex();
        for (Peer voter : peers.getVoters()) {
            durableIndexById[voter.id] = log.getSender(voter).getAcknowledgedIndex(epoch);
        }
        long quorumIndex = peers.getQuorum().computeQuorumIndex(durableIndexById);
        if (quorumIndex >= epochStartIndex) {
            log.applier.advanceCommitIndex(quorumIndex);
        }
    }
}
