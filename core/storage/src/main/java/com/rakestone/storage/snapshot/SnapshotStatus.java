package com.rakestone.storage.snapshot;

/** The progress of a {@link SnapshotJob}. */
public enum SnapshotStatus {
    IN_PROGRESS,
    COMPLETED,
    /** The job was aborted or superseded, or its data was damaged. A failed disk operation throws instead. */
    FAILED
}
