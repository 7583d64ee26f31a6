package com.rakestone.gateway.monitoring;

import com.rakestone.admin.status.GroupStatus;
import com.rakestone.admin.status.ReplicaStatus;
import com.rakestone.admin.status.SessionState;
import com.rakestone.engine.api.EngineSummary;
import com.rakestone.engine.api.ResultData;
import com.rakestone.gateway.metrics.LatencyHistogram;
import com.rakestone.gateway.metrics.Sample;
import com.rakestone.protocol.sbe.HaltScope;
import java.util.List;

/** The part of a {@link PageView} that only a replica with the group's current state can give. */
record TradingView(
        int tradingDay,
        EngineSummary.DayState dayState,
        long openOrderCount,
        List<Session> sessions,
        List<Halt> halts,
        Totals totals) {
    record Session(
            int sessionId,
            String venue,
            SessionState state,
            long connectedCount,
            long unansweredCount,
            long reportCount) {}

    record Halt(boolean isKill, HaltScope scope, String target, String key, String author, String reason) {}

    /** Cumulative counts. The difference of two is live traffic only if they have the same {@code seriesId}. */
    record Totals(
            String seriesId,
            long epoch,
            long timeMs,
            long ackedCount,
            long deniedCount,
            long fillCount,
            LatencyHistogram commitLatency) {}

    static TradingView fromSource(GroupStatus group, Sample source) {
        EngineSummary engine = group.findCurrentEngine().orElseThrow();
        return new TradingView(
                engine.tradingDay(),
                engine.dayState(),
                engine.openOrderCount(),
                engine.sessions().stream()
                        .map(session -> createSession(group, session))
                        .toList(),
                engine.halts().stream().map(halt -> createHalt(halt, engine)).toList(),
                createTotals(source, engine));
    }

    private static Session createSession(GroupStatus group, EngineSummary.Session session) {
        long connectedCount = group.replicas().stream()
                .flatMap(replica -> replica.sessions().stream())
                .filter(connection -> connection.sessionId() == session.sessionId() && connection.isConnected())
                .count();
        return new Session(
                session.sessionId(),
                session.venue(),
                group.getSessionState(session.sessionId()),
                connectedCount,
                session.unansweredCount(),
                session.lastReportSequence());
    }

    private static Halt createHalt(ResultData.ActiveHalt halt, EngineSummary engine) {
        return new Halt(
                halt.isKill(),
                halt.target().scope(),
                GroupStatus.getTargetName(halt.target(), engine.sessions()),
                halt.attribution().key(),
                halt.attribution().author(),
                halt.attribution().reason());
    }

    private static Totals createTotals(Sample source, EngineSummary engine) {
        ReplicaStatus status = source.status();
        EngineSummary.Counters counters = engine.counters();
        return new Totals(
                status.replicaId() + "/" + source.processId() + "/" + status.epoch() + "/" + engine.tradingDay(),
                status.epoch(),
                source.timeMs(),
                counters.ackedCount(),
                counters.deniedCounts().values().stream()
                        .mapToLong(Long::longValue)
                        .sum(),
                counters.fillCount(),
                source.commitLatency());
    }
}
