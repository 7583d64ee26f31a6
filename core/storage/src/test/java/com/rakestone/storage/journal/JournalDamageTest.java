package com.rakestone.storage.journal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.storage.StorageFixture;
import com.rakestone.storage.TestBatch;
import com.rakestone.storage.disk.OpenMode;
import com.rakestone.storage.memory.MemoryDisk;
import com.rakestone.storage.memory.SimulatedCrashException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Each test starts with 80 batches: 31 in each of segments 1 and 2, and 18 in segment 3. */
class JournalDamageTest {
    private static final int HEADER_BLOCK_LENGTH = 128;
    private static final int BLOCK_LENGTH = 512;

    private final MemoryDisk disk = new MemoryDisk();
    private final StorageFixture fixture = new StorageFixture(disk);
    private final List<TestBatch> batches = fixture.appendSynced(1, 80);

    /** Power fails during a write of many sectors, any subset of which persists. Only that write may be cut. */
    @Test
    void tornTailIsCutWithoutRebuilding() {
        int cutCount = 0;
        for (int seed = 0; seed < 40; seed++) {
            List<TestBatch> unsynced = List.of(fixture.append(1), fixture.append(1));
            disk.crashAtOperation(2);
            assertThatThrownBy(fixture::runWriter).isInstanceOf(SimulatedCrashException.class);
            disk.losePower(new SplittableRandom(seed));
            fixture.reopen();
            long lastIndex = fixture.getJournal().getLastIndex();
            unsynced.stream().filter(batch -> batch.getLastIndex() <= lastIndex).forEach(batches::add);
            cutCount += lastIndex < unsynced.get(0).firstIndex() ? 1 : 0;

            assertThat(fixture.isRebuilding()).isFalse();
            assertThat(fixture.readFrom(1)).isEqualTo(batches);
        }
        assertThat(cutCount).isBetween(1, 39);
    }

    /** A bit flips in a block that later blocks prove was synced. The replica rebuilds from the intact prefix. */
    @Test
    void flippedBitInLastSegmentMarksTheReplicaRebuilding() {
        flipBitInBlock(3, 5);
        String damage = JournalScan.read(disk, StorageFixture.IDENTITY).findDamage(0);
        fixture.reopen();

        assertThat(damage).isEqualTo("journal-000000000003.seg is damaged at offset 2688, after index 134");
        assertRebuildingWithBatches(67);
    }

    /** One block's write is lost while later ones persist. The hole is damage, not the journal's end. */
    @Test
    void holeBeforeLaterBlocksIsDamage() {
        disk.open(SegmentNames.getName(3), OpenMode.WRITE).write(getBlockOffset(5), ByteBuffer.allocate(BLOCK_LENGTH));

        assertRebuildingWithBatches(67);
    }

    /** Repair rewrites the damaged batch with identical bytes. The old blocks after it must not reappear. */
    @Test
    void blocksAfterRepairedDamageStayCut() {
        flipBitInBlock(3, 5);
        fixture.reopen();
        fixture.appendSynced(1, 1);

        assertRebuildingWithBatches(68);
    }

    /** A cursor finds a flipped bit in a sealed segment. Truncating and copying from a peer restores the journal. */
    @Test
    void flippedBitInSealedSegmentIsReportedAndRepaired() {
        flipBitInBlock(1, 10);
        Journal journal = fixture.getJournal();
        JournalCursor cursor = journal.openCursor();
        cursor.seek(1);
        assertThat(fixture.readAvailable(cursor)).isEqualTo(batches.subList(0, 10));
        assertThat(cursor.poll()).isEqualTo(CursorStatus.DAMAGED);

        journal.truncateAfter(journal.getDamage().lastIntactIndex());
        fixture.appendSynced(1, 70);

        assertThat(journal.getDamage()).isNull();
        assertThat(fixture.readAvailable(cursor)).isEqualTo(batches.subList(10, 80));
        assertThat(fixture.readOffline(new ArrayList<>()).problems()).isEmpty();
    }

    @Test
    void damageThatASnapshotCoversReadsAsPruned() {
        fixture.takeSnapshot();
        flipBitInBlock(1, 0);
        JournalCursor cursor = fixture.getJournal().openCursor();
        cursor.seek(1);

        assertThat(fixture.readAvailable(cursor)).isEmpty();
        assertThat(cursor.poll()).isEqualTo(CursorStatus.PRUNED);
        assertThat(fixture.getJournal().getDamage()).isNull();
    }

    @Test
    void damagedHeaderOfLastSegmentIsNotMistakenForASpare() {
        disk.flipBit(SegmentNames.getName(3), 40, 0);

        assertRebuildingWithBatches(62);
    }

    @Test
    void missingLastSegmentIsDamage() {
        disk.delete(SegmentNames.getName(3));

        assertRebuildingWithBatches(62);
    }

    @Test
    void missingMiddleSegmentIsDamage() {
        disk.delete(SegmentNames.getName(2));

        assertRebuildingWithBatches(0);
    }

    @Test
    void offlineReaderReportsDamageContinuesAndNeverWrites() {
        flipBitInBlock(1, 10);
        long operationCount = disk.getOperationCount();
        List<TestBatch> readBatches = new ArrayList<>();

        JournalSummary summary = fixture.readOffline(readBatches);

        batches.remove(10);
        assertThat(readBatches).isEqualTo(batches);
        assertThat(summary.problems())
                .containsExactly(
                        "journal-000000000001.seg is damaged at offset 5248, after index 20",
                        "Indexes 21 to 22 are missing");
        assertThat(disk.getOperationCount()).isEqualTo(operationCount);
    }

    private void assertRebuildingWithBatches(int batchCount) {
        for (int restart = 0; restart < 2; restart++) {
            fixture.reopen();
            assertThat(fixture.isRebuilding()).isTrue();
            assertThat(fixture.readFrom(1)).isEqualTo(batches.subList(0, batchCount));
        }
    }

    private void flipBitInBlock(long segmentNumber, int blockIndex) {
        disk.flipBit(SegmentNames.getName(segmentNumber), getBlockOffset(blockIndex) + 200, 3);
    }

    private static long getBlockOffset(int blockIndex) {
        return HEADER_BLOCK_LENGTH + (long) blockIndex * BLOCK_LENGTH;
    }
}
