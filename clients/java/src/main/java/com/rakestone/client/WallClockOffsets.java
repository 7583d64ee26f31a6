package com.rakestone.client;

import com.rakestone.protocol.sbe.WallClockOffsetDecoder;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Converts one group's journal time, which omits its outages, to Unix time. */
final class WallClockOffsets {
    private final NavigableMap<Long, Long> offsetsByJournalTimeNs = new TreeMap<>();

    // The last entry, which applies to every live event.
    private long lastStartTimeNs = Long.MAX_VALUE;
    private long lastOffsetNs;

    void addOffset(WallClockOffsetDecoder offset) {
        offsetsByJournalTimeNs.put(offset.journalTimeNs(), offset.offsetNs());
        lastStartTimeNs = offsetsByJournalTimeNs.lastKey();
        lastOffsetNs = offsetsByJournalTimeNs.lastEntry().getValue();
    }

    boolean isEmpty() {
        return offsetsByJournalTimeNs.isEmpty();
    }

    /** Returns 0 for a time that precedes every offset. */
    long toWallClockNs(long journalTimeNs) {
        if (journalTimeNs >= lastStartTimeNs) {
            return journalTimeNs + lastOffsetNs;
        }
        Map.Entry<Long, Long> offset = offsetsByJournalTimeNs.floorEntry(journalTimeNs);
        return offset == null ? 0 : journalTimeNs + offset.getValue();
    }
}
