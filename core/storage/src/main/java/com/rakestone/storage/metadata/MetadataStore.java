package com.rakestone.storage.metadata;

import com.rakestone.storage.ReplicaIdentity;
import com.rakestone.storage.Wakeups;
import com.rakestone.storage.disk.Disk;
import org.agrona.concurrent.Agent;

/** Updates {@link ReplicaMetadata} without blocking: the replication thread requests, the writer agent syncs. */
public final class MetadataStore implements AutoCloseable {
    private final MetadataFile file;
    private final Wakeups wakeups;
    private volatile Update requested;
    private volatile Update synced;

    /** Numbered, because an update that restores the synced value is not synced while another write is in flight. */
    private record Update(long number, ReplicaMetadata metadata) {}

    private MetadataStore(MetadataFile file, Wakeups wakeups) {
        this.file = file;
        this.wakeups = wakeups;
        synced = new Update(0, file.read());
        requested = synced;
    }

    /** Reads the metadata, and refuses that of another replica. */
    public static MetadataStore open(Disk disk, ReplicaIdentity identity, Wakeups wakeups) {
        return new MetadataStore(new MetadataFile(disk, identity), wakeups);
    }

    /** Reads any replica's metadata, and changes nothing. */
    public static ReplicaMetadata inspect(Disk disk) {
        return MetadataFile.inspect(disk);
    }

    public static boolean exists(Disk disk) {
        return disk.exists(MetadataFile.NAME);
    }

    /** Returns the latest requested value, which may not be synced yet. */
    public ReplicaMetadata get() {
        return requested.metadata();
    }

    public ReplicaMetadata getSynced() {
        return synced.metadata();
    }

    public boolean isSynced() {
        return synced.number() == requested.number();
    }

    /** Requests a write. It is not ordered with journal writes: wait for {@link #isSynced()} where order matters. */
    public void update(ReplicaMetadata metadata) {
        if (!metadata.equals(get())) {
            requested = new Update(requested.number() + 1, metadata);
            wakeups.journalWriter().run();
        }
    }

    /** Blocks until {@code metadata} is synced. Only for use before the writer agent runs. */
    public void updateAndSync(ReplicaMetadata metadata) {
        file.writeAllSlots(metadata);
        synced = new Update(0, metadata);
        requested = synced;
    }

    public Agent getWriterAgent() {
        return new Agent() {
            @Override
            public int doWork() {
                if (isSynced()) {
                    return 0;
                }
                writeUpdate(requested);
                return 1;
            }

            @Override
            public String roleName() {
                return "metadata-writer";
            }
        };
    }

    private void writeUpdate(Update update) {
        ReplicaMetadata metadata = update.metadata();
        // The sync marker or recovery detects a lost epoch. Nothing would detect a lost flag, so it is stored twice.
        if (metadata.equals(getSynced().withPromisedEpoch(metadata.promisedEpoch()))) {
            file.write(metadata);
        } else {
            file.writeAllSlots(metadata);
        }
        synced = update;
        wakeups.replication().run();
    }

    @Override
    public void close() {
        file.close();
    }
}
