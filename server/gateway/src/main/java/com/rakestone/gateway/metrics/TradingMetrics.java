package com.rakestone.gateway.metrics;

import com.rakestone.admin.status.GroupStatus;
import com.rakestone.admin.status.ReplicaStatus;
import com.rakestone.admin.status.SessionStatus;
import com.rakestone.admin.status.TradingState;
import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.AllocationSummary;
import com.rakestone.engine.api.EngineSummary;
import com.rakestone.gateway.metrics.MetricSet.Family;
import com.rakestone.protocol.sbe.HaltScope;
import com.rakestone.protocol.sbe.Reason;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;

/** The metrics of orders, venue sessions and risk controls. A scrape needs no key, so none names an account. */
public final class TradingMetrics {
    private TradingMetrics() {}

    public static void addMetrics(MetricSet metrics, ReplicaStatus status, int groupId) {
        metrics.addGauge("trading", "1 on a primary that admits new orders.")
                .addFlag(GroupStatus.evaluate(groupId, List.of(status)).state() != TradingState.NOT_TRADING);
        addConnections(metrics, status.sessions());
        status.findCurrentEngine().ifPresent(engine -> addGroupState(metrics, status, engine));
    }

    /** A replica that does not know the group's current state has none of these series. */
    private static void addGroupState(MetricSet metrics, ReplicaStatus status, EngineSummary engine) {
        metrics.addGauge("trading_day", "The trading day as YYYYMMDD.").addValue(engine.tradingDay());
        metrics.addGauge("day_state", "1 for the state of the trading day.").addStates("state", engine.dayState());
        metrics.addGauge("open_orders", "Orders that are working or await a venue's answer.")
                .addValue(engine.openOrderCount());
        addCounters(metrics, engine.counters());
        addSessions(metrics, status, engine.sessions());
        addControls(metrics, engine);
        addAllocations(metrics, engine.allocations());
    }

    private static void addCounters(MetricSet metrics, EngineSummary.Counters counters) {
        metrics.addCounter("acked_requests", "Requests acknowledged in this trading day.")
                .addValue(counters.ackedCount());
        Family denied = metrics.addCounter("denied_requests", "Requests denied in this trading day.");
        // increase() cannot see the first denials of a series that did not exist at 0, and these reasons have alerts.
        Map<Reason, Long> deniedCounts = new EnumMap<>(Map.of(Reason.CAPACITY, 0L, Reason.ORDER_TOO_OLD, 0L));
        deniedCounts.putAll(counters.deniedCounts());
        deniedCounts.forEach((reason, count) -> denied.addValue(count, "reason", reason.name()));
        metrics.addCounter("retries", "Retries answered in this trading day.").addValue(counters.retryCount());
        metrics.addCounter("id_conflicts", "ID conflicts in this trading day.").addValue(counters.conflictCount());
        metrics.addCounter("fills", "Fills booked in this trading day.").addValue(counters.fillCount());
        metrics.addCounter("busts", "Busts booked in this trading day.").addValue(counters.bustCount());
    }

    private static void addConnections(MetricSet metrics, List<SessionStatus> sessions) {
        Family connected = metrics.addGauge("session_connected", "1 if this replica reaches the session's venue.");
        Family trading = metrics.addGauge("session_trading", "1 if this replica has logged on and reconciled.");
        for (SessionStatus session : sessions) {
            String[] labels = createSessionLabels(session.sessionId(), session.venue());
            connected.addFlag(session.isConnected(), labels);
            trading.addFlag(session.isTrading(), labels);
        }
    }

    private static void addSessions(MetricSet metrics, ReplicaStatus status, List<EngineSummary.Session> sessions) {
        Family states = metrics.addGauge("session_state", "1 for the state of the session, as in 'rakestone status'.");
        Family unanswered = metrics.addGauge("session_unanswered_requests", "Venue requests without a report.");
        Family reports = metrics.addCounter("session_reports", "Venue reports applied.");
        for (EngineSummary.Session session : sessions) {
            String[] labels = createSessionLabels(session.sessionId(), session.venue());
            states.addStates("state", status.getSessionState(session.sessionId()), labels);
            unanswered.addValue(session.unansweredCount(), labels);
            reports.addValue(session.lastReportSequence(), labels);
        }
    }

    private static void addControls(MetricSet metrics, EngineSummary engine) {
        Family halts = metrics.addGauge("halts", "Halts and kills in force.");
        for (HaltScope scope : EnumSet.complementOf(EnumSet.of(HaltScope.NULL_VAL))) {
            long count = engine.halts().stream()
                    .filter(halt -> halt.target().scope() == scope)
                    .count();
            halts.addValue(count, "scope", scope.name());
        }
        Family alarms = metrics.addGauge("alarms", "The group's active alarms.");
        for (Alarm.Kind kind : Alarm.Kind.values()) {
            long count = engine.alarms().stream()
                    .filter(alarm -> alarm.kind() == kind)
                    .count();
            alarms.addValue(count, "kind", kind.name());
        }
    }

    private static void addAllocations(MetricSet metrics, AllocationSummary allocations) {
        metrics.addGauge("allocation_waiting_requests", "Requests that wait for an allocation transfer.")
                .addValue(allocations.waitingRequestCount());
        Family sent = metrics.addCounter("allocation_sent_messages", "Allocation messages for the other group.");
        Family unconfirmed = metrics.addGauge(
                "allocation_unconfirmed_messages", "Allocation messages that the other group has not confirmed.");
        metrics.addGauge("allocation_pending_cuts", "Groups that have not confirmed a limit cut.")
                .addValue(allocations.peers().stream()
                        .filter(AllocationSummary.Peer::hasPendingCut)
                        .count());
        for (AllocationSummary.Peer peer : allocations.peers()) {
            String[] labels = {"peer_group", Integer.toString(peer.groupId())};
            sent.addValue(peer.sentCount(), labels);
            unconfirmed.addValue(peer.unconfirmedCount(), labels);
        }
    }

    private static String[] createSessionLabels(int sessionId, String venue) {
        return new String[] {"session", Integer.toString(sessionId), "venue", venue};
    }
}
