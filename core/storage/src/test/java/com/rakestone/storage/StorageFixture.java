package com.rakestone.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.journal.CursorStatus;
import com.rakestone.storage.journal.Journal;
import com.rakestone.storage.journal.JournalCursor;
import com.rakestone.storage.journal.JournalSummary;
import com.rakestone.storage.journal.OfflineJournalReader;
import com.rakestone.storage.snapshot.DerivedFile;
import com.rakestone.storage.snapshot.Snapshot;
import com.rakestone.storage.snapshot.SnapshotJob;
import com.rakestone.storage.snapshot.SnapshotStatus;
import com.rakestone.storage.snapshot.SnapshotStore;
import com.rakestone.storage.snapshot.SnapshotWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.CachedNanoClock;
import org.agrona.concurrent.UnsafeBuffer;

/** One replica's storage, with its agents run by the test's thread. */
public final class StorageFixture implements AutoCloseable {
    public static final ReplicaIdentity IDENTITY = new ReplicaIdentity(0xC1, 1, 2);
    private static final int MAX_DUTY_CYCLES = 100_000;

    private final CachedNanoClock clock = new CachedNanoClock();
    private final StorageContext context;
    private final StorageOptions options;
    private Storage storage;
    private boolean isArchiveStalled;

    /** Formats {@code disk} and opens it. */
    public StorageFixture(Disk disk) {
        this(disk, disk, StorageOptions.small());
    }

    public StorageFixture(Disk disk, Disk archiveDisk, StorageOptions options) {
        this.options = options;
        context = new StorageContext(disk, archiveDisk, clock, Wakeups.NONE);
        Storage.format(disk, IDENTITY, options);
        storage = Storage.open(context, IDENTITY, options);
    }

    public void reopen() {
        storage.close();
        storage = Storage.open(context, IDENTITY, options);
    }

    public StorageOptions getOptions() {
        return options;
    }

    public void setArchiveStalled(boolean isStalled) {
        isArchiveStalled = isStalled;
    }

    public Storage getStorage() {
        return storage;
    }

    public Journal getJournal() {
        return storage.getJournal();
    }

    public SnapshotStore getSnapshots() {
        return storage.getSnapshots();
    }

    public boolean isRebuilding() {
        return storage.getMetadata().getSynced().rebuilding();
    }

    public int runWriter() {
        return runAgent(storage.getWriterAgent());
    }

    public int runBackground() {
        clock.advance(TimeUnit.MILLISECONDS.toNanos(10));
        int workCount = storage.getBackgroundAgents().stream()
                .mapToInt(StorageFixture::runAgent)
                .sum();
        return workCount + (isArchiveStalled ? 0 : runAgent(storage.getArchiveAgent()));
    }

    public void runUntil(BooleanSupplier condition) {
        for (int cycle = 0; !condition.getAsBoolean(); cycle++) {
            assertThat(cycle).as("duty cycles").isLessThan(MAX_DUTY_CYCLES);
            runWriter();
            runBackground();
        }
    }

    public void runUntilIdle() {
        runUntil(() -> getJournal().isSynced()
                && getJournal().getSyncedIndex() == getJournal().getLastIndex()
                && runBackground() == 0);
    }

    private static int runAgent(Agent agent) {
        try {
            return agent.doWork();
        } catch (RuntimeException e) {
            throw e;
        } catch (Exception e) {
            throw new AssertionError(e);
        }
    }

    /** Returns a batch of two entries that continues the journal. */
    public TestBatch createNextBatch(long epoch) {
        return new TestBatch(epoch, getJournal().getLastIndex() + 1, 2, 200);
    }

    public TestBatch append(long epoch) {
        TestBatch batch = createNextBatch(epoch);
        assertThat(getJournal().append(batch.encode())).isTrue();
        return batch;
    }

    /** Writes each batch as its own block: 512 bytes on a default {@link MemoryDisk}, 31 to a segment. */
    public List<TestBatch> appendSynced(long epoch, int batchCount) {
        List<TestBatch> batches = new ArrayList<>();
        for (int i = 0; i < batchCount; i++) {
            batches.add(append(epoch));
            runUntil(getJournal()::isSynced);
        }
        return batches;
    }

    public List<TestBatch> readFrom(long index) {
        JournalCursor cursor = getJournal().openCursor();
        cursor.seek(index);
        List<TestBatch> batches = readAvailable(cursor);
        assertThat(cursor.poll()).isEqualTo(CursorStatus.END);
        cursor.release();
        return batches;
    }

    public List<TestBatch> readAvailable(JournalCursor cursor) {
        List<TestBatch> batches = new ArrayList<>();
        runUntil(() -> {
            for (; cursor.poll() == CursorStatus.READY; cursor.advance()) {
                batches.add(TestBatch.decode(cursor.getBatch()));
            }
            return cursor.poll() != CursorStatus.LOADING;
        });
        return batches;
    }

    /** Adds every archived and live batch to {@code batches}. */
    public JournalSummary readOffline(List<TestBatch> batches) {
        return OfflineJournalReader.read(
                context.disk(), context.archiveDisk(), 1, batch -> batches.add(TestBatch.decode(batch)));
    }

    /** Takes a snapshot with a short state at the journal's last position. */
    public Snapshot takeSnapshot() {
        return takeSnapshot(getJournal().getLastPosition(), new byte[10], List.of());
    }

    public Snapshot takeSnapshot(LogPosition position, byte[] state, List<DerivedFile> derivedFiles) {
        SnapshotWriter writer = getSnapshots().beginSnapshot(position, 1000 * position.index());
        for (int offset = 0; offset < state.length; offset += 1000) {
            UnsafeBuffer part = new UnsafeBuffer(state, offset, Math.min(1000, state.length - offset));
            runUntil(() -> writer.offer(part, 0, part.capacity()));
        }
        writer.enableFileDigests();
        writer.finish(derivedFiles);
        assertThat(runJob(writer)).isEqualTo(SnapshotStatus.COMPLETED);
        return getSnapshots().getLatest();
    }

    public SnapshotStatus runJob(SnapshotJob job) {
        runUntil(() -> job.getStatus() != SnapshotStatus.IN_PROGRESS);
        return job.getStatus();
    }

    @Override
    public void close() {
        storage.close();
    }
}
