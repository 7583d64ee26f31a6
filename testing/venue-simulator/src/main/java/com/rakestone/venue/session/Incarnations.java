package com.rakestone.venue.session;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Each start of the venue, with the report sequences that it found in the ledger. A ledger loses rows only between two
 * starts, so these tell a gateway from which sequence on the reports are not those that it has received.
 */
public final class Incarnations {
    private final NavigableMap<Long, Map<Integer, Long>> sequencesByIncarnation = new TreeMap<>();

    public void addIncarnation(long incarnation, Collection<Session> sessions) {
        Map<Integer, Long> sequencesBySession = new HashMap<>();
        sessions.forEach(session -> sequencesBySession.put(session.getId(), session.getLastReportSequence()));
        sequencesByIncarnation.put(incarnation, sequencesBySession);
    }

    /** Returns 0 if the ledger has no start. */
    public long getLatestIncarnation() {
        return sequencesByIncarnation.isEmpty() ? 0 : sequencesByIncarnation.lastKey();
    }

    /** Returns the sequence of the session's last report from {@code incarnation} or an earlier one. */
    public long findRetainedSequence(Session session, long incarnation) {
        if (incarnation == getLatestIncarnation()) {
            return session.getLastReportSequence();
        }
        // An incarnation above the latest one was lost, and the wall clock has since been set back.
        return sequencesByIncarnation
                .higherEntry(Math.min(incarnation, getLatestIncarnation() - 1))
                .getValue()
                .getOrDefault(session.getId(), 0L);
    }
}
