package com.rakestone.replication.log;

import com.rakestone.protocol.sbe.StreamAckDecoder;
import com.rakestone.protocol.sbe.StreamCancelDecoder;
import com.rakestone.protocol.sbe.StreamRequestDecoder;
import com.rakestone.protocol.sbe.StreamResult;
import com.rakestone.replication.ReplicaOptions;
import com.rakestone.replication.peer.Peer;
import com.rakestone.replication.peer.PeerWriter;
import com.rakestone.replication.peer.Peers;
import com.rakestone.storage.LogPosition;
import com.rakestone.storage.journal.Batch;
import com.rakestone.storage.journal.CursorStatus;
import com.rakestone.storage.journal.Journal;
import com.rakestone.storage.journal.JournalCursor;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Streams the local journal to one peer: to a standby from its primary, or from any role to a recovering replica or
 * a learner. A learner gets only committed batches. Each peer has its own cursor, so a slow one delays nobody else.
 */
public final class JournalSender {
    private final ReplicaOptions options;
    private final Journal journal;
    private final Applier applier;
    private final LocalRole localRole;
    private final Peer peer;
    private final Peers peers;
    private final Predicate<Peer> isOtherHealthyVoter;
    private final Predicate<Peer> isOtherCommittingVoter;
    private final CatchUpPacer catchUpPacer;
    private final PeerWriter writer;
    private final JournalCursor cursor;
    private boolean isStreaming;
    private long streamId;
    private long primaryEpoch;
    private long sentIndex;
    private long acknowledgedIndex;

    JournalSender(
            ReplicaOptions options,
            Journal journal,
            Applier applier,
            LocalRole localRole,
            CatchUpPacer catchUpPacer,
            Peers peers,
            Peer peer,
            Function<Peer, JournalSender> senderByPeer) {
        this.options = options;
        this.journal = journal;
        this.applier = applier;
        this.localRole = localRole;
        this.peer = peer;
        this.catchUpPacer = catchUpPacer;
        this.peers = peers;
        isOtherHealthyVoter = voter -> voter.id != peer.id
                && voter.isResponsive()
                && voter.heartbeat.flags().healthy();
        isOtherCommittingVoter = voter -> voter.id != peer.id
                && senderByPeer.apply(voter).getAcknowledgedIndex(localRole.getPrimaryEpoch())
                        >= applier.getCommitIndex();
        writer = peer.writer;
        cursor = peer.isLearner ? journal.openOptionalCursor() : journal.openCursor();
    }

    /** Returns whether the peer follows this replica as the primary of {@code epoch}. */
    public boolean isStreamingInEpoch(long epoch) {
        return isStreaming && primaryEpoch == epoch;
    }

    public long getAcknowledgedIndex(long epoch) {
        return isStreamingInEpoch(epoch) && !peer.isSuperseded ? acknowledgedIndex : 0;
    }

    public boolean hasSentAllBatches() {
        return isStreaming && sentIndex == journal.getLastIndex();
    }

    public void onRequest(StreamRequestDecoder request) {
        reset();
        streamId = request.streamId();
        primaryEpoch = request.primaryEpoch();
        LogPosition requiredPosition = new LogPosition(request.requiredEpoch(), request.requiredIndex());
        if (!isEpochServed()
                || journal.getLastPosition().compareTo(requiredPosition) < 0
                || (peer.isLearner && request.matchIndex() > getSendLimit())) {
            writer.sendStreamReply(streamId, StreamResult.ENDED, 0, 0);
        } else {
            matchPosition(request.matchEpoch(), request.matchIndex());
        }
    }

    /** Returns false if the peer acknowledges an entry that it was not sent. */
    public boolean onAck(StreamAckDecoder ack) {
        if (isStreaming && ack.streamId() == streamId) {
            if (ack.durableIndex() > sentIndex) {
                return false;
            }
            acknowledgedIndex = ack.durableIndex();
        }
        return true;
    }

    public void onCancel(StreamCancelDecoder cancel) {
        if (cancel.streamId() == streamId) {
            reset();
        }
    }

    /** Queues the batches that the connection has space for, and returns their number. */
    public int sendBatches() {
        if (isStreaming && !isEpochServed()) {
            endStream();
        }
        int batchCount = 0;
        while (isStreaming && sentIndex < getSendLimit() && writer.hasPayloadSpace() && sendNextBatch()) {
            batchCount++;
        }
        return batchCount;
    }

    /** Tells the peer to start again, because the journal or the role that it matched has changed. */
    void endStream() {
        if (isStreaming) {
            writer.sendStreamReply(streamId, StreamResult.ENDED, 0, 0);
        }
        reset();
    }

    public void reset() {
        isStreaming = false;
        acknowledgedIndex = 0;
        cursor.release();
    }

    /** An uncommitted entry may be replaced, even on a voter whose position is higher than the learner's. */
    private long getSendLimit() {
        return peer.isLearner ? applier.getCommitIndex() : journal.getLastIndex();
    }

    private boolean isEpochServed() {
        return primaryEpoch == 0 || primaryEpoch == localRole.getPrimaryEpoch();
    }

    private void matchPosition(long epoch, long index) {
        long candidateIndex = Math.min(index, journal.getLastIndexOfEpoch(epoch));
        long candidateEpoch = journal.getEpochAt(candidateIndex);
        if (candidateEpoch == Journal.UNKNOWN) {
            requireSnapshot(journal.getFirstIndex() - 1);
        } else if (candidateIndex == index && candidateEpoch == epoch) {
            isStreaming = true;
            sentIndex = index;
            catchUpPacer.restartAt(index, applier.getCommitIndex());
            cursor.seek(index + 1);
            writer.sendStreamReply(streamId, StreamResult.ACCEPTED, epoch, index);
        } else {
            writer.sendStreamReply(streamId, StreamResult.DIVERGED, candidateEpoch, candidateIndex);
        }
    }

    /**
     * Returns whether no commit waits for the next batch. At full speed, the peer would write such batches in long blocks,
     * and this replica would read them from the disk that it syncs to.
     */
    private boolean isCatchingUp() {
        return sentIndex + options.maxUnappliedEntries() < applier.getCommitIndex()
                && (peer.isLearner || peers.hasQuorumWith(isOtherHealthyVoter));
    }

    /** Returns 0 unless the other standbys complete the commits. A catch-up that waited for them would never end. */
    private long countEntriesAwaitingOtherPeers() {
        boolean isCommitting = localRole.getPrimaryEpoch() != 0 && peers.hasQuorumWith(isOtherCommittingVoter);
        return isCommitting ? journal.getLastIndex() - applier.getCommitIndex() : 0;
    }

    private boolean sendNextBatch() {
        boolean isPaced = isCatchingUp();
        if (isPaced
                && !catchUpPacer.pollPermit(sentIndex, applier.getCommitIndex(), countEntriesAwaitingOtherPeers())) {
            return false;
        }
        CursorStatus status = cursor.poll();
        if (status == CursorStatus.READY) {
            Batch batch = cursor.getBatch();
            sentIndex = batch.getLastIndex();
            writer.sendStreamBatch(streamId, applier.getCommitIndex(), batch);
            if (isPaced) {
                catchUpPacer.recordBytes(batch.getLength());
            }
            cursor.advance();
        } else if (status == CursorStatus.PRUNED) {
            requireSnapshot(Math.max(sentIndex + 1, journal.getFirstIndex() - 1));
        } else if (status == CursorStatus.DAMAGED) {
            endStream();
        }
        return status == CursorStatus.READY;
    }

    private void requireSnapshot(long minimumIndex) {
        reset();
        // The cursor pins the entries that the peer needs after its snapshot transfer.
        cursor.seek(minimumIndex + 1);
        writer.sendStreamReply(streamId, StreamResult.PRUNED, 0, minimumIndex);
    }
}
