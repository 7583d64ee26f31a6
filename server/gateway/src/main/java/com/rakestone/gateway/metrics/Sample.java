package com.rakestone.gateway.metrics;

import com.rakestone.admin.status.ReplicaStatus;

/**
 * One replica's status and measurements. It includes account data.
 *
 * @param timeMs monotonic, and comparable only between samples with the same {@code processId}
 */
public record Sample(
        ReplicaStatus status,
        long processId,
        long timeMs,
        LatencyHistogram commitLatency,
        long freeDiskBytes,
        boolean isDiskSpaceLow) {}
