package com.rakestone.storage.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.storage.LogPosition;
import com.rakestone.storage.StorageFixture;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.DiskFile;
import com.rakestone.storage.disk.OpenMode;
import com.rakestone.storage.memory.MemoryDisk;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.agrona.concurrent.UnsafeBuffer;

/** A replica whose state and one append-only derived file are functions of its journal index. */
final class SnapshotFixture {
    static final String EVENT_FILE = "events.log";
    private static final int BYTES_PER_ENTRY = 333;

    /** Several chunks, so that a deletion truncates the file in steps. */
    static final int FILE_LENGTH = 20 * BYTES_PER_ENTRY;

    final MemoryDisk disk = new MemoryDisk();
    final StorageFixture storage = new StorageFixture(disk);
    Disk derivedDisk = getStore().attachDerivedDisk(null);

    SnapshotStore getStore() {
        return storage.getSnapshots();
    }

    /** Appends ten entries and their events, which stay unsynced, and takes a snapshot. */
    Snapshot advanceAndSnapshot(DerivedFile... otherFiles) {
        int writtenLength = (int) storage.getJournal().getLastIndex() * BYTES_PER_ENTRY;
        storage.appendSynced(1, 5);
        LogPosition position = storage.getJournal().getLastPosition();
        byte[] events = createBytes(0, position);
        try (DiskFile file = derivedDisk.open(EVENT_FILE, OpenMode.WRITE)) {
            file.write(writtenLength, ByteBuffer.wrap(events).position(writtenLength));
        }
        List<DerivedFile> files = new ArrayList<>(List.of(otherFiles));
        files.add(new DerivedFile(EVENT_FILE, events.length));
        return storage.takeSnapshot(position, createBytes(position.index(), position), files);
    }

    DerivedFile createEmptyFile(String name) {
        derivedDisk.open(name, OpenMode.WRITE).close();
        return new DerivedFile(name, 0);
    }

    SnapshotSender openSender() {
        return getStore().openSender(Long.MAX_VALUE, Set.of());
    }

    /** Creates a file whose contents depend only on {@code seed}. */
    DerivedFile createFile(String name, long seed) {
        byte[] bytes = createFileBytes(seed);
        try (DiskFile file = derivedDisk.open(name, OpenMode.WRITE)) {
            file.write(0, ByteBuffer.wrap(bytes));
        }
        return new DerivedFile(name, bytes.length);
    }

    void verifyFile(String name, long seed) {
        ByteBuffer bytes = ByteBuffer.allocate((int) derivedDisk.getFileLength(name));
        try (DiskFile file = derivedDisk.open(name, OpenMode.READ)) {
            file.read(0, bytes);
        }
        assertThat(bytes.array()).isEqualTo(createFileBytes(seed));
    }

    /** Offers the local files to {@code peer}, installs its latest snapshot, and returns the length of the stream. */
    int installFrom(SnapshotFixture peer) {
        SnapshotReceiver receiver = getStore().openReceiver(Integer.MAX_VALUE);
        storage.runUntil(() -> receiver.getOfferedHashes() != null);
        byte[] stream = peer.readStream(peer.getStore().openSender(Long.MAX_VALUE, receiver.getOfferedHashes()));
        assertThat(installStream(receiver, stream)).isEqualTo(SnapshotStatus.COMPLETED);
        return stream.length;
    }

    byte[] readStream(SnapshotSender sender) {
        ByteBuffer stream = ByteBuffer.allocate((int) sender.getTotalLength());
        storage.runUntil(() -> {
            int length = sender.read(new UnsafeBuffer(stream), stream.position(), Math.min(700, stream.remaining()));
            return !stream.position(stream.position() + length).hasRemaining();
        });
        assertThat(storage.runJob(sender)).isEqualTo(SnapshotStatus.COMPLETED);
        return stream.array();
    }

    /** Installs a stream and, if that completes, resets the journal as replication does. */
    SnapshotStatus installStream(byte[] stream) {
        return installStream(getStore().openReceiver(0), stream);
    }

    private SnapshotStatus installStream(SnapshotReceiver receiver, byte[] stream) {
        for (int offset = 0; offset < stream.length; offset += 900) {
            UnsafeBuffer part = new UnsafeBuffer(stream, offset, Math.min(900, stream.length - offset));
            storage.runUntil(
                    () -> receiver.getStatus() == SnapshotStatus.FAILED || receiver.offer(part, 0, part.capacity()));
        }
        if (storage.runJob(receiver) == SnapshotStatus.COMPLETED) {
            Snapshot snapshot = receiver.getSnapshot();
            storage.getJournal().reset(snapshot.position(), snapshot.journalTimeNs(), 0);
            derivedDisk = getStore().attachDerivedDisk(snapshot);
            storage.runUntilIdle();
        }
        return receiver.getStatus();
    }

    /** Restarts, checks the latest snapshot's contents and that the journal continues it, and returns its index. */
    long restartAndVerify() throws IOException {
        storage.reopen();
        Snapshot snapshot = getStore().getLatest();
        LogPosition position = snapshot.position();
        derivedDisk = getStore().attachDerivedDisk(snapshot);
        try (InputStream state = getStore().openState(snapshot)) {
            assertThat(state.readAllBytes()).isEqualTo(createBytes(position.index(), position));
        }
        ByteBuffer events = ByteBuffer.allocate((int) position.index() * BYTES_PER_ENTRY);
        derivedDisk.open(EVENT_FILE, OpenMode.READ).read(0, events);
        assertThat(events.array()).isEqualTo(createBytes(0, position));
        assertThat(storage.getJournal().getEpochAt(position.index())).isEqualTo(position.epoch());
        assertThat(storage.readFrom(position.index() + 1))
                .hasSize((int) (storage.getJournal().getLastIndex() - position.index()) / 2);
        assertThat(storage.isRebuilding()).isFalse();
        return position.index();
    }

    private static byte[] createFileBytes(long seed) {
        return createBytes(seed, new LogPosition(1, FILE_LENGTH / BYTES_PER_ENTRY));
    }

    private static byte[] createBytes(long seed, LogPosition position) {
        byte[] bytes = new byte[(int) position.index() * BYTES_PER_ENTRY];
        new Random(seed).nextBytes(bytes);
        return bytes;
    }
}
