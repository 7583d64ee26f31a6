package com.rakestone.storage.journal;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.storage.StorageFixture;
import com.rakestone.storage.disk.DiskFile;
import com.rakestone.storage.disk.OpenMode;
import com.rakestone.storage.memory.MemoryDisk;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test inserts one defect into three segments with 160 entries, all of which two overlapping archives hold too. */
class JournalVerifierTest {
    private static final int LAST_INDEX = 160;
    private static final int BLOCK_LENGTH = 512;
    private static final int SIXTH_BLOCK_OFFSET = 128 + 5 * BLOCK_LENGTH;
    private static final String LAST_SEGMENT = SegmentNames.getName(3);
    private static final String SECOND_ARCHIVE = ArchiveSource.getName(101, LAST_INDEX, 0);

    private final MemoryDisk disk = new MemoryDisk();
    private final MemoryDisk archiveDisk = new MemoryDisk();
    private long snapshotIndex;

    @BeforeEach
    void writeJournal() {
        try (StorageFixture fixture = new StorageFixture(disk)) {
            fixture.appendSynced(1, LAST_INDEX / 2);
            fixture.runUntilIdle();
        }
        JournalBackup.archiveRange(disk, disk, 1, LAST_INDEX, archiveDisk);
        JournalBackup.archiveRange(disk, disk, 101, LAST_INDEX, archiveDisk);
    }

    @Test
    void intactFilesAndPrunedSegmentHaveNoProblem() {
        snapshotIndex = LAST_INDEX;
        assertThat(listProblems(1)).isEmpty();

        disk.delete(SegmentNames.getName(1));
        assertThat(listProblems(1)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void flippedBitInArchivedPartOfSegmentIsFound(int number) {
        disk.flipBit(SegmentNames.getName(number), SIXTH_BLOCK_OFFSET + 200, 3);

        assertProblem(SegmentNames.getName(number) + " is damaged");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5, 20, -6, -1})
    void flippedBitInOverlappedArchiveIsFound(int offset) {
        archiveDisk.flipBit(SECOND_ARCHIVE, Math.floorMod(offset, archiveDisk.getFileLength(SECOND_ARCHIVE)), 3);

        assertProblem(SECOND_ARCHIVE + " is damaged");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4, 100})
    void truncatedArchiveIsFound(int missingLength) {
        truncateFile(archiveDisk, SECOND_ARCHIVE, archiveDisk.getFileLength(SECOND_ARCHIVE) - missingLength);

        assertProblem(SECOND_ARCHIVE + " is damaged");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 10, 200})
    void truncatedLastSegmentIsFoundWithoutSnapshot(int blockPrefixLength) {
        truncateFile(disk, LAST_SEGMENT, SIXTH_BLOCK_OFFSET + blockPrefixLength);

        assertProblem(LAST_SEGMENT + " is truncated");
    }

    @Test
    void flippedBitInAnyByteOfBlockIsFound() {
        for (int offset = SIXTH_BLOCK_OFFSET; offset < SIXTH_BLOCK_OFFSET + BLOCK_LENGTH; offset++) {
            disk.flipBit(LAST_SEGMENT, offset, 3);
            assertProblem(LAST_SEGMENT + " is damaged");
            disk.flipBit(LAST_SEGMENT, offset, 3);
        }
    }

    @Test
    void truncatedSealedSegmentIsFound() {
        truncateFile(disk, SegmentNames.getName(2), SIXTH_BLOCK_OFFSET);

        assertProblem(SegmentNames.getName(2) + " is damaged");
    }

    @Test
    void zeroedEndBeforeTheSnapshotIsFound() {
        snapshotIndex = LAST_INDEX;
        try (DiskFile file = disk.open(LAST_SEGMENT, OpenMode.WRITE)) {
            file.write(SIXTH_BLOCK_OFFSET, ByteBuffer.allocate(20 * BLOCK_LENGTH));
        }

        assertProblem(LAST_SEGMENT + " ends at index 134, before the snapshot at index 160");
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void deletedSegmentIsFound(int number) {
        disk.delete(SegmentNames.getName(number));

        assertProblem(SegmentNames.getName(number) + " is missing");
    }

    @Test
    void lossOfEveryStartedSegmentIsFound() {
        List.of(1L, 2L, 3L).forEach(number -> disk.delete(SegmentNames.getName(number)));

        assertProblem("no journal segment");
    }

    @Test
    void damageBeforeTheFirstRequiredIndexIsIgnored() {
        disk.flipBit(SegmentNames.getName(1), SIXTH_BLOCK_OFFSET + 200, 3);

        assertThat(listProblems(101)).isEmpty();
    }

    private static void truncateFile(MemoryDisk fileDisk, String name, long length) {
        try (DiskFile file = fileDisk.open(name, OpenMode.WRITE)) {
            file.truncate(length);
        }
    }

    private void assertProblem(String expectedText) {
        assertThat(listProblems(1)).anyMatch(problem -> problem.contains(expectedText));
    }

    private List<String> listProblems(long fromIndex) {
        return JournalVerifier.listProblems(disk, archiveDisk, fromIndex, snapshotIndex);
    }
}
