package com.rakestone.gateway.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.EventRecord;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.InboundType;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.CachedNanoClock;
import org.junit.jupiter.api.Test;

class ActivityMetricsTest {
    private final CachedNanoClock clock = new CachedNanoClock();
    private final SessionTraffic traffic = new SessionTraffic(clock);
    private final StrategyEventCounts eventCounts = new StrategyEventCounts();

    @Test
    void strategiesBeyondTheLimitShareOneSeries() throws IOException {
        for (int strategyId = 1; strategyId <= StrategyEventCounts.MAX_STRATEGY_COUNT + 5; strategyId++) {
            eventCounts.countEvent(strategyId, EventRecord.ACKED);
        }
        eventCounts.countEvent(65_535, EventRecord.ACKED);
        eventCounts.countEvent(7, EventRecord.ACKED);

        assertThat(scrapeMetrics("ALPHA").lines().filter(line -> line.contains("ACKED")))
                .hasSize(StrategyEventCounts.MAX_STRATEGY_COUNT + 1)
                .contains(
                        "rakestone_strategy_events_total{strategy='7',type='ACKED'} 2.0",
                        "rakestone_strategy_events_total{strategy='other',type='ACKED'} 6.0");
    }

    @Test
    void roundTripEndsWithTheFirstReportOfTheTimedOrder() throws IOException {
        assertThat(traffic.isSampleDue()).isTrue();
        traffic.startSample(1, 5);
        clock.advance(1_000_000);
        traffic.requestSample(clock.nanoTime());
        assertThat(traffic.isSampleDue()).isFalse();
        receiveMessage(InboundType.ACCEPTED, 2, 5, false);
        receiveMessage(InboundType.REJECTED, 1, 5, true);
        clock.advance(500_000);
        receiveMessage(InboundType.REJECTED, 1, 5, false);
        receiveMessage(InboundType.CANCEL_REJECTED, 1, 5, false);
        traffic.recordReport(EventType.CANCEL_REJECTED);

        assertThat(scrapeMetrics("ALPHA"))
                .contains(
                        "rakestone_session_round_trip_seconds_total{session='1',venue='ALPHA'} 0.0015",
                        "rakestone_session_round_trips_total{session='1',venue='ALPHA'} 1.0",
                        "rakestone_session_rejects_total{kind='ORDER',session='1',venue='ALPHA'} 1.0",
                        "rakestone_session_rejects_total{kind='CANCEL',session='1',venue='ALPHA'} 2.0",
                        "rakestone_venue_round_trip_seconds_bucket{venue='ALPHA',le='0.001'} 0",
                        "rakestone_venue_round_trip_seconds_bucket{venue='ALPHA',le='0.002'} 2");
    }

    @Test
    void orderWithoutAReportCountsWithTheTimeoutUnlessItsConnectionHasEnded() throws IOException {
        traffic.startSample(1, 5);
        traffic.requestSample(clock.nanoTime() + TimeUnit.SECONDS.toNanos(11));
        assertThat(traffic.isSampleDue()).isTrue();
        traffic.startSample(1, 6);
        traffic.discardSample();
        receiveMessage(InboundType.ACCEPTED, 1, 6, false);

        assertThat(scrapeMetrics("ALPHA"))
                .contains(
                        "rakestone_session_round_trip_seconds_total{session='1',venue='ALPHA'} 10.0",
                        "rakestone_session_round_trips_total{session='1',venue='ALPHA'} 1.0");
    }

    @Test
    void quoteAndBackslashInANameStayInTheLabel() throws IOException {
        assertThat(scrapeMetrics("A\"} 1\\")).contains("venue='A\\'} 1\\\\'}");
    }

    private void receiveMessage(InboundType type, int strategyId, long clientOrderId, boolean isPossibleDuplicate) {
        InboundMessage message = new InboundMessage().reset(type, 1, isPossibleDuplicate);
        message.strategyId = strategyId;
        message.clientOrderId = clientOrderId;
        traffic.recordMessage(message);
    }

    /** The venue has two sessions with equal traffic. Apostrophes replace the quotes. */
    private String scrapeMetrics(String venue) throws IOException {
        MetricSet metrics = new MetricSet(Labels.EMPTY);
        List<SessionTraffic.Totals> sessions = List.of(traffic.copyTotals(1, venue), traffic.copyTotals(2, venue));
        ActivityMetrics.addMetrics(metrics, new Activity(List.of(), eventCounts, sessions), true);
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        PrometheusTextFormatWriter.create()
                .write(output, new MetricSnapshots(metrics.buildSnapshots().toList()));
        return output.toString(StandardCharsets.UTF_8).replace('"', '\'');
    }
}
