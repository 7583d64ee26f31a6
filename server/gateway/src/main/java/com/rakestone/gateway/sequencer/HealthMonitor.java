package com.rakestone.gateway.sequencer;

import com.rakestone.gateway.pipeline.ProgressFlag;
import com.rakestone.gateway.pipeline.StageChannels;
import com.rakestone.replication.Replica;
import com.rakestone.replication.ReplicaOptions;
import com.rakestone.storage.Storage;
import com.rakestone.transport.IntervalTimer;
import java.util.stream.Stream;
import org.agrona.concurrent.NanoClock;
import org.jspecify.annotations.Nullable;

/** Tells the replica whether the other stages are running, and which venues and strategies they reach. */
final class HealthMonitor {
    /** A stage is stalled after this many failure timeouts without a duty cycle. One large command may take one. */
    private static final int STALL_TIMEOUT_MULTIPLE = 4;

    private final Replica replica;
    private final StageChannels channels;
    private final Storage storage;
    private final NanoClock clock;
    private final IntervalTimer timer;
    private final ProgressFlag[] progressFlags;
    private final long[] idleTickCounts;
    private final long stalledTickCount;
    private final StageFaults stageFaults;
    private final StallDetector historyStall;
    private final LookupHealth lookupHealth;
    private int lastPrimaryVenueCount = Integer.MAX_VALUE;

    HealthMonitor(Replica replica, ReplicaOptions options, StageChannels channels, Storage storage, NanoClock clock) {
        this.storage = storage;
        this.replica = replica;
        this.channels = channels;
        this.clock = clock;
        lookupHealth = new LookupHealth(clock.nanoTime());
        timer = new IntervalTimer(options.heartbeatIntervalNs(), clock.nanoTime());
        progressFlags = Stream.concat(
                        Stream.of(channels.engine().progress, channels.venues().progress(), channels.events().progress),
                        channels.strategies().list().stream().map(channel -> channel.progress))
                .toArray(ProgressFlag[]::new);
        idleTickCounts = new long[progressFlags.length];
        stageFaults = new StageFaults(channels, options.heartbeatIntervalNs());
        stalledTickCount = STALL_TIMEOUT_MULTIPLE * options.failureTimeoutNs() / options.heartbeatIntervalNs();
        historyStall = new StallDetector(stalledTickCount, options.heartbeatIntervalNs(), clock.nanoTime());
    }

    void poll() {
        long nowNs = clock.nanoTime();
        if (timer.pollTick(nowNs)) {
            replica.setPipelineStalled(updateIdleTickCounts() > stalledTickCount);
            updateReachability();
            replica.setRequestAgeNs(channels.strategies().getRequestAgeNs());
            channels.engine().appliedPosition.setConfirmedIndex(replica.getConfirmedIndex());
            if (channels.sequencer().isLagging != replica.isLagging()) {
                channels.sequencer().isLagging = replica.isLagging();
            }
            if (channels.sequencer().primaryId != replica.getPrimaryId()) {
                channels.sequencer().primaryId = replica.getPrimaryId();
            }
            historyStall.pollProgress(channels.history().progress, nowNs);
            StageFaults.Fault fault = stageFaults.update();
            replica.setCommandsBlocked(fault != null && fault.effect() == StageFaults.Effect.BLOCKS_COMMANDS);
            String impairmentCause = findImpairmentCause(fault, updateLookupHealth(nowNs));
            replica.setImpaired(impairmentCause != null);
            if (impairmentCause != null) {
                replica.setImpairmentCause(impairmentCause);
            }
        }
    }

    /** A standby gets a handover if it reaches more venues, so it first confirms that its probes' results still hold. */
    private void updateReachability() {
        int venueCount = channels.venues().countReachableVenues();
        replica.setReachability(venueCount, channels.areStrategiesReachable());
        int primaryVenueCount = replica.getPrimaryVenueCount();
        if (primaryVenueCount < Math.min(venueCount, lastPrimaryVenueCount)) {
            channels.venues().requestProbes();
        }
        lastPrimaryVenueCount = primaryVenueCount;
    }

    private @Nullable String findImpairmentCause(StageFaults.@Nullable Fault fault, boolean areLookupsSlow) {
        if (fault != null && fault.effect() != StageFaults.Effect.ALARM_ONLY) {
            return fault.description();
        } else if (storage.isDiskSpaceLow()) {
            return "disk space is low";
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
