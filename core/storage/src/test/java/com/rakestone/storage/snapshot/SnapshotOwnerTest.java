package com.rakestone.storage.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.protocol.sbe.SnapshotManifestEncoder;
import com.rakestone.protocol.sbe.SnapshotManifestOwnerEncoder;
import com.rakestone.storage.ReplicaIdentity;
import com.rakestone.storage.Storage;
import com.rakestone.storage.StorageContext;
import com.rakestone.storage.StorageFixture;
import com.rakestone.storage.StorageOptions;
import com.rakestone.storage.disk.Checksum;
import com.rakestone.storage.disk.DiskFile;
import com.rakestone.storage.disk.OpenMode;
import com.rakestone.storage.memory.MemoryDisk;
import com.rakestone.storage.metadata.ReplicaMetadata;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.agrona.concurrent.CachedNanoClock;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SnapshotOwnerTest {
    private static final ReplicaIdentity OTHER_GROUP = new ReplicaIdentity(0xC1, 7, 2);

    private final SnapshotFixture source = new SnapshotFixture();
    private final Snapshot snapshot = source.advanceAndSnapshot();
    private final MemoryDisk disk = new MemoryDisk();

    @ParameterizedTest
    @CsvSource({"0xC1, 7, true", "0xC1, 7, false", "0xC2, 1, true", "0xC2, 1, false"})
    void snapshotOfAnotherGroupIsRefusedAndKept(long clusterId, int groupId, boolean isFormatted) throws IOException {
        ReplicaIdentity identity = new ReplicaIdentity(clusterId, groupId, 2);
        if (isFormatted) {
            Storage.format(disk, identity, StorageOptions.small());
        }
        copySnapshot();
        List<String> names = disk.list("");

        assertThatThrownBy(() -> openStorage(identity))
                .hasMessageContaining("belongs to cluster 00000000000000c1, group 1;");
        assertThat(disk.list("")).isEqualTo(names);
    }

    @Test
    void transferredSnapshotOfAnotherGroupIsRefused() {
        byte[] stream = source.readStream(source.openSender());
        byte[] manifest = ManifestCodec.encode(snapshot, Manifest.Owner.fromIdentity(OTHER_GROUP));
        System.arraycopy(manifest, 0, stream, 0, manifest.length);

        assertThat(new SnapshotFixture().installStream(stream)).isEqualTo(SnapshotStatus.FAILED);
    }

    @Test
    void releasedManifestOpensBesideItsJournal() throws IOException {
        removeOwner();

        assertThat(source.restartAndVerify()).isEqualTo(10);
    }

    @Test
    void releasedManifestOpensAfterARestore() throws IOException {
        removeOwner();
        ReplicaMetadata restored =
                ReplicaMetadata.FORMATTED.withPromisedEpoch(snapshot.position().epoch() + 1);
        Storage.createData(disk, StorageFixture.IDENTITY, StorageOptions.small(), restored, () -> {});
        copySnapshot();

        assertThat(openStorage(StorageFixture.IDENTITY).getJournal().getLastPosition())
                .isEqualTo(snapshot.position());
    }

    @Test
    void releasedManifestIsRefusedInAFormattedDirectory() throws IOException {
        removeOwner();
        Storage.format(disk, OTHER_GROUP, StorageOptions.small());
        copySnapshot();

        assertThatThrownBy(() -> openStorage(OTHER_GROUP)).hasMessageContaining("names no group");
    }

    @Test
    void releasedManifestIsRefusedInAnEmptyDirectory() throws IOException {
        removeOwner();
        copySnapshot();

        assertThatThrownBy(() -> openStorage(OTHER_GROUP)).hasMessageContaining("names no group");
    }

    @Test
    void releasedManifestIsRefusedBesideAnotherJournal() throws IOException {
        removeOwner();
        try (StorageFixture replica = new StorageFixture(disk)) {
            replica.appendSynced(1, 1);
        }
        copySnapshot();

        assertThatThrownBy(() -> openStorage(StorageFixture.IDENTITY)).hasMessageContaining("names no group");
    }

    @Test
    void releasedManifestOfAnotherGroupIsRefusedBesideADamagedJournal() throws IOException {
        removeOwner();
        Storage.format(disk, OTHER_GROUP, StorageOptions.small());
        disk.list("journal-").forEach(disk::delete);
        copySnapshot();

        assertThatThrownBy(() -> openStorage(OTHER_GROUP)).hasMessageContaining("names no group");
    }

    private void copySnapshot() throws IOException {
        new SnapshotFiles(source.disk).copySnapshot(snapshot, disk);
    }

    private Storage openStorage(ReplicaIdentity identity) {
        return Storage.open(StorageContext.of(disk, new CachedNanoClock()), identity, StorageOptions.small());
    }

    /** Rewrites the manifest as release 0.3.0 wrote it. */
    private void removeOwner() {
        byte[] manifest = ManifestCodec.encode(snapshot, Manifest.Owner.fromIdentity(StorageFixture.IDENTITY));
        int length = manifest.length - SnapshotManifestOwnerEncoder.BLOCK_LENGTH;
        UnsafeBuffer buffer = new UnsafeBuffer(manifest);
        new SnapshotManifestEncoder().wrap(buffer, 0).manifestLength(length);
        new Checksum().seal(buffer, 0, length);
        try (DiskFile file = source.disk.open(SnapshotFiles.getManifestName(snapshot.number()), OpenMode.WRITE)) {
            file.write(0, ByteBuffer.wrap(manifest, 0, length));
            file.truncate(length);
        }
    }
}
