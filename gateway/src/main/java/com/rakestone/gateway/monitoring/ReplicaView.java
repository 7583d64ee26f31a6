package com.rakestone.gateway.monitoring;

import com.rakestone.admin.status.GroupStatus;
import com.rakestone.admin.status.JournalStatus;
import com.rakestone.admin.status.ReplicaStatus;
import com.rakestone.admin.status.ReplicationStatus;
import com.rakestone.admin.status.SessionStatus;
import com.rakestone.admin.status.TakeoverReport;
import com.rakestone.admin.status.TradingState;
import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.AllocationSummary;
import com.rakestone.engine.api.EngineSummary;
import com.rakestone.engine.api.ResultData;
import com.rakestone.protocol.sbe.HaltScope;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * The body of {@code /api/replica}. Any free text can name an account, so outside {@code restricted} it holds only
 * numbers, enum values and venue names.
 *
 * @param sampleTimeMs monotonic, for computing rates from two views of one process
 * @param restricted empty unless the request had the view key
 */
record ReplicaView(
        int formatVersion,
        long sampleTimeMs,
        TradingState state,
        ReplicaStatus.Role role,
        long epoch,
        JournalStatus journal,
        ReplicationStatus replication,
        List<SessionStatus> connections,
        EngineView engine,
        LatencyHistogram commitLatency,
        long freeDiskBytes,
        boolean isDiskSpaceLow,
        Optional<Restricted> restricted) {
    private static final int FORMAT_VERSION = 1;
    private static final int MAX_ACCOUNT_COUNT = 10;

    record EngineView(
            int tradingDay,
            EngineSummary.DayState dayState,
            long openOrderCount,
            EngineSummary.Counters counters,
            List<EngineSummary.Session> sessions,
            List<HaltView> halts,
            List<Alarm.Kind> alarms,
            AllocationSummary allocations) {}

    record HaltView(HaltScope scope, boolean isKill) {}

    /** {@code limitUses} holds the accounts that are closest to a limit, or all if the page must sum them over groups. */
    record Restricted(
            String detail,
            List<String> reasons,
            List<ResultData.ActiveHalt> halts,
            int accountCount,
            List<LimitUse> limitUses) {}

    static ReplicaView fromSample(SampleCache.TimedSample timedSample, int groupId, boolean hasViewKey) {
        Sample sample = timedSample.sample();
        ReplicaStatus status = sample.status();
        GroupStatus group = sample.evaluateGroup(groupId);
        return new ReplicaView(
                FORMAT_VERSION,
                TimeUnit.NANOSECONDS.toMillis(timedSample.timeNs()),
                group.state(),
                status.role(),
                status.epoch(),
                status.journal(),
                hasViewKey ? status.replication() : removeReasons(status.replication()),
                status.sessions(),
                createEngineView(sample.getEngine()),
                sample.commitLatency(),
                sample.freeDiskBytes(),
                sample.isDiskSpaceLow(),
                hasViewKey ? Optional.of(createRestricted(sample, group)) : Optional.empty());
    }

    private static EngineView createEngineView(EngineSummary engine) {
        return new EngineView(
                engine.tradingDay(),
                engine.dayState(),
                engine.openOrderCount(),
                engine.counters(),
                engine.sessions(),
                engine.halts().stream()
                        .map(halt -> new HaltView(halt.target().scope(), halt.isKill()))
                        .toList(),
                engine.alarms().stream().map(Alarm::kind).distinct().toList(),
                engine.allocations());
    }

    private static Restricted createRestricted(Sample sample, GroupStatus group) {
        return new Restricted(
                sample.status().detail(),
                group.reasons(),
                sample.getEngine().halts(),
                sample.exposures().size(),
                sample.exposures().stream()
                        .map(LimitUse::fromExposure)
                        .sorted(LimitUse.HIGHEST_FIRST)
                        .limit(sample.hasSharedAccounts() ? Long.MAX_VALUE : MAX_ACCOUNT_COUNT)
                        .toList());
    }

    private static ReplicationStatus removeReasons(ReplicationStatus replication) {
        return new ReplicationStatus(
                replication.isCaughtUp(),
                replication.peers(),
                replication.takeovers().stream()
                        .map(TakeoverReport::withoutReason)
                        .toList());
    }
}
