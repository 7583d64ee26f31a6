package com.rakestone.gateway.metrics;

import com.rakestone.engine.api.StrategyStatus;
import com.rakestone.gateway.metrics.MetricSet.Family;
import com.rakestone.protocol.sbe.EventType;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The metrics of each strategy, session and venue. A replica's counters advance only while it is the primary. */
public final class ActivityMetrics {
    private static final List<EventType> COUNTED_TYPES =
            List.of(EventType.ACKED, EventType.DENIED, EventType.REJECTED, EventType.FILLED, EventType.CANCELED);

    private ActivityMetrics() {}

    /** {@code isCurrent} states whether the replica has the group's current state. */
    public static void addMetrics(MetricSet metrics, Activity activity, boolean isCurrent) {
        if (isCurrent) {
            addStrategyStates(metrics, activity.strategies());
        }
        addEventCounts(metrics, activity.eventCounts());
        addSessions(metrics, activity.sessions());
    }

    private static void addStrategyStates(MetricSet metrics, List<StrategyStatus> strategies) {
        metrics.addGauge("logged_on_strategies", "Strategies with a trading logon.")
                .addValue(strategies.stream().filter(StrategyStatus::isLoggedOn).count());
        Family logons = metrics.addGauge("strategy_logged_on", "1 if the strategy has a trading logon.");
        Family openOrders = metrics.addGauge("strategy_open_orders", "The strategy's orders that have not finished.");
        strategies.stream().limit(StrategyEventCounts.MAX_STRATEGY_COUNT).forEach(strategy -> {
            String[] labels = {"strategy", Integer.toString(strategy.strategyId())};
            logons.addFlag(strategy.isLoggedOn(), labels);
            openOrders.addValue(strategy.openOrderCount(), labels);
        });
    }

    private static void addEventCounts(MetricSet metrics, StrategyEventCounts counts) {
        Family events = metrics.addCounter("strategy_events", "Events that this replica has sent as the primary.");
        for (int strategyId : counts.listStrategyIds()) {
            String label = strategyId == StrategyEventCounts.OTHER_STRATEGIES ? "other" : Integer.toString(strategyId);
            COUNTED_TYPES.forEach(
                    type -> events.addValue(counts.getCount(strategyId, type), "strategy", label, "type", type.name()));
        }
    }

    /** A histogram for each session would have 15 series, so only each venue has one. */
    private static void addSessions(MetricSet metrics, List<SessionTraffic.Totals> sessions) {
        Family rejects = metrics.addCounter("session_rejects", "The venue's rejects that this replica has read.");
        Family times = metrics.addCounter("session_round_trip_seconds", "The sum of the sampled round trips.");
        Family samples = metrics.addCounter("session_round_trips", "The number of sampled round trips.");
        Map<String, LatencyHistogram> histogramsByVenue = new TreeMap<>();
        for (SessionTraffic.Totals session : sessions) {
            String id = Integer.toString(session.sessionId());
            session.rejectCounts()
                    .forEach((kind, count) ->
                            rejects.addValue(count, "session", id, "venue", session.venue(), "kind", kind.name()));
            LatencyHistogram roundTrips = session.roundTrips();
            times.addValue(
                    roundTrips.sumUs() / MetricSet.MICROSECONDS_PER_SECOND, "session", id, "venue", session.venue());
            samples.addValue(roundTrips.countValues(), "session", id, "venue", session.venue());
            histogramsByVenue.merge(session.venue(), roundTrips, LatencyHistogram::addHistogram);
        }
        metrics.addHistograms(
                "venue_round_trip_seconds",
                "Sampled times from writing a new order until the venue's first report of it.",
                "venue",
                histogramsByVenue);
    }
}
