package com.rakestone.gateway;

import com.rakestone.admin.AdminJson;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.InvalidInputException;
import com.rakestone.config.Layout;
import com.rakestone.config.TextFiles;
import com.rakestone.eventstore.EventStoreCorruptedException;
import com.rakestone.eventstore.EventStoreOptions;
import com.rakestone.eventstore.EventStoreVerifier;
import com.rakestone.replication.RestoredMetadata;
import com.rakestone.storage.Storage;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.DiskOutputStream;
import com.rakestone.storage.disk.FileSystemDisk;
import com.rakestone.storage.disk.IoCalls;
import com.rakestone.storage.metadata.SyncMarker;
import com.rakestone.storage.snapshot.Snapshot;
import com.rakestone.storage.snapshot.SnapshotFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import tools.jackson.core.JacksonException;

/**
 * A directory with one snapshot of a group, its event files, and a descriptor that is written last. A snapshot holds only
 * committed state that a second replica has confirmed. See journal/backup.md.
 */
public final class Backup {
    private static final String DESCRIPTOR_NAME = "backup.json";

    private record Descriptor(long clusterId, int groupId, long snapshotNumber) {}

    private final Path directory;
    private final SnapshotFiles files;
    private final Snapshot snapshot;

    private Backup(Path directory, long snapshotNumber) {
        this.directory = directory;
        files = new SnapshotFiles(new FileSystemDisk(directory));
        try {
            snapshot = files.readManifest(snapshotNumber);
            files.verify(snapshot);
            snapshot.derivedFiles()
                    .forEach(
                            new EventStoreVerifier(files.getDerivedDisk(snapshot), EventStoreOptions.defaults())
                                    ::verifyFile);
        } catch (IOException | EventStoreCorruptedException damage) {
            throw new InvalidInputException("the backup in " + directory + " is damaged: " + damage.getMessage());
        }
    }

    /** A restored group would hold allocations that it has since returned, so the firm could exceed its limits. */
    public static void requireRestorableLayout(ClusterConfiguration configuration) {
        if (configuration.deriveLayout() == Layout.PER_VENUE) {
            throw new InvalidInputException(
                    "groups of the per-venue layout share limits, so one cannot be restored from a backup; see docs/operating/maintenance.md");
        }
    }

    /** Copies {@code snapshot} from a data directory, whose replica may be running, and verifies the copy. */
    public static void writeBackup(
            Path directory, SnapshotFiles source, Snapshot snapshot, long clusterId, int groupId) {
        Disk target = FileSystemDisk.create(directory);
        IoCalls.run("copy a snapshot to", directory, () -> source.copySnapshot(snapshot, target));
        Backup backup = new Backup(directory, snapshot.number());
        IoCalls.run("write the descriptor in", directory, () -> backup.writeDescriptor(target, clusterId, groupId));
    }

    /** Verifies that {@code directory} holds a complete and intact backup of the group. */
    public static Backup openBackup(Path directory, long clusterId, int groupId) {
        Descriptor descriptor = readDescriptor(directory.resolve(DESCRIPTOR_NAME));
        if (descriptor.clusterId() != clusterId || descriptor.groupId() != groupId) {
            throw new InvalidInputException(
                    "%s is a backup of cluster %016x, group %d; expected cluster %016x, group %d"
                            .formatted(directory, descriptor.clusterId(), descriptor.groupId(), clusterId, groupId));
        }
        return new Backup(directory, descriptor.snapshotNumber());
    }

    public Snapshot getSnapshot() {
        return snapshot;
    }

    /** Creates a replica's data directory from this backup, and deletes the sync marker of the lost one. */
    public void restoreReplica(GatewayIdentity identity) {
        Disk target = FileSystemDisk.create(identity.getReplica().dataDirectory());
        Storage.createData(
                target,
                identity.toReplicaIdentity(),
                GatewayOptions.create(identity).storage(),
                RestoredMetadata.createMetadata(identity.replicaId(), snapshot.position()),
                () -> IoCalls.run("copy the backup in", directory, () -> files.copySnapshot(snapshot, target)));
        SyncMarker.deleteFile(identity.configuration().gateway().witnessDirectory(), identity.toReplicaIdentity());
    }

    private static Descriptor readDescriptor(Path file) {
        try {
            return AdminJson.MAPPER.readValue(TextFiles.read(file), Descriptor.class);
        } catch (JacksonException cause) {
            throw new InvalidInputException(file + ": " + cause.getOriginalMessage());
        }
    }

    private void writeDescriptor(Disk target, long clusterId, int groupId) throws IOException {
        try (OutputStream output =
                new DiskOutputStream(target, DESCRIPTOR_NAME, target.allocateBuffer(target.getSectorLength()))) {
            output.write(AdminJson.MAPPER.writeValueAsBytes(new Descriptor(clusterId, groupId, snapshot.number())));
        }
        target.syncDirectory();
    }
}
