package com.rakestone.bench.report;

import com.rakestone.bench.cluster.GatewayId;
import com.rakestone.bench.fault.FaultAction;
import com.rakestone.bench.fault.FaultRecord;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One element of {@code faults} in report.json.
 *
 * @param timeUs when the fault was injected
 * @param takeoverMs null if the primary did not change
 * @param rejoinMs null if a target did not rejoin
 */
record FaultReport(
        FaultAction action,
        String target,
        List<String> gateways,
        long timeUs,
        long durationUs,
        double maxWaitMs,
        double backlogClearedMs,
        @Nullable Double takeoverMs,
        long inDoubt,
        @Nullable Double rejoinMs) {
    /** A request that is in flight when a fault starts was due up to this much earlier. */
    private static final long WINDOW_LEAD_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Returns nothing if no request was due in the fault's window, as after the end of the load. */
    Optional<Double> findMaxWaitMs() {
        return Optional.of(maxWaitMs).filter(waitMs -> waitMs > 0);
    }

    /** Attributes to each fault the requests due from just before it until just before the next one. */
    static List<FaultReport> createAll(List<FaultRecord> records, Analysis analysis) {
        return records.stream()
                .map(record -> {
                    // Faults that start almost together share their window.
                    long windowEndNs = records.stream()
                            .mapToLong(next -> next.injectionTimeNs() - WINDOW_LEAD_NS)
                            .filter(timeNs -> timeNs > record.injectionTimeNs())
                            .map(timeNs -> timeNs - analysis.startTimeNs)
                            .min()
                            .orElse(Long.MAX_VALUE);
                    return create(record, windowEndNs, analysis);
                })
                .toList();
    }

    private static FaultReport create(FaultRecord record, long windowEndNs, Analysis analysis) {
        long timeNs = record.injectionTimeNs() - analysis.startTimeNs;
        long windowStartNs = timeNs - WINDOW_LEAD_NS;
        return new FaultReport(
                record.fault().action(),
                record.fault().target().toString(),
                record.targets().stream().map(GatewayId::toString).toList(),
                TimeUnit.NANOSECONDS.toMicros(timeNs),
                TimeUnit.NANOSECONDS.toMicros(record.undoTimeNs() - record.injectionTimeNs()),
                NumberFormatter.toMillis(analysis.timeline.getMaxWaitNs(windowStartNs, windowEndNs)),
                NumberFormatter.toMillis(
                        Math.max(0, analysis.timeline.getClearedTimeNs(windowStartNs, windowEndNs) - timeNs)),
                record.takeover()
                        .map(takeover -> NumberFormatter.toMillis(takeover.timeNs() - record.injectionTimeNs()))
                        .orElse(null),
                record.takeover().map(FaultRecord.Takeover::inDoubtCount).orElse(0L),
                record.getRejoinTimeNs()
                        .map(rejoinTimeNs -> NumberFormatter.toMillis(rejoinTimeNs - record.undoTimeNs()))
                        .orElse(null));
    }
}
