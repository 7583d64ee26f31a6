package com.rakestone.storage.disk;

/** The free space of the fuller of the data and archive disks. Each has one sampling agent; any thread reads it. */
public final class DiskSpaceMonitor {
    private static final int SURPLUS_FACTOR = 4;

    private final Disk dataDisk;
    private final Disk archiveDisk;
    private final long lowBytes;
    private volatile long archiveFreeBytes = Long.MAX_VALUE;
    private volatile long freeBytes;
    private volatile boolean isLow;

    public DiskSpaceMonitor(Disk dataDisk, Disk archiveDisk, long lowBytes) {
        this.dataDisk = dataDisk;
        this.archiveDisk = archiveDisk;
        this.lowBytes = lowBytes;
        sampleDataDisk();
    }

    /** Takes effect at the next {@link #sampleDataDisk}. */
    public void sampleArchiveDisk() {
        archiveFreeBytes = archiveDisk.getFreeBytes();
    }

    public void sampleDataDisk() {
        freeBytes = Math.min(dataDisk.getFreeBytes(), archiveFreeBytes);
        long hysteresisBytes = isLow ? lowBytes / 4 : 0;
        isLow = freeBytes - hysteresisBytes < lowBytes;
    }

    public long getFreeBytes() {
        return freeBytes;
    }

    /** Returns whether the free space is so far above the threshold that files may be kept for a learner. */
    public boolean hasSurplus() {
        return freeBytes / SURPLUS_FACTOR >= lowBytes;
    }

    public boolean isLow() {
        return isLow;
    }
}
