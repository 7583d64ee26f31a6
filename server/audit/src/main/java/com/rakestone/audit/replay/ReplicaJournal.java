package com.rakestone.audit.replay;

import com.rakestone.storage.LogPosition;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.journal.JournalSummary;
import com.rakestone.storage.journal.JournalVisitor;
import com.rakestone.storage.journal.OfflineJournalReader;
import com.rakestone.storage.metadata.CommitPositionFile;
import com.rakestone.storage.snapshot.SnapshotFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** The segments and archives of one replica, which may be running. {@code archiveDisks} may include other replicas' archives. */
public record ReplicaJournal(Disk disk, List<Disk> archiveDisks) {
    private static final long ABSENT = 0;
    private static final long POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final int MAX_POLL_COUNT = 30;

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
     * Returns the index through which the replica's files show its journal, which ends at {@code lastIndex}, to be
     * committed. A release before 0.4.0 records no commit position, but its snapshots and archives are committed too.
     */
    long findCommitIndex(long lastIndex) {
        long commitIndex = awaitRecordedIndex(lastIndex);
        if (commitIndex < lastIndex) {
            commitIndex = Math.max(
                    commitIndex,
                    Math.max(findSnapshotIndex(), OfflineJournalReader.findLastArchivedIndex(disk, archiveDisks)));
        }
        return Math.min(commitIndex, lastIndex);
    }

    /** A running replica's next record covers {@code lastIndex}. */
    private long awaitRecordedIndex(long lastIndex) {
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
        return position.filter(this::containsPosition).map(LogPosition::index).orElse(0L);
    }

    private long findSnapshotIndex() {
        SnapshotFiles files = new SnapshotFiles(disk);
        return files.listNumbers().stream()
                .flatMap(number -> readSnapshotPosition(files, number).stream())
                .filter(this::containsPosition)
                .mapToLong(LogPosition::index)
                .reduce(0, Math::max);
    }

    private static Optional<LogPosition> readSnapshotPosition(SnapshotFiles files, long number) {
        try {
            return Optional.of(files.readManifest(number).position());
        } catch (IOException | UncheckedIOException damagedOrDeleted) {
            return Optional.empty();
        }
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
