package com.rakestone.bench.activity;

/** One occurrence of an activity. Times are on {@link System#nanoTime}. */
public record ActivityPeriod(Activity activity, long startTimeNs, long endTimeNs) {
    public long getDurationNs() {
        return endTimeNs - startTimeNs;
    }
}
