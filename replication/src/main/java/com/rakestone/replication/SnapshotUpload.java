package com.rakestone.replication;

import com.rakestone.protocol.sbe.SnapshotCancelDecoder;
import com.rakestone.protocol.sbe.SnapshotChunkRequestDecoder;
import com.rakestone.storage.snapshot.SnapshotSender;
import com.rakestone.storage.snapshot.SnapshotStatus;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Sends the latest local snapshot to one peer, a chunk per request. A storage agent does the disk reads. */
final class SnapshotUpload {
    private final ReplicaCore core;
    private final Peer peer;
    private final PeerWriter writer;
    private final UnsafeBuffer chunk;
    private @Nullable SnapshotSender sender;
    private long transferId;
    private int maxChunkLength;
    private long requestedChunkCount;
    private long sentLength;

    SnapshotUpload(ReplicaCore core, Peer peer, PeerWriter writer) {
        this.peer = peer;
        this.core = core;
        this.writer = writer;
        chunk = new UnsafeBuffer(new byte[core.chunkLength]);
    }

    /** Returns false if the request violates the protocol. */
    boolean onRequest(SnapshotChunkRequestDecoder request) {
        if (request.maxLength() <= 0) {
            return false;
        }
        maxChunkLength = Math.min(request.maxLength(), chunk.capacity());
        if (request.transferId() != transferId) {
            reset();
            transferId = request.transferId();
            sender = isStateTrusted() ? core.snapshots.openSender() : null;
            if (sender == null || sender.getSnapshot().position().index() < request.minimumIndex()) {
                writer.sendSnapshotUnavailable(transferId);
                closeSender();
            }
        }
        requestedChunkCount++;
        return true;
    }

    void onCancel(SnapshotCancelDecoder cancel) {
        if (cancel.transferId() == transferId) {
            closeSender();
        }
    }

    /** Returns the number of chunks queued: 0 or 1. */
    int sendChunk() {
        if (sender == null || requestedChunkCount == 0 || !writer.hasPayloadSpace()) {
            return 0;
        }
        if (sender.getStatus() == SnapshotStatus.FAILED) {
            writer.sendSnapshotUnavailable(transferId);
            closeSender();
            return 0;
        }
        int length = sender.read(chunk, 0, maxChunkLength);
        if (length == 0) {
            return 0;
        }
        writer.sendSnapshotChunk(transferId, sender.getTotalLength(), chunk, length);
        requestedChunkCount--;
        sentLength += length;
        if (sentLength == sender.getTotalLength()) {
            closeSender();
        }
        return 1;
    }

    void reset() {
        closeSender();
        transferId = 0;
        requestedChunkCount = 0;
        sentLength = 0;
    }

    /**
     * A copy of a diverged state would confirm its source and outvote the correct replica. So an unconfirmed replica
     * waits for the third one, unless that is absent or may need a snapshot itself.
     */
    private boolean isStateTrusted() {
        Peer otherPeer = core.getOtherPeer(peer);
        boolean canOtherPeerConfirm = otherPeer.isResponsive()
                && !otherPeer.heartbeat.flags().faulty()
                && otherPeer.heartbeat.flags().healthy()
                && otherPeer.heartbeat.commitIndex() >= core.journal.getFirstIndex() - 1;
        return core.digests.isConfirmed() || !(core.digests.isDisputed() || canOtherPeerConfirm);
    }

    private void closeSender() {
        if (sender != null) {
            sender.abort();
            sender = null;
        }
    }
}
