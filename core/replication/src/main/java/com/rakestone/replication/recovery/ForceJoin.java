package com.rakestone.replication.recovery;

import com.rakestone.replication.CommandReply;
import com.rakestone.replication.DiskComparison;
import com.rakestone.replication.log.ReplicatedLog;
import com.rakestone.replication.peer.Peer;
import com.rakestone.replication.peer.Peers;
import com.rakestone.storage.LogPosition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Tells an operator what a recovery outside the fault model may lose. */
public final class ForceJoin {
    private final Peers peers;
    private final ReplicatedLog log;

    public ForceJoin(Peers peers, ReplicatedLog log) {
        this.peers = peers;
        this.log = log;
    }

    /** Refuses if the join would not give a quorum, or would create a new group. */
    CommandReply assessLoss(List<Peer> reachablePeers) {
        if (reachablePeers.size() < peers.getQuorum().getPeerCount()) {
            return new CommandReply(
                    false,
                    "%s peer is reachable, and a quorum has %d replicas"
                            .formatted(
                                    reachablePeers.isEmpty() ? "no" : "only one",
                                    peers.getQuorum().getSize()));
        }
        LogPosition highestPosition = findHighestPosition(reachablePeers);
        if (highestPosition.index() == 0
                && log.durableState.isFaulty()
                && reachablePeers.stream().allMatch(ForceJoin::isFaulty)) {
            return new CommandReply(false, "no reachable replica has data; only format creates a new group");
        }
        List<String> missingCopies = new ArrayList<>();
        for (Peer peer : peers.getVoters()) {
            if (!reachablePeers.contains(peer) || isFaulty(peer)) {
                missingCopies.add(
                        "replica " + peer.id + (reachablePeers.contains(peer) ? " (has lost data)" : " (unreachable)"));
            }
        }
        if (!peers.selectRecoverySources(peer -> reachablePeers.contains(peer) && !isFaulty(peer))
                .isEmpty()) {
            return new CommandReply(false, "enough peers are reachable and have data, so recovery completes by itself");
        }
        return new CommandReply(
                true,
                "replica " + peers.getLocalId() + " joins at epoch " + highestPosition.epoch() + ", index "
                        + highestPosition.index()
                        + ". Later entries that it committed together with " + String.join(" or ", missingCopies)
                        + " may be lost, including acknowledged orders and fills. Reconcile with every venue afterwards.");
    }

    /** {@code activeEpoch} is the epoch that this replica leads, campaigns for or follows, or 0. */
    public DiskComparison compareDisks(long activeEpoch) {
        List<Peer> reachablePeers = peers.listVoters(Peer::isResponsive);
        List<Peer> intactPeers = reachablePeers.stream()
                .filter(peer -> !isFaulty(peer) && peer.heartbeat.flags().healthy())
                .toList();
        DiskComparison.Result result;
        if (activeEpoch != 0 || reachablePeers.stream().anyMatch(peer -> peer.heartbeat.activeEpoch() != 0)) {
            result = DiskComparison.Result.GROUP_HAS_PRIMARY;
        } else if (log.durableState.isFaulty() || log.journal.getDamage() != null) {
            result = DiskComparison.Result.LOCAL_DATA_LOST;
        } else if (!peers.hasLocalVote()
                || intactPeers.size() < peers.getQuorum().getPeerCount()) {
            result = DiskComparison.Result.NO_INTACT_PEER;
        } else {
            Optional<Long> peerIndex = intactPeers.stream()
                    .filter(this::hasSameLatestEpoch)
                    .map(peer -> peer.heartbeat.syncedIndex())
                    .sorted(Comparator.reverseOrder())
                    .skip(peers.getQuorum().getPeerCount() - 1)
                    .findFirst();
            peerIndex.ifPresent(this::commitCommonEntries);
            result = peerIndex.isPresent() ? DiskComparison.Result.CONSISTENT : DiskComparison.Result.DIFFERENT_EPOCHS;
        }
        return new DiskComparison(result, findHighestPosition(reachablePeers), log.applier.getCommitIndex());
    }

    /**
     * An entry of the latest epoch is committed if a quorum synced it before they voted in a later one: every later
     * election needs one of their votes.
     */
    private void commitCommonEntries(long peerSyncedIndex) {
        long commonIndex = Math.min(peerSyncedIndex, log.journal.getSyncedIndex());
        if (log.journal.getEpochAt(commonIndex) == log.journal.getLastEpoch()) {
            log.applier.advanceCommitIndex(commonIndex);
        }
    }

    private boolean hasSameLatestEpoch(Peer peer) {
        long epoch = log.journal.getLastEpoch();
        return log.durableState.getPromisedEpoch() == epoch
                && peer.heartbeat.lastEpoch() == epoch
                && peer.heartbeat.highestEpoch() == epoch;
    }

    private LogPosition findHighestPosition(List<Peer> reachablePeers) {
        return Stream.concat(
                        Stream.of(log.journal.getLastPosition()),
                        reachablePeers.stream().map(Peer::getLastPosition))
                .max(Comparator.naturalOrder())
                .orElseThrow();
    }

    private static boolean isFaulty(Peer peer) {
        return peer.heartbeat.flags().faulty();
    }
}
