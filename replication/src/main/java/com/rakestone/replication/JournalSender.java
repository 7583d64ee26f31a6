package com.rakestone.replication;

import com.rakestone.protocol.sbe.StreamAckDecoder;
import com.rakestone.protocol.sbe.StreamCancelDecoder;
import com.rakestone.protocol.sbe.StreamRequestDecoder;
import com.rakestone.protocol.sbe.StreamResult;
import com.rakestone.storage.Position;
import com.rakestone.storage.journal.Batch;
import com.rakestone.storage.journal.CursorStatus;
import com.rakestone.storage.journal.Journal;
import com.rakestone.storage.journal.JournalCursor;

/**
 * Streams the local journal to one peer: to a standby from its primary, or to a recovering replica from any role. Each
 * peer has its own cursor, so a slow one delays nobody else.
 */
final class JournalSender {
    private final ReplicaCore core;
    private final Peer peer;
    private final CatchUpPacer catchUpPacer;
    private final Journal journal;
    private final PeerWriter writer;
    private final JournalCursor cursor;
    private boolean isStreaming;
    private long streamId;
    private long primaryEpoch;
    private long sentIndex;
    private long acknowledgedIndex;

    JournalSender(ReplicaCore core, Peer peer, PeerWriter writer) {
        this.core = core;
        this.peer = peer;
        this.writer = writer;
        journal = core.journal;
        cursor = journal.openCursor();
        catchUpPacer = new CatchUpPacer(core.clock::getCycleStartNs, core.options, core.congestion);
    }

    /** Returns whether the peer follows this replica as the primary of {@code epoch}. */
    boolean isStreamingInEpoch(long epoch) {
        return isStreaming && primaryEpoch == epoch;
    }

    long getAcknowledgedIndex(long epoch) {
        return isStreamingInEpoch(epoch) ? acknowledgedIndex : 0;
    }

    boolean hasSentAllBatches() {
        return isStreaming && sentIndex == journal.getLastIndex();
    }

    void onRequest(StreamRequestDecoder request) {
        reset();
        streamId = request.streamId();
        primaryEpoch = request.primaryEpoch();
        Position requiredPosition = new Position(request.requiredEpoch(), request.requiredIndex());
        if (!isEpochServed() || journal.getLastPosition().compareTo(requiredPosition) < 0) {
            writer.sendStreamReply(streamId, StreamResult.ENDED, 0, 0);
        } else {
            matchPosition(request.matchEpoch(), request.matchIndex());
        }
    }

    /** Returns false if the peer acknowledges an entry that it was not sent. */
    boolean onAck(StreamAckDecoder ack) {
        if (isStreaming && ack.streamId() == streamId) {
            if (ack.durableIndex() > sentIndex) {
                return false;
            }
            acknowledgedIndex = ack.durableIndex();
        }
        return true;
    }

    void onCancel(StreamCancelDecoder cancel) {
        if (cancel.streamId() == streamId) {
            reset();
        }
    }

    /** Queues the batches that the connection has space for, and returns their number. */
    int sendBatches() {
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

    void reset() {
        isStreaming = false;
        acknowledgedIndex = 0;
        cursor.release();
    }

    private boolean isEpochServed() {
        return primaryEpoch == 0 || primaryEpoch == core.roles.getPrimaryEpoch();
    }

    private void matchPosition(long epoch, long index) {
        long candidateIndex = Math.min(index, journal.getLastIndexOfEpoch(epoch));
        long candidateEpoch = journal.getEpochAt(candidateIndex);
        if (candidateEpoch == Journal.UNKNOWN) {
            requireSnapshot(journal.getFirstIndex() - 1);
        } else if (candidateIndex == index && candidateEpoch == epoch) {
            isStreaming = true;
            sentIndex = index;
            catchUpPacer.restartAt(index, core.applier.getCommitIndex());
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
        Peer otherPeer = core.getOtherPeer(peer);
        return sentIndex + core.options.maxUnappliedEntries() < core.applier.getCommitIndex()
                && otherPeer.isResponsive()
                && otherPeer.heartbeat.flags().healthy();
    }

    /** Returns 0 unless the other standby completes the commits. A catch-up that waited for them would never end. */
    private long countEntriesAwaitingOtherPeer() {
        long epoch = core.roles.getPrimaryEpoch();
        long commitIndex = core.applier.getCommitIndex();
        boolean isCommitting =
                epoch != 0 && core.getOtherPeer(peer).journalSender.getAcknowledgedIndex(epoch) >= commitIndex;
        return isCommitting ? journal.getLastIndex() - commitIndex : 0;
    }

    private boolean sendNextBatch() {
        boolean isPaced = isCatchingUp();
        if (isPaced
                && !catchUpPacer.pollPermit(
                        sentIndex, core.applier.getCommitIndex(), countEntriesAwaitingOtherPeer())) {
            return false;
        }
        CursorStatus status = cursor.poll();
        if (status == CursorStatus.READY) {
            Batch batch = cursor.getBatch();
            sentIndex = batch.getLastIndex();
            writer.sendStreamBatch(streamId, batch);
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
