package com.rakestone.replication.log;

import com.rakestone.protocol.sbe.SnapshotCancelDecoder;
import com.rakestone.protocol.sbe.SnapshotChunkRequestDecoder;
import com.rakestone.protocol.sbe.SnapshotFileOfferDecoder;
import com.rakestone.replication.peer.Peer;
import com.rakestone.replication.peer.PeerWriter;
import com.rakestone.replication.peer.Peers;
import com.rakestone.storage.journal.Journal;
import com.rakestone.storage.snapshot.SnapshotSender;
import com.rakestone.storage.snapshot.SnapshotStatus;
import com.rakestone.storage.snapshot.SnapshotStore;
import java.nio.ByteOrder;
import java.util.HashSet;
import java.util.Set;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Sends a local snapshot to one peer, a chunk per request. A storage agent does the disk reads. */
public final class SnapshotUpload {
    private final Journal journal;
    private final SnapshotStore snapshots;
    private final DigestExchange digests;
    private final Peers peers;
    private final int receiverId;
    private final PeerWriter writer;
    private final UnsafeBuffer chunk;
    private @Nullable SnapshotSender sender;
    private long offerTransferId;
    private Set<Long> offeredHashes = Set.of();
    private long transferId;
    private int maxChunkLength;
    private long requestedChunkCount;
    private long sentLength;

    SnapshotUpload(
            Journal journal,
            SnapshotStore snapshots,
            DigestExchange digests,
            int chunkLength,
            Peers peers,
            Peer receiver) {
        this.peers = peers;
        receiverId = receiver.id;
        this.journal = journal;
        this.snapshots = snapshots;
        this.digests = digests;
        writer = receiver.writer;
        chunk = new UnsafeBuffer(new byte[chunkLength]);
    }

    /** Returns false if the offer violates the protocol. */
    public boolean onFileOffer(SnapshotFileOfferDecoder offer, int payloadLength) {
        if (payloadLength % Long.BYTES != 0) {
            return false;
        }
        offerTransferId = offer.transferId();
        offeredHashes = new HashSet<>();
        for (int offset = 0; offset < payloadLength; offset += Long.BYTES) {
            offeredHashes.add(offer.buffer().getLong(offer.limit() + offset, ByteOrder.LITTLE_ENDIAN));
        }
        return true;
    }

    /** Returns false if the request violates the protocol. */
    public boolean onRequest(SnapshotChunkRequestDecoder request) {
        if (request.maxLength() <= 0) {
            return false;
        }
        maxChunkLength = Math.min(request.maxLength(), chunk.capacity());
        if (request.transferId() != transferId) {
            Set<Long> hashes = offerTransferId == request.transferId() ? offeredHashes : Set.of();
            reset();
            transferId = request.transferId();
            sender = openSender(request.minimumIndex(), hashes);
            if (sender == null || sender.getSnapshot().position().index() < request.minimumIndex()) {
                writer.sendSnapshotUnavailable(transferId);
                closeSender();
            }
        }
        requestedChunkCount++;
        return true;
    }

    public void onCancel(SnapshotCancelDecoder cancel) {
        if (cancel.transferId() == transferId) {
            closeSender();
        }
    }

    /** Returns the number of chunks queued: 0 or 1. */
    public int sendChunk() {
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

    /** Also discards the offer, because the peer's next process uses the same transfer IDs again. */
    public void reset() {
        closeSender();
        offeredHashes = Set.of();
        transferId = 0;
        requestedChunkCount = 0;
        sentLength = 0;
    }

    /** A snapshot that predates a confirmation is correct, even if the state has diverged since. */
    private @Nullable SnapshotSender openSender(long minimumIndex, Set<Long> hashes) {
        long confirmedIndex = digests.getConfirmedSnapshotIndex();
        SnapshotSender confirmed = confirmedIndex >= minimumIndex ? snapshots.openSender(confirmedIndex, hashes) : null;
        return confirmed == null && isStateTrusted() ? snapshots.openSender(Long.MAX_VALUE, hashes) : confirmed;
    }

    /**
     * A copy of a diverged state would confirm its source and outvote the correct replica. So an unconfirmed replica
     * waits for the other voters, unless too many are absent or may need a snapshot themselves.
     */
    private boolean isStateTrusted() {
        boolean canOthersConfirm = peers.hasQuorumWith(voter -> voter.id != receiverId
                && voter.isResponsive()
                && !voter.heartbeat.flags().faulty()
                && voter.heartbeat.flags().healthy()
                && voter.heartbeat.commitIndex() >= journal.getFirstIndex() - 1);
        return digests.isConfirmed() || !(digests.isDisputed() || canOthersConfirm);
    }

    private void closeSender() {
        if (sender != null) {
            sender.abort();
            sender = null;
        }
    }
}
