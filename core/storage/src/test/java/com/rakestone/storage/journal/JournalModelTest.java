package com.rakestone.storage.journal;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.storage.LogPosition;
import com.rakestone.storage.StorageFixture;
import com.rakestone.storage.TestBatch;
import com.rakestone.storage.memory.MemoryDisk;
import com.rakestone.storage.memory.SimulatedCrashException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the journal with a list under random appends, truncations, snapshots, crashes and power losses. */
class JournalModelTest {
    private final MemoryDisk disk = new MemoryDisk();
    private final StorageFixture fixture = new StorageFixture(disk);
    private final List<TestBatch> expected = new ArrayList<>();

    /** The journal before each truncation that may not be durable yet. */
    private final List<List<TestBatch>> earlierVersions = new ArrayList<>();

    private RandomGenerator random;
    private JournalCursor cursor;
    private long cursorIndex;
    private long epoch = 1;
    private long syncedIndex;

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("journalModelSeedCount", 30));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void journalMatchesTheModelAndKeepsWhatWasSynced(int seed) {
        random = new SplittableRandom(seed);
        cursor = fixture.getJournal().openCursor();
        for (int step = 0; step < 2500; step++) {
            try {
                runRandomStep();
            } catch (SimulatedCrashException e) {
                restart();
            }
            syncedIndex = fixture.getJournal().getSyncedIndex();
            if (fixture.getJournal().isSynced()) {
                earlierVersions.clear();
            }
        }
        disk.crashProcess();
        restart();
    }

    private void runRandomStep() {
        switch (random.nextInt(10)) {
            case 0, 1, 2 -> appendBatch();
            case 3, 4 -> fixture.runWriter();
            case 5, 6, 7 -> fixture.runBackground();
            case 8 -> readBatches();
            default -> runRareStep();
        }
    }

    private void runRareStep() {
        switch (random.nextInt(12)) {
            case 0 -> truncate();
            case 1 -> takeSnapshot();
            case 2 -> disk.crashAtOperation(random.nextInt(1, 60));
            case 3, 4 -> epoch++;
            default -> {
                cursorIndex = random.nextLong(
                        fixture.getJournal().getFirstIndex(),
                        fixture.getJournal().getLastIndex() + 2);
                cursor.seek(cursorIndex);
            }
        }
    }

    private void appendBatch() {
        int bodyLength = random.nextInt(random.nextBoolean() ? 10 : 490);
        TestBatch batch =
                new TestBatch(epoch, fixture.getJournal().getLastIndex() + 1, random.nextInt(1, 5), bodyLength);
        if (fixture.getJournal().append(batch.encode())) {
            expected.add(batch);
        }
    }

    private void truncate() {
        int keptCount = Math.max(0, expected.size() - random.nextInt(60));
        long index = keptCount == 0 ? 0 : expected.get(keptCount - 1).getLastIndex();
        if (index >= fixture.getSnapshots().getLatestIndex()
                && fixture.getJournal().truncateAfter(index)) {
            earlierVersions.add(List.copyOf(expected));
            expected.subList(keptCount, expected.size()).clear();
            epoch++;
        }
    }

    private void takeSnapshot() {
        if (syncedIndex > fixture.getSnapshots().getLatestIndex()) {
            fixture.takeSnapshot(new LogPosition(findBatch(syncedIndex).epoch(), syncedIndex), new byte[10], List.of());
        }
    }

    private void readBatches() {
        for (int i = random.nextInt(20); i > 0 && cursor.poll() == CursorStatus.READY; i--) {
            TestBatch expectedBatch = findBatch(cursorIndex);
            assertThat(TestBatch.decode(cursor.getBatch())).isEqualTo(expectedBatch);
            cursorIndex = expectedBatch.getLastIndex() + 1;
            cursor.advance();
        }
        assertThat(fixture.getJournal().getDamage()).isNull();
    }

    private void restart() {
        List<TestBatch> synced = expected.stream()
                .filter(batch -> batch.getLastIndex() <= syncedIndex)
                .toList();
        earlierVersions.add(List.copyOf(expected));
        reopenDespiteCrashes();
        expected.clear();
        JournalSummary summary = fixture.readOffline(expected);

        Journal journal = fixture.getJournal();
        assertThat(fixture.isRebuilding()).isFalse();
        assertThat(summary.problems()).isEmpty();
        assertThat(journal.getLastPosition()).isEqualTo(summary.last());
        assertThat(Collections.indexOfSubList(expected, synced)).isZero();
        assertThat(earlierVersions).anyMatch(version -> Collections.indexOfSubList(version, expected) == 0);
        assertThat(expected)
                .filteredOn(batch -> batch.firstIndex() >= journal.getFirstIndex())
                .allMatch(batch -> journal.getEpochAt(batch.firstIndex()) == batch.epoch());
        cursor = journal.openCursor();
    }

    private void reopenDespiteCrashes() {
        if (random.nextBoolean()) {
            disk.losePower(random);
        }
        disk.crashAtOperation(random.nextInt(1, 30));
        try {
            fixture.reopen();
            disk.cancelScheduledFaults();
        } catch (SimulatedCrashException e) {
            reopenDespiteCrashes();
        }
    }

    private TestBatch findBatch(long index) {
        return expected.stream()
                .filter(batch -> batch.getLastIndex() >= index)
                .findFirst()
                .orElseThrow();
    }
}
