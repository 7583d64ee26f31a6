package com.rakestone.storage.journal;

import com.rakestone.storage.ReplicaIdentity;
import com.rakestone.storage.StorageContext;
import com.rakestone.storage.StorageOptions;
import com.rakestone.storage.Wakeups;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.snapshot.SnapshotStore;

/** What the journal and its agents share. */
record JournalContext(
        StorageContext environment,
        ReplicaIdentity identity,
        StorageOptions options,
        SegmentCatalog segments,
        SnapshotStore snapshots) {
    ArchiveWriter createArchiveWriter() {
        return new ArchiveWriter(environment.archiveDisk(), ArchiveOwner.fromIdentity(identity));
    }

    Disk disk() {
        return environment.disk();
    }

    Wakeups wakeups() {
        return environment.wakeups();
    }
}
