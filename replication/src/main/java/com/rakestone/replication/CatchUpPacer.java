package com.rakestone.replication;

import com.rakestone.storage.disk.IoRateLimiter;
import org.agrona.concurrent.NanoClock;

/**
 * Limits the batches for a peer that no commit waits for. They share the network and the disk with the commits, so
 * while those queue, the peer gets little more than a current standby would. See journal/write-pacing.md.
 */
final class CatchUpPacer {
    /** Above 1, so that the peer catches up however long the congestion lasts. */
    private static final double CONGESTED_ENTRIES_PER_COMMITTED_ENTRY = 1.25;

    /** Commits count as congested while more than this fraction of the window is uncommitted. */
    private static final int CONGESTED_WINDOW_DIVISOR = 16;

    private final IoRateLimiter byteLimiter;
    private final long maxUncommittedEntries;
    private long baseSentIndex;
    private long baseCommitIndex;

    CatchUpPacer(NanoClock clock, ReplicaOptions options) {
        byteLimiter = new IoRateLimiter(clock, options.catchUpBytesPerSecond());
        maxUncommittedEntries = options.maxUnappliedEntries() / CONGESTED_WINDOW_DIVISOR;
    }

    /** Counts the sent and the committed entries from these indexes. */
    void restartAt(long sentIndex, long commitIndex) {
        baseSentIndex = sentIndex;
        baseCommitIndex = commitIndex;
    }

    /** Returns whether the batch after {@code sentIndex} may be sent now. */
    boolean pollPermit(long sentIndex, long commitIndex, long uncommittedEntries) {
        if (uncommittedEntries <= maxUncommittedEntries) {
            restartAt(sentIndex, commitIndex);
        }
        return byteLimiter.isReady()
                && sentIndex - baseSentIndex <= CONGESTED_ENTRIES_PER_COMMITTED_ENTRY * (commitIndex - baseCommitIndex);
    }

    void recordBytes(int byteCount) {
        byteLimiter.recordBytes(byteCount);
    }
}
