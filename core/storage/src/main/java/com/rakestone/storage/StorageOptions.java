package com.rakestone.storage;

import static com.rakestone.protocol.Arguments.requireAtLeast;
import static com.rakestone.protocol.Arguments.requirePowerOfTwo;
import static com.rakestone.protocol.Arguments.requireRange;

import com.rakestone.storage.journal.Batch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Sizes and rates of a replica's storage. Set them before {@link Storage#open}. */
public final class StorageOptions {
    private static final int KIB = 1024;
    private static final int MIB = 1024 * KIB;

    private int maxBatchLength = Batch.MAX_LENGTH;
    private int tailLength = 64 * MIB;
    private int segmentLength = 32 * MIB;
    private int maxRecycledSegments = 64;
    private int preallocatedSegments;
    private boolean archivesDiscarded;
    private long lowDiskSpaceBytes = 1024L * MIB;
    private long retentionIntervalNs = TimeUnit.MILLISECONDS.toNanos(100);
    private int snapshotBufferLength = MIB;
    private @Nullable Executor verificationExecutor;

    private StorageOptions() {}

    public static StorageOptions defaults() {
        return new StorageOptions();
    }

    /** Returns sizes at which a short test evicts batches, rolls segments and fills buffers. */
    public static StorageOptions small() {
        return defaults()
                .maxBatchLength(2 * KIB)
                .tailLength(16 * KIB)
                .segmentLength(16 * KIB)
                .maxRecycledSegments(2)
                .lowDiskSpaceBytes(64L * KIB)
                .retentionIntervalNs(TimeUnit.MILLISECONDS.toNanos(1))
                .snapshotBufferLength(4 * KIB);
    }

    /** The longest batch that the journal accepts. One journal write holds up to four times as much. */
    public StorageOptions maxBatchLength(int value) {
        requireRange("maxBatchLength", value, KIB, Batch.MAX_LENGTH);
        maxBatchLength = value;
        return this;
    }

    public int getMaxBatchLength() {
        return maxBatchLength;
    }

    /** Memory for unsynced and recent batches: a power of two, at least four times {@code maxBatchLength}. */
    public StorageOptions tailLength(int value) {
        requirePowerOfTwo("tailLength", value);
        tailLength = value;
        return this;
    }

    public int getTailLength() {
        return tailLength;
    }

    /** The length of a new segment file: a power of two, at least four times {@code maxBatchLength}. */
    public StorageOptions segmentLength(int value) {
        requirePowerOfTwo("segmentLength", value);
        segmentLength = value;
        return this;
    }

    public int getSegmentLength() {
        return segmentLength;
    }

    /** How many pruned segment files are kept for reuse, which saves zeroing new ones. */
    public StorageOptions maxRecycledSegments(int value) {
        requireRange("maxRecycledSegments", value, 0, 4096);
        maxRecycledSegments = value;
        return this;
    }

    public int getMaxRecycledSegments() {
        return maxRecycledSegments;
    }

    /** Spare segments, beyond the two required ones, that are zeroed while the journal is idle. */
    public StorageOptions preallocatedSegments(int value) {
        requireRange("preallocatedSegments", value, 0, 1 << 16);
        preallocatedSegments = value;
        return this;
    }

    public int getPreallocatedSegments() {
        return preallocatedSegments;
    }

    /**
     * Prunes segments without archiving them, which saves the archives' space and I/O. Off by default because
     * the archives are the audit trail; turn it on for long benchmarks (journal/retention.md).
     */
    public StorageOptions archivesDiscarded(boolean value) {
        archivesDiscarded = value;
        return this;
    }

    public boolean areArchivesDiscarded() {
        return archivesDiscarded;
    }

    /** The free space below which the disk is reported as low. */
    public StorageOptions lowDiskSpaceBytes(long value) {
        requireAtLeast("lowDiskSpaceBytes", value, 0);
        lowDiskSpaceBytes = value;
        return this;
    }

    public long getLowDiskSpaceBytes() {
        return lowDiskSpaceBytes;
    }

    /** The time between checks of the free space and of the segments that can be pruned. */
    public StorageOptions retentionIntervalNs(long value) {
        requireAtLeast("retentionIntervalNs", value, 0);
        retentionIntervalNs = value;
        return this;
    }

    public long getRetentionIntervalNs() {
        return retentionIntervalNs;
    }

    /** The buffer between a snapshot's producer or consumer and the background agent: a power of two. */
    public StorageOptions snapshotBufferLength(int value) {
        requirePowerOfTwo("snapshotBufferLength", value);
        snapshotBufferLength = value;
        return this;
    }

    public int getSnapshotBufferLength() {
        return snapshotBufferLength;
    }

    /**
     * Hashes the latest snapshot's changed files while its state is loaded, instead of in {@link Storage#open}. The caller
     * must then use {@link com.rakestone.storage.snapshot.SnapshotStore#awaitVerification}. See journal/restart-time.md.
     */
    public StorageOptions verificationExecutor(@Nullable Executor value) {
        verificationExecutor = value;
        return this;
    }

    public @Nullable Executor getVerificationExecutor() {
        return verificationExecutor;
    }

    void validate(int sectorLength) {
        requireRange("tailLength", tailLength, 4L * maxBatchLength, Integer.MAX_VALUE);
        requireRange("segmentLength", segmentLength, 4L * Math.max(maxBatchLength, sectorLength), Integer.MAX_VALUE);
    }
}
