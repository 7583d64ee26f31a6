package com.rakestone.replication.log;

import com.rakestone.replication.Quorum;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The latest local state digests by index, each with what the peers have reported for that index. */
final class DigestHistory {
    /** About 20 minutes at the peak rate. A peer that lags further cannot be compared until it is closer. */
    private static final int CAPACITY = 8192;

    /** The digests at one index, by replica ID. */
    static final class Comparison {
        final long index;

        /** The index of the latest snapshot that was complete when the local digest was reported. */
        long snapshotIndex;

        private final long[] digests = new long[Quorum.MAX_MEMBER_COUNT];
        private final boolean[] isReported = new boolean[Quorum.MAX_MEMBER_COUNT];

        private Comparison(long index) {
            this.index = index;
        }

        void setDigest(int replicaId, long digest) {
            digests[replicaId] = digest;
            isReported[replicaId] = true;
        }

        long getDigest(int replicaId) {
            return digests[replicaId];
        }

        boolean areEqual(int firstId, int secondId) {
            return isReported[firstId] && isReported[secondId] && digests[firstId] == digests[secondId];
        }
    }

    private final TreeMap<Long, Comparison> comparisonsByIndex = new TreeMap<>();

    Comparison addComparison(long index) {
        if (comparisonsByIndex.size() == CAPACITY) {
            comparisonsByIndex.pollFirstEntry();
        }
        return comparisonsByIndex.computeIfAbsent(index, Comparison::new);
    }

    @Nullable
    Comparison findComparison(long index) {
        return comparisonsByIndex.get(index);
    }

    @Nullable
    Comparison findLatest() {
        return comparisonsByIndex.isEmpty() ? null : comparisonsByIndex.get(comparisonsByIndex.lastKey());
    }

    void clear() {
        comparisonsByIndex.clear();
    }
}
