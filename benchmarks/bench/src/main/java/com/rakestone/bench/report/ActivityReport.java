package com.rakestone.bench.report;

import com.rakestone.bench.activity.Activity;
import com.rakestone.bench.activity.ActivityPeriod;
import com.rakestone.bench.support.LatencyHistogram;
import java.util.Arrays;
import java.util.List;

/**
 * One element of {@code activities} in report.json.
 *
 * @param count how often the activity occurred; 0 for {@link Activity#NONE}
 */
record ActivityReport(Activity activity, long count, double maxDurationMs, LatencyHistogram.Percentiles toVenueUs) {
    /** Returns the activities during which a request that reached a venue was due. */
    static List<ActivityReport> createAll(Analysis analysis) {
        return analysis.toVenueByActivity.entrySet().stream()
                .map(entry -> create(entry.getKey(), entry.getValue(), analysis.periods))
                .toList();
    }

    private static ActivityReport create(Activity activity, LatencyHistogram toVenue, List<ActivityPeriod> periods) {
        long[] durationsNs = periods.stream()
                .filter(period -> period.activity() == activity)
                .mapToLong(ActivityPeriod::getDurationNs)
                .toArray();
        return new ActivityReport(
                activity,
                durationsNs.length,
                NumberFormatter.toMillis(Arrays.stream(durationsNs).max().orElse(0)),
                toVenue.toPercentiles());
    }
}
