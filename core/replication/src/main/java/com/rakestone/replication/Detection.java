package com.rakestone.replication;

/**
 * What started an election. Times are readings of the replica's monotonic clock.
 *
 * @param lastContactNs when the previous primary was last heard, or this replica became a standby
 * @param detectedNs when the replica considered the primary lost, or received its handover request
 */
public record Detection(String reason, boolean isHandover, long lastContactNs, long detectedNs) {}
