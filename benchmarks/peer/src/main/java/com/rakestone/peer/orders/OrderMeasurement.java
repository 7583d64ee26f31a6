package com.rakestone.peer.orders;

import com.rakestone.peer.harness.Percentiles;
import java.util.List;
import java.util.Map;

/**
 * The figures of the measured trace, defined as in the report of {@code rakestone bench}.
 *
 * @param startTimeNs the end of the warm-up, on the host's monotonic clock
 * @param maxWaitMs the longest time from an intended send to the arrival at the venue, or to any other answer
 * @param events the number of answers and reports with each status
 * @param violationCount includes the warm-up
 * @param violations the first few
 */
public record OrderMeasurement(
        long startTimeNs,
        long requests,
        long achievedRate,
        Latencies latencyUs,
        double maxWaitMs,
        Map<String, Long> events,
        long violationCount,
        List<String> violations) {
    /** {@code fillToStrategy} counts from the venue's read of the order, and the others from the intended send time. */
    public record Latencies(Percentiles toVenue, Percentiles toAck, Percentiles fillToStrategy) {}
}
