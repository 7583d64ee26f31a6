package com.rakestone.storage.snapshot;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.storage.LogPosition;
import com.rakestone.storage.StorageFixture;
import com.rakestone.storage.disk.DiskFile;
import com.rakestone.storage.disk.OpenMode;
import com.rakestone.storage.journal.JournalScan;
import java.io.IOException;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class SnapshotStoreTest {
    private final SnapshotFixture replica = new SnapshotFixture();

    @Test
    void onlyTheLatestTwoSnapshotsAreKept() throws IOException {
        replica.advanceAndSnapshot();
        Snapshot second = replica.advanceAndSnapshot();
        Snapshot third = replica.advanceAndSnapshot();

        assertThat(replica.disk.list(SnapshotFiles.PREFIX)).hasSize(4);
        assertThat(replica.restartAndVerify()).isEqualTo(30);
        assertThat(replica.getStore().getSnapshots()).containsExactly(third, second);
    }

    @Test
    void snapshotOverwritesTheStateFileOfAnObsoleteOne() throws IOException {
        Snapshot first = replica.advanceAndSnapshot();
        try (DiskFile firstState = replica.disk.open(SnapshotFiles.getStateName(first.number()), OpenMode.WRITE)) {
            replica.advanceAndSnapshot();
            replica.advanceAndSnapshot();
            firstState.write(firstState.getLength(), replica.disk.allocateBuffer(1 << 16));

            long expectedLength = replica.advanceAndSnapshot().stateLength();

            assertThat(firstState.getLength()).isEqualTo(expectedLength);
        }
        assertThat(replica.restartAndVerify()).isEqualTo(40);
    }

    /** A bit flips in the latest snapshot's state. The replica restarts from the previous one and the journal. */
    @Test
    void damagedStateFallsBackToThePreviousSnapshot() throws IOException {
        replica.advanceAndSnapshot();
        damageState(replica.advanceAndSnapshot());

        assertThat(replica.restartAndVerify()).isEqualTo(10);
        assertThat(replica.storage.getJournal().getLastIndex()).isEqualTo(20);
    }

    /** A bit flips in the latest snapshot's manifest. The replica restarts from the previous one. */
    @Test
    void damagedManifestFallsBackToThePreviousSnapshot() throws IOException {
        replica.advanceAndSnapshot();
        replica.disk.flipBit(
                SnapshotFiles.getManifestName(replica.advanceAndSnapshot().number()), 30, 1);

        assertThat(replica.restartAndVerify()).isEqualTo(10);
    }

    /** Both snapshots are damaged after the journal was pruned. The replica is marked to rebuild from a peer. */
    @Test
    void lossOfBothSnapshotsMarksTheReplicaRebuilding() {
        replica.storage.appendSynced(1, 40);
        replica.advanceAndSnapshot();
        replica.advanceAndSnapshot();
        replica.storage.runUntilIdle();
        replica.getStore().getSnapshots().forEach(this::damageState);
        JournalScan scan = JournalScan.read(replica.disk, StorageFixture.IDENTITY);
        replica.storage.reopen();

        assertThat(scan.findDamage(replica.getStore().getLatestIndex())).contains("indexes 1 to 62");
        assertThat(replica.storage.isRebuilding()).isTrue();
        assertThat(replica.storage.getJournal().getLastPosition()).isEqualTo(LogPosition.NONE);
    }

    /** An event file is found damaged. The next start has no derived file and replays the whole journal. */
    @Test
    void invalidatedSnapshotsAreRebuiltFromTheJournal() {
        replica.advanceAndSnapshot();
        replica.advanceAndSnapshot();
        replica.getStore().invalidateSnapshots();
        replica.storage.reopen();

        assertThat(replica.getStore().getLatest()).isNull();
        assertThat(replica.disk.list(SnapshotFiles.DERIVED_PREFIX)).isEmpty();
        assertThat(replica.storage.readFrom(1)).hasSize(10);
    }

    @Test
    void releasedFileIsDeletedOnlyWhenNoKeptSnapshotListsIt() {
        replica.advanceAndSnapshot(replica.createEmptyFile("ids.run"));
        replica.createEmptyFile("unlisted.run");
        replica.getStore().releaseDerivedFile("ids.run");
        replica.advanceAndSnapshot();
        assertThat(replica.derivedDisk.exists("ids.run")).isTrue();
        replica.advanceAndSnapshot();

        assertThat(replica.derivedDisk.list("")).containsExactly(SnapshotFixture.EVENT_FILE, "unlisted.run");
    }

    @Test
    void restartDeletesUnlistedFilesAndReleasesThoseOfThePreviousSnapshot() throws IOException {
        replica.advanceAndSnapshot(replica.createEmptyFile("ids.run"));
        replica.advanceAndSnapshot();
        replica.createEmptyFile("unlisted.run");
        replica.restartAndVerify();
        assertThat(replica.derivedDisk.list("")).containsExactly(SnapshotFixture.EVENT_FILE, "ids.run");
        replica.advanceAndSnapshot();

        assertThat(replica.derivedDisk.list("")).containsExactly(SnapshotFixture.EVENT_FILE);
    }

    @Test
    void abortedSnapshotLeavesNoFileAndNoBytesInTheNext() throws IOException {
        SnapshotWriter writer = replica.getStore().beginSnapshot(LogPosition.NONE, 0);
        writer.offer(new UnsafeBuffer(new byte[4000]), 0, 4000);
        replica.storage.runBackground();
        assertThat(replica.getStore().beginSnapshot(LogPosition.NONE, 0)).isNull();
        writer.abort();

        assertThat(replica.storage.runJob(writer)).isEqualTo(SnapshotStatus.FAILED);
        assertThat(replica.disk.list(SnapshotFiles.PREFIX)).isEmpty();
        replica.advanceAndSnapshot();
        assertThat(replica.restartAndVerify()).isEqualTo(10);
    }

    @Test
    void senderPinsItsSnapshotWhileLaterOnesReplaceIt() throws IOException {
        Snapshot pinned = replica.advanceAndSnapshot(replica.createEmptyFile("ids.run"));
        SnapshotSender sender = replica.openSender();
        replica.getStore().releaseDerivedFile("ids.run");
        replica.advanceAndSnapshot();
        replica.advanceAndSnapshot();

        SnapshotFixture peer = new SnapshotFixture();
        assertThat(peer.installStream(replica.readStream(sender))).isEqualTo(SnapshotStatus.COMPLETED);
        assertThat(peer.restartAndVerify()).isEqualTo(10);
        assertThat(replica.disk.exists(SnapshotFiles.getStateName(pinned.number())))
                .isFalse();
    }

    @Test
    void senderDiscardsADamagedSnapshot() {
        Snapshot previous = replica.advanceAndSnapshot();
        damageState(replica.storage.takeSnapshot());

        assertThat(replica.storage.runJob(replica.openSender())).isEqualTo(SnapshotStatus.FAILED);
        assertThat(replica.getStore().getSnapshots()).containsExactly(previous);
    }

    @Test
    void damagedStreamIsNotInstalled() {
        replica.advanceAndSnapshot();
        for (int offset : new int[] {11, 30, 1000}) {
            byte[] stream = replica.readStream(replica.openSender());
            stream[offset] ^= 0x40;
            SnapshotFixture peer = new SnapshotFixture();

            assertThat(peer.installStream(stream)).isEqualTo(SnapshotStatus.FAILED);
            assertThat(peer.disk.list(SnapshotFiles.PREFIX)).isEmpty();
        }
    }

    @Test
    void installationSupersedesALocalSnapshotInProgress() throws IOException {
        SnapshotWriter writer = replica.getStore().beginSnapshot(LogPosition.NONE, 0);
        SnapshotFixture peer = new SnapshotFixture();
        peer.advanceAndSnapshot();
        replica.installStream(peer.readStream(peer.openSender()));
        writer.finish(List.of());

        assertThat(replica.storage.runJob(writer)).isEqualTo(SnapshotStatus.FAILED);
        assertThat(replica.restartAndVerify()).isEqualTo(10);
    }

    @Test
    void derivedFileNameMustNotContainAPathSeparator() {
        assertThatThrownBy(() -> new DerivedFile("a/b", 1)).hasMessageContaining("name 'a/b'");
    }

    private void damageState(Snapshot snapshot) {
        replica.disk.flipBit(SnapshotFiles.getStateName(snapshot.number()), 5, 1);
    }
}
