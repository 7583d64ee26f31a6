package com.rakestone.gateway.sequencer;

import com.rakestone.gateway.pipeline.ProgressFlag;
import com.rakestone.gateway.pipeline.StageChannels;
import com.rakestone.replication.Replica;
import com.rakestone.replication.ReplicaOptions;
import com.rakestone.storage.Storage;
import com.rakestone.transport.IntervalTimer;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/** Tells the replica whether the other stages are running, and which venues and strategies they reach. */
final class HealthMonitor {
    /** A stage is stalled after this many failure timeouts without a duty cycle. One large command may take one. */
    private static final int STALL_TIMEOUT_MULTIPLE = 4;

    /** The admin stage reads a new group's files in one duty cycle. A command's default timeout is twice as long. */
    private static final long ADMIN_STALL_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

    private final Replica replica;
    private final StageChannels channels;
    private final Storage storage;
    private final NanoClock clock;
    private final IntervalTimer timer;
    private final ProgressFlag[] progressFlags;
    private final long[] idleTickCounts;
    private final long stalledTickCount;
    private final long adminStallTickCount;
    private final StallDetector historyStall;
    private final LookupHealth lookupHealth;
    private long adminIdleTickCount;
    private long acceptorIdleTickCount;

    HealthMonitor(Replica replica, ReplicaOptions options, StageChannels channels, Storage storage, NanoClock clock) {
        this.storage = storage;
        this.replica = replica;
        this.channels = channels;
        this.clock = clock;
        lookupHealth = new LookupHealth(clock.nanoTime());
        timer = new IntervalTimer(options.heartbeatIntervalNs(), clock.nanoTime());
        progressFlags = Stream.concat(
                        Stream.of(channels.engine().progress, channels.venue().progress, channels.events().progress),
                        channels.strategies().list().stream().map(channel -> channel.progress))
                .toArray(ProgressFlag[]::new);
        idleTickCounts = new long[progressFlags.length];
        adminStallTickCount = ADMIN_STALL_TIMEOUT_NS / options.heartbeatIntervalNs();
        stalledTickCount = STALL_TIMEOUT_MULTIPLE * options.failureTimeoutNs() / options.heartbeatIntervalNs();
        historyStall = new StallDetector(stalledTickCount, options.heartbeatIntervalNs(), clock.nanoTime());
    }

    void poll() {
        long nowNs = clock.nanoTime();
        if (timer.pollTick(nowNs)) {
            replica.setPipelineStalled(updateIdleTickCounts() > stalledTickCount);
            replica.setReachability(channels.venue().reachableVenueCount, channels.areStrategiesReachable());
            channels.engine().appliedPosition.setConfirmedIndex(replica.getConfirmedIndex());
            if (channels.sequencer().isLagging != replica.isLagging()) {
                channels.sequencer().isLagging = replica.isLagging();
            }
            if (channels.sequencer().primaryId != replica.getPrimaryId()) {
                channels.sequencer().primaryId = replica.getPrimaryId();
            }
            historyStall.pollProgress(channels.history().progress, nowNs);
            adminIdleTickCount = channels.admin().progress.consumeProgress() ? 0 : adminIdleTickCount + 1;
            acceptorIdleTickCount = channels.admin().acceptorProgress.consumeProgress() ? 0 : acceptorIdleTickCount + 1;
            String impairmentCause = findImpairmentCause(updateLookupHealth(nowNs));
            replica.setImpaired(impairmentCause != null);
            if (impairmentCause != null) {
                replica.setImpairmentCause(impairmentCause);
            }
        }
    }

    private @Nullable String findImpairmentCause(boolean areLookupsSlow) {
        if (storage.isDiskSpaceLow()) {
            return "disk space is low";
        } else if (adminIdleTickCount > adminStallTickCount) {
            return "the admin thread is stalled";
        } else if (acceptorIdleTickCount > adminStallTickCount) {
            return "the acceptor thread is stalled";
        } else if (historyStall.isStalled()) {
            return "the event file thread is stalled";
        }
        return areLookupsSlow ? "ID lookups are slow" : null;
    }

    private boolean updateLookupHealth(long nowNs) {
        return lookupHealth.updateImpairment(
                channels.strategies().hasSlowLookup(),
                channels.history().diskLookups.getStartedCount(),
                channels.engine().servingEpoch != 0,
                nowNs);
    }

    /** Returns the highest count. */
    private long updateIdleTickCounts() {
        long maxTickCount = 0;
        for (int index = 0; index < progressFlags.length; index++) {
            idleTickCounts[index] = progressFlags[index].consumeProgress() ? 0 : idleTickCounts[index] + 1;
            maxTickCount = Math.max(maxTickCount, idleTickCounts[index]);
        }
        return maxTickCount;
    }
}
