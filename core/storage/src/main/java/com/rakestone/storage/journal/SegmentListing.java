package com.rakestone.storage.journal;

import com.rakestone.storage.disk.Disk;
import java.util.ArrayList;
import java.util.List;

/**
 * The segment files of a directory, classified by their first block. Reading it writes nothing.
 *
 * @param started the segments with an intact header, ascending
 * @param damagedNumbers the files that were written but have no intact header
 * @param spareNumbers the prepared files after the last written one
 */
record SegmentListing(List<Segment> started, List<Long> damagedNumbers, List<Long> spareNumbers) {
    static SegmentListing read(Disk disk) {
        SegmentListing listing = new SegmentListing(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        try (SegmentReader reader = new SegmentReader(disk)) {
            for (long number : SegmentNames.listNumbers(disk)) {
                if (reader.open(number, () -> Long.MAX_VALUE)) {
                    listing.classify(number, reader);
                }
            }
        }
        return listing;
    }

    private void classify(long number, SegmentReader reader) {
        SegmentHeader header = reader.readHeader();
        if (header == null) {
            if (!reader.hasLaterBlock()) {
                spareNumbers.add(number);
                return;
            }
            // A running replica may have started the segment since the first attempt.
            header = reader.readHeader();
        }
        damagedNumbers.addAll(spareNumbers);
        spareNumbers.clear();
        if (header == null) {
            damagedNumbers.add(number);
            return;
        }
        if (getLastStartedNumber() == number - 1 && !started.isEmpty()) {
            started.get(started.size() - 1).setReadableLength(header.previousSegmentLength());
        }
        started.add(new Segment(number, header, reader.getReadableLength()));
    }

    long getLastStartedNumber() {
        return started.isEmpty() ? 0 : started.get(started.size() - 1).getNumber();
    }

    /** Returns the latest started segments with no file missing between them. */
    List<Segment> getLastContiguousSegments() {
        int first = Math.max(0, started.size() - 1);
        while (first > 0
                && started.get(first - 1).getNumber() == started.get(first).getNumber() - 1) {
            first--;
        }
        return started.subList(first, started.size());
    }
}
