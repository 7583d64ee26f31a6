package com.rakestone.replication.log;

import com.rakestone.protocol.sbe.StreamResult;
import com.rakestone.protocol.timing.Probe;
import com.rakestone.replication.peer.FrameDecoders;
import com.rakestone.replication.peer.Peer;
import com.rakestone.replication.peer.Peers;
import com.rakestone.replication.peer.TimeoutClock;
import com.rakestone.storage.LogPosition;
import com.rakestone.storage.journal.Batch;
import com.rakestone.storage.journal.Journal;

/**
 * Makes the local journal a copy of one source's. It probes backwards, an epoch at a time, for a position that both
 * hold, and then appends the batches that follow. Probing removes nothing: the journal is truncated only when a
 * received batch differs from the local one.
 */
public final class JournalReceiver {
    private enum State {
        /** No stream is open. One is requested as soon as no snapshot is being copied. */
        IDLE,
        PROBING,
        STREAMING,
        /** The journal's buffer was full. Dropping the stream keeps heartbeats from queueing behind its batches. */
        AWAITING_SYNC,
        ENDED
    }

    private final ReplicatedLog log;
    private final TimeoutClock clock;
    private final Peers peers;
    private final Journal journal;
    private final Peer source;
    private final long primaryEpoch;
    private final LogPosition requiredPosition;
    private State state = State.IDLE;
    private long streamId;

    /** While probing, the index proposed to the source. While streaming, the last index known to match. */
    private long matchIndex;

    private long acknowledgedIndex;

    JournalReceiver(
            ReplicatedLog log,
            TimeoutClock clock,
            Peers peers,
            Peer source,
            long primaryEpoch,
            LogPosition requiredPosition) {
        this.log = log;
        this.clock = clock;
        this.peers = peers;
        this.source = source;
        this.primaryEpoch = primaryEpoch;
        this.requiredPosition = requiredPosition;
        journal = log.journal;
    }

    public boolean isCurrentStream(Peer peer, long frameStreamId) {
        return peer.id == source.id
                && frameStreamId == streamId
                && (state == State.PROBING || state == State.STREAMING);
    }

    /** Returns whether the source has disconnected, truncated its journal or left its epoch. */
    public boolean hasEnded() {
        return state == State.ENDED;
    }

    public void onDisconnected(Peer peer) {
        if (peer.id == source.id) {
            state = State.ENDED;
        }
    }

    public void doWork() {
        if (state == State.STREAMING) {
            log.applier.advanceCommitIndex(Math.min(source.heartbeat.commitIndex(), matchIndex));
            acknowledgeDurableEntries();
        } else if ((state == State.IDLE && log.snapshotDownload.canStart())
                || (state == State.AWAITING_SYNC && journal.isSynced())) {
            probeIndex(journal.getLastIndex());
        }
    }

    /** Returns false if the reply violates the protocol. */
    public boolean onReply(StreamResult result, long epoch, long index) {
        switch (result) {
            case ACCEPTED -> state = State.STREAMING;
            case ENDED -> state = State.ENDED;
            case PRUNED -> {
                state = State.IDLE;
                log.snapshotDownload.start(source, index);
            }
            case DIVERGED -> {
                return onDiverged(Math.min(index, journal.getLastIndexOfEpoch(epoch)));
            }
            default -> {
                return false;
            }
        }
        return true;
    }

    /** Returns false if the batch does not continue the stream. */
    public boolean onBatch(Batch batch, long sourceCommitIndex) {
        if (state != State.STREAMING
                || batch.getFirstIndex() != matchIndex + 1
                || batch.getEpoch() < Math.max(1, journal.getEpochAt(matchIndex))
                || batch.getEpoch() > (primaryEpoch == 0 ? FrameDecoders.FIELD_LIMIT : primaryEpoch)) {
            return false;
        }
        if (storeBatch(batch)) {
            matchIndex = batch.getLastIndex();
            log.applier.advanceCommitIndex(Math.min(sourceCommitIndex, matchIndex));
        } else {
            source.writer.sendStreamCancel(streamId);
            state = State.AWAITING_SYNC;
        }
        return true;
    }

    public void close() {
        if (state != State.ENDED) {
            source.writer.sendStreamCancel(streamId);
            state = State.ENDED;
        }
    }

    private boolean onDiverged(long nextProbeIndex) {
        if (state != State.PROBING || nextProbeIndex >= matchIndex) {
            return false;
        }
        log.journalEditor.requireCommittedEntriesMatch(nextProbeIndex);
        probeIndex(nextProbeIndex);
        return true;
    }

    private void probeIndex(long index) {
        state = State.PROBING;
        streamId = peers.createRequestId();
        matchIndex = index;
        acknowledgedIndex = 0;
        source.writer.sendStreamRequest(
                streamId, primaryEpoch, journal.getEpochAt(matchIndex), matchIndex, requiredPosition);
    }

    private boolean storeBatch(Batch batch) {
        if (matchIndex < journal.getLastIndex()) {
            if (journal.getEpochAt(batch.getFirstIndex()) == batch.getEpoch()) {
                return true;
            }
            if (!log.journalEditor.truncateDivergentEntries(matchIndex)) {
                return false;
            }
        }
        return log.journalEditor.append(batch, clock.readMonotonicNs());
    }

    private void acknowledgeDurableEntries() {
        long durableIndex = Math.min(matchIndex, log.durableState.getDurableIndex());
        if (primaryEpoch != 0 && durableIndex > acknowledgedIndex && log.durableState.isPromiseSynced()) {
            acknowledgedIndex = durableIndex;
            Probe.ACKNOWLEDGED.recordIndex(durableIndex);
            source.writer.sendStreamAck(streamId, durableIndex);
            // The commit waits for this frame, so it does not wait for the rest of the duty cycle.
            source.writer.flush();
        }
    }
}
