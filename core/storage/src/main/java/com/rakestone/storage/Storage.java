package com.rakestone.storage;

import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.PacedDeletionDisk;
import com.rakestone.storage.disk.StorageException;
import com.rakestone.storage.journal.Journal;
import com.rakestone.storage.journal.JournalScan;
import com.rakestone.storage.journal.JournalStore;
import com.rakestone.storage.journal.OfflineJournalReader;
import com.rakestone.storage.metadata.MetadataStore;
import com.rakestone.storage.metadata.ReplicaMetadata;
import com.rakestone.storage.snapshot.SnapshotStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.agrona.CloseHelper;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.CompositeAgent;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica's open data directory: metadata, snapshots and journal, and the agents that do their I/O.
 *
 * <p>After {@link #open}, everything is synced and the journal continues the latest snapshot. If synced data was lost,
 * or the directory was empty, the metadata is durably marked as rebuilding before anything else changes.
 */
public final class Storage implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Storage.class);

    /** In closing order. */
    private final Deque<AutoCloseable> resources;

    private final ReplicaIdentity identity;
    private final PacedDeletionDisk disk;
    private final MetadataStore metadata;
    private final SnapshotStore snapshots;
    private final JournalStore journalStore;
    private final Agent writerAgent;

    private Storage(
            StorageContext environment,
            ReplicaIdentity identity,
            StorageOptions options,
            Deque<AutoCloseable> resources) {
        this.resources = resources;
        this.identity = identity;
        resources.push(environment.disk().lock());
        // Twice the threshold, so that files which await deletion never cause the low-space alarm.
        disk = new PacedDeletionDisk(environment.disk(), environment.clock(), 2 * options.getLowDiskSpaceBytes());
        StorageContext context =
                new StorageContext(disk, environment.archiveDisk(), environment.clock(), environment.wakeups());
        metadata = MetadataStore.open(disk, identity, context.wakeups());
        resources.push(metadata);
        JournalScan scan = JournalScan.read(disk, identity);
        snapshots = SnapshotStore.open(context, identity, options, position -> isOwnPosition(scan, position));
        resources.push(snapshots);
        String damage = scan.findDamage(snapshots.getLatestIndex());
        if (damage != null) {
            LOG.warn("Data directory {} must be rebuilt from the other replicas: {}", disk, damage);
            metadata.updateAndSync(metadata.get().withRebuilding(true));
        }
        journalStore = new JournalStore(context, options, scan.repair(options), snapshots);
        resources.push(journalStore);
        writerAgent = new CompositeAgent(metadata.getWriterAgent(), journalStore.getWriterAgent());
    }

    /** Returns whether the files that name this group account for a snapshot at {@code position} that names none. */
    private boolean isOwnPosition(JournalScan scan, LogPosition position) {
        boolean isRestored = scan.isEmpty()
                && metadata.get().promisedEpoch() > position.epoch()
                && !metadata.get().rebuilding();
        return isRestored || scan.containsPosition(position);
    }

    /** Creates the data of a replica of a new group. Refuses a directory that already holds any. */
    public static void format(Disk disk, ReplicaIdentity identity, StorageOptions options) {
        createData(disk, identity, options, ReplicaMetadata.FORMATTED, () -> {});
    }

    /** Like {@link #format}, but the replica starts from {@code metadata} and the files that {@code snapshotCopy} writes. */
    public static void createData(
            Disk disk,
            ReplicaIdentity identity,
            StorageOptions options,
            ReplicaMetadata metadata,
            Runnable snapshotCopy) {
        options.validate(disk.getSectorLength());
        try (Disk.Lock lock = disk.lock()) {
            if (hasData(disk)) {
                throw new StorageException("Data directory " + disk + " already holds a replica's data");
            }
            snapshotCopy.run();
            JournalStore.format(disk, identity, options);
            try (MetadataStore store = MetadataStore.open(disk, identity, Wakeups.NONE)) {
                store.updateAndSync(metadata);
            }
        }
    }

    /** Continues the journal of an unopened directory with the archives on {@code source} through {@code last}, then stores {@code metadata}. */
    public static void extendJournal(
            Disk disk,
            ReplicaIdentity identity,
            StorageOptions options,
            Disk source,
            LogPosition last,
            ReplicaMetadata metadata) {
        try (Storage storage = open(StorageContext.of(disk, () -> 0), identity, options)) {
            Journal journal = storage.getJournal();
            storage.journalStore.appendBatches(
                    visitor -> OfflineJournalReader.read(source, source, journal.getLastIndex() + 1, visitor));
            if (!journal.getLastPosition().equals(last)) {
                throw new StorageException(
                        "The journal in %s ends at %s; expected %s".formatted(source, journal.getLastPosition(), last));
            }
            storage.metadata.updateAndSync(metadata);
        }
    }

    public static boolean hasData(Disk disk) {
        return MetadataStore.exists(disk) || JournalStore.exists(disk);
    }

    /** Locks and opens a data directory. Blocks; reads the latest snapshot and one segment, not the whole journal. */
    public static Storage open(StorageContext context, ReplicaIdentity identity, StorageOptions options) {
        options.validate(context.disk().getSectorLength());
        Deque<AutoCloseable> resources = new ArrayDeque<>();
        try {
            return new Storage(context, identity, options, resources);
        } catch (RuntimeException e) {
            CloseHelper.closeAll(e::addSuppressed, resources);
            throw e;
        }
    }

    public Journal getJournal() {
        return journalStore.getJournal();
    }

    public MetadataStore getMetadata() {
        return metadata;
    }

    public ReplicaIdentity getIdentity() {
        return identity;
    }

    public SnapshotStore getSnapshots() {
        return snapshots;
    }

    /** Returns the agent that makes the synced journal and metadata writes. */
    public Agent getWriterAgent() {
        return writerAgent;
    }

    /** Returns the agent that uses the archive volume. It needs a thread of its own, because that volume may stall alone. */
    public Agent getArchiveAgent() {
        return journalStore.getArchiveAgent();
    }

    /** Returns the agents that do all other I/O, a few chunks per duty cycle. One thread must run them all. */
    public List<Agent> getBackgroundAgents() {
        List<Agent> agents = new ArrayList<>(journalStore.getBackgroundAgents());
        agents.add(snapshots.getAgent());
        agents.add(disk);
        return agents;
    }

    /** Thread-safe and non-blocking. */
    public boolean isDiskSpaceLow() {
        return journalStore.getDiskSpace().isLow();
    }

    /** Returns the last sample of the free space. Thread-safe and non-blocking. */
    public long getFreeDiskBytes() {
        return journalStore.getDiskSpace().getFreeBytes();
    }

    /** Closes the files without writing. The agents must have stopped. */
    @Override
    public void close() {
        CloseHelper.closeAll(resources);
    }
}
