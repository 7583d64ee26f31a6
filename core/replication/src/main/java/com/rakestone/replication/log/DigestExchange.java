package com.rakestone.replication.log;

import com.rakestone.protocol.sbe.StateDigestReportDecoder;
import com.rakestone.replication.log.DigestHistory.Comparison;
import com.rakestone.replication.peer.Peer;
import com.rakestone.replication.peer.Peers;
import com.rakestone.storage.metadata.Exclusion;
import com.rakestone.storage.snapshot.SnapshotStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the state digests of a group's members at equal indexes. Of two replicas, the one that reached an index
 * first answers the other's report. See journal/exclusion.md.
 *
 * <pre>
 * unconfirmed  no comparison since the state was loaded
 * confirmed    a quorum, this replica included, had its digest in the latest comparison
 * disputed     a voter had another digest, and no quorum the same
 * diverged     a quorum had one other digest, so the replica is excluded
 * </pre>
 *
 * <p>A non-voter's digest is checked in the same way, but neither confirms nor disputes a voter's.
 */
public final class DigestExchange {
    private static final Logger LOG = LoggerFactory.getLogger(DigestExchange.class);

    private final int replicaId;
    private final Peers peers;
    private final LocalRole localRole;
    private final SnapshotStore snapshots;
    private final DigestHistory history = new DigestHistory();
    private long installedIndex;
    private long confirmedIndex;
    private long mismatchIndex;
    private long confirmedSnapshotIndex;

    DigestExchange(int replicaId, Peers peers, LocalRole localRole, SnapshotStore snapshots) {
        this.snapshots = snapshots;
        this.replicaId = replicaId;
        this.peers = peers;
        this.localRole = localRole;
    }

    public boolean isConfirmed() {
        return confirmedIndex > 0 && !isDisputed();
    }

    public boolean isDisputed() {
        return mismatchIndex > confirmedIndex;
    }

    public long getConfirmedIndex() {
        return confirmedIndex;
    }

    /**
     * Returns the index of the latest snapshot after whose completion or load a peer had the same digest, or 0. A restart
     * loses that index, but a snapshot completes only after a confirmation, so the older of two always qualifies.
     */
    long getConfirmedSnapshotIndex() {
        return isDisputed() ? Math.max(confirmedSnapshotIndex, snapshots.getPrunableIndex()) : confirmedSnapshotIndex;
    }

    /** Returns an empty string if the state is confirmed. */
    public String describeProblem() {
        if (isDisputed()) {
            return "its state at index " + mismatchIndex + " differs from a peer's, and the other voters must decide";
        }
        return isConfirmed() ? "" : "no peer has confirmed its state digest yet";
    }

    void onSnapshotInstalled(long index) {
        history.clear();
        installedIndex = index;
        confirmedIndex = 0;
        mismatchIndex = 0;
        confirmedSnapshotIndex = 0;
    }

    /** Called with each heartbeat, since the peer may have been disconnected or silent when the digest was new. */
    public void resendUnconfirmedDigest(Peer peer) {
        Comparison latest = history.findLatest();
        if (latest != null && latest.index > confirmedIndex) {
            sendDigest(peer, latest, false);
        }
    }

    public void onLocalDigest(long index, long digest) {
        if (index < installedIndex) {
            // The application computed it from the state that the snapshot replaces.
            return;
        }
        Comparison comparison = history.addComparison(index);
        comparison.setDigest(replicaId, digest);
        comparison.snapshotIndex = snapshots.getLatestIndex();
        for (Peer peer : peers.getAll()) {
            sendDigest(peer, comparison, false);
        }
    }

    public void onPeerDigest(Peer peer, StateDigestReportDecoder report) {
        Comparison comparison = history.findComparison(report.index());
        if (comparison == null) {
            return;
        }
        comparison.setDigest(peer.id, report.digest());
        boolean isMatch = comparison.areEqual(replicaId, peer.id);
        if (!isMatch
                && peers.hasVote(peer)
                && (report.isConfirmed() != 0
                        || countEqualVoters(comparison, peer.id, replicaId)
                                >= peers.getQuorum().getSize())) {
            localRole.excludeReplica(
                    Exclusion.DIVERGED,
                    "State digest %016x at index %d differs from %016x of a quorum"
                            .formatted(comparison.getDigest(replicaId), comparison.index, report.digest()));
            return;
        }
        recordResult(peer, comparison, isMatch);
        if (report.isReply() == 0) {
            sendDigest(peer, comparison, true);
        }
        for (Peer otherPeer : peers.getAll()) {
            if (isMatch && otherPeer.hasDigestMismatch) {
                // That peer may be unable to reach the replicas that decide against it.
                sendDigest(otherPeer, comparison, true);
            }
        }
    }

    /** Counts the voters other than {@code omittedId} that have the digest of {@code memberId}. */
    private int countEqualVoters(Comparison comparison, int memberId, int omittedId) {
        int equalCount = 0;
        for (int voterId = 0; voterId < peers.getQuorum().voterCount(); voterId++) {
            equalCount += voterId != omittedId && comparison.areEqual(memberId, voterId) ? 1 : 0;
        }
        return equalCount;
    }

    private void recordResult(Peer peer, Comparison comparison, boolean isMatch) {
        long index = comparison.index;
        if (countEqualVoters(comparison, replicaId, replicaId)
                >= peers.getQuorum().getPeerCount()) {
            confirmedIndex = Math.max(confirmedIndex, index);
            confirmedSnapshotIndex = Math.max(confirmedSnapshotIndex, comparison.snapshotIndex);
        }
        if (!isMatch && peers.hasVote(peer)) {
            mismatchIndex = Math.max(mismatchIndex, index);
        }
        if (!isMatch && !peer.hasDigestMismatch) {
            LOG.error("Replicas {} and {} have different state at index {}", replicaId, peer.id, index);
        }
        peer.hasDigestMismatch = !isMatch;
    }

    /** Any frame counts as a heartbeat, so a replica that withholds heartbeats withholds digests too. */
    private void sendDigest(Peer peer, Comparison comparison, boolean isReply) {
        if (peer.isConnected() && localRole.isHeartbeatEnabled()) {
            boolean isConfirmed = countEqualVoters(comparison, replicaId, peer.id)
                    >= peers.getQuorum().getSize();
            peer.writer.sendStateDigest(comparison.index, comparison.getDigest(replicaId), isReply, isConfirmed);
        }
    }
}
