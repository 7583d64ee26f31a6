package com.rakestone.replication;

/**
 * How this replica became primary. Times are readings of its monotonic clock.
 *
 * @param epochStartIndex the index of the {@code EpochStarted} entry
 * @param electedNs when the deciding vote arrived
 */
public record Takeover(long epoch, long epochStartIndex, Detection detection, long electedNs) {}
