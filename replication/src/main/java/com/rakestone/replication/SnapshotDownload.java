package com.rakestone.replication;

import com.rakestone.protocol.sbe.ReplicaRole;
import com.rakestone.protocol.sbe.SnapshotChunkDecoder;
import com.rakestone.protocol.sbe.SnapshotUnavailableDecoder;
import com.rakestone.storage.snapshot.Snapshot;
import com.rakestone.storage.snapshot.SnapshotStatus;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies and installs a snapshot when the entries that this replica lacks have been pruned. A snapshot holds only
 * committed state, so any peer may supply it, and a transfer continues across elections.
 */
final class SnapshotDownload {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotDownload.class);

    private final ReplicaCore core;
    private final Deadline retryDelay;
    /** After a start, the other standby may connect a little later than the primary does. */
    private final Deadline connectionWait;

    private @Nullable ChunkFetcher fetcher;

    SnapshotDownload(ReplicaCore core) {
        this.core = core;
        retryDelay = new Deadline(core.clock, core.options.failureTimeoutNs());
        connectionWait = new Deadline(core.clock, core.options.failureTimeoutNs());
        connectionWait.restart();
    }

    boolean isActive() {
        return fetcher != null;
    }

    /** Returns whether no transfer is active or has just failed. */
    boolean canStart() {
        return fetcher == null && retryDelay.isExpired();
    }

    /** Obtains a snapshot at or after {@code minimumIndex}, from which {@code journalSource} can continue. The caller repeats the call if no transfer started. */
    void start(Peer journalSource, long minimumIndex) {
        Snapshot localSnapshot = core.snapshots.getLatest();
        if (localSnapshot != null && localSnapshot.position().index() >= minimumIndex) {
            // The application completed this snapshot after a repair had truncated the journal.
            installSnapshot(localSnapshot);
            return;
        }
        // The journal source is usually the primary, which the transfer should not slow.
        Peer otherPeer = core.getOtherPeer(journalSource);
        if (!otherPeer.isVoter() && !connectionWait.isExpired()) {
            return;
        }
        boolean isOtherPeerSuitable = otherPeer.isResponsive()
                && otherPeer.heartbeat.role() == ReplicaRole.STANDBY
                && otherPeer.heartbeat.flags().stateConfirmed()
                && otherPeer.heartbeat.snapshotIndex() >= minimumIndex;
        fetcher = new ChunkFetcher(core, isOtherPeerSuitable ? otherPeer : journalSource, minimumIndex);
        LOG.info("Replica {} copies a snapshot from replica {}", core.replicaId, fetcher.source.id);
    }

    /** Returns false if the chunk violates the protocol. */
    boolean onChunk(SnapshotChunkDecoder chunk, int length) {
        return fetcher == null || chunk.transferId() != fetcher.transferId || fetcher.onChunk(chunk, length);
    }

    void onUnavailable(SnapshotUnavailableDecoder reply) {
        if (fetcher != null && reply.transferId() == fetcher.transferId && !fetcher.isComplete()) {
            abortTransfer(fetcher, "the source has no intact snapshot");
        }
    }

    void onDisconnected(Peer peer) {
        if (fetcher != null && peer.id == fetcher.source.id && !fetcher.isComplete()) {
            abortTransfer(fetcher, "the source disconnected");
        }
    }

    int doWork() {
        if (fetcher == null) {
            return 0;
        }
        SnapshotStatus status = fetcher.receiver.getStatus();
        if (status == SnapshotStatus.IN_PROGRESS) {
            fetcher.requestChunks();
        } else if (status == SnapshotStatus.FAILED) {
            abortTransfer(fetcher, "the received snapshot is invalid");
        } else if (installSnapshot(fetcher.receiver.getSnapshot())) {
            fetcher = null;
        }
        return isActive() ? 0 : 1;
    }

    /** Returns an empty string if no transfer is active. */
    String describeProgress() {
        return fetcher == null ? "" : fetcher.describeProgress();
    }

    private boolean installSnapshot(Snapshot snapshot) {
        if (!core.journalEditor.continueFromSnapshot(snapshot)) {
            return false;
        }
        LOG.info("Replica {} installed the snapshot at {}", core.replicaId, snapshot.position());
        core.applier.restartAfter(snapshot.position());
        core.digests.onSnapshotInstalled(snapshot.position().index());
        core.application.onSnapshotInstalled(snapshot);
        return true;
    }

    private void abortTransfer(ChunkFetcher failedFetcher, String reason) {
        LOG.warn("Replica {} aborted its snapshot transfer: {}", core.replicaId, reason);
        retryDelay.restart();
        failedFetcher.receiver.abort();
        if (!failedFetcher.isComplete()) {
            failedFetcher.source.writer.sendSnapshotCancel(failedFetcher.transferId);
        }
        fetcher = null;
    }
}
