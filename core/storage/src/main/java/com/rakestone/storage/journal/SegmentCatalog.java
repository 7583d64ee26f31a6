package com.rakestone.storage.journal;

import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The journal's segments, oldest first. The writer adds to it and retention removes from it, without locks. */
final class SegmentCatalog {
    final ArchiveProgress archiveProgress = new ArchiveProgress();
    private final Deque<Segment> segments;
    private final AtomicLong stableIndex = new AtomicLong();
    private volatile long prunedIndex;

    SegmentCatalog(List<Segment> segments) {
        this.segments = new ConcurrentLinkedDeque<>(segments);
    }

    void add(Segment segment) {
        segments.addLast(segment);
    }

    void removeOldest() {
        segments.removeFirst();
    }

    Segment getActive() {
        return segments.getLast();
    }

    List<SegmentRange> listRanges() {
        return SegmentRange.listRanges(List.copyOf(segments));
    }

    @Nullable
    SegmentRange findRange(long index) {
        for (SegmentRange range : listRanges()) {
            if (range.getFirstIndex() <= index && index <= range.lastIndex()) {
                return range;
            }
        }
        return null;
    }

    /** Returns an index through which the segments equal the journal: no queued write will add or replace an entry. */
    long getStableIndex() {
        return stableIndex.get();
    }

    void setStableIndex(long index) {
        stableIndex.setRelease(index);
    }

    long getPrunedIndex() {
        return prunedIndex;
    }

    void setPrunedIndex(long index) {
        prunedIndex = index;
    }
}
