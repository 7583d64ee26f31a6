package com.rakestone.gateway;

import com.rakestone.protocol.sbe.ReplicaRole;
import com.rakestone.replication.Quorum;
import com.rakestone.replication.ReplicaStatus;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/**
 * Tells the {@link Watchdog} whether this gateway is a primary whose standbys form a quorum without it. So a kill
 * never leaves the group without one.
 */
final class ReplaceablePrimary implements BooleanSupplier {
    private static final long QUERY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A late heartbeat hides a standby's role for a moment. */
    private static final long MAX_OBSERVATION_AGE_NS = TimeUnit.SECONDS.toNanos(1);

    private final BooleanSupplier isPrimary;
    private final Supplier<CompletableFuture<ReplicaStatus>> statusQuery;
    private final NanoClock clock;
    private @Nullable CompletableFuture<ReplicaStatus> pendingStatus;
    private long queryTimeNs;
    private long expiryTimeNs;

    ReplaceablePrimary(
            BooleanSupplier isPrimary, Supplier<CompletableFuture<ReplicaStatus>> statusQuery, NanoClock clock) {
        this.isPrimary = isPrimary;
        this.statusQuery = statusQuery;
        this.clock = clock;
        expiryTimeNs = clock.nanoTime();
        queryTimeNs = expiryTimeNs - QUERY_INTERVAL_NS;
    }

    /** It never waits for the replica's thread. */
    @Override
    public boolean getAsBoolean() {
        long nowNs = clock.nanoTime();
        if (!isPrimary.getAsBoolean()) {
            pendingStatus = null;
            expiryTimeNs = nowNs;
            return false;
        }
        if (pendingStatus == null && nowNs - queryTimeNs >= QUERY_INTERVAL_NS) {
            queryTimeNs = nowNs;
            pendingStatus = statusQuery.get();
        }
        if (pendingStatus != null && pendingStatus.isDone()) {
            if (!pendingStatus.isCompletedExceptionally() && hasQuorumOfStandbys(pendingStatus.join())) {
                expiryTimeNs = nowNs + MAX_OBSERVATION_AGE_NS;
            }
            pendingStatus = null;
        }
        return nowNs - expiryTimeNs < 0;
    }

    private static boolean hasQuorumOfStandbys(ReplicaStatus status) {
        Quorum quorum = new Quorum(status.voterCount());
        return status.peers().stream()
                        .filter(peer -> quorum.isVoter(peer.replicaId()) && peer.role() == ReplicaRole.STANDBY)
                        .count()
                >= quorum.getSize();
    }
}
