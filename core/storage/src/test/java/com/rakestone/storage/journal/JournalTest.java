package com.rakestone.storage.journal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.storage.StorageFixture;
import com.rakestone.storage.TestBatch;
import com.rakestone.storage.memory.MemoryDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class JournalTest {
    private final MemoryDisk disk = new MemoryDisk();
    private final StorageFixture fixture = new StorageFixture(disk);
    private final Journal journal = fixture.getJournal();

    @Test
    void queuedBatchesAreReadableAtOnceAndSyncedByOneWrite() {
        long operationCount = disk.getOperationCount();
        List<TestBatch> batches = List.of(fixture.append(1), fixture.append(1), fixture.append(1));
        assertThat(fixture.readFrom(1)).isEqualTo(batches);
        assertThat(journal.getSyncedIndex()).isZero();

        fixture.runWriter();

        assertThat(journal.getSyncedIndex()).isEqualTo(6);
        assertThat(disk.getOperationCount()).isEqualTo(operationCount + 2);
    }

    @Test
    void fullTailRefusesAppendsUntilTheWriterProgresses() {
        int acceptedCount = 0;
        while (journal.append(fixture.createNextBatch(1).encode())) {
            acceptedCount++;
        }
        assertThat(journal.getLastIndex()).isEqualTo(2L * acceptedCount);

        fixture.runWriter();

        assertThat(journal.append(fixture.createNextBatch(1).encode())).isTrue();
    }

    @Test
    void syncOfTruncatedEntriesDoesNotCountForTheirReplacements() {
        fixture.append(1);
        fixture.append(1);
        journal.truncateAfter(2);
        fixture.append(2);

        fixture.runWriter();
        assertThat(journal.getSyncedIndex()).isEqualTo(2);
        fixture.runUntilIdle();
        assertThat(journal.getSyncedIndex()).isEqualTo(4);
    }

    @Test
    void truncationAcrossSegmentsSurvivesRestart() {
        List<TestBatch> batches = new ArrayList<>(fixture.appendSynced(1, 100).subList(0, 10));
        journal.truncateAfter(20);
        assertThat(journal.getSyncedIndex()).isEqualTo(20);
        batches.addAll(fixture.appendSynced(2, 3));
        fixture.reopen();

        assertThat(fixture.readFrom(1)).isEqualTo(batches);
    }

    @Test
    void truncationInsideABatchAndAppendWithAGapAreRefused() {
        fixture.appendSynced(1, 2);

        assertThatThrownBy(() -> journal.truncateAfter(3)).hasMessageContaining("index 3 is not a batch boundary");
        assertThatThrownBy(() -> journal.append(new TestBatch(1, 6, 1, 0).encode()))
                .hasMessageContaining("firstIndex 6");
    }

    @Test
    void epochBoundariesAndJournalTimeSurviveRestart() {
        fixture.appendSynced(1, 40);
        fixture.appendSynced(4, 40);
        TestBatch last = fixture.appendSynced(8, 40).get(39);
        fixture.reopen();
        Journal reopened = fixture.getJournal();

        assertThat(LongStream.of(0, 80, 81, 161, 241).map(reopened::getEpochAt))
                .containsExactly(0L, 1L, 4L, 8L, Journal.UNKNOWN);
        assertThat(LongStream.of(0, 1, 3, 4, 9).map(reopened::getLastIndexOfEpoch))
                .containsExactly(0L, 80L, 80L, 160L, 240L);
        assertThat(reopened.getLastJournalTimeNs()).isEqualTo(last.getJournalTimeNs());
    }

    @Test
    void moreEpochsThanASegmentHeaderHoldsSurviveRestart() {
        for (int epoch = 1; epoch <= 100; epoch++) {
            assertThat(journal.append(new TestBatch(epoch, epoch, 1, 0).encode()))
                    .isTrue();
        }
        fixture.runUntilIdle();
        fixture.reopen();

        assertThat(LongStream.rangeClosed(1, 100))
                .allMatch(index -> fixture.getJournal().getEpochAt(index) == index);
    }

    @Test
    void cursorStartsAtAnyIndexAndCrossesFromDiskToMemory() {
        List<TestBatch> batches = fixture.appendSynced(1, 100);

        for (int index = 1; index <= 200; index += 7) {
            assertThat(fixture.readFrom(index)).isEqualTo(batches.subList((index - 1) / 2, 100));
        }
    }

    @Test
    void cursorReachesTheTailAlthoughEveryPrefetchOverlapsAnAppend() {
        List<TestBatch> expectedBatches = fixture.appendSynced(1, 100);
        List<TestBatch> batches = new ArrayList<>();
        JournalCursor cursor = journal.openCursor();
        cursor.seek(1);

        for (int cycle = 0; cycle < 100; cycle++) {
            expectedBatches.add(fixture.append(1));
            for (; cursor.poll() == CursorStatus.READY; cursor.advance()) {
                batches.add(TestBatch.decode(cursor.getBatch()));
            }
            fixture.runWriter();
            fixture.runBackground();
        }

        assertThat(batches).isEqualTo(expectedBatches);
    }

    @Test
    void outstandingTimeGrowsOnlyWhileTheWriterMakesNoProgress() {
        assertThat(journal.getWriteOutstandingNs(50)).isZero();
        fixture.append(1);
        assertThat(journal.getWriteOutstandingNs(100)).isZero();
        assertThat(journal.getWriteOutstandingNs(400)).isEqualTo(300);
        fixture.runWriter();
        fixture.append(1);
        assertThat(journal.getWriteOutstandingNs(500)).isZero();
    }

    @Test
    void failedWriteIsNeitherCountedNorRetried() {
        fixture.append(1);
        disk.failAtOperation(2);

        assertThatThrownBy(fixture::runWriter).hasMessageContaining("Input/output error");
        assertThatThrownBy(fixture::runUntilIdle).hasMessageContaining("An earlier write");
        assertThat(journal.getSyncedIndex()).isZero();
    }

    @Test
    void fullDiskLosesNothingSynced() {
        disk.setCapacityBytes(disk.getUsedBytes() + 20_000);
        assertThatThrownBy(() -> fixture.appendSynced(1, 100)).hasMessageContaining("No space left");
        long syncedIndex = journal.getSyncedIndex();
        fixture.reopen();

        assertThat(fixture.getJournal().getLastIndex()).isPositive().isEqualTo(syncedIndex);
        assertThat(fixture.isRebuilding()).isFalse();
    }
}
