package com.rakestone.replication.log;

import com.rakestone.replication.Membership;
import com.rakestone.replication.ReplicaExcludedException;
import com.rakestone.replication.peer.RebootTicket;
import com.rakestone.storage.Storage;
import com.rakestone.storage.disk.StorageException;
import com.rakestone.storage.journal.Journal;
import com.rakestone.storage.metadata.Exclusion;
import com.rakestone.storage.metadata.MemberTable;
import com.rakestone.storage.metadata.MetadataStore;
import com.rakestone.storage.metadata.ReplicaMetadata;
import com.rakestone.storage.metadata.SyncMarker;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What this replica has promised and synced, and the sync marker of both.
 *
 * <p>{@link #poll} updates the sync marker before the new values become visible, so whatever a role acknowledges, votes for
 * or counts is already in the sync marker.
 */
public final class DurableState {
    private final Journal journal;
    private final MetadataStore metadata;
    private final SyncMarker syncMarker;
    private final boolean isMemoryDurability;
    private boolean isRecovered;

    /** Whether an earlier process may have lost acknowledged entries that this one has not yet copied again. */
    private boolean hasUncleanStop;

    private long syncedPromisedEpoch;
    private long syncedEpoch;
    private long syncedIndex;
    private long observedEpoch;
    private MemberTable syncedMembers;
    private CompletableFuture<Void> membersSync = CompletableFuture.completedFuture(null);

    DurableState(Storage storage, SyncMarker syncMarker, boolean isMemoryDurability) {
        this.syncMarker = syncMarker;
        this.isMemoryDurability = isMemoryDurability;
        journal = storage.getJournal();
        metadata = storage.getMetadata();
        hasUncleanStop = !metadata.get().cleanStop();
        syncedMembers = metadata.getSynced().members();
        // Metadata writes are not ordered with appends, so a crash can leave the journal in a later epoch.
        promiseEpoch(journal.getLastEpoch());
    }

    /** Returns 1 if a sync has completed since the last call, and otherwise 0. */
    public int poll() {
        ReplicaMetadata synced = metadata.getSynced();
        if (!synced.members().equals(syncedMembers)) {
            syncedMembers = synced.members();
            syncMarker.setMembersRevision(syncedMembers.computeRevision());
            if (syncedMembers.equals(getMembers())) {
                membersSync.complete(null);
            }
        }
        long promisedEpoch = synced.promisedEpoch();
        long index = journal.getSyncedIndex();
        long epoch = journal.getEpochAt(index);
        if (promisedEpoch == syncedPromisedEpoch && index == syncedIndex && epoch == syncedEpoch) {
            return 0;
        }
        syncedPromisedEpoch = promisedEpoch;
        syncedEpoch = epoch;
        syncedIndex = index;
        updateSyncMarker();
        return 1;
    }

    /** Returns the last index that this replica's copy counts for in a quorum. */
    public long getDurableIndex() {
        return isMemoryDurability ? journal.getLastIndex() : syncedIndex;
    }

    public long getPromisedEpoch() {
        return metadata.get().promisedEpoch();
    }

    /** Refuses lower epochs from now on, and starts to sync the promise. */
    public void promiseEpoch(long epoch) {
        if (epoch > getPromisedEpoch()) {
            metadata.update(metadata.get().withPromisedEpoch(epoch));
        }
    }

    public boolean isPromiseSynced() {
        return syncedPromisedEpoch == getPromisedEpoch();
    }

    /** Records an epoch that the next election must exceed. */
    public void observeEpoch(long epoch) {
        observedEpoch = Math.max(observedEpoch, epoch);
    }

    /** Excludes an unsynced promise, so that a candidate deposes no primary before it can request votes. */
    public long getHighestEpoch() {
        return Math.max(observedEpoch, syncedPromisedEpoch);
    }

    public boolean isEverythingSynced() {
        return journal.isSynced() && metadata.isSynced();
    }

    /** Returns whether this replica is known to have lost entries that it may have acknowledged. */
    public boolean isFaulty() {
        return metadata.get().rebuilding() || hasUncleanStop;
    }

    /** Returns why the disk cannot be trusted without recovery, or null if the sync marker shows that it is current. */
    public @Nullable String findRecoveryReason() {
        if (isFaulty()) {
            return metadata.get().rebuilding()
                    ? "the disk is empty, damaged or partly rebuilt"
                    : "the replica stopped uncleanly with memory durability";
        }
        if (isMemoryDurability) {
            return "memory durability uses no sync marker";
        }
        if (!syncMarker.isValid()) {
            return "there is no sync marker, as after a host reboot or on the first start";
        }
        if (getMembers().computeRevision() > syncMarker.getMembersRevision()) {
            return "the sync marker is older than the member table";
        }
        return isOlderThanSyncMarker() ? "the disk is older than the sync marker" : null;
    }

    /** Returns whether the sync marker proves that the disk has lost synced data. */
    public boolean isOlderThanSyncMarker() {
        return syncMarker.isValid()
                && (getPromisedEpoch() < syncMarker.getPromisedEpoch()
                        || journal.getLastPosition().compareTo(syncMarker.getSyncedPosition()) < 0
                        || getMembers().computeRevision() < syncMarker.getMembersRevision());
    }

    public MemberTable getMembers() {
        return metadata.get().members();
    }

    public MemberTable getSyncedMembers() {
        return syncedMembers;
    }

    /** Returns a future that {@link #poll} completes when the member table has no unsynced change. */
    public CompletableFuture<Void> getMembersSync() {
        if (membersSync.isDone() && !syncedMembers.equals(getMembers())) {
            membersSync = new CompletableFuture<>();
        }
        return membersSync;
    }

    public void updateMembers(MemberTable members) {
        metadata.update(metadata.get().withMembers(members));
    }

    public void markExcluded(Exclusion exclusion) {
        metadata.update(metadata.get().withExclusion(exclusion));
    }

    /** Throws {@link ReplicaExcludedException} if an exclusion is synced. */
    public void requireNotExcluded(int replicaId) {
        Exclusion exclusion = metadata.getSynced().exclusion();
        if (exclusion != Exclusion.NONE) {
            throw new ReplicaExcludedException(replicaId, exclusion);
        }
    }

    /** A replica needs the address of every voter, and a learner's journal may hold only committed entries. */
    public void requireCompatibleMembership(Membership membership) {
        int voterCount = getMembers().getVoterCount();
        if (membership.isLearner() && voterCount != 0) {
            throw new StorageException("The data directory belongs to a former voter. Start learner %d on an empty one."
                    .formatted(membership.replicaId()));
        }
        if (voterCount > membership.quorum().voterCount()) {
            throw new StorageException(
                    "The data directory belongs to a group of %d voters, but the configuration has %d replicas. List all five until change-voters has reduced the count."
                            .formatted(voterCount, membership.quorum().voterCount()));
        }
    }

    public RebootTicket describeDisk(int replicaId) {
        return new RebootTicket(
                replicaId,
                getMembers().getGeneration(replicaId),
                getPromisedEpoch(),
                journal.getLastPosition(),
                getMembers().computeRevision());
    }

    /** Deletes the sync marker, so that only a recovery makes this replica a voter again. */
    public void beginRecovery() {
        isRecovered = false;
        syncMarker.delete();
    }

    public void markRebuilding() {
        metadata.update(metadata.get().withRebuilding(true));
    }

    /** With disk durability no stop loses an acknowledged entry, so {@code cleanStop} stays set while running. */
    public void markRebuilt() {
        hasUncleanStop = false;
        metadata.update(metadata.get().withRebuilding(false).withCleanStop(!isMemoryDurability));
    }

    public void completeRecovery() {
        poll();
        isRecovered = true;
        syncMarker.setMembersRevision(syncedMembers.computeRevision());
        updateSyncMarker();
    }

    /** The journal must be synced, and the replica must acknowledge nothing afterwards. */
    public void markCleanStop() {
        if (!hasUncleanStop) {
            metadata.update(metadata.get().withCleanStop(true));
        }
    }

    private void updateSyncMarker() {
        if (isRecovered && !isMemoryDurability) {
            syncMarker.update(syncedPromisedEpoch, syncedEpoch, syncedIndex);
        }
    }
}
