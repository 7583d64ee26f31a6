package com.rakestone.gateway;

import com.rakestone.admin.AdminJson;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.InvalidInputException;
import com.rakestone.config.TextFiles;
import com.rakestone.eventstore.EventStoreCorruptedException;
import com.rakestone.eventstore.EventStoreOptions;
import com.rakestone.eventstore.EventStoreVerifier;
import com.rakestone.replication.RestoredMetadata;
import com.rakestone.storage.ReplicaIdentity;
import com.rakestone.storage.Storage;
import com.rakestone.storage.StorageOptions;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.DiskOutputStream;
import com.rakestone.storage.disk.FileSystemDisk;
import com.rakestone.storage.disk.IoCalls;
import com.rakestone.storage.journal.JournalBackup;
import com.rakestone.storage.snapshot.Snapshot;
import com.rakestone.storage.snapshot.SnapshotFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.Optional;
import tools.jackson.core.JacksonException;

/**
 * A directory with one snapshot of a group, its event files, the journal that precedes it and may not be archived yet, and a
 * descriptor that is written last. A snapshot holds only committed state that a second replica has confirmed. See
 * journal/backup.md.
 */
public final class Backup {
    private static final String DESCRIPTOR_NAME = "backup.json";

    private record Descriptor(long clusterId, int groupId, long snapshotNumber) {}

    /** A replica's data directory and archive directory, which may be the same. */
    public record ReplicaDisks(Disk data, Disk archives) {
        /** Creates the directories if they are missing. */
        public static ReplicaDisks create(ClusterConfiguration configuration, int groupId, int replicaId) {
            Path dataDirectory =
                    configuration.getGroup(groupId).getReplica(replicaId).dataDirectory();
            return new ReplicaDisks(
                    FileSystemDisk.create(dataDirectory),
                    FileSystemDisk.create(configuration
                            .gateway()
                            .findArchiveDirectory(groupId, replicaId)
                            .orElse(dataDirectory)));
        }
    }

    private final Disk disk;
    private final SnapshotFiles files;
    private final Snapshot snapshot;
    private boolean hasJournalGap;

    private Backup(Disk disk, long snapshotNumber, EventStoreOptions eventOptions) {
        this.disk = disk;
        files = new SnapshotFiles(disk);
        try {
            snapshot = files.readManifest(snapshotNumber);
            files.verify(snapshot);
            snapshot.derivedFiles()
                    .forEach(new EventStoreVerifier(files.getDerivedDisk(snapshot), eventOptions)::verifyFile);
            files.verifyDigests(snapshot);
        } catch (IOException | EventStoreCorruptedException damage) {
            throw new InvalidInputException("the backup in " + disk + " is damaged: " + damage.getMessage());
        }
    }

    /** Returns the replica's latest snapshot if it includes {@code minimumIndex}. */
    public static Optional<Snapshot> findSnapshot(Disk dataDisk, long minimumIndex) {
        SnapshotFiles files = new SnapshotFiles(dataDisk);
        return files.listNumbers().stream()
                .max(Comparator.naturalOrder())
                .map(number -> IoCalls.call("read snapshot", number, () -> files.readManifest(number)))
                .filter(snapshot -> snapshot.position().index() >= minimumIndex);
    }

    /** Copies {@code snapshot} from a replica, which may be running, and verifies the copy. */
    public static Backup writeBackup(
            Disk target,
            ReplicaDisks source,
            Snapshot snapshot,
            long clusterId,
            int groupId,
            EventStoreOptions eventOptions) {
        IoCalls.run(
                "copy a snapshot to", target, () -> new SnapshotFiles(source.data()).copySnapshot(snapshot, target));
        boolean isJournalComplete = JournalBackup.archiveSegments(
                source.data(), source.archives(), snapshot.position().index(), target);
        Backup backup = new Backup(target, snapshot.number(), eventOptions);
        IoCalls.run("write the descriptor in", target, () -> backup.writeDescriptor(clusterId, groupId));
        backup.hasJournalGap = !isJournalComplete;
        return backup;
    }

    /** Verifies that {@code directory} holds a complete and intact backup of the group. */
    public static Backup openBackup(Path directory, long clusterId, int groupId) {
        Descriptor descriptor = readDescriptor(directory.resolve(DESCRIPTOR_NAME));
        if (descriptor.clusterId() != clusterId || descriptor.groupId() != groupId) {
            throw new InvalidInputException(
                    "%s is a backup of cluster %016x, group %d; expected cluster %016x, group %d"
                            .formatted(directory, descriptor.clusterId(), descriptor.groupId(), clusterId, groupId));
        }
        return new Backup(new FileSystemDisk(directory), descriptor.snapshotNumber(), EventStoreOptions.defaults());
    }

    /** Returns whether {@link #writeBackup} met a damaged segment. The state is intact, but the audit trail is not. */
    public boolean hasJournalGap() {
        return hasJournalGap;
    }

    public Snapshot getSnapshot() {
        return snapshot;
    }

    /** Creates a replica's data from this backup. The caller deletes the sync marker of the lost replica. */
    public void restoreReplica(
            ReplicaDisks target, ReplicaIdentity identity, StorageOptions options, Instant restoreTime) {
        Storage.createData(
                target.data(),
                identity,
                options,
                RestoredMetadata.createMetadata(identity.replicaId(), snapshot.position(), restoreTime),
                () -> IoCalls.run("copy the backup in", disk, () -> copyFiles(target)));
    }

    private void copyFiles(ReplicaDisks target) throws IOException {
        for (String name : JournalBackup.listArchiveNames(disk)) {
            if (!target.archives().exists(name)) {
                files.copyFile(name, target.archives(), name);
            }
        }
        files.copyAuditBase(snapshot, target.archives());
        target.archives().syncDirectory();
        files.copySnapshot(snapshot, target.data());
    }

    private static Descriptor readDescriptor(Path file) {
        try {
            return AdminJson.MAPPER.readValue(TextFiles.read(file), Descriptor.class);
        } catch (JacksonException cause) {
            throw new InvalidInputException(file + ": " + cause.getOriginalMessage());
        }
    }

    private void writeDescriptor(long clusterId, int groupId) throws IOException {
        try (OutputStream output =
                new DiskOutputStream(disk, DESCRIPTOR_NAME, disk.allocateBuffer(disk.getSectorLength()))) {
            output.write(AdminJson.MAPPER.writeValueAsBytes(new Descriptor(clusterId, groupId, snapshot.number())));
        }
        disk.syncDirectory();
    }
}
