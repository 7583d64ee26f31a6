package com.rakestone.replication;

/**
 * How this replica became primary. Times are readings of its monotonic clock.
 *
 * @param epochStartIndex the index of the {@code EpochStarted} entry
 * @param electedNs when the deciding vote arrived
 * @param coldStartEpoch the first epoch after the latest recovery in which two disks were of unknown age, or 0
 */
public record Takeover(long epoch, long epochStartIndex, Detection detection, long electedNs, long coldStartEpoch) {}
