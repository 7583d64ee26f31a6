package com.rakestone.replication;

import com.rakestone.storage.Position;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** Tells an operator what a recovery outside the fault model may lose. */
final class ForceJoin {
    private ForceJoin() {}

    /** Refuses if the join would not give a quorum, or would create a new group. */
    static CommandReply assessLoss(ReplicaCore core, List<Peer> reachablePeers) {
        if (reachablePeers.isEmpty()) {
            return new CommandReply(false, "no peer is reachable, and one replica is not a quorum");
        }
        Position highestPosition = findHighestPosition(core, reachablePeers);
        if (highestPosition.index() == 0
                && core.durableState.isFaulty()
                && reachablePeers.stream().allMatch(ForceJoin::isFaulty)) {
            return new CommandReply(false, "no reachable replica has data; only format creates a new group");
        }
        List<String> missingCopies = new ArrayList<>();
        for (Peer peer : core.peers) {
            if (!reachablePeers.contains(peer) || isFaulty(peer)) {
                missingCopies.add(
                        "replica " + peer.id + (reachablePeers.contains(peer) ? " (has lost data)" : " (unreachable)"));
            }
        }
        if (missingCopies.isEmpty()) {
            return new CommandReply(false, "both peers are reachable and have data, so recovery completes by itself");
        }
        return new CommandReply(
                true,
                "replica " + core.replicaId + " joins at epoch " + highestPosition.epoch() + ", index "
                        + highestPosition.index()
                        + ". Later entries that it committed together with " + String.join(" or ", missingCopies)
                        + " may be lost, including acknowledged orders and fills. Reconcile with every venue afterwards.");
    }

    static DiskComparison compareDisks(ReplicaCore core) {
        List<Peer> reachablePeers =
                Arrays.stream(core.peers).filter(Peer::isResponsive).toList();
        List<Peer> intactPeers = reachablePeers.stream()
                .filter(peer -> !isFaulty(peer) && peer.heartbeat.flags().healthy())
                .toList();
        DiskComparison.Result result;
        if (core.roles.getCurrent().getActiveEpoch() != 0
                || reachablePeers.stream().anyMatch(peer -> peer.heartbeat.activeEpoch() != 0)) {
            result = DiskComparison.Result.GROUP_HAS_PRIMARY;
        } else if (core.durableState.isFaulty() || core.journal.getDamage() != null) {
            result = DiskComparison.Result.LOCAL_DATA_LOST;
        } else if (intactPeers.isEmpty()) {
            result = DiskComparison.Result.NO_INTACT_PEER;
        } else {
            OptionalLong peerIndex = intactPeers.stream()
                    .filter(peer -> hasSameLatestEpoch(core, peer))
                    .mapToLong(peer -> peer.heartbeat.syncedIndex())
                    .max();
            peerIndex.ifPresent(index -> commitCommonEntries(core, index));
            result = peerIndex.isPresent() ? DiskComparison.Result.CONSISTENT : DiskComparison.Result.DIFFERENT_EPOCHS;
        }
        return new DiskComparison(result, findHighestPosition(core, reachablePeers), core.applier.getCommitIndex());
    }

    /**
     * An entry of the latest epoch is committed if two replicas synced it before they voted in a later one: every later
     * election needs one of their votes.
     */
    private static void commitCommonEntries(ReplicaCore core, long peerSyncedIndex) {
        long commonIndex = Math.min(peerSyncedIndex, core.journal.getSyncedIndex());
        if (core.journal.getEpochAt(commonIndex) == core.journal.getLastEpoch()) {
            core.applier.advanceCommitIndex(commonIndex);
        }
    }

    private static boolean hasSameLatestEpoch(ReplicaCore core, Peer peer) {
        long epoch = core.journal.getLastEpoch();
        return core.durableState.getPromisedEpoch() == epoch
                && peer.heartbeat.lastEpoch() == epoch
                && peer.heartbeat.highestEpoch() == epoch;
    }

    private static Position findHighestPosition(ReplicaCore core, List<Peer> reachablePeers) {
        return Stream.concat(
                        Stream.of(core.journal.getLastPosition()),
                        reachablePeers.stream().map(Peer::getLastPosition))
                .max(Comparator.naturalOrder())
                .orElseThrow();
    }

    private static boolean isFaulty(Peer peer) {
        return peer.heartbeat.flags().faulty();
    }
}
