package com.rakestone.storage.journal;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the archives of a history that was lost when a group started on old copies of its disks. Unlike a restore,
 * that changes neither epochs nor names. So of two files that disagree on an index, the one written first is lost,
 * unless a restore has since returned to it.
 */
final class DivergentArchives {
    /** Above the clock offset between two primaries, and below the duration of a cold start. */
    private static final long CLOCK_TOLERANCE_NS = TimeUnit.SECONDS.toNanos(1);

    private record BatchStamp(long firstIndex, long lastIndex, long wallClockNs) {}

    /** Batches of the current history at which a lost archive differs. */
    private final List<BatchStamp> currentStamps = new ArrayList<>();

    /** The sources must be passed in index order, since a lost archive beyond the journal's end overlaps no other file. */
    boolean isLost(BatchSource source, List<BatchSource> sources) {
        if (!(unwrapSource(source) instanceof ArchiveSource archive)) {
            return false;
        }
        boolean hasLaterGeneration = sources.get(sources.size() - 1).readGeneration() > archive.generation();
        for (BatchSource other : sources) {
            boolean isOfSameReplica = !(unwrapSource(other) instanceof ArchiveSource otherArchive)
                    || otherArchive.disk().equals(archive.disk());
            if (!isOfSameReplica || other.equals(source)) {
                continue;
            }
            BatchStamp currentStamp = findNewerBatch(source, other);
            if (currentStamp != null && !postdatesBackup(other, currentStamp, sources)) {
                currentStamps.add(currentStamp);
                return true;
            }
            BatchStamp ownStamp = hasLaterGeneration ? findNewerBatch(other, source) : null;
            if (ownStamp != null && postdatesBackup(source, ownStamp, sources)) {
                return true;
            }
        }
        BatchStamp first = currentStamps.isEmpty() ? null : readStamp(source, source.getFirstIndex());
        return first != null
                && currentStamps.stream()
                        .anyMatch(current -> first.firstIndex() > current.firstIndex()
                                && first.wallClockNs() < current.wallClockNs() - CLOCK_TOLERANCE_NS);
    }

    /** A restore continues its backup's last batch, so an earlier index with a later time is of another history. */
    private static boolean postdatesBackup(BatchSource source, BatchStamp stamp, List<BatchSource> sources) {
        long backupIndex = sources.stream()
                .filter(other -> other.readGeneration() > source.readGeneration())
                .mapToLong(other -> other.getFirstIndex() - 1)
                .min()
                .orElse(0);
        return sources.stream()
                .filter(other -> other instanceof ArchiveSource && other.getLastIndex() == backupIndex)
                .map(backup -> readStamp(backup, backupIndex))
                .anyMatch(last -> last != null && stamp.wallClockNs() > last.wallClockNs() + CLOCK_TOLERANCE_NS);
    }

    static BatchSource unwrapSource(BatchSource source) {
        return source instanceof SupersededSource superseded ? superseded.source() : source;
    }

    /** Returns the batch of {@code other} at the last index that both hold, if it was written after that of {@code source}. */
    private static @Nullable BatchStamp findNewerBatch(BatchSource source, BatchSource other) {
        long lastIndex = Math.min(source.getLastIndex(), other.getLastIndex());
        if (lastIndex < Math.max(source.getFirstIndex(), other.getFirstIndex())) {
            return null;
        }
        BatchStamp otherStamp = readStamp(other, lastIndex);
        if (otherStamp == null) {
            return null;
        }
        BatchStamp stamp = readStamp(source, Math.min(lastIndex, otherStamp.lastIndex()));
        return stamp != null
                        && stamp.lastIndex() >= otherStamp.firstIndex()
                        && stamp.wallClockNs() < otherStamp.wallClockNs()
                ? otherStamp
                : null;
    }

    /** Returns the last readable batch that starts at or before {@code index}. The journal's reader reports any damage. */
    private static @Nullable BatchStamp readStamp(BatchSource source, long index) {
        AtomicReference<@Nullable BatchStamp> stamp = new AtomicReference<>();
        source.readBatches(
                index,
                batch -> {
                    if (batch.getFirstIndex() <= index) {
                        stamp.set(new BatchStamp(
                                batch.getFirstIndex(), batch.getLastIndex(), batch.getWallClockTimeNs()));
                    }
                    return batch.getLastIndex() < index;
                },
                damage -> {});
        return stamp.get();
    }
}
