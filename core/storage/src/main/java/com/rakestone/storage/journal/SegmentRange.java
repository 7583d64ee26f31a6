package com.rakestone.storage.journal;

import java.util.List;

/**
 * The entries of a segment that no later segment has truncated.
 *
 * @param lastIndex {@link Long#MAX_VALUE} for the last segment; below {@link #getFirstIndex()} if none remains
 */
record SegmentRange(Segment segment, long lastIndex) {
    /** Returns the range of each of {@code segments}, which are in the order written. */
    static List<SegmentRange> listRanges(List<Segment> segments) {
        SegmentRange[] ranges = new SegmentRange[segments.size()];
        long lastIndex = Long.MAX_VALUE;
        for (int i = ranges.length - 1; i >= 0; i--) {
            ranges[i] = new SegmentRange(segments.get(i), lastIndex);
            lastIndex = Math.min(lastIndex, segments.get(i).getHeader().keptIndex());
        }
        return List.of(ranges);
    }

    long getFirstIndex() {
        return segment.getHeader().previous().index() + 1;
    }

    boolean isSealed() {
        return lastIndex != Long.MAX_VALUE;
    }
}
