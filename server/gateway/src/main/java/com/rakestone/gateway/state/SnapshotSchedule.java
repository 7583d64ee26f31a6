package com.rakestone.gateway.state;

/** Decides when a snapshot is due: at each {@code offsetEntries + n * intervalEntries}, and on request. */
final class SnapshotSchedule {
    private final long intervalEntries;
    private final long offsetEntries;
    private boolean isRequested;

    SnapshotSchedule(long intervalEntries, long offsetEntries) {
        this.intervalEntries = intervalEntries;
        this.offsetEntries = offsetEntries;
    }

    /** {@code snapshotIndex} falls when the latest snapshot is found damaged, which makes its replacement due. */
    boolean isDue(long appliedIndex, long snapshotIndex) {
        return isRequested || getPeriod(appliedIndex) > getPeriod(snapshotIndex);
    }

    void setRequested(boolean isRequested) {
        this.isRequested = isRequested;
    }

    private long getPeriod(long index) {
        return Math.floorDiv(index - offsetEntries, intervalEntries);
    }
}
