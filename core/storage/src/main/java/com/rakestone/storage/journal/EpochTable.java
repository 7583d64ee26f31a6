package com.rakestone.storage.journal;

import com.rakestone.storage.LogPosition;
import java.util.ArrayList;
import java.util.List;

/** The position of the first entry of each epoch, after a base position. Not thread-safe. */
final class EpochTable {
    /** Ascending. Element 0 is the base: the position before the first entry. */
    private final List<LogPosition> starts = new ArrayList<>();

    EpochTable(LogPosition base) {
        resetTo(base);
    }

    void resetTo(LogPosition base) {
        starts.clear();
        starts.add(base);
    }

    /** Records a batch; allocates only if it starts an epoch. */
    void recordBatch(long epoch, long firstIndex) {
        if (epoch != getLastEpoch()) {
            starts.add(new LogPosition(epoch, firstIndex));
        }
    }

    void addStarts(List<LogPosition> laterStarts) {
        starts.addAll(laterStarts);
    }

    /** Requires {@code index >= getBaseIndex()}. */
    void truncateAfter(long index) {
        while (starts.get(starts.size() - 1).index() > index) {
            starts.remove(starts.size() - 1);
        }
    }

    long getBaseIndex() {
        return starts.get(0).index();
    }

    long getLastEpoch() {
        return starts.get(starts.size() - 1).epoch();
    }

    int getStartCount() {
        return starts.size() - 1;
    }

    List<LogPosition> getStarts() {
        return List.copyOf(starts.subList(1, starts.size()));
    }

    /** Requires {@code index >= getBaseIndex()}. Searches from the end, where nearly every lookup is. */
    long getEpochAt(long index) {
        int i = starts.size() - 1;
        while (starts.get(i).index() > index) {
            i--;
        }
        return starts.get(i).epoch();
    }

    /** Returns the highest index through {@code lastIndex} with at most {@code epoch}; below the base if none. */
    long getLastIndexOfEpoch(long epoch, long lastIndex) {
        long index = lastIndex;
        for (int i = starts.size() - 1; i >= 0 && starts.get(i).epoch() > epoch; i--) {
            index = starts.get(i).index() - 1;
        }
        return index;
    }
}
