package com.rakestone.cli.inspect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.audit.replay.GroupJournal;
import com.rakestone.cli.Rakestone;
import com.rakestone.engine.CommandEncoder;
import com.rakestone.engine.api.Command;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.sbe.ClockOffsetEntryEncoder;
import com.rakestone.protocol.sbe.VersionEntryEncoder;
import com.rakestone.storage.LogPosition;
import com.rakestone.storage.ReplicaIdentity;
import com.rakestone.storage.Storage;
import com.rakestone.storage.StorageContext;
import com.rakestone.storage.StorageOptions;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.FileSystemDisk;
import com.rakestone.storage.journal.BatchBuilder;
import com.rakestone.storage.journal.JournalBackup;
import com.rakestone.storage.memory.MemoryDisk;
import com.rakestone.storage.metadata.CommitPositionFile;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.concurrent.CachedNanoClock;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class DataOptionsTest {
    private static final String REPLICA_TABLE = """
            [[groups.replicas]]
            replication_address = "127.0.0.HOST:7000"
            strategy_address = "127.0.0.HOST:7001"
            admin_address = "127.0.0.HOST:7002"
            http_address = "127.0.0.HOST:7003"
            data_directory = "data"
            """;
    private static final String CONFIGURATION = """
            version = 1
            cluster_id = 1
            key_directory = "keys"
            symbols_file = "symbols.csv"
            limits_file = "limits.csv"
            [gateway]
            archive_directory = "archives"
            [[groups]]
            id = 1
            %s
            [[venues]]
            id = 1
            name = "ALPHA"
            address = "7100"
            cancel_address = "7101"
            data_directory = "venue"
            [[sessions]]
            id = 1
            venue = "ALPHA"
            group = 1
            [[admin_keys]]
            id = 1
            name = "operate"
            role = "operate"
            [[strategies]]
            id = 1
            accounts = ["ACCOUNT1"]
            """.formatted(IntStream.rangeClosed(1, 3)
            .mapToObj(host -> REPLICA_TABLE.replace("HOST", Integer.toString(host)))
            .collect(Collectors.joining()));

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void replicasWithOnePathAreOneCopyWithEveryReplicasArchives(int archivingReplicaId) throws Exception {
        writeBatches(FileSystemDisk.create(directory.resolve("data")), createOneEntryBatch(), createOneEntryBatch());
        for (int id = 0; id < 3; id++) {
            Disk archives = FileSystemDisk.create(directory.resolve("archives/group-1-replica-" + id));
            if (id == archivingReplicaId) {
                archiveBatch(createOneEntryBatch(), archives);
            }
        }
        Path file = Files.writeString(directory.resolve("cluster.toml"), CONFIGURATION);

        GroupJournal journal = CommandLine.populateCommand(new DataOptions(), "--config", file.toString())
                .openJournals()
                .get(0);

        assertThat(journal.getLastIndex()).isEqualTo(1);
        assertThat(journal.isCommitted()).isFalse();
    }

    @Test
    void directoryOfAnotherGroupIsRefused() throws Exception {
        Storage.format(
                FileSystemDisk.create(directory.resolve("data")), new ReplicaIdentity(1, 2, 0), StorageOptions.small());
        Path file = Files.writeString(directory.resolve("cluster.toml"), CONFIGURATION);
        DataOptions options =
                CommandLine.populateCommand(new DataOptions(), "--config", file.toString(), "--replica=0");

        assertThatThrownBy(options::openJournals).hasMessageContaining("group 2; expected");
        assertThatThrownBy(options::openDataDisk).hasMessageContaining("group 2; expected");
    }

    @Test
    void exportOfADayWithARemovedGroupIsRefused() throws Exception {
        archiveCommands(
                new Command.RegisterGroup(2),
                new Command.OpenConfirmedDay(20270108),
                new Command.CloseDay(),
                new Command.UnregisterGroup(2),
                new Command.OpenConfirmedDay(20270109));

        assertThat(exportAudit(2, "--day=20270108")).contains("lacks group 2");
        assertThat(directory.resolve("audit.csv")).doesNotExist();
        assertThat(exportAudit(0, "--day=20270108", "--group=1")).doesNotContain("group 2");
        assertThat(exportAudit(0, "--day=20270109")).doesNotContain("group 2");
        assertThat(exportAudit(0)).contains("warning: the configuration lacks group 2");
    }

    @Test
    void exportOfADayWithinWhichAGroupWasAddedAndRemovedIsRefused() throws Exception {
        archiveCommands(
                new Command.OpenConfirmedDay(20270108),
                new Command.RegisterGroup(2),
                new Command.CloseDay(),
                new Command.UnregisterGroup(2),
                new Command.OpenConfirmedDay(20270109),
                new Command.CloseDay(),
                new Command.RegisterGroup(3));

        assertThat(exportAudit(2, "--day=20270108")).contains("lacks group 2");
        assertThat(exportAudit(0, "--day=20270109")).doesNotContain("lacks group");
    }

    /** That is the state of a replica which has been rolled back to release 0.3.0, or has crashed. */
    @Test
    void exportWithEntriesAfterTheCommitPositionFails() throws Exception {
        Disk disk = FileSystemDisk.create(directory.resolve("data"));
        writeBatches(disk, createBatch(new Command.OpenConfirmedDay(20270108)), createBatch(new Command.CloseDay()));
        new CommitPositionFile(disk).writePosition(new LogPosition(1, 1));

        assertThat(exportAudit(3)).contains("the result is incomplete: the last 1 entries");

        new CommitPositionFile(disk).writePosition(new LogPosition(1, 2));
        assertThat(exportAudit(0)).doesNotContain("incomplete");
    }

    /** That is the state of the successor in the handover during a group's shutdown. */
    @ParameterizedTest
    @CsvSource({"true, false, 0", "true, true, 3", "false, false, 3"})
    void uncommittedEpochStartAloneLeavesAClosedDayComplete(
            boolean isDayClosed, boolean hasLaterCommand, int expectedExitCode) throws Exception {
        Disk disk = FileSystemDisk.create(directory.resolve("data"));
        Command openDay = new Command.OpenConfirmedDay(20270108);
        BatchBuilder committed = isDayClosed ? createBatch(openDay, new Command.CloseDay()) : createBatch(openDay);
        LogPosition commitPosition = new LogPosition(1, committed.getEntryCount());
        BatchBuilder epochStart = createBatch();
        UnsafeBuffer body = new UnsafeBuffer(new byte[ClockOffsetEntryEncoder.BLOCK_LENGTH]);
        epochStart.append(0, body, 0, 0);
        epochStart.append(ClockOffsetEntryEncoder.TEMPLATE_ID, body, 0, body.capacity());
        epochStart.append(VersionEntryEncoder.TEMPLATE_ID, body, 0, VersionEntryEncoder.BLOCK_LENGTH);
        if (hasLaterCommand) {
            writeBatches(disk, committed, epochStart, createBatch(new Command.OpenConfirmedDay(20270109)));
        } else {
            writeBatches(disk, committed, epochStart);
        }
        new CommitPositionFile(disk).writePosition(commitPosition);

        exportAudit(expectedExitCode);
    }

    /** Returns the error output. */
    private String exportAudit(int expectedExitCode, String... options) throws Exception {
        Path file = Files.writeString(directory.resolve("cluster.toml"), CONFIGURATION);
        String[] arguments = Stream.concat(
                        Stream.of("audit", "export", "--config=" + file, "--output=" + directory.resolve("audit.csv")),
                        Stream.of(options))
                .toArray(String[]::new);
        StringWriter errors = new StringWriter();
        int exitCode = Rakestone.execute(arguments, new PrintWriter(new StringWriter()), new PrintWriter(errors));
        assertThat(exitCode).as("exit code with %s", errors).isEqualTo(expectedExitCode);
        return errors.toString();
    }

    private void archiveCommands(Command... commands) throws Exception {
        archiveBatch(createBatch(commands), FileSystemDisk.create(directory.resolve("data")));
    }

    private static BatchBuilder createBatch(Command... commands) {
        BatchBuilder batch = new BatchBuilder(StorageOptions.small().getMaxBatchLength());
        for (Command command : commands) {
            for (byte[] bytes : CommandEncoder.encodeFrames(batch.getEntryCount() + 1L, "ana", "test", command)) {
                UnsafeBuffer frame = new UnsafeBuffer(bytes);
                batch.append(Frame.getType(frame, 0), frame, Frame.HEADER_LENGTH, Frame.getBodyLength(frame, 0));
            }
        }
        return batch;
    }

    private static BatchBuilder createOneEntryBatch() {
        BatchBuilder batch = new BatchBuilder(StorageOptions.small().getMaxBatchLength());
        batch.append(1, new UnsafeBuffer(new byte[8]), 0, 8);
        return batch;
    }

    private static void archiveBatch(BatchBuilder batch, Disk archives) throws Exception {
        int lastIndex = batch.getEntryCount();
        Disk disk = new MemoryDisk();
        writeBatches(disk, batch);
        JournalBackup.archiveRange(disk, disk, 1, lastIndex, archives);
    }

    private static void writeBatches(Disk disk, BatchBuilder... batches) throws Exception {
        ReplicaIdentity identity = new ReplicaIdentity(1, 1, 0);
        Storage.format(disk, identity, StorageOptions.small());
        try (Storage storage =
                Storage.open(StorageContext.of(disk, new CachedNanoClock()), identity, StorageOptions.small())) {
            long firstIndex = 1;
            for (BatchBuilder batch : batches) {
                storage.getJournal().append(batch.seal(1, firstIndex, 0, 0));
                firstIndex += batch.getEntryCount();
            }
            storage.getWriterAgent().doWork();
        }
    }
}
