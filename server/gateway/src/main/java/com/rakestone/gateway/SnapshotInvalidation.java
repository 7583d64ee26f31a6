package com.rakestone.gateway;

import com.rakestone.storage.snapshot.DerivedFileCorruptedException;
import com.rakestone.storage.snapshot.SnapshotStore;

/**
 * Makes the next start rebuild the event files if their corruption stopped this one. It runs after the agents have
 * stopped, so that no snapshot that lists a corrupted file can be completed afterwards.
 */
final class SnapshotInvalidation {
    private volatile boolean isEventStoreCorrupted;

    void recordFailure(Throwable failure) {
        for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
            if (cause instanceof DerivedFileCorruptedException) {
                isEventStoreCorrupted = true;
            }
        }
    }

    void invalidateIfCorrupted(SnapshotStore snapshots) {
        if (isEventStoreCorrupted) {
            snapshots.invalidateSnapshots();
        }
    }
}
