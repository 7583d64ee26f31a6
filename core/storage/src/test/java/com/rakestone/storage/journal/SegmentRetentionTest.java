package com.rakestone.storage.journal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.storage.LogPosition;
import com.rakestone.storage.ReplicaIdentity;
import com.rakestone.storage.Storage;
import com.rakestone.storage.StorageFixture;
import com.rakestone.storage.StorageOptions;
import com.rakestone.storage.TestBatch;
import com.rakestone.storage.memory.MemoryDisk;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SegmentRetentionTest {
    private final MemoryDisk disk = new MemoryDisk();
    private final MemoryDisk archiveDisk = new MemoryDisk();
    private final StorageOptions options = StorageOptions.small();
    private final StorageFixture fixture = new StorageFixture(disk, archiveDisk, options);
    private final List<TestBatch> batches = new ArrayList<>();

    @Test
    void segmentsAreArchivedAndPrunedOnlyWhenBothSnapshotsCoverThem() {
        appendAndSnapshot(1);
        assertThat(fixture.getJournal().getFirstIndex()).isEqualTo(1);
        appendAndSnapshot(1);

        assertThat(fixture.getJournal().getFirstIndex()).isEqualTo(125);
        assertThat(archiveDisk.list("archive"))
                .containsExactly(ArchiveSource.getName(1, 62, 0), ArchiveSource.getName(63, 124, 0));
    }

    @Test
    void requestedEntriesAreArchivedOnceWithoutSnapshotsOrPruning() {
        ArchiveProgress progress = fixture.getJournal().getArchiveProgress();
        fixture.appendSynced(1, 40);
        fixture.runUntilIdle();
        for (long commitIndex : new long[] {70, 74}) {
            progress.requestArchive(commitIndex);
            fixture.runUntil(() -> progress.getArchivedIndex() == commitIndex);
        }
        assertThat(fixture.getJournal().getFirstIndex()).isEqualTo(1);
        assertThat(OfflineJournalReader.read(archiveDisk, archiveDisk, 1, batch -> true))
                .isEqualTo(new JournalSummary(1, new LogPosition(1, 74), 74, List.of()));

        appendAndSnapshot(2);

        assertThat(archiveDisk.list("archive"))
                .startsWith(
                        ArchiveSource.getName(1, 62, 0),
                        ArchiveSource.getName(63, 70, 0),
                        ArchiveSource.getName(71, 74, 0),
                        ArchiveSource.getName(75, 124, 0));
        assertThat(archiveDisk.exists("pending-archive-2")).isFalse();
        assertThat(progress.getLastGapIndex()).isZero();
    }

    @Test
    void copiedIndexAdvancesBeforeTheArchiveIsDurable() {
        ArchiveProgress progress = fixture.getJournal().getArchiveProgress();
        fixture.appendSynced(1, 40);
        fixture.runUntilIdle();

        progress.requestArchive(60);
        fixture.runUntil(() -> progress.getCopiedIndex() > 0);

        assertThat(progress.getArchivedIndex()).isZero();
    }

    @Test
    void staleBlocksOfARecycledSegmentAreNotData() {
        appendAndSnapshot(2);
        assertThat(disk.exists(SegmentNames.getRecycledName(1))).isTrue();
        batches.addAll(fixture.appendSynced(1, 80));
        assertThat(disk.exists(SegmentNames.getRecycledName(1))).isFalse();
        fixture.reopen();

        assertThat(fixture.isRebuilding()).isFalse();
        assertThat(fixture.readFrom(125)).isEqualTo(batches.subList(62, 220));
    }

    @Test
    void cursorPinsSegmentsUntilReleased() {
        JournalCursor cursor = fixture.getJournal().openCursor();
        cursor.seek(70);
        appendAndSnapshot(2);
        assertThat(fixture.getJournal().getFirstIndex()).isEqualTo(63);

        cursor.release();
        fixture.runUntilIdle();

        cursor.seek(70);
        assertThat(cursor.poll()).isEqualTo(CursorStatus.PRUNED);
    }

    @Test
    void lowDiskSpaceIsSignalledAndOverridesPins() {
        fixture.getJournal().openCursor().seek(1);
        appendAndSnapshot(2);
        assertThat(fixture.getStorage().isDiskSpaceLow()).isFalse();

        disk.setCapacityBytes(disk.getUsedBytes() + 20_000);
        fixture.runUntilIdle();

        assertThat(fixture.getStorage().isDiskSpaceLow()).isTrue();
        assertThat(fixture.getJournal().getFirstIndex()).isEqualTo(125);
    }

    @Test
    void optionalPinEndsBeforeDiskSpaceIsLow() {
        fixture.getJournal().openOptionalCursor().seek(1);
        fixture.getJournal().openCursor().seek(70);
        appendAndSnapshot(2);
        assertThat(fixture.getJournal().getFirstIndex()).isEqualTo(1);

        disk.setCapacityBytes(disk.getUsedBytes() + 2 * options.getLowDiskSpaceBytes());
        fixture.runUntilIdle();

        assertThat(fixture.getStorage().isDiskSpaceLow()).isFalse();
        assertThat(fixture.getJournal().getFirstIndex()).isEqualTo(63);
    }

    @Test
    void discardedArchivesAreNotWritten() {
        options.archivesDiscarded(true);
        fixture.reopen();
        appendAndSnapshot(2);

        assertThat(archiveDisk.list("")).isEmpty();
        assertThat(fixture.readOffline(new ArrayList<>()))
                .isEqualTo(new JournalSummary(125, new LogPosition(1, 280), 156, List.of()));
    }

    @Test
    void segmentIsArchivedFromMemory() {
        appendAndSnapshot(1);
        disk.flipBit(SegmentNames.getName(1), 5300, 0);
        appendAndSnapshot(1);

        assertHistoryIsComplete();
    }

    @Test
    void damagedSegmentOfAnEarlierProcessLeavesNoGap() {
        appendAndSnapshot(1);
        disk.flipBit(SegmentNames.getName(1), 5300, 0);
        fixture.reopen();
        appendAndSnapshot(1);

        assertThat(fixture.getJournal().getArchiveProgress().getLastGapIndex()).isZero();
        assertHistoryIsComplete();
    }

    @Test
    void damagedSegmentThatWasActiveAtARestartLeavesNoGap() {
        batches.addAll(fixture.appendSynced(1, 20));
        fixture.reopen();
        appendAndSnapshot(1);
        disk.flipBit(SegmentNames.getName(1), 5300, 0);
        appendAndSnapshot(1);

        assertHistoryIsComplete();
    }

    @Test
    void copyOfAnotherHistoryFillsNoGap() {
        appendAndSnapshot(1);
        MemoryDisk otherArchiveDisk = new MemoryDisk();
        try (StorageFixture other = new StorageFixture(new MemoryDisk(), otherArchiveDisk, options)) {
            other.appendSynced(2, 70);
            other.runUntilIdle();
        }
        fixture.reopen();
        archiveDisk.rollBackTo(otherArchiveDisk.copy());
        disk.flipBit(SegmentNames.getName(1), 5300, 0);
        appendAndSnapshot(1);

        assertThat(fixture.readOffline(new ArrayList<>()).problems()).containsExactly("Indexes 21 to 22 are missing");
    }

    @Test
    void archivesOfAnotherGroupAreRefused() {
        appendAndSnapshot(2);
        MemoryDisk otherDisk = new MemoryDisk();
        Storage.format(otherDisk, new ReplicaIdentity(StorageFixture.IDENTITY.clusterId(), 7, 0), options);

        assertThatThrownBy(() -> OfflineJournalReader.read(otherDisk, archiveDisk, 1, batch -> true))
                .hasMessageContainingAll(ArchiveSource.getName(1, 62, 0), "group 1; expected", "group 7");
    }

    @Test
    void truncatedEntriesAreNotArchived() {
        batches.addAll(fixture.appendSynced(1, 20).subList(0, 10));
        assertThat(fixture.getJournal().truncateAfter(20)).isTrue();
        appendAndSnapshot(2);

        assertThat(archiveDisk.list(""))
                .contains(ArchiveSource.getName(1, 20, 0))
                .doesNotContain("pending-archive-1");
        assertHistoryIsComplete();
    }

    @Test
    void segmentsOfEarlierProcessAreArchivedFromDisk() {
        appendAndSnapshot(1);
        fixture.reopen();
        appendAndSnapshot(3);

        assertThat(archiveDisk.list("pending-archive-"))
                .doesNotContain("pending-archive-1", "pending-archive-2", "pending-archive-3");
        assertHistoryIsComplete();
    }

    @Test
    void damagedSegmentWithoutACopyIsArchivedAroundTheDamage() {
        appendAndSnapshot(1);
        fixture.reopen();
        archiveDisk.delete("pending-archive-1");
        disk.flipBit(SegmentNames.getName(1), 5300, 0);
        appendAndSnapshot(1);

        assertThat(fixture.readOffline(new ArrayList<>()).problems()).containsExactly("Indexes 21 to 22 are missing");
    }

    @Test
    void flippedBitInAnArchiveIsReportedOrHarmless() {
        appendAndSnapshot(2);
        String name = ArchiveSource.getName(63, 124, 0);
        for (int offset = 0; offset < archiveDisk.getFileLength(name); offset += offset < 16 ? 1 : 13) {
            archiveDisk.flipBit(name, offset, offset % 8);
            List<TestBatch> readBatches = new ArrayList<>();
            List<String> problems = fixture.readOffline(readBatches).problems();

            assertThat(problems.isEmpty()).as("offset %d", offset).isEqualTo(readBatches.equals(batches));
            archiveDisk.flipBit(name, offset, offset % 8);
        }
    }

    @Test
    void offlineReaderFollowsSegmentsThatArePrunedWhileItReads() {
        appendAndSnapshot(1);
        List<TestBatch> readBatches = new ArrayList<>();

        JournalSummary summary = OfflineJournalReader.read(disk, archiveDisk, 1, batch -> {
            if (readBatches.isEmpty()) {
                appendAndSnapshot(4);
            }
            return readBatches.add(TestBatch.decode(batch));
        });

        assertThat(summary.problems()).isEmpty();
        assertThat(readBatches).isEqualTo(batches);
    }

    private void assertHistoryIsComplete() {
        List<TestBatch> readBatches = new ArrayList<>();
        assertThat(fixture.readOffline(readBatches).problems()).isEmpty();
        assertThat(readBatches).isEqualTo(batches);
    }

    /** Appends 70 batches (140 entries, a little over two segments) before each snapshot. */
    private void appendAndSnapshot(int snapshotCount) {
        for (int i = 0; i < snapshotCount; i++) {
            batches.addAll(fixture.appendSynced(1, 70));
            fixture.takeSnapshot();
            fixture.runUntilIdle();
        }
    }
}
