package com.rakestone.replication.log;

import com.rakestone.protocol.sbe.ReplicaRole;
import com.rakestone.protocol.sbe.SnapshotChunkDecoder;
import com.rakestone.protocol.sbe.SnapshotUnavailableDecoder;
import com.rakestone.replication.Replica;
import com.rakestone.replication.ReplicaOptions;
import com.rakestone.replication.peer.Deadline;
import com.rakestone.replication.peer.Peer;
import com.rakestone.replication.peer.Peers;
import com.rakestone.replication.peer.TimeoutClock;
import com.rakestone.storage.snapshot.Snapshot;
import com.rakestone.storage.snapshot.SnapshotStatus;
import com.rakestone.storage.snapshot.SnapshotStore;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies and installs a snapshot when the entries that this replica lacks have been pruned. A snapshot holds only
 * committed state, so any peer may supply it, and a transfer continues across elections.
 */
public final class SnapshotDownload {
    private static final Logger LOG = LoggerFactory.getLogger(SnapshotDownload.class);

    private final Peers peers;
    private final SnapshotStore snapshots;
    private final int chunkLength;
    private final Predicate<Snapshot> installer;
    private final Deadline retryDelay;
    /** After a start, another standby may connect a little later than the primary does. */
    private final Deadline connectionWait;

    private final ProgressTimeout progress;

    private @Nullable ChunkFetcher fetcher;
    private int failedSourceId = Replica.NO_REPLICA;

    /** {@code installer} returns false to be retried. */
    SnapshotDownload(
            ReplicaOptions options,
            TimeoutClock clock,
            Peers peers,
            SnapshotStore snapshots,
            int chunkLength,
            Predicate<Snapshot> installer) {
        this.installer = installer;
        this.peers = peers;
        this.snapshots = snapshots;
        this.chunkLength = chunkLength;
        retryDelay = new Deadline(clock, options.failureTimeoutNs());
        connectionWait = new Deadline(clock, options.failureTimeoutNs());
        connectionWait.restart();
        progress = new ProgressTimeout(clock);
    }

    public boolean isActive() {
        return fetcher != null;
    }

    /** Returns whether no transfer is active or has just failed. */
    boolean canStart() {
        return fetcher == null && retryDelay.isExpired();
    }

    /** Obtains a snapshot at or after {@code minimumIndex}, from which {@code journalSource} can continue. The caller repeats the call if no transfer started. */
    public void start(Peer journalSource, long minimumIndex) {
        Snapshot localSnapshot = snapshots.getLatest();
        if (localSnapshot != null && localSnapshot.position().index() >= minimumIndex) {
            // The application completed this snapshot after a repair had truncated the journal.
            boolean unused = installer.test(localSnapshot);
            return;
        }
        if (peers.countVoters(voter -> voter.id != journalSource.id && voter.isVoter()) == 0
                && !connectionWait.isExpired()) {
            return;
        }
        Peer source = selectSource(journalSource, minimumIndex);
        failedSourceId = Replica.NO_REPLICA;
        progress.recordProgress();
        fetcher = new ChunkFetcher(peers, snapshots, source, minimumIndex, chunkLength);
        LOG.info("Replica {} copies a snapshot from replica {}", peers.getLocalId(), fetcher.source.id);
    }

    /** Prefers a standby, because the transfer should not slow the primary. */
    private Peer selectSource(Peer journalSource, long minimumIndex) {
        if (failedSourceId != Replica.NO_REPLICA) {
            // Of replicas that disagree, perhaps only one has a confirmed snapshot, so each gets a turn.
            List<Peer> others = peers.listVoters(voter -> voter.id != failedSourceId && voter.isResponsive());
            if (!others.isEmpty()) {
                return others.stream()
                        .filter(voter -> voter.id > failedSourceId)
                        .findFirst()
                        .orElse(others.get(0));
            }
        }
        List<Peer> standbys = peers.listVoters(voter -> voter.isResponsive()
                && voter.heartbeat.role() == ReplicaRole.STANDBY
                && voter.heartbeat.flags().healthy()
                && voter.heartbeat.flags().stateConfirmed()
                && voter.heartbeat.snapshotIndex() >= minimumIndex);
        return standbys.stream()
                .filter(standby -> standby.id != journalSource.id)
                .findFirst()
                .orElse(journalSource);
    }

    /** Returns false if the chunk violates the protocol. */
    public boolean onChunk(SnapshotChunkDecoder chunk, int length) {
        if (fetcher == null || chunk.transferId() != fetcher.transferId) {
            return true;
        }
        progress.recordProgress();
        return fetcher.onChunk(chunk, length);
    }

    public void onUnavailable(SnapshotUnavailableDecoder reply) {
        if (fetcher != null && reply.transferId() == fetcher.transferId && !fetcher.isComplete()) {
            abortTransfer(fetcher, "the source has no intact and confirmed snapshot");
        }
    }

    public void onDisconnected(Peer peer) {
        if (fetcher != null && peer.id == fetcher.source.id && !fetcher.isComplete()) {
            abortTransfer(fetcher, "the source disconnected");
        }
    }

    public int doWork() {
        if (fetcher == null) {
            return 0;
        }
        SnapshotStatus status = fetcher.receiver.getStatus();
        if (status == SnapshotStatus.IN_PROGRESS) {
            continueTransfer(fetcher);
        } else if (status == SnapshotStatus.FAILED) {
            abortTransfer(fetcher, "the received snapshot is invalid");
        } else if (installer.test(fetcher.receiver.getSnapshot())) {
            fetcher = null;
            progress.resetTimeout();
        }
        return isActive() ? 0 : 1;
    }

    /** Returns an empty string if no transfer is active. */
    public String describeProgress() {
        return fetcher == null ? "" : fetcher.describeProgress();
    }

    private void continueTransfer(ChunkFetcher activeFetcher) {
        if (!activeFetcher.isAwaitingChunk()) {
            progress.recordProgress();
        }
        if (progress.pollExpiry()) {
            abortTransfer(activeFetcher, "the source has stopped sending");
        } else {
            activeFetcher.requestChunks();
        }
    }

    private void abortTransfer(ChunkFetcher failedFetcher, String reason) {
        LOG.warn("Replica {} aborted its snapshot transfer: {}", peers.getLocalId(), reason);
        retryDelay.restart();
        failedSourceId = failedFetcher.source.id;
        failedFetcher.receiver.abort();
        if (!failedFetcher.isComplete()) {
            failedFetcher.source.writer.sendSnapshotCancel(failedFetcher.transferId);
        }
        fetcher = null;
    }
}
