package com.rakestone.bench.report;

import com.rakestone.bench.support.LatencyHistogram;
import com.rakestone.checker.result.RequestTiming;

/** The latency distributions of a set of requests. */
record Latencies(
        LatencyHistogram toVenue,
        LatencyHistogram newToVenue,
        LatencyHistogram toAck,
        LatencyHistogram fillToStrategy) {
    Latencies() {
        this(new LatencyHistogram(), new LatencyHistogram(), new LatencyHistogram(), new LatencyHistogram());
    }

    void recordRequest(RequestTiming timing) {
        if (timing.arrivalTimeNs != RequestTiming.NO_TIME) {
            toVenue.recordNs(timing.arrivalTimeNs - timing.intendedTimeNs);
            if (timing.isNewOrder) {
                newToVenue.recordNs(timing.arrivalTimeNs - timing.intendedTimeNs);
            }
        }
        if (timing.outcomeTimeNs != RequestTiming.NO_TIME && !timing.isRetry) {
            toAck.recordNs(timing.outcomeTimeNs - timing.intendedTimeNs);
        }
    }

    void addAll(Latencies other) {
        toVenue.addAll(other.toVenue);
        newToVenue.addAll(other.newToVenue);
        toAck.addAll(other.toAck);
        fillToStrategy.addAll(other.fillToStrategy);
    }

    Summary summarize() {
        return new Summary(
                toVenue.toPercentiles(),
                newToVenue.toPercentiles(),
                toAck.toPercentiles(),
                fillToStrategy.toPercentiles());
    }

    record Summary(
            LatencyHistogram.Percentiles toVenue,
            LatencyHistogram.Percentiles newToVenue,
            LatencyHistogram.Percentiles toAck,
            LatencyHistogram.Percentiles fillToStrategy) {}
}
