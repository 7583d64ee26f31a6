package com.rakestone.eventstore;

import java.util.ArrayList;
import java.util.List;

/** Merges a few sorted cursors. At this fan-in a linear scan for the minimum is simpler than a heap. */
final class MergingCursor extends IndexCursor {
    /** The inputs that have a current entry. */
    private final List<IndexCursor> inputs;

    MergingCursor(List<? extends IndexCursor> cursors) {
        inputs = new ArrayList<>(cursors);
        inputs.removeIf(cursor -> !cursor.advance());
    }

    @Override
    boolean advance() {
        if (inputs.isEmpty()) {
            return false;
        }
        IndexCursor lowest = inputs.get(0);
        for (int i = 1; i < inputs.size(); i++) {
            IndexCursor input = inputs.get(i);
            lowest = input.hash < lowest.hash ? input : lowest;
        }
        hash = lowest.hash;
        sequence = lowest.sequence;
        if (!lowest.advance()) {
            inputs.remove(lowest);
        }
        return true;
    }
}
