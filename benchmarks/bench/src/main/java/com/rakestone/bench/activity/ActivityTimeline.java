package com.rakestone.bench.activity;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.LongStream;

/** Finds the activity at any time of a run. Immutable. */
public final class ActivityTimeline {
    /** Ascending. Each element of {@code activities} applies from the boundary with the same index. */
    private final long[] boundaryTimesNs;

    private final Activity[] activities;

    public ActivityTimeline(List<ActivityPeriod> periods) {
        boundaryTimesNs = periods.stream()
                .flatMapToLong(period -> LongStream.of(period.startTimeNs(), period.endTimeNs()))
                .distinct()
                .sorted()
                .toArray();
        activities = new Activity[boundaryTimesNs.length];
        Arrays.fill(activities, Activity.NONE);
        periods.stream()
                .sorted(Comparator.comparing(ActivityPeriod::activity))
                .forEach(period -> Arrays.fill(
                        activities, findIndex(period.startTimeNs()), findIndex(period.endTimeNs()), period.activity()));
    }

    public Activity getActivity(long timeNs) {
        int index = findIndex(timeNs);
        return index < 0 ? Activity.NONE : activities[index];
    }

    /** Returns the index of the last boundary at or before {@code timeNs}, or -1. */
    private int findIndex(long timeNs) {
        int index = Arrays.binarySearch(boundaryTimesNs, timeNs);
        return index >= 0 ? index : -index - 2;
    }
}
