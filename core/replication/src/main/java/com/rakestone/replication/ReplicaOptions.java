package com.rakestone.replication;

import static com.rakestone.protocol.Arguments.requirePositive;

import com.rakestone.protocol.VersionRange;
import com.rakestone.protocol.Versions;
import java.util.concurrent.TimeUnit;

/** The timeouts and limits of a {@link Replica}, with fluent setters. Safety depends on none of the timeouts. */
public final class ReplicaOptions {
    private boolean memoryDurability;
    private VersionRange versions = Versions.SUPPORTED;
    private long heartbeatIntervalNs = TimeUnit.MILLISECONDS.toNanos(10);
    private long failureTimeoutNs = TimeUnit.MILLISECONDS.toNanos(90);
    private long maxUnappliedEntries = 65_536;
    private long maxLagNs = TimeUnit.MILLISECONDS.toNanos(500);
    private long catchUpBytesPerSecond = 192L << 20;
    private int chunkLength = 64 * 1024;
    private long maxHeapBytes = Long.MAX_VALUE;
    private int primaryPriority;
    private long preferenceDelayNs = TimeUnit.SECONDS.toNanos(10);

    /**
     * Counts an entry as durable once it is in memory, which takes the sync off the order path. Off by default because
     * two overlapping crashes can lose acknowledged orders and need an operator. Turn it on, for all replicas,
     * only where they fail independently and that loss is acceptable. See journal/recovery.md.
     */
    public ReplicaOptions memoryDurability(boolean value) {
        memoryDurability = value;
        return this;
    }

    public boolean memoryDurability() {
        return memoryDurability;
    }

    /** The versions that the replica supports. Only the simulator changes them, to act as another build. */
    public ReplicaOptions versions(VersionRange value) {
        versions = value;
        return this;
    }

    public VersionRange versions() {
        return versions;
    }

    /** The heap that this replica reports to its peers. */
    public ReplicaOptions maxHeapBytes(long value) {
        maxHeapBytes = value;
        return this;
    }

    public long maxHeapBytes() {
        return maxHeapBytes;
    }

    /** From 0 to 100. The primary role goes to the voter with the highest priority among those that serve equally well. */
    public ReplicaOptions primaryPriority(int value) {
        primaryPriority = value;
        return this;
    }

    public int primaryPriority() {
        return primaryPriority;
    }

    /** How long a standby with a higher priority must be able to take over before it gets a handover, without backoff. */
    public ReplicaOptions preferenceDelayNs(long value) {
        requirePositive("preferenceDelayNs", value);
        preferenceDelayNs = value;
        return this;
    }

    public long preferenceDelayNs() {
        return preferenceDelayNs;
    }

    /** The time between heartbeats. */
    public ReplicaOptions heartbeatIntervalNs(long value) {
        requirePositive("heartbeatIntervalNs", value);
        heartbeatIntervalNs = value;
        return this;
    }

    public long heartbeatIntervalNs() {
        return heartbeatIntervalNs;
    }

    /** The shortest silence after which a standby starts a pre-vote. A peer's recent stalls lengthen it. */
    public ReplicaOptions failureTimeoutNs(long value) {
        requirePositive("failureTimeoutNs", value);
        failureTimeoutNs = value;
        return this;
    }

    public long failureTimeoutNs() {
        return failureTimeoutNs;
    }

    /** The window: how many of the primary's entries may be uncommitted or undelivered. */
    public ReplicaOptions maxUnappliedEntries(long value) {
        requirePositive("maxUnappliedEntries", value);
        maxUnappliedEntries = value;
        return this;
    }

    public long maxUnappliedEntries() {
        return maxUnappliedEntries;
    }

    /** The lag above which a replica is not ready and not preferred as primary. Half of the failover budget. */
    public ReplicaOptions maxLagNs(long value) {
        requirePositive("maxLagNs", value);
        maxLagNs = value;
        return this;
    }

    public long maxLagNs() {
        return maxLagNs;
    }

    /** The rate limit of a stream that no commit waits for. It must exceed the rate at which a peer applies entries. */
    public ReplicaOptions catchUpBytesPerSecond(long value) {
        requirePositive("catchUpBytesPerSecond", value);
        catchUpBytesPerSecond = value;
        return this;
    }

    public long catchUpBytesPerSecond() {
        return catchUpBytesPerSecond;
    }

    /** The length of a snapshot chunk, and the catch-up bytes per peer and duty cycle. */
    public ReplicaOptions chunkLength(int value) {
        requirePositive("chunkLength", value);
        chunkLength = value;
        return this;
    }

    public int chunkLength() {
        return chunkLength;
    }

    /** How long a primary continues once no responsive standby follows it. Standbys do not wait for this. */
    public long quorumTimeoutNs() {
        return 2 * failureTimeoutNs;
    }

    /** The silence after which a connection is replaced, rather than left to TCP's retransmission backoff. */
    public long connectionTimeoutNs() {
        return 10 * failureTimeoutNs;
    }

    /** One frame can take long on the link between two sites, and no election depends on that link. */
    public long learnerFailureTimeoutNs() {
        return Math.max(failureTimeoutNs, TimeUnit.SECONDS.toNanos(1));
    }

    public long learnerConnectionTimeoutNs() {
        return 10 * learnerFailureTimeoutNs();
    }

    public long reconnectIntervalNs() {
        return 2 * heartbeatIntervalNs;
    }

    /** Returns {@link #chunkLength}, or {@code maxBatchLength} if that is lower. */
    public int limitChunkLength(int maxBatchLength) {
        return Math.min(chunkLength, maxBatchLength);
    }

    void validate() {
        if (failureTimeoutNs < 3 * heartbeatIntervalNs) {
            throw new IllegalArgumentException("failureTimeoutNs %d must be at least 3 times heartbeatIntervalNs %d"
                    .formatted(failureTimeoutNs, heartbeatIntervalNs));
        }
    }
}
