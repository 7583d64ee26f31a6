package com.rakestone.audit.replay;

import com.rakestone.storage.LogPosition;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.journal.JournalSummary;
import com.rakestone.storage.journal.JournalVisitor;
import com.rakestone.storage.journal.OfflineJournalReader;
import com.rakestone.storage.metadata.CommitPositionFile;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** The segments and archives of one replica, which may be running. {@code archiveDisks} may include other replicas' archives. */
public record ReplicaJournal(Disk disk, List<Disk> archiveDisks) {
    private static final long ABSENT = 0;
    private static final long POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final int MAX_POLL_COUNT = 10;
    private static final long MAX_UNRECORDED_DURATION_NS = TimeUnit.SECONDS.toNanos(5);

    public ReplicaJournal(Disk disk, Disk archiveDisk) {
        this(disk, List.of(archiveDisk));
    }

    JournalSummary readBatches(long fromIndex, JournalVisitor visitor) {
        return OfflineJournalReader.read(disk, archiveDisks, fromIndex, visitor);
    }

    JournalSummary readLastFile() {
        return OfflineJournalReader.readLastFile(disk, archiveDisks);
    }

    /**
     * Returns the index through which the replica has recorded that its journal, which ends at {@code lastIndex}, is
     * committed; nothing if it has no such record, or an outdated one. It waits for a running replica's next record.
     */
    OptionalLong findCommitIndex(long lastIndex) {
        CommitPositionFile file = new CommitPositionFile(disk);
        Optional<LogPosition> position = file.readPosition();
        for (int pollCount = 0;
                pollCount < MAX_POLL_COUNT
                        && position.isPresent()
                        && position.get().index() < lastIndex;
                pollCount++) {
            LockSupport.parkNanos(POLL_INTERVAL_NS);
            position = file.readPosition().map(Optional::of).orElse(position);
        }
        return position.filter(this::containsPosition).stream()
                .filter(committed -> committed.index() >= lastIndex
                        || !(file.isRolledBack() || exceedsUnrecordedDuration(committed.index() + 1, lastIndex)))
                .mapToLong(committed -> Math.min(committed.index(), lastIndex))
                .findFirst();
    }

    /** A backup that is rolled back within one epoch leaves its metadata unchanged, so only its journal shows that. */
    private boolean exceedsUnrecordedDuration(long firstIndex, long lastIndex) {
        return findJournalTimeNs(lastIndex) - findJournalTimeNs(firstIndex) > MAX_UNRECORDED_DURATION_NS;
    }

    private long findJournalTimeNs(long index) {
        AtomicLong journalTimeNs = new AtomicLong();
        readBatches(index, batch -> {
            journalTimeNs.set(batch.getJournalTimeNs());
            return false;
        });
        return journalTimeNs.get();
    }

    private boolean containsPosition(LogPosition position) {
        return findEpoch(position.index()) == position.epoch();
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
