package com.rakestone.peer.orders;

import com.rakestone.peer.harness.Percentiles;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/** Accumulates the figures of the requests after the warm-up. */
final class OrderStatistics {
    private final long startTimeNs;
    private final Histogram toVenueNs = Percentiles.createHistogram();
    private final Histogram toAckNs = Percentiles.createHistogram();
    private final Histogram fillToStrategyNs = Percentiles.createHistogram();
    private final Map<String, Long> eventCounts = new TreeMap<>();
    private long answerCount;
    private long elapsedNs;
    private long maxWaitNs;

    OrderStatistics(long startTimeNs, int durationSeconds) {
        this.startTimeNs = startTimeNs;
        elapsedNs = TimeUnit.SECONDS.toNanos(durationSeconds);
    }

    /** Records a request that a venue received. */
    void recordArrival(Message arrival) {
        if (arrival.intendedTimeUs >= 0) {
            toVenueNs.recordValue(getLatencyNs(arrival));
            maxWaitNs = Math.max(maxWaitNs, getLatencyNs(arrival));
        }
    }

    void recordAnswer(Message answer) {
        if (answer.intendedTimeUs < 0) {
            return;
        }
        answerCount++;
        eventCounts.merge(answer.status.name(), 1L, Long::sum);
        elapsedNs = Math.max(elapsedNs, answer.receiveTimeNs - startTimeNs);
        if (answer.status != Status.DUPLICATE) {
            toAckNs.recordValue(getLatencyNs(answer));
        }
        if (answer.status != Status.ACKED) {
            maxWaitNs = Math.max(maxWaitNs, getLatencyNs(answer));
        }
    }

    void recordReport(Message report, long venueTimeNs) {
        if (report.intendedTimeUs >= 0) {
            eventCounts.merge(report.status.name(), 1L, Long::sum);
            if (report.status == Status.FILLED) {
                fillToStrategyNs.recordValue(report.receiveTimeNs - venueTimeNs);
            }
        }
    }

    OrderMeasurement toMeasurement(long violationCount, List<String> violations) {
        return new OrderMeasurement(
                startTimeNs,
                answerCount,
                Math.round(answerCount * 1e9 / elapsedNs),
                new OrderMeasurement.Latencies(
                        Percentiles.fromHistogram(toVenueNs),
                        Percentiles.fromHistogram(toAckNs),
                        Percentiles.fromHistogram(fillToStrategyNs)),
                maxWaitNs / 1e6,
                eventCounts,
                violationCount,
                violations);
    }

    private long getLatencyNs(Message received) {
        return received.receiveTimeNs - startTimeNs - TimeUnit.MICROSECONDS.toNanos(received.intendedTimeUs);
    }
}
