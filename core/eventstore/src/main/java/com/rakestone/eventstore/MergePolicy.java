package com.rakestone.eventstore;

import java.util.List;

/**
 * Numbers the day's index entries in the order of their addition, and merges each aligned range of them into one run.
 * A range of one tier consists of {@link #FAN_IN} ranges of the tier below, so a lookup probes a logarithmic number of
 * filters. Replicas flush at different entries, but their merged runs are identical, so a transfer can omit them.
 *
 * @param baseRangeLength the entries in a range of the lowest tier
 */
record MergePolicy(int baseRangeLength) {
    static final int FAN_IN = 6;

    /** Returns how many entries may follow the first {@code entryCount} before a run must end. */
    int countRemainingEntries(long entryCount) {
        return (int) (baseRangeLength - entryCount % baseRangeLength);
    }

    /** Returns 2 to {@link #FAN_IN} adjacent elements of {@code runs}, which are oldest first, or none. */
    List<IndexRun> selectInputs(List<IndexRun> runs) {
        List<IndexRun> inputs = List.of();
        for (long length = baseRangeLength; length <= RunLayout.MAX_ENTRY_COUNT && inputs.isEmpty(); length *= FAN_IN) {
            inputs = selectInputs(runs, length);
        }
        return inputs;
    }

    private List<IndexRun> selectInputs(List<IndexRun> runs, long rangeLength) {
        int firstIndex = 0;
        long endEntry = 0;
        for (int index = 0; index < runs.size(); index++) {
            long rangeEnd = (endEntry / rangeLength + 1) * rangeLength;
            endEntry += runs.get(index).layout.entryCount();
            // Only a run that a build before 0.3.0 wrote can cross the end of a range.
            int runCount = index - firstIndex + (endEntry <= rangeEnd ? 1 : 0);
            boolean isRangeComplete = endEntry >= rangeEnd;
            if (isRangeComplete ? runCount > 1 : runCount == FAN_IN && rangeLength == baseRangeLength) {
                return runs.subList(firstIndex, firstIndex + Math.min(runCount, FAN_IN));
            }
            if (isRangeComplete) {
                firstIndex = index + 1;
            }
        }
        return List.of();
    }
}
