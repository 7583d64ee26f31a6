package com.rakestone.gateway;

import com.rakestone.admin.AdminJson;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.InvalidInputException;
import com.rakestone.config.TextFiles;
import com.rakestone.eventstore.EventStoreCorruptedException;
import com.rakestone.eventstore.EventStoreOptions;
import com.rakestone.eventstore.EventStoreVerifier;
import com.rakestone.replication.RestoredMetadata;
import com.rakestone.storage.LogPosition;
import com.rakestone.storage.ReplicaIdentity;
import com.rakestone.storage.Storage;
import com.rakestone.storage.StorageOptions;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.DiskOutputStream;
import com.rakestone.storage.disk.FileSystemDisk;
import com.rakestone.storage.disk.IoCalls;
import com.rakestone.storage.journal.ContiguousJournal;
import com.rakestone.storage.journal.JournalBackup;
import com.rakestone.storage.metadata.ReplicaMetadata;
import com.rakestone.storage.snapshot.Snapshot;
import com.rakestone.storage.snapshot.SnapshotFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.node.ObjectNode;

/**
 * A directory with one snapshot of a group, its event files, the journal that precedes it and may not be archived yet, and a
 * descriptor that is written last. A snapshot holds only committed state that a quorum has confirmed. The backup of a stopped
 * learner also has the entries after the snapshot, and may have no snapshot. See journal/backup.md.
 */
public final class Backup {
    private static final String DESCRIPTOR_NAME = "backup.json";

    private static final long NO_SNAPSHOT = -1;

    /** {@code lastIndex} is 0 unless the journal continues after the snapshot. */
    private record Descriptor(long clusterId, int groupId, long snapshotNumber, long lastIndex) {}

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
    private final @Nullable Snapshot snapshot;
    private final LogPosition lastPosition;
    private boolean hasJournalGap;

    private Backup(Disk disk, Descriptor descriptor, EventStoreOptions eventOptions) {
        this.disk = disk;
        files = new SnapshotFiles(disk);
        try {
            snapshot = descriptor.snapshotNumber() == NO_SNAPSHOT
                    ? null
                    : readSnapshot(files, descriptor.snapshotNumber(), eventOptions);
        } catch (IOException | EventStoreCorruptedException damage) {
            throw new InvalidInputException("the backup in " + disk + " is damaged: " + damage.getMessage());
        }
        lastPosition = descriptor.lastIndex() == 0
                ? getPosition(snapshot)
                : new ContiguousJournal(disk, disk, getPosition(snapshot)).getLastPosition();
        if (descriptor.lastIndex() != 0 && lastPosition.index() != descriptor.lastIndex()) {
            throw new InvalidInputException("the backup in %s is damaged: its journal ends at index %d; expected %d"
                    .formatted(disk, lastPosition.index(), descriptor.lastIndex()));
        }
    }

    private static Snapshot readSnapshot(SnapshotFiles files, long number, EventStoreOptions eventOptions)
            throws IOException {
        Snapshot snapshot = files.readManifest(number);
        files.verify(snapshot);
        snapshot.derivedFiles()
                .forEach(new EventStoreVerifier(files.getDerivedDisk(snapshot), eventOptions)::verifyFile);
        files.verifyDigests(snapshot);
        return snapshot;
    }

    /** Returns where the journal after {@code snapshot} starts. */
    public static LogPosition getPosition(@Nullable Snapshot snapshot) {
        return snapshot == null ? LogPosition.NONE : snapshot.position();
    }

    /** Returns the replica's latest snapshot if it includes {@code minimumIndex}. */
    public static Optional<Snapshot> findSnapshot(Disk dataDisk, long minimumIndex) {
        SnapshotFiles files = new SnapshotFiles(dataDisk);
        return files.listNumbers().stream()
                .max(Comparator.naturalOrder())
                .map(number -> IoCalls.call("read snapshot", number, () -> files.readManifest(number)))
                .filter(snapshot -> snapshot.position().index() >= minimumIndex);
    }

    /** Copies {@code snapshot} and the committed journal through {@code lastIndex} from a replica, which may be running, and verifies the copy. */
    public static Backup writeBackup(
            Disk target,
            ReplicaDisks source,
            @Nullable Snapshot snapshot,
            long lastIndex,
            ReplicaIdentity identity,
            EventStoreOptions eventOptions) {
        if (snapshot != null) {
            IoCalls.run(
                    "copy a snapshot to",
                    target,
                    () -> new SnapshotFiles(source.data()).copySnapshot(snapshot, target));
        }
        boolean isJournalComplete = JournalBackup.archiveSegments(source.data(), source.archives(), lastIndex, target);
        Descriptor descriptor = new Descriptor(
                identity.clusterId(),
                identity.groupId(),
                snapshot == null ? NO_SNAPSHOT : snapshot.number(),
                lastIndex > getPosition(snapshot).index() ? lastIndex : 0);
        Backup backup = new Backup(target, descriptor, eventOptions);
        IoCalls.run("write the descriptor in", target, () -> backup.writeDescriptor(descriptor));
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
        return new Backup(new FileSystemDisk(directory), descriptor, EventStoreOptions.defaults());
    }

    /** Returns whether {@link #writeBackup} met a damaged segment. The state is intact, but the audit trail is not. */
    public boolean hasJournalGap() {
        return hasJournalGap;
    }

    /** Returns the position of the last entry that a restore keeps. */
    public LogPosition getLastPosition() {
        return lastPosition;
    }

    /** Creates a replica's data from this backup. The caller deletes the sync marker of the lost replica. */
    public void restoreReplica(
            ReplicaDisks target, ReplicaIdentity identity, StorageOptions options, Instant restoreTime) {
        ReplicaMetadata metadata = RestoredMetadata.createMetadata(identity.replicaId(), lastPosition, restoreTime);
        boolean hasTail = !lastPosition.equals(getPosition(snapshot));
        // Until the tail is complete, the replica counts as one that has lost data.
        Storage.createData(
                target.data(),
                identity,
                options,
                metadata.withRebuilding(hasTail),
                () -> IoCalls.run("copy the backup in", disk, () -> copyFiles(target)));
        if (hasTail) {
            Storage.extendJournal(target.data(), identity, options, disk, lastPosition, metadata);
        }
    }

    private void copyFiles(ReplicaDisks target) throws IOException {
        for (String name : JournalBackup.listArchiveNames(disk)) {
            if (!target.archives().exists(name)) {
                files.copyFile(name, target.archives(), name);
            }
        }
        if (snapshot != null) {
            files.copyAuditBase(snapshot, target.archives());
            files.copySnapshot(snapshot, target.data());
        }
        target.archives().syncDirectory();
    }

    private static Descriptor readDescriptor(Path file) {
        try {
            ObjectNode fields = AdminJson.MAPPER.readValue(TextFiles.read(file), ObjectNode.class);
            // Releases up to 0.4.0 wrote no such key.
            fields.putIfAbsent("last_index", fields.numberNode(0));
            return AdminJson.MAPPER.treeToValue(fields, Descriptor.class);
        } catch (JacksonException cause) {
            throw new InvalidInputException(file + ": " + cause.getOriginalMessage());
        }
    }

    private void writeDescriptor(Descriptor descriptor) throws IOException {
        try (OutputStream output =
                new DiskOutputStream(disk, DESCRIPTOR_NAME, disk.allocateBuffer(disk.getSectorLength()))) {
            output.write(AdminJson.MAPPER.writeValueAsBytes(descriptor));
        }
        disk.syncDirectory();
    }
}
