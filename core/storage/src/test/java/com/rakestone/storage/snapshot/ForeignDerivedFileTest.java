package com.rakestone.storage.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.protocol.sbe.SnapshotManifestDigestEncoder;
import com.rakestone.protocol.sbe.SnapshotManifestEncoder;
import com.rakestone.storage.disk.Checksum;
import com.rakestone.storage.disk.DiskFile;
import com.rakestone.storage.disk.OpenMode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A derived file is replaced by one of equal name and length, and the manifests are kept. */
class ForeignDerivedFileTest {
    private static final String FILE_NAME = "ids.run";
    private static final long OWN_SEED = 7;
    private static final long FOREIGN_SEED = 8;

    private final SnapshotFixture replica = new SnapshotFixture();
    private final DerivedFile file = replica.createFile(FILE_NAME, OWN_SEED);

    @Test
    void startDiscardsEverySnapshotThatListsAForeignFile() {
        replica.advanceAndSnapshot(file);
        replica.advanceAndSnapshot(file);
        replica.createFile(FILE_NAME, FOREIGN_SEED);

        assertStartDiscardsSnapshots();
        assertThat(replica.disk.list(SnapshotFiles.DERIVED_PREFIX)).isEmpty();
    }

    @Test
    void startUsesTheOlderSnapshotIfItListsNoForeignFile() throws IOException {
        Snapshot older = replica.advanceAndSnapshot();
        replica.advanceAndSnapshot(replica.createFile("later.run", OWN_SEED));
        replica.createFile("later.run", FOREIGN_SEED);

        assertThat(replica.restartAndVerify()).isEqualTo(older.position().index());
    }

    @Test
    void startAcceptsAnOwnFileWithoutADigest() {
        takeSnapshotWithoutDigests();

        replica.storage.reopen();

        assertThat(replica.getStore().getSnapshots()).hasSize(1);
    }

    @Test
    void digestVerificationFindsADifferenceBeforeTheLastSector() throws IOException {
        Snapshot snapshot = replica.advanceAndSnapshot(file);
        SnapshotFiles files = new SnapshotFiles(replica.disk);
        files.verifyDigests(snapshot);
        overwriteFirstBytes();

        assertThatThrownBy(() -> files.verifyDigests(snapshot))
                .isInstanceOf(IOException.class)
                .hasMessageContaining(FILE_NAME);
    }

    @Test
    void startDetectsAForeignFileWithAnEqualLastSector() {
        replica.advanceAndSnapshot(file);
        overwriteFirstBytes();

        assertStartDiscardsSnapshots();
    }

    @Test
    void concurrentVerificationRejectsAForeignFileAndTheNextStartUsesTheOlderSnapshot() throws IOException {
        DerivedFile otherFile = replica.createFile("other.run", OWN_SEED);
        Snapshot older = replica.advanceAndSnapshot(otherFile);
        replica.advanceAndSnapshot(otherFile, file);
        replica.storage.getOptions().verificationExecutor(Runnable::run);
        overwriteFirstBytes();

        replica.storage.reopen();

        assertThatThrownBy(replica.getStore()::awaitVerification)
                .isInstanceOf(SnapshotRejectedException.class)
                .hasMessageContaining(FILE_NAME);
        replica.storage.getOptions().verificationExecutor(null);
        assertThat(replica.restartAndVerify()).isEqualTo(older.position().index());
    }

    @Test
    void startDetectsAForeignFileWithoutADigest() {
        takeSnapshotWithoutDigests();
        replica.createFile(FILE_NAME, FOREIGN_SEED);

        assertStartDiscardsSnapshots();
    }

    @Test
    void startDetectsAForeignFileThatFollowsALongFile() {
        int length = 1025 * replica.disk.getChunkLength();
        try (DiskFile handle = replica.derivedDisk.open("long.run", OpenMode.WRITE)) {
            handle.write(0, ByteBuffer.allocate(length));
        }
        replica.advanceAndSnapshot(new DerivedFile("long.run", length), file);
        replica.createFile(FILE_NAME, FOREIGN_SEED);

        assertStartDiscardsSnapshots();
    }

    /** A flipped bit changes no timestamp, so it shows whether the start reads the file. */
    @Test
    void startReadsOnlyTheLastSectorOfAnUnchangedFile() {
        Snapshot snapshot = replica.advanceAndSnapshot(file);
        replica.disk.flipBit(SnapshotFiles.getDerivedPrefix(snapshot.generation()) + FILE_NAME, 0, 1);

        replica.storage.reopen();

        assertThat(replica.getStore().getSnapshots()).containsExactly(snapshot);
    }

    @Test
    void snapshotBeforeVersion3NeitherOffersNorOmitsAFile() {
        takeSnapshotWithoutDigests();
        replica.storage.reopen();
        Snapshot snapshot = replica.getStore().getLatest();
        SnapshotReceiver receiver = replica.getStore().openReceiver(Integer.MAX_VALUE);
        replica.storage.runUntil(() -> receiver.getOfferedHashes() != null);

        assertThat(receiver.getOfferedHashes()).isEmpty();
        assertThat(snapshot.listReusedFiles(
                        Set.of(snapshot.derivedFiles().get(0).digest().hash())))
                .isEmpty();
    }

    @Test
    void startAcceptsAnOwnFileUnderAnEarlierReleasesManifest() {
        takeSnapshotOfAnEarlierRelease();
        replica.createFile(FILE_NAME, OWN_SEED);

        replica.storage.reopen();

        assertThat(replica.getStore().getSnapshots()).hasSize(1);
    }

    @Test
    @ExpectedToFail(
            value = "a manifest without digests does not identify its files",
            withExceptions = AssertionError.class)
    void startDetectsAForeignFileUnderAnEarlierReleasesManifest() {
        takeSnapshotOfAnEarlierRelease();
        replica.createFile(FILE_NAME, FOREIGN_SEED);

        assertStartDiscardsSnapshots();
    }

    @Test
    void startDetectsAForeignFileThatDiffersOnlyAtTheEndOfALongFile() {
        int digestedLength = 1024 * replica.disk.getChunkLength();
        try (DiskFile handle = replica.derivedDisk.open("long.run", OpenMode.WRITE)) {
            handle.write(0, ByteBuffer.allocate(digestedLength + 1));
            replica.advanceAndSnapshot(new DerivedFile("long.run", digestedLength + 1));
            handle.write(digestedLength, ByteBuffer.wrap(new byte[] {1}));
        }

        assertStartDiscardsSnapshots();
    }

    /** Cuts the digests that follow the manifest's owner. */
    private void takeSnapshotOfAnEarlierRelease() {
        takeSnapshotWithoutDigests();
        String name =
                SnapshotFiles.getManifestName(replica.getStore().getLatest().number());
        try (DiskFile handle = replica.disk.open(name, OpenMode.WRITE)) {
            byte[] bytes = new byte[(int) handle.getLength() - SnapshotManifestDigestEncoder.BLOCK_LENGTH];
            handle.read(0, ByteBuffer.wrap(bytes));
            UnsafeBuffer manifest = new UnsafeBuffer(bytes);
            new SnapshotManifestEncoder().wrap(manifest, 0).manifestLength(bytes.length);
            new Checksum().seal(manifest, 0, bytes.length);
            handle.write(0, ByteBuffer.wrap(bytes));
            handle.truncate(bytes.length);
        }
    }

    private void assertStartDiscardsSnapshots() {
        replica.storage.reopen();
        replica.storage.runUntilIdle();
        assertThat(replica.getStore().getSnapshots()).isEmpty();
    }

    /** As before version 3, when release 0.3.0 must find no digest in the manifest. */
    private void takeSnapshotWithoutDigests() {
        replica.storage.appendSynced(1, 5);
        SnapshotWriter writer =
                replica.getStore().beginSnapshot(replica.storage.getJournal().getLastPosition(), 0);
        assertThat(writer.offer(new UnsafeBuffer(new byte[Long.BYTES]), 0, Long.BYTES))
                .isTrue();
        writer.finish(List.of(file));
        assertThat(replica.storage.runJob(writer)).isEqualTo(SnapshotStatus.COMPLETED);
    }

    private void overwriteFirstBytes() {
        try (DiskFile handle = replica.derivedDisk.open(FILE_NAME, OpenMode.WRITE)) {
            handle.write(0, ByteBuffer.allocate(Long.BYTES));
        }
    }
}
