package com.rakestone.storage.journal;

import com.rakestone.storage.StorageOptions;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.DiskFile;
import com.rakestone.storage.disk.OpenMode;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.function.LongSupplier;
import org.agrona.CloseHelper;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.OneToOneConcurrentArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * The background agent that keeps spare segment files ready for the writer. A synced write to blocks that were written
 * before changes no file system metadata, so a spare is either a recycled segment or a file filled with zeros.
 */
final class SegmentPreparer implements Agent, AutoCloseable {
    /** One for the next roll and one for a truncation. */
    private static final int SPARE_COUNT = 2;

    /** Gives zeroing priority over the agents that share its thread: without a spare, the journal stalls. */
    private static final int MAX_CHUNKS_PER_CYCLE = 4;

    /** The journal counts as idle after this many duty cycles without a write. */
    private static final int MIN_IDLE_CYCLES = 50;

    /** Optional spares leave this multiple of the low-space threshold free. */
    private static final int FREE_SPACE_MULTIPLE = 8;

    private final Disk disk;
    private final StorageOptions options;
    private final LongSupplier activeSegmentLength;
    private final Queue<SegmentFile> spares;
    private final Queue<String> recycledNames;
    private final int chunkLength;
    private final ByteBuffer zeros;
    private @Nullable DiskFile zeroingFile;
    private long zeroedLength;
    private long nextNumber;
    private long observedSegmentLength;
    private int idleCycleCount;

    SegmentPreparer(Disk disk, StorageOptions options, long nextNumber, LongSupplier activeSegmentLength) {
        this.disk = disk;
        this.options = options;
        this.nextNumber = nextNumber;
        this.activeSegmentLength = activeSegmentLength;
        spares = new OneToOneConcurrentArrayQueue<>(SPARE_COUNT + options.getPreallocatedSegments());
        recycledNames = new OneToOneConcurrentArrayQueue<>(options.getMaxRecycledSegments() + 1);
        chunkLength = Math.min(disk.getChunkLength(), options.getSegmentLength());
        zeros = disk.allocateBuffer(MAX_CHUNKS_PER_CYCLE * chunkLength);
    }

    /** Writer thread: takes the file with the next segment number, if it is ready. */
    @Nullable
    SegmentFile pollSpare() {
        return spares.poll();
    }

    /** Retention thread: takes a pruned segment's file for reuse, or returns false if enough are waiting. */
    boolean recycle(Segment segment) {
        if (recycledNames.size() >= options.getMaxRecycledSegments()) {
            return false;
        }
        String name = SegmentNames.getRecycledName(segment.getNumber());
        disk.rename(segment.getName(), name);
        return recycledNames.add(name);
    }

    @Override
    public int doWork() {
        if (isOptionalSpareDue() || spares.size() < SPARE_COUNT) {
            prepareSpare();
            return 1;
        }
        // Zeroing follows the writer's progress, so it runs at the journal's rate instead of in bursts.
        boolean isZeroingNeeded = spares.size() <= SPARE_COUNT && recycledNames.isEmpty();
        return isZeroingNeeded ? zeroChunks(activeSegmentLength.getAsLong()) : 0;
    }

    /** Zeroing under load delays journal writes, so enough is zeroed in advance to last until segments are recycled. */
    private boolean isOptionalSpareDue() {
        long segmentLength = activeSegmentLength.getAsLong();
        idleCycleCount = segmentLength == observedSegmentLength ? Math.min(idleCycleCount + 1, MIN_IDLE_CYCLES) : 0;
        observedSegmentLength = segmentLength;
        if (!isJournalIdle() || spares.size() >= SPARE_COUNT + options.getPreallocatedSegments()) {
            return false;
        }
        if (disk.getFreeBytes() / FREE_SPACE_MULTIPLE < options.getLowDiskSpaceBytes()) {
            idleCycleCount = 0;
        }
        return isJournalIdle();
    }

    private boolean isJournalIdle() {
        return idleCycleCount == MIN_IDLE_CYCLES;
    }

    private void prepareSpare() {
        String name = SegmentNames.getName(nextNumber);
        if (!disk.exists(name)) {
            String sourceName = recycledNames.isEmpty() ? pollZeroedFile() : recycledNames.poll();
            if (sourceName == null) {
                zeroChunks(Long.MAX_VALUE);
                return;
            }
            disk.rename(sourceName, name);
            disk.syncDirectory();
        }
        spares.add(new SegmentFile(disk, nextNumber++));
    }

    /** Zeroes toward {@code targetLength} and returns the number of chunks written. */
    private int zeroChunks(long targetLength) {
        long missingLength = Math.max(0, Math.min(targetLength, options.getSegmentLength()) - zeroedLength);
        int chunkCount = (int) Math.min(missingLength / chunkLength, MAX_CHUNKS_PER_CYCLE);
        // Short writes delay the journal least, but each queues behind a journal write. With no spare left, one long
        // write gets the bandwidth that prevents a stall.
        int chunksPerWrite = spares.isEmpty() || isJournalIdle() ? chunkCount : 1;
        for (int i = 0; i < chunkCount; i += chunksPerWrite) {
            writeZeros(chunksPerWrite * chunkLength);
        }
        return chunkCount;
    }

    private void writeZeros(int length) {
        if (zeroingFile == null) {
            zeroingFile = disk.open(SegmentNames.ZEROING, OpenMode.WRITE_DIRECT);
        }
        zeroingFile.write(zeroedLength, zeros.clear().limit(length));
        zeroedLength += length;
    }

    /** Syncs the zeroed file and returns its name, or returns null if it is incomplete. */
    private @Nullable String pollZeroedFile() {
        if (zeroingFile == null || zeroedLength < options.getSegmentLength()) {
            return null;
        }
        zeroingFile.sync();
        zeroingFile.close();
        zeroingFile = null;
        zeroedLength = 0;
        return SegmentNames.ZEROING;
    }

    @Override
    public String roleName() {
        return "segment-preparer";
    }

    @Override
    public void close() {
        CloseHelper.close(zeroingFile);
        for (SegmentFile spare = spares.poll(); spare != null; spare = spares.poll()) {
            spare.close();
        }
    }
}
