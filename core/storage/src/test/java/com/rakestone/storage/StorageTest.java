package com.rakestone.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.FileSystemDisk;
import com.rakestone.storage.memory.MemoryDisk;
import com.rakestone.storage.metadata.ReplicaMetadata;
import com.rakestone.storage.snapshot.Snapshot;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StorageTest {
    private final MemoryDisk disk = new MemoryDisk();
    private final StorageFixture fixture = new StorageFixture(disk);

    @Test
    void formattedReplicaIsEmptyAndNotRebuilding() {
        assertThat(fixture.getStorage().getMetadata().get()).isEqualTo(ReplicaMetadata.FORMATTED);
        assertThat(fixture.getJournal().getLastPosition()).isEqualTo(LogPosition.NONE);
    }

    @Test
    void wipedReplicaStaysRebuildingAcrossRestarts() {
        disk.wipe();
        fixture.reopen();
        List<TestBatch> batches = fixture.appendSynced(1, 3);
        fixture.reopen();

        assertThat(fixture.isRebuilding()).isTrue();
        assertThat(fixture.readFrom(1)).isEqualTo(batches);
    }

    @Test
    void formatRefusesExistingData() {
        fixture.close();

        assertThatThrownBy(() -> Storage.format(disk, StorageFixture.IDENTITY, StorageOptions.small()))
                .hasMessageContaining("already holds");
    }

    @Test
    void directoryOfAnotherReplicaIsRefusedAndUnlocked() {
        fixture.close();

        assertThatThrownBy(() -> openAs(new ReplicaIdentity(0xC1, 1, 0)))
                .hasMessageContainingAll("replica 2", "replica 0");
        fixture.reopen();
        assertThat(fixture.isRebuilding()).isFalse();
    }

    @Test
    void journalOfAnotherClusterIsRefusedEvenWithoutMetadata() {
        fixture.close();
        disk.delete("replica.meta");
        long operationCount = disk.getOperationCount();

        assertThatThrownBy(() -> openAs(new ReplicaIdentity(0xC2, 1, 2)))
                .hasMessageContaining("belongs to cluster 00000000000000c1");
        assertThat(disk.getOperationCount()).isEqualTo(operationCount);
    }

    @Test
    void invalidOptionIsNamedWithItsValue() {
        assertThatThrownBy(() -> StorageOptions.small().segmentLength(5000))
                .hasMessageContaining("segmentLength is 5000");
        assertThatThrownBy(() ->
                        new StorageFixture(disk, disk, StorageOptions.small().tailLength(4096)))
                .hasMessageContaining("tailLength is 4096");
    }

    @Test
    void realDirectoryKeepsJournalSnapshotsAndArchivesAcrossRestart(@TempDir Path directory) {
        Disk realDisk = FileSystemDisk.create(directory.resolve("group/replica"));
        try (StorageFixture real = new StorageFixture(realDisk)) {
            List<TestBatch> batches = real.appendSynced(1, 8);
            real.takeSnapshot();
            batches.addAll(real.appendSynced(2, 4));
            Snapshot snapshot = real.takeSnapshot();
            real.runUntilIdle();
            real.reopen();

            List<TestBatch> offlineBatches = new ArrayList<>();
            assertThat(real.readOffline(offlineBatches).problems()).isEmpty();
            assertThat(offlineBatches).isEqualTo(batches);
            assertThat(realDisk.list("archive-")).hasSize(2);
            assertThat(real.getSnapshots().getLatest()).isEqualTo(snapshot);
            assertThat(real.readFrom(17)).isEqualTo(batches.subList(8, 12));
        }
    }

    private void openAs(ReplicaIdentity identity) {
        Storage.open(StorageContext.of(disk, () -> 0), identity, StorageOptions.small())
                .close();
    }
}
