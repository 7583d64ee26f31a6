package com.rakestone.storage.journal;

import com.rakestone.storage.LogPosition;
import com.rakestone.storage.disk.Disk;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Reads and verifies the archives and segments of a replica in index order, continuing after damage. It never writes
 * or locks, so the replica may be running. The last entries of the segments may be uncommitted. It skips the history
 * that a restore has lost.
 */
public final class OfflineJournalReader {
    private final Disk disk;
    private final Disk archiveDisk;
    private final JournalVisitor visitor;
    private final Set<String> problems = new LinkedHashSet<>();
    private long nextIndex;
    private long firstIndex;
    private long lastEpoch;
    private long entryCount;
    private boolean isStopped;

    private OfflineJournalReader(Disk disk, Disk archiveDisk, long fromIndex, JournalVisitor visitor) {
        this.disk = disk;
        this.archiveDisk = archiveDisk;
        this.visitor = visitor;
        nextIndex = fromIndex;
    }

    /** Reads from the batch that contains {@code fromIndex}, or from the first one after it. */
    public static JournalSummary read(Disk disk, Disk archiveDisk, long fromIndex, JournalVisitor visitor) {
        OfflineJournalReader reader = new OfflineJournalReader(disk, archiveDisk, fromIndex, visitor);
        reader.readJournal(reader.listSources());
        return reader.getSummary();
    }

    /** Reads only the last file that has entries, to find the journal's last position. */
    public static JournalSummary readLastFile(Disk disk, Disk archiveDisk) {
        OfflineJournalReader reader = new OfflineJournalReader(disk, archiveDisk, 1, batch -> true);
        List<BatchSource> sources = reader.listSources();
        for (int i = sources.size() - 1; i >= 0 && reader.entryCount == 0; i--) {
            reader.nextIndex = sources.get(i).getFirstIndex();
            reader.readJournal(sources);
        }
        return reader.getSummary();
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
        listing.damagedNumbers()
                .forEach(number -> problems.add(SegmentNames.getName(number) + " has a damaged header"));
        List<BatchSource> sources = new ArrayList<>(ArchiveSource.listArchives(archiveDisk));
        SegmentRange.listRanges(listing.started()).forEach(range -> sources.add(new SegmentSource(disk, range)));
        sources.sort(Comparator.comparingLong(BatchSource::getFirstIndex));
        return SupersededSource.removeLostHistory(sources);
    }

    /** Returns false if a source was pruned, so that they must be listed again. */
    private boolean readSources(List<BatchSource> sources) {
        for (int i = 0; i < sources.size() && !isStopped; i++) {
            BatchSource source = sources.get(i);
            if (source.getLastIndex() >= nextIndex && !source.readBatches(nextIndex, this::visitBatch, problems::add)) {
                return false;
            }
            visitor.onProgress(i + 1, sources.size());
        }
        return true;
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
