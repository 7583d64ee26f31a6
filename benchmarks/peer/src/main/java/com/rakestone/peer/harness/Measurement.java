package com.rakestone.peer.harness;

/**
 * The figures of the measured part of a run.
 *
 * @param startTimeNs the end of the warm-up, on the host's monotonic clock
 * @param latencyUs from the intended send time, of the messages that were received
 * @param outageMs the longest time without a received message
 */
public record Measurement(
        long startTimeNs, long messages, long unanswered, long achievedRate, Percentiles latencyUs, double outageMs) {}
