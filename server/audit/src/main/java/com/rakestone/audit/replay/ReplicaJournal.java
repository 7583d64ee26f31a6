package com.rakestone.audit.replay;

import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.journal.JournalSummary;
import com.rakestone.storage.journal.JournalVisitor;
import com.rakestone.storage.journal.OfflineJournalReader;

/** The segments and archives of one replica, which may be running. */
public record ReplicaJournal(Disk disk, Disk archiveDisk) {
    private static final long ABSENT = 0;

    JournalSummary readBatches(long fromIndex, JournalVisitor visitor) {
        return OfflineJournalReader.read(disk, archiveDisk, fromIndex, visitor);
    }

    JournalSummary readLastFile() {
        return OfflineJournalReader.readLastFile(disk, archiveDisk);
    }

    /**
     * Returns the length of the prefix, up to {@code maxIndex}, that both journals share. Entries with equal positions
     * have equal predecessors, so a binary search over the epochs finds it.
     */
    long findSharedIndex(ReplicaJournal other, long maxIndex) {
        long sharedIndex = 0;
        long divergentIndex = maxIndex + 1;
        for (long index = maxIndex; index > sharedIndex; index = (sharedIndex + divergentIndex) / 2) {
            long epoch = findEpoch(index);
            long otherEpoch = other.findEpoch(index);
            // Only committed entries are ever skipped by a snapshot or pruned.
            if (epoch == otherEpoch || epoch == ABSENT || otherEpoch == ABSENT) {
                sharedIndex = index;
            } else {
                divergentIndex = index;
            }
        }
        return sharedIndex;
    }

    private long findEpoch(long index) {
        JournalSummary firstBatch = readBatches(index, batch -> false);
        return firstBatch.firstIndex() > index ? ABSENT : firstBatch.last().epoch();
    }
}
