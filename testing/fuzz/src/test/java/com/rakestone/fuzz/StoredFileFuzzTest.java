package com.rakestone.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.rakestone.engine.EntryFormatter;
import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.fix.FixLayer;
import com.rakestone.engine.ouch.OuchLayer;
import com.rakestone.engine.state.State;
import com.rakestone.eventstore.EventReader;
import com.rakestone.eventstore.EventStore;
import com.rakestone.eventstore.EventStoreContext;
import com.rakestone.eventstore.EventStoreCorruptedException;
import com.rakestone.eventstore.EventStoreOptions;
import com.rakestone.eventstore.OwnerTags;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.Frame;
import com.rakestone.simulation.cluster.ClusterOptions;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.storage.ReplicaIdentity;
import com.rakestone.storage.Storage;
import com.rakestone.storage.StorageContext;
import com.rakestone.storage.StorageOptions;
import com.rakestone.storage.disk.Checksum;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.DiskFile;
import com.rakestone.storage.disk.OpenMode;
import com.rakestone.storage.disk.StorageException;
import com.rakestone.storage.journal.Batch;
import com.rakestone.storage.journal.JournalSummary;
import com.rakestone.storage.journal.OfflineJournalReader;
import com.rakestone.storage.memory.MemoryDisk;
import com.rakestone.storage.snapshot.Snapshot;
import com.rakestone.storage.snapshot.SnapshotFiles;
import com.rakestone.storage.snapshot.SnapshotStore;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.concurrent.CachedNanoClock;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A damaged file is detected, and never yields other data than was written. The files are those of a simulated replica:
 * metadata, segments, archives, snapshots and the event store.
 */
class StoredFileFuzzTest {
    private static final int EDIT_LENGTH = 5;
    private static final ReplicaIdentity IDENTITY = new ReplicaIdentity(1, 1, 0);
    private static final MemoryDisk INTACT_DISK = createReplicaFiles();
    private static final Map<Long, ByteBuffer> INTACT_BATCHES = readBatches(INTACT_DISK);
    private static final List<String> INTACT_EVENTS = assertDoesNotThrow(() -> restoreEvents(INTACT_DISK.copy()));

    static Stream<byte[]> createEdits() {
        return IntStream.range(0, 2 * INTACT_DISK.list("").size())
                .mapToObj(index -> new byte[] {(byte) (index / 2), 0, (byte) (index + 9), (byte) (index % 2), -1});
    }

    static Stream<byte[]> listBatches() {
        return Stream.of(INTACT_BATCHES.get(1L).array());
    }

    static Stream<byte[]> listManifests() {
        return readFiles(".manifest");
    }

    static Stream<byte[]> listArchives() {
        return readFiles(".lz4").limit(1);
    }

    @MethodSource("createEdits")
    @FuzzTest
    void damagedDirectoryYieldsOnlyOriginalData(byte[] edits) {
        MemoryDisk disk = applyEdits(edits);
        assertThat(INTACT_BATCHES.entrySet()).containsAll(readBatches(disk).entrySet());
        ExpectedFailures.allowFailure(EventStoreCorruptedException.class, () -> {
            List<String> events = restoreEvents(disk);
            assertThat(events).isEqualTo(INTACT_EVENTS.subList(0, events.size()));
        });
    }

    @MethodSource("listArchives")
    @FuzzTest
    void archiveIsCompleteOrReportedAsDamaged(byte[] archive) {
        String name = INTACT_DISK.list("archive-").get(0);
        Disk disk = MemoryFiles.createDisk(name, archive);
        JournalSummary summary = OfflineJournalReader.read(disk, disk, 1, batch -> true);
        if (summary.problems().isEmpty()) {
            assertThat(name).contains("-%018d.".formatted(summary.last().index()));
        }
    }

    @MethodSource("listBatches")
    @FuzzTest
    void validatedBatchHasReadableEntries(byte[] data) {
        Batch batch = new Batch();
        if (batch.wrapAndValidate(new UnsafeBuffer(sealRecord(data)), 0, data.length)) {
            int offset = batch.getEntriesOffset();
            for (int index = 0; index < batch.getEntryCount(); index++) {
                assertThat(EntryFormatter.formatEntry(batch.getBuffer(), offset))
                        .isNotEmpty();
                offset += Frame.getFrameLength(batch.getBuffer(), offset);
            }
            assertThat(offset).isEqualTo(batch.getEndOffset());
        }
    }

    @MethodSource("listManifests")
    @FuzzTest
    void manifestIsVerifiedOrReportedAsDamaged(byte[] data) {
        SnapshotFiles files =
                new SnapshotFiles(MemoryFiles.createDisk(SnapshotFiles.getManifestName(1), sealRecord(data)));
        Throwable failure = catchThrowable(() -> files.verify(files.readManifest(1)));
        if (!(failure instanceof IOException)) {
            assertThat(failure).isInstanceOf(StorageException.class).hasMessageContaining("formatVersion");
        }
    }

    /** Recomputes the leading checksum, so that the parser behind it is reached. */
    private static byte[] sealRecord(byte[] data) {
        byte[] record = Arrays.copyOf(data, Math.max(data.length, Integer.BYTES));
        new Checksum().seal(new UnsafeBuffer(record), 0, record.length);
        return record;
    }

    /** An edit is a file index, a 16-bit offset, a length and a fill byte. Length 0 truncates the file. */
    private static MemoryDisk applyEdits(byte[] edits) {
        MemoryDisk disk = INTACT_DISK.copy();
        List<String> names = disk.list("");
        for (ByteBuffer input = ByteBuffer.wrap(edits); input.remaining() >= EDIT_LENGTH; ) {
            try (DiskFile file = disk.open(names.get(Byte.toUnsignedInt(input.get()) % names.size()), OpenMode.WRITE)) {
                long fileOffset = input.getChar() % (file.getLength() + 1);
                byte[] fill = new byte[Byte.toUnsignedInt(input.get())];
                Arrays.fill(fill, input.get());
                if (fill.length == 0) {
                    file.truncate(fileOffset);
                } else {
                    file.write(fileOffset, ByteBuffer.wrap(fill));
                }
            }
        }
        return disk;
    }

    private static Map<Long, ByteBuffer> readBatches(Disk disk) {
        Map<Long, ByteBuffer> batches = new HashMap<>();
        OfflineJournalReader.read(disk, disk, 1, batch -> {
            byte[] bytes = new byte[batch.getLength()];
            batch.getBuffer().getBytes(batch.getOffset(), bytes);
            batches.put(batch.getFirstIndex(), ByteBuffer.wrap(bytes));
            return true;
        });
        return batches;
    }

    /** Starts as a replica does, and returns strategy 1's events in the latest intact snapshot. */
    private static List<String> restoreEvents(Disk disk) throws IOException {
        NanoClock clock = new CachedNanoClock();
        try (Storage storage = Storage.open(StorageContext.of(disk, clock), IDENTITY, StorageOptions.small())) {
            SnapshotStore snapshots = storage.getSnapshots();
            Snapshot snapshot = snapshots.getLatest();
            if (snapshot == null) {
                return List.of();
            }
            try (InputStream state = snapshots.openState(snapshot)) {
                OuchLayer.addTables(FixLayer.addTables(new State(Capacities.MINIMAL)))
                        .loadSnapshot(state);
                EventStoreContext context = new EventStoreContext(
                        snapshots.attachDerivedDisk(snapshot),
                        name -> {},
                        clock,
                        EventStoreOptions.small(),
                        OwnerTags.computeTag(IDENTITY.clusterId(), IDENTITY.groupId()));
                return readEvents(EventStore.open(context, state.readAllBytes()));
            }
        }
    }

    private static List<String> readEvents(EventStore store) {
        List<String> events = new ArrayList<>();
        EventReader reader = store.createReader();
        Consumer<Event> handler =
                event -> events.add(event + " " + store.findOutcome(1, event.clientOrderId, new Event()));
        while (reader.read(ClusterOptions.FIRST_TRADING_DAY, 1, events.size() + 1L, 100, handler) > 0) {}
        return events;
    }

    private static Stream<byte[]> readFiles(String suffix) {
        return INTACT_DISK.list("").stream()
                .filter(name -> name.endsWith(suffix))
                .map(name -> MemoryFiles.readFile(INTACT_DISK, name));
    }

    private static MemoryDisk createReplicaFiles() {
        TradingCluster trading = new TradingCluster();
        for (int roundCount : List.of(40, 4)) {
            IntStream.range(0, roundCount).forEach(round -> trading.tradeOrders());
            trading.cluster.getOperator().executeCommand(1, new Command.TakeSnapshot());
            trading.cluster.runFor(Duration.ofMillis(300));
        }
        trading.tradeOrders();
        GatewayNode replica = trading.group.replicas().get(IDENTITY.replicaId());
        replica.kill();
        MemoryDisk disk = replica.getDisk().getFiles().copy();
        assertThat(disk.list("").toString()).contains(".meta", ".seg", ".lz4", ".manifest", ".state", ".log", ".run");
        return disk;
    }
}
