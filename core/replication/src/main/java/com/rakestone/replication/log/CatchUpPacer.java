package com.rakestone.replication.log;

import com.rakestone.replication.ReplicaOptions;
import com.rakestone.storage.disk.IoRateLimiter;
import org.agrona.concurrent.NanoClock;

/**
 * Limits the batches for a peer that no commit waits for. They share the network and the disk with the commits, so
 * while it delays them, the peer gets little more than a current standby would. See journal/write-pacing.md.
 */
final class CatchUpPacer {
    /** Above 1, so that the peer catches up however long the congestion lasts. */
    private static final double CONGESTED_ENTRIES_PER_COMMITTED_ENTRY = 1.25;

    private final IoRateLimiter byteLimiter;
    private final CommitCongestion congestion;
    private long baseSentIndex;
    private long baseCommitIndex;

    CatchUpPacer(NanoClock clock, ReplicaOptions options, CommitCongestion congestion) {
        byteLimiter = new IoRateLimiter(clock, options.catchUpBytesPerSecond());
        this.congestion = congestion;
    }

    /** Counts the sent and the committed entries from these indexes. */
    void restartAt(long sentIndex, long commitIndex) {
        baseSentIndex = sentIndex;
        baseCommitIndex = commitIndex;
    }

    /** Returns whether the batch after {@code sentIndex} may be sent now. */
    boolean pollPermit(long sentIndex, long commitIndex, long uncommittedEntries) {
        if (!congestion.isCongested(uncommittedEntries)) {
            congestion.recordFullRateCatchUp();
            restartAt(sentIndex, commitIndex);
        }
        return byteLimiter.isReady()
                && sentIndex - baseSentIndex <= CONGESTED_ENTRIES_PER_COMMITTED_ENTRY * (commitIndex - baseCommitIndex);
    }

    void recordBytes(int byteCount) {
        byteLimiter.recordBytes(byteCount);
    }
}
