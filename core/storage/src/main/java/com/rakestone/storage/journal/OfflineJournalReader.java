package com.rakestone.storage.journal;

import com.rakestone.storage.LogPosition;
import com.rakestone.storage.disk.Disk;
import com.rakestone.storage.disk.StorageException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads and verifies the archives and segments of a replica in index order, continuing after damage. It never writes
 * or locks, so the replica may be running. The last entries of the segments may be uncommitted. It skips the history
 * that a restore or a cold start has lost.
 */
public final class OfflineJournalReader {
    private final Disk disk;
    private final List<Disk> archiveDisks;
    private final DivergentArchives divergentArchives = new DivergentArchives();
    private final JournalVisitor visitor;
    private final Set<String> problems = new LinkedHashSet<>();

    /** That of the segments, or else of the first archive that names one. */
    private @Nullable ArchiveOwner owner;

    private long nextIndex;
    private long firstIndex;
    private long lastEpoch;
    private long entryCount;
    private boolean isStopped;

    private OfflineJournalReader(Disk disk, List<Disk> archiveDisks, long fromIndex, JournalVisitor visitor) {
        this.disk = disk;
        this.archiveDisks = archiveDisks;
        this.visitor = visitor;
        nextIndex = fromIndex;
    }

    /** Reads from the batch that contains {@code fromIndex}, or from the first one after it. */
    public static JournalSummary read(Disk disk, Disk archiveDisk, long fromIndex, JournalVisitor visitor) {
        return read(disk, List.of(archiveDisk), fromIndex, visitor);
    }

    /** Archives hold only committed entries, so {@code archiveDisks} may include those of other replicas. */
    public static JournalSummary read(Disk disk, List<Disk> archiveDisks, long fromIndex, JournalVisitor visitor) {
        OfflineJournalReader reader = new OfflineJournalReader(disk, archiveDisks, fromIndex, visitor);
        reader.readJournal(reader.listSources());
        return reader.getSummary();
    }

    /** Reads from the last segment, or else archive, that has entries, to find the journal's last position. */
    public static JournalSummary readLastFile(Disk disk, List<Disk> archiveDisks) {
        OfflineJournalReader reader = new OfflineJournalReader(disk, archiveDisks, 1, batch -> true);
        List<BatchSource> sources = reader.listSources();
        if (sources.stream().noneMatch(source -> source instanceof SegmentSource)) {
            // Only earlier archives show that the last ones are of a lost history.
            List<BatchSource> allSources = List.copyOf(sources);
            sources.removeAll(allSources.stream()
                    .filter(source -> reader.divergentArchives.isLost(source, allSources))
                    .toList());
        }
        int startIndex = IntStream.range(0, sources.size())
                .filter(index -> sources.get(index) instanceof SegmentSource)
                .max()
                .orElse(sources.size() - 1);
        for (int i = startIndex; i >= 0 && reader.entryCount == 0; i--) {
            reader.nextIndex = sources.get(i).getFirstIndex();
            reader.readJournal(sources);
        }
        return reader.getSummary();
    }

    /** Returns the last index of the current history that an archive holds, or 0. */
    public static long findLastArchivedIndex(Disk disk, List<Disk> archiveDisks) {
        OfflineJournalReader reader = new OfflineJournalReader(disk, archiveDisks, 1, batch -> true);
        List<BatchSource> sources = reader.listSources();
        return sources.stream()
                .filter(source -> DivergentArchives.unwrapSource(source) instanceof ArchiveSource)
                .sorted(Comparator.comparingLong(BatchSource::getLastIndex).reversed())
                .filter(source -> !reader.divergentArchives.isLost(source, sources))
                .mapToLong(BatchSource::getLastIndex)
                .findFirst()
                .orElse(0);
    }

    /** Throws {@link StorageException} if the directory's segments, or else its archives, name another group. */
    public static void requireGroup(Disk disk, OptionalLong clusterId, int groupId) {
        ArchiveOwner owner = ArchiveOwner.findInSegments(SegmentListing.read(disk));
        List<ArchiveSource> archives = owner == null ? ArchiveSource.listArchives(disk) : List.of();
        if (!archives.isEmpty()) {
            owner = ArchiveOwner.findInArchive(
                    disk, archives.get(archives.size() - 1).name());
        }
        if (owner != null) {
            ArchiveOwner expected = new ArchiveOwner(clusterId.orElse(owner.clusterId()), groupId);
            if (!owner.equals(expected)) {
                throw new StorageException(
                        "%s belongs to %s; expected %s. Use a host of that group, or select this one with --group"
                                .formatted(disk, owner, expected));
            }
        }
    }

    private void readJournal(List<BatchSource> sources) {
        boolean complete = readSources(sources);
        while (!complete) {
            complete = readSources(listSources());
        }
    }

    private JournalSummary getSummary() {
        LogPosition last = entryCount == 0 ? LogPosition.NONE : new LogPosition(lastEpoch, nextIndex - 1);
        return new JournalSummary(firstIndex, last, entryCount, List.copyOf(problems));
    }

    private List<BatchSource> listSources() {
        // Segments are listed first: one that is pruned in between is then among the archives.
        SegmentListing listing = SegmentListing.read(disk);
        owner = ArchiveOwner.findInSegments(listing);
        listing.damagedNumbers()
                .forEach(number -> problems.add(SegmentNames.getName(number) + " has a damaged header"));
        List<BatchSource> sources = new ArrayList<>();
        archiveDisks.forEach(archiveDisk -> sources.addAll(ArchiveSource.listArchives(archiveDisk)));
        SegmentRange.listRanges(listing.started()).forEach(range -> sources.add(new SegmentSource(disk, range)));
        sources.sort(Comparator.comparingLong(BatchSource::getFirstIndex));
        return SupersededSource.removeLostHistory(sources);
    }

    /** Returns false if a source was pruned, so that they must be listed again. */
    private boolean readSources(List<BatchSource> sources) {
        for (int i = 0; i < sources.size() && !isStopped; i++) {
            BatchSource source = sources.get(i);
            if (source.getLastIndex() >= nextIndex
                    && DivergentArchives.unwrapSource(source) instanceof ArchiveSource archive) {
                requireOwner(archive);
            }
            if (source.getLastIndex() >= nextIndex
                    && !divergentArchives.isLost(source, sources)
                    && !source.readBatches(nextIndex, this::visitBatch, problems::add)) {
                return false;
            }
            visitor.onProgress(i + 1, sources.size());
        }
        return true;
    }

    private void requireOwner(ArchiveSource archive) {
        ArchiveOwner archiveOwner = ArchiveOwner.findInArchive(archive.disk(), archive.name());
        if (owner == null) {
            owner = archiveOwner;
        } else if (archiveOwner != null && !archiveOwner.equals(owner)) {
            throw new StorageException(
                    "%s/%s belongs to %s; expected %s".formatted(archive.disk(), archive.name(), archiveOwner, owner));
        }
    }

    private boolean visitBatch(Batch batch) {
        if (batch.getLastIndex() < nextIndex) {
            return true;
        }
        if (entryCount == 0) {
            firstIndex = batch.getFirstIndex();
        } else if (batch.getFirstIndex() != nextIndex) {
            problems.add("Indexes %d to %d are missing".formatted(nextIndex, batch.getFirstIndex() - 1));
        }
        nextIndex = batch.getLastIndex() + 1;
        lastEpoch = batch.getEpoch();
        entryCount += batch.getEntryCount();
        isStopped = !visitor.onBatch(batch);
        return !isStopped;
    }
}
