package com.rakestone.bench.report;

import com.rakestone.bench.support.LatencyHistogram;
import com.rakestone.checker.result.FalseDenials;
import com.rakestone.checker.result.RequestCounts;
import com.rakestone.protocol.sbe.Reason;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The keys of report.json that describe the requests and their latency.
 *
 * @param reachedVenueShare null without the venues' ledgers
 * @param latencyUsWithoutFlood null unless a strategy floods
 */
record TrafficReport(
        long startTimeNs,
        double durationSeconds,
        long offeredRate,
        long achievedRate,
        long requests,
        long retries,
        long acked,
        Map<Reason, Long> denied,
        long falseDenials,
        double falseDenialShare,
        long unanswered,
        long fills,
        long journalEntries,
        @Nullable Double reachedVenueShare,
        double maxWaitMs,
        Latencies.Summary latencyUs,
        Latencies.@Nullable Summary latencyUsWithoutFlood,
        List<GroupLatency> groupLatencyUs,
        List<ActivityReport> activities) {
    record GroupLatency(int group, LatencyHistogram.Percentiles toVenue, LatencyHistogram.Percentiles toAck) {}

    long countDenied() {
        return denied.values().stream().mapToLong(Long::longValue).sum();
    }

    static TrafficReport create(Analysis analysis) {
        RequestCounts counts = analysis.getResult().counts();
        FalseDenials falseDenials = analysis.getResult().falseDenials();
        long durationNs = analysis.trace.toDurationNs();
        return new TrafficReport(
                analysis.startTimeNs,
                NumberFormatter.round(durationNs / 1e9),
                analysis.computeOfferedRate(),
                analysis.computeAchievedRate(),
                counts.requests(),
                counts.retries(),
                counts.acked(),
                counts.denied(),
                falseDenials.falseCount(),
                (double) falseDenials.falseCount() / Math.max(1, falseDenials.orderCount()),
                counts.unanswered(),
                counts.fills(),
                counts.journalEntries(),
                analysis.hasLedgers ? NumberFormatter.round((double) counts.reachedVenue() / counts.requests()) : null,
                NumberFormatter.toMillis(counts.maxWaitNs()),
                analysis.latencies.summarize(),
                analysis.hasFlood ? analysis.latenciesWithoutFlood.summarize() : null,
                analysis.latenciesByGroupId.entrySet().stream()
                        .map(group -> new GroupLatency(
                                group.getKey(),
                                group.getValue().toVenue().toPercentiles(),
                                group.getValue().toAck().toPercentiles()))
                        .toList(),
                ActivityReport.createAll(analysis));
    }
}
