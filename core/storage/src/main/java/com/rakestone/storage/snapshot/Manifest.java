package com.rakestone.storage.snapshot;

import com.rakestone.storage.ReplicaIdentity;
import org.jspecify.annotations.Nullable;

/** A decoded manifest. {@code owner} is null if a build before 0.4.0 wrote it. */
record Manifest(Snapshot snapshot, @Nullable Owner owner) {
    /** The group whose state a snapshot holds. */
    record Owner(long clusterId, int groupId) {
        static Owner fromIdentity(ReplicaIdentity identity) {
            return new Owner(identity.clusterId(), identity.groupId());
        }

        @Override
        public String toString() {
            return "cluster %016x, group %d".formatted(clusterId, groupId);
        }
    }

    boolean hasOtherOwner(Owner expectedOwner) {
        return owner != null && !owner.equals(expectedOwner);
    }
}
