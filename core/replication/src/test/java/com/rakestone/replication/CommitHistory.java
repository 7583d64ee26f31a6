package com.rakestone.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;

/** What the whole group has committed and led, across restarts. It checks the safety properties on every event. */
final class CommitHistory {
    private final List<CommittedEntry> entries = new ArrayList<>();
    private final List<Takeover> takeovers = new ArrayList<>();

    record CommittedEntry(long epoch, long journalTimeNs, long value, long digest) {}

    void recordTakeover(int replicaId, Takeover takeover) {
        assertThat(EpochOwners.getOwner(takeover.epoch()))
                .as("owner of epoch %d", takeover.epoch())
                .isEqualTo(replicaId);
        assertThat(takeovers).extracting(Takeover::epoch).as("epochs led").doesNotContain(takeover.epoch());
        takeovers.add(takeover);
    }

    void recordEntry(long index, CommittedEntry entry) {
        if (index == entries.size() + 1) {
            if (index > 1 && entry.journalTimeNs() < getEntry(index - 1).journalTimeNs()) {
                throw new AssertionError("journal time decreased at index " + index);
            }
            entries.add(entry);
        } else if (!getEntry(index).equals(entry)) {
            throw new AssertionError("index " + index + " changed from " + getEntry(index) + " to " + entry);
        }
    }

    CommittedEntry getEntry(long index) {
        return entries.get((int) index - 1);
    }

    long getLastIndex() {
        return entries.size();
    }

    boolean isCommitted(long value) {
        return entries.stream().anyMatch(entry -> entry.value() == value);
    }

    int getTakeoverCount() {
        return takeovers.size();
    }

    Takeover getLastTakeover() {
        return takeovers.get(takeovers.size() - 1);
    }
}
