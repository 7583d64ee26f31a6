package com.rakestone.replication.log;

import com.rakestone.protocol.sbe.SnapshotChunkDecoder;
import com.rakestone.replication.peer.Peer;
import com.rakestone.replication.peer.Peers;
import com.rakestone.storage.snapshot.SnapshotReceiver;
import com.rakestone.storage.snapshot.SnapshotStore;
import java.util.Set;

/**
 * Requests the chunks of one snapshot transfer and passes them to storage. It requests only what storage has buffer
 * space for, so the transfer runs at storage's paced rate and never blocks the connection.
 */
final class ChunkFetcher {
    private static final int MAX_OUTSTANDING_REQUESTS = 64;

    final Peer source;
    final long transferId;
    final SnapshotReceiver receiver;
    private final long minimumIndex;
    private final int chunkLength;
    private boolean isOfferComplete;
    private int outstandingCount;
    private long receivedLength;
    private long totalLength;

    ChunkFetcher(Peers peers, SnapshotStore snapshots, Peer source, long minimumIndex, int maxChunkLength) {
        this.source = source;
        this.minimumIndex = minimumIndex;
        transferId = peers.createRequestId();
        receiver = snapshots.openReceiver(source.writer.getMaxOfferedFiles());
        chunkLength = Math.min(maxChunkLength, receiver.getWritableLength());
    }

    /** Returns whether storage has every byte, after which it installs the snapshot without the source. */
    boolean isComplete() {
        return receivedLength > 0 && receivedLength >= totalLength;
    }

    /** Returns whether the transfer waits for the source, and not for the local disk. */
    boolean isAwaitingChunk() {
        return outstandingCount > 0 && !isComplete();
    }

    /** Returns false if the chunk was not requested or is too long. */
    boolean onChunk(SnapshotChunkDecoder chunk, int length) {
        if (outstandingCount == 0
                || length > chunkLength
                || !receiver.offer(chunk.buffer(), chunk.offset() + SnapshotChunkDecoder.BLOCK_LENGTH, length)) {
            return false;
        }
        outstandingCount--;
        receivedLength += length;
        totalLength = chunk.totalLength();
        return true;
    }

    void requestChunks() {
        isOfferComplete = isOfferComplete || tryOfferFiles();
        if (!isOfferComplete) {
            return;
        }
        int requestLimit = Math.min(MAX_OUTSTANDING_REQUESTS, receiver.getWritableLength() / chunkLength);
        while (!isComplete() && outstandingCount < requestLimit) {
            source.writer.sendSnapshotChunkRequest(transferId, minimumIndex, chunkLength);
            outstandingCount++;
        }
    }

    private boolean tryOfferFiles() {
        Set<Long> hashes = receiver.getOfferedHashes();
        if (hashes == null || !source.writer.hasPayloadSpace()) {
            return false;
        }
        if (!hashes.isEmpty()) {
            source.writer.sendSnapshotFileOffer(transferId, hashes);
        }
        return true;
    }

    String describeProgress() {
        return "copying a snapshot from replica %d: %d of %d bytes".formatted(source.id, receivedLength, totalLength);
    }
}
