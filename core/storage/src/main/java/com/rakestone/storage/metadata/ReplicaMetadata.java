package com.rakestone.storage.metadata;

/**
 * A replica's durable state outside the journal.
 *
 * @param promisedEpoch the replica refuses lower epochs
 * @param rebuilding the disk was empty or lost synced data, and recovery has not completed since
 * @param cleanStop the last process synced everything before it stopped; memory mode relies on it
 */
public record ReplicaMetadata(
        long promisedEpoch, boolean rebuilding, boolean cleanStop, MemberTable members, Exclusion exclusion) {
    public static final ReplicaMetadata FORMATTED = new ReplicaMetadata(0, false, true);
    public static final ReplicaMetadata EMPTY = new ReplicaMetadata(0, true, false);

    public ReplicaMetadata(long promisedEpoch, boolean rebuilding, boolean cleanStop) {
        this(promisedEpoch, rebuilding, cleanStop, MemberTable.EMPTY, Exclusion.NONE);
    }

    public ReplicaMetadata withPromisedEpoch(long value) {
        return new ReplicaMetadata(value, rebuilding, cleanStop, members, exclusion);
    }

    public ReplicaMetadata withRebuilding(boolean value) {
        return new ReplicaMetadata(promisedEpoch, value, cleanStop, members, exclusion);
    }

    public ReplicaMetadata withCleanStop(boolean value) {
        return new ReplicaMetadata(promisedEpoch, rebuilding, value, members, exclusion);
    }

    public ReplicaMetadata withMembers(MemberTable value) {
        return new ReplicaMetadata(promisedEpoch, rebuilding, cleanStop, value, exclusion);
    }

    public ReplicaMetadata withExclusion(Exclusion value) {
        return new ReplicaMetadata(promisedEpoch, rebuilding, cleanStop, members, value);
    }
}
