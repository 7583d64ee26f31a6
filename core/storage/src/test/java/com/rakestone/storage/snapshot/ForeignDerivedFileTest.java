package com.rakestone.storage.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.storage.disk.DiskFile;
import com.rakestone.storage.disk.OpenMode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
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
    @ExpectedToFail(value = "a start compares only the last digested sector", withExceptions = AssertionError.class)
    void startDetectsAForeignFileWithAnEqualLastSector() {
        replica.advanceAndSnapshot(file);
        overwriteFirstBytes();

        assertStartDiscardsSnapshots();
    }

    @Test
    @ExpectedToFail(value = "only a digest identifies a derived file", withExceptions = AssertionError.class)
    void startDetectsAForeignFileWithoutADigest() {
        takeSnapshotWithoutDigests();
        replica.createFile(FILE_NAME, FOREIGN_SEED);

        assertStartDiscardsSnapshots();
    }

    private void assertStartDiscardsSnapshots() {
        replica.storage.reopen();
        replica.storage.runUntilIdle();
        assertThat(replica.getStore().getSnapshots()).isEmpty();
    }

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
