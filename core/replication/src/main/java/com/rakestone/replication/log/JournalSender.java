package com.rakestone.replication.log;

import com.rakestone.protocol.sbe.StreamAckDecoder;
import com.rakestone.protocol.sbe.StreamCancelDecoder;
import com.rakestone.protocol.sbe.StreamRequestDecoder;
import com.rakestone.protocol.sbe.StreamResult;
import com.rakestone.replication.ReplicaOptions;
import com.rakestone.replication.peer.Peer;
import com.rakestone.replication.peer.PeerWriter;
import com.rakestone.storage.LogPosition;
import com.rakestone.storage.journal.Batch;
import com.rakestone.storage.journal.CursorStatus;
import com.rakestone.storage.journal.Journal;
import com.rakestone.storage.journal.JournalCursor;
import java.util.function.Supplier;

/**
 * Streams the local journal to one peer: to a standby from its primary, or to a recovering replica from any role. Each
 * peer has its own cursor, so a slow one delays nobody else.
 */
public final class JournalSender {
    private final ReplicaOptions options;
    private final Journal journal;
    private final Applier applier;
    private final LocalRole localRole;
    private final Peer peer;
    private final Supplier<JournalSender> otherSender;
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
            Peer peer,
            Supplier<JournalSender> otherSender) {
        this.options = options;
        this.journal = journal;
        this.applier = applier;
        this.localRole = localRole;
        this.peer = peer;
        this.catchUpPacer = catchUpPacer;
        this.otherSender = otherSender;
        writer = peer.writer;
        cursor = journal.openCursor();
    }

    /** Returns whether the peer follows this replica as the primary of {@code epoch}. */
    public boolean isStreamingInEpoch(long epoch) {
        return isStreaming && primaryEpoch == epoch;
    }

    public long getAcknowledgedIndex(long epoch) {
        return isStreamingInEpoch(epoch) ? acknowledgedIndex : 0;
    }

    public boolean hasSentAllBatches() {
        return isStreaming && sentIndex == journal.getLastIndex();
    }

    public void onRequest(StreamRequestDecoder request) {
        reset();
        streamId = request.streamId();
        primaryEpoch = request.primaryEpoch();
        LogPosition requiredPosition = new LogPosition(request.requiredEpoch(), request.requiredIndex());
        if (!isEpochServed() || journal.getLastPosition().compareTo(requiredPosition) < 0) {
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
        while (isStreaming && sentIndex < journal.getLastIndex() && writer.hasPayloadSpace() && sendNextBatch()) {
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
        Peer otherPeer = otherSender.get().peer;
        return sentIndex + options.maxUnappliedEntries() < applier.getCommitIndex()
                && otherPeer.isResponsive()
                && otherPeer.heartbeat.flags().healthy();
    }

    /** Returns 0 unless the other standby completes the commits. A catch-up that waited for them would never end. */
    private long countEntriesAwaitingOtherPeer() {
        long epoch = localRole.getPrimaryEpoch();
        long commitIndex = applier.getCommitIndex();
        boolean isCommitting = epoch != 0 && otherSender.get().getAcknowledgedIndex(epoch) >= commitIndex;
        return isCommitting ? journal.getLastIndex() - commitIndex : 0;
    }

    private boolean sendNextBatch() {
        boolean isPaced = isCatchingUp();
        if (isPaced && !catchUpPacer.pollPermit(sentIndex, applier.getCommitIndex(), countEntriesAwaitingOtherPeer())) {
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
