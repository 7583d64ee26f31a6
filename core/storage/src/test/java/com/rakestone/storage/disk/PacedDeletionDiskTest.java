package com.rakestone.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.storage.memory.MemoryDisk;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.RepetitionInfo;
import org.junit.jupiter.api.Test;

class PacedDeletionDiskTest {
    private static final String NAME = "events";
    private static final int CHUNK_COUNT = 8;
    private static final long LOW_SPACE_BYTES = 1 << 20;

    /** At this sector length, one chunk exceeds the rate limiter's burst. */
    private final MemoryDisk memoryDisk = new MemoryDisk(16_384);

    private final long chunkLength = memoryDisk.getChunkLength();
    private long timeNs;
    private PacedDeletionDisk disk = openDisk();

    @BeforeEach
    void createFile() {
        try (DiskFile file = disk.open(NAME, OpenMode.WRITE_DIRECT_SYNC)) {
            file.write(0, disk.allocateBuffer(CHUNK_COUNT * disk.getChunkLength()));
        }
        disk.syncDirectory();
    }

    @Test
    void nameIsRemovedImmediatelyAndOneChunkIsFreedPerInterval() {
        disk.delete(NAME);
        assertThat(disk.exists(NAME)).isFalse();

        for (int chunkCount = CHUNK_COUNT; chunkCount > 0; chunkCount--) {
            assertThat(memoryDisk.getUsedBytes()).isEqualTo(chunkCount * chunkLength);
            runIntervals(1);
        }
        assertThat(memoryDisk.list("")).isEmpty();
    }

    @Test
    void fileWithAnotherLinkIsNotTruncated() {
        disk.createLink(NAME, "reused");

        disk.delete(NAME);
        for (int interval = 0; interval < CHUNK_COUNT; interval++) {
            timeNs += TimeUnit.MILLISECONDS.toNanos(4);
            disk.doWork();
        }

        assertThat(memoryDisk.list("")).containsExactly("reused");
        assertThat(memoryDisk.getFileLength("reused")).isEqualTo(CHUNK_COUNT * chunkLength);
    }

    @Test
    void restartContinuesADeletion() {
        disk.delete(NAME);
        runIntervals(1);
        memoryDisk.crashProcess();

        disk = openDisk();
        runIntervals(CHUNK_COUNT - 1);

        assertThat(memoryDisk.list("")).isEmpty();
    }

    @RepeatedTest(8)
    void powerLossDoesNotRestoreTheNameOfATruncatedFile(RepetitionInfo repetition) {
        disk.delete(NAME);
        runIntervals(1);

        memoryDisk.losePower(new SplittableRandom(repetition.getCurrentRepetition()));

        assertThat(memoryDisk.exists(NAME)).isFalse();
    }

    @Test
    void lowDiskSpaceEndsThePacing() {
        disk.delete(NAME);
        memoryDisk.setCapacityBytes(memoryDisk.getUsedBytes() + LOW_SPACE_BYTES - 1);

        runIntervals(1);

        assertThat(memoryDisk.list("")).isEmpty();
    }

    private PacedDeletionDisk openDisk() {
        return new PacedDeletionDisk(memoryDisk, () -> timeNs, LOW_SPACE_BYTES);
    }

    private void runIntervals(int intervalCount) {
        for (int interval = 0; interval < intervalCount; interval++) {
            timeNs += TimeUnit.MILLISECONDS.toNanos(4);
            assertThat(disk.doWork()).isEqualTo(1);
            assertThat(disk.doWork()).isZero();
        }
    }
}
