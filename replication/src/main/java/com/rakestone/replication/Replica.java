package com.rakestone.replication;

import com.rakestone.storage.journal.ArchiveProgress;
import com.rakestone.transport.Connection;
import com.rakestone.transport.CredentialSource;
import com.rakestone.transport.Principal;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.agrona.DirectBuffer;

/**
 * One of the three replicas of a group: it elects a primary, replicates the journal and delivers committed batches to
 * the {@link Application}. One thread calls every method, and no method blocks. An exception from {@link #doWork} means
 * that the process must stop.
 *
 * <p>A duty cycle calls {@link #doWork}, appends the entries that have arrived, and calls {@link #sealBatch}. It must
 * run at least once per heartbeat interval.
 */
public final class Replica implements AutoCloseable {
    /** The type of the empty entry with which a primary starts its epoch. */
    public static final int EPOCH_STARTED_TYPE = 0;

    public static final int NO_REPLICA = -1;

    private final ReplicaCore core;
    private final PeerNetwork network;

    /** {@code restoredIndex} is the index of the snapshot that the application loaded, or 0. */
    public Replica(
            ReplicaContext context,
            Membership membership,
            ReplicaOptions options,
            Application application,
            long restoredIndex) {
        options.validate();
        core = new ReplicaCore(context, membership, options, application, restoredIndex);
        core.durableState.requireNotExcluded(core.replicaId);
        network = new PeerNetwork(core, context.transport());
        core.roles.start();
    }

    /** Also accepts the principals of {@code credentials} on the replication port, and passes them to {@code handler}. */
    public void sharePort(CredentialSource credentials, BiConsumer<Principal, Connection> handler) {
        network.sharePort(credentials, handler);
    }

    /** Runs one duty cycle and returns the amount of work done, which excludes heartbeats. */
    public int doWork() {
        if (core.roles.getCurrent() instanceof ExcludedRole excluded) {
            excluded.doWork();
            return 0;
        }
        int workCount = sealBatch();
        core.clock.update();
        workCount += network.receive();
        workCount += core.durableState.poll();
        core.health.update();
        core.lag.update();
        workCount += core.snapshotDownload.doWork();
        core.roles.doWork();
        workCount += core.applier.deliverCommittedBatches();
        return workCount + network.send();
    }

    public boolean isPrimary() {
        return core.roles.getPrimaryRole() != null;
    }

    /** Returns the epoch that this replica leads, or 0. */
    public long getPrimaryEpoch() {
        return core.roles.getPrimaryEpoch();
    }

    /**
     * Copies entry frames from {@code startOffset} to the open batch, and returns the offset after the last one taken. A
     * full batch is sealed first. Takes none if this replica is not the primary, is handing over or has too many unsynced
     * entries, and leaves {@code reservedEntryCount} entries of the window for more urgent input.
     */
    public int appendFrames(DirectBuffer frames, int startOffset, int endOffset, long reservedEntryCount) {
        PrimaryRole primary = core.roles.getPrimaryRole();
        return primary == null ? startOffset : primary.appendFrames(frames, startOffset, endOffset, reservedEntryCount);
    }

    /** Returns the index of the last entry, including those of the open batch. */
    public long getLastIndex() {
        return core.getLastClaimedIndex();
    }

    /** Returns how many more entries the window admits. */
    public long getWindowSpace() {
        return core.getWindowSpace();
    }

    /** Passes the open batch to the journal writer, then writes it to both standbys. Returns its entry count. */
    public int sealBatch() {
        PrimaryRole primary = core.roles.getPrimaryRole();
        return primary == null ? 0 : primary.sealBatch();
    }

    /** While its pipeline is stuck, a primary sends no heartbeat and accepts no entry, and a standby does not campaign. */
    public void setPipelineStuck(boolean isStuck) {
        core.health.setPipelineStuck(isStuck);
    }

    /** Reports what this replica reaches. A primary hands over to a standby that reaches strictly more. */
    public void setReachability(int venueCount, boolean areStrategiesConnected) {
        core.health.reachability.set(venueCount, areStrategiesConnected);
    }

    /** An impaired primary hands over to a standby that is not impaired. Unlike an unhealthy one, it still campaigns. */
    public void setImpaired(boolean isImpaired) {
        core.health.reachability.setImpaired(isImpaired);
    }

    /**
     * Reports the digest of the state after the entry at {@code index}. The replicas must report enough equal
     * indexes, and always the last applied one when no entry follows it. A primary accepts entries only once a peer has
     * reported the same digest. If both peers report another, {@link #doWork} throws {@link ReplicaExcludedException}.
     */
    public void reportStateDigest(long index, long digest) {
        core.digests.onLocalDigest(index, digest);
    }

    /** Returns the highest index at which a peer had the same state digest, or 0. */
    public long getConfirmedIndex() {
        return core.digests.getConfirmedIndex();
    }

    /** Makes the next election use at least {@code minimumNextEpoch}. The primary of a lower epoch steps down. */
    public void stepDown(long minimumNextEpoch, String reason) {
        sealBatch();
        core.durableState.observeEpoch(minimumNextEpoch - 1);
        if (isPrimary() && getPrimaryEpoch() < minimumNextEpoch) {
            core.roles.becomeStandby(reason);
        }
    }

    /** Starts a handover to {@code targetId}, or to the best standby if it is {@link #NO_REPLICA}. */
    public CommandReply transferPrimary(int targetId, String reason) {
        PrimaryRole primary = core.roles.getPrimaryRole();
        return primary == null
                ? new CommandReply(false, "replica " + core.replicaId + " is not the primary")
                : primary.handover.start(targetId, reason);
    }

    /**
     * Completes recovery from the replicas that are reachable now, although they may lack committed entries. The reply
     * states what may be lost. With {@code isDryRun} nothing changes.
     */
    public CommandReply forceJoin(boolean isDryRun) {
        return core.roles.getCurrent() instanceof RecoveringRole recovery
                ? recovery.forceJoin(isDryRun)
                : new CommandReply(false, "replica " + core.replicaId + " is not recovering");
    }

    /** Compares this disk with the reachable peers' disks, and delivers the entries that they prove to be committed. */
    public DiskComparison compareDisks() {
        return ForceJoin.compareDisks(core);
    }

    /** Connects to a peer at {@code address} from now on, and refuses its processes that have another address. */
    public CommandReply setPeerAddress(int replicaId, InetSocketAddress address) {
        for (Peer peer : core.peers) {
            if (peer.id == replicaId) {
                CommandReply reply = core.members.movePeer(peer, address);
                if (reply.isAccepted()) {
                    network.setPeerAddress(replicaId, address);
                }
                return reply;
            }
        }
        return new CommandReply(false, "replica " + replicaId + " is not a peer of replica " + core.replicaId);
    }

    /** Starts to archive the committed entries. The reply is accepted once those through {@code index} are archived. */
    public CommandReply archiveJournal(long index) {
        ArchiveProgress progress = core.journal.getArchiveProgress();
        if (progress == null) {
            return new CommandReply(true, "this replica is configured to discard its archives");
        }
        long archivedIndex = progress.getArchivedIndex();
        if (archivedIndex < index && core.applier.getCommitIndex() >= index) {
            progress.requestArchive(core.applier.getCommitIndex());
        }
        long gapIndex = progress.getLastGapIndex();
        return new CommandReply(
                archivedIndex >= index,
                "archived through index " + archivedIndex
                        + (gapIndex == 0 ? "" : "; copy entries up to index " + gapIndex + " from another replica"));
    }

    /** Starts a clean stop, with a handover if this is the primary. Call {@link #doWork} until it is complete. */
    public void beginShutdown() {
        core.roles.beginShutdown();
    }

    /** Returns whether the replica has left the group and its journal and metadata are synced. */
    public boolean isShutdownComplete() {
        return core.roles.getCurrent() instanceof StoppedRole stopped && stopped.isComplete();
    }

    /** Allocates. */
    public ReplicaStatus getStatus() {
        RoleState role = core.roles.getCurrent();
        String detail = role.describeWait();
        core.lag.sampleLag();
        return new ReplicaStatus(
                core.replicaId,
                core.incarnation,
                role.getRole(),
                core.durableState.getPromisedEpoch(),
                role.getPrimaryId(),
                core.journal.getLastPosition(),
                core.journal.getSyncedIndex(),
                core.applier.getCommitIndex(),
                core.applier.getAppliedIndex(),
                core.lag.getLagNs(),
                role.getPrimaryId() != NO_REPLICA
                        && core.applier.getAppliedEpoch() == role.getActiveEpoch()
                        && !core.lag.isLagging()
                        && core.digests.isConfirmed(),
                detail.isEmpty()
                        ? Objects.requireNonNullElse(core.health.findProblem(), core.digests.describeProblem())
                        : detail,
                Arrays.stream(core.peers).map(Peer::getStatus).toList());
    }

    /** Returns whether the state machine is more than {@link ReplicaOptions#maxLagNs} behind the committed entries. */
    public boolean isLagging() {
        return core.lag.isLagging();
    }

    /** Closes the listener and the connections. */
    @Override
    public void close() {
        network.close();
    }
}
