package com.rakestone.storage.journal;

import com.rakestone.storage.disk.Disk;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the damage that {@link OfflineJournalReader} does not meet, because it reads each index from only one file and
 * takes the end of the last segment for that of the journal. It never writes or locks, so the replica may be running.
 */
public final class JournalVerifier {
    private final Disk disk;
    private final SegmentListing listing;
    private final Set<String> problems = new LinkedHashSet<>();

    private JournalVerifier(Disk disk) {
        this.disk = disk;
        listing = SegmentListing.read(disk);
    }

    /**
     * Returns the problems of the files that hold {@code fromIndex} or a later one.
     *
     * @param snapshotIndex that of the directory's latest snapshot, read before this call; 0 if it has none
     */
    public static List<String> listProblems(Disk disk, Disk archiveDisk, long fromIndex, long snapshotIndex) {
        List<BatchSource> sources = new ArrayList<>(ArchiveSource.listArchives(archiveDisk));
        JournalVerifier verifier = new JournalVerifier(disk);
        SegmentRange.listRanges(verifier.listing.started())
                .forEach(range -> sources.add(new SegmentSource(disk, range)));
        sources.stream()
                .filter(source -> source.getLastIndex() >= Math.max(fromIndex, source.getFirstIndex()))
                .forEach(source -> source.verifyFile(fromIndex, verifier.problems::add));
        verifier.checkSegmentNumbers();
        verifier.checkLastSegment(snapshotIndex);
        return List.copyOf(verifier.problems);
    }

    /** Retention removes only the first segment, and the spares follow the last one. */
    private void checkSegmentNumbers() {
        for (Segment segment : listing.started()) {
            long nextNumber = segment.getNumber() + 1;
            if (nextNumber < listing.getLastStartedNumber()
                    && !disk.exists(SegmentNames.getName(nextNumber))
                    && disk.exists(segment.getName())) {
                problems.add(SegmentNames.getName(nextNumber) + " is missing");
            }
        }
        if (listing.started().isEmpty() && !listing.spareNumbers().isEmpty()) {
            problems.add("The directory has no journal segment with an intact header");
        } else if (!listing.spareNumbers().isEmpty()
                && listing.spareNumbers().get(0) != listing.getLastStartedNumber() + 1) {
            problems.add(
                    SegmentNames.getName(listing.getLastStartedNumber() + 1) + " is missing or has a damaged header");
        }
    }

    private void checkLastSegment(long snapshotIndex) {
        if (listing.started().isEmpty()) {
            return;
        }
        Segment segment = listing.started().get(listing.started().size() - 1);
        try (SegmentReader reader = new SegmentReader(disk)) {
            if (!reader.openAt(segment, Long.MAX_VALUE)) {
                return;
            }
            while (reader.readBatch() != null) {
                // Advances to the end of the intact blocks.
            }
            if (reader.isAtEndOfFile() && isShorterThanSpares(segment)) {
                problems.add("%s is truncated to %d bytes, after index %d"
                        .formatted(segment.getName(), reader.getReadableLength(), reader.getLastIndex()));
            }
            // A restored directory has a snapshot and an empty journal until its first start.
            boolean isEmpty = segment.getNumber() == 1 && reader.getLastIndex() == 0;
            if (!isEmpty && reader.getLastIndex() < snapshotIndex) {
                problems.add("%s ends at index %d, before the snapshot at index %d"
                        .formatted(segment.getName(), reader.getLastIndex(), snapshotIndex));
            }
        }
    }

    /** No file records a segment's length, but each is allocated in full before its first write. */
    private boolean isShorterThanSpares(Segment segment) {
        return !listing.spareNumbers().isEmpty()
                && disk.getFileLength(segment.getName())
                        < disk.getFileLength(
                                SegmentNames.getName(listing.spareNumbers().get(0)));
    }
}
