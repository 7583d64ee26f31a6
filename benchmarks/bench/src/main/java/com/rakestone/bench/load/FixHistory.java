package com.rakestone.bench.load;

import com.rakestone.bench.load.FixReport.Kind;
import com.rakestone.bench.spool.EventWriter;
import com.rakestone.bench.spool.SendSampleWriter;
import com.rakestone.bench.spool.Spool;
import com.rakestone.checker.history.Action;
import com.rakestone.client.GatewayClient;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.StrategyClients;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import java.io.BufferedOutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Writes the history of a FIX strategy in the native IDs of the ledgers. A replay after the run supplies those IDs and the
 * journal positions. An event is written only if its report arrived, and with that report's time and amounts.
 */
final class FixHistory {
    private static final long NONE = 0;

    private record Key(long traceId, Kind kind) {}

    private final int strategyId;
    private final Long2LongHashMap sendTimesNs;
    private final Map<Key, Queue<FixReport>> reports = new HashMap<>();
    private final List<Event> events = new ArrayList<>();
    private final Long2LongHashMap nativeIds = new Long2LongHashMap(NONE);
    private final Long2LongHashMap traceIds = new Long2LongHashMap(NONE);
    private final Long2ObjectHashMap<Event> outcomes = new Long2ObjectHashMap<>();
    private final Long2LongHashMap outcomeTimesNs = new Long2LongHashMap(NONE);
    private final List<Long> retriedIds = new ArrayList<>();
    private long sequence;
    private long receiveTimeNs;
    private int reportIndex;

    FixHistory(int strategyId, List<FixReport> receivedReports, Long2LongHashMap sendTimesNs) {
        this.sendTimesNs = sendTimesNs;
        this.strategyId = strategyId;
        receivedReports.forEach(
                report -> reports.computeIfAbsent(new Key(report.traceId(), report.kind()), key -> new ArrayDeque<>(1))
                        .add(report));
        receiveTimeNs = receivedReports.isEmpty()
                ? System.nanoTime()
                : receivedReports.get(0).receiveTimeNs();
    }

    void writeFiles(ClusterConfiguration configuration, Spool spool, List<String> names) {
        replayEvents(configuration);
        int groupId = configuration.groups().get(0).id();
        try (EventWriter writer =
                new EventWriter(new BufferedOutputStream(spool.createEventFile(strategyId), 1 << 20))) {
            events.forEach(event -> writeEvent(event, groupId, writer));
            retriedIds.forEach(traceId -> writeRetryAnswer(traceId, groupId, writer));
        }
        // The gateway itself rejects the cancels and replaces of an order that has ended.
        reports.values().stream()
                .flatMap(Queue::stream)
                .filter(report -> report.reason() != Reason.TOO_LATE)
                .findAny()
                .ifPresent(report -> {
                    throw new IllegalStateException(
                            "strategy " + strategyId + " received " + report + ", which no event explains");
                });
        // A FIX request names its order, and not one replace of it.
        Long2LongHashMap orderIds = new Long2LongHashMap(NONE);
        spool.rewriteRequests(strategyId, names, row -> {
            row.clientOrderId = toNativeId(row.clientOrderId);
            if (row.action == Action.CANCEL || row.action == Action.REPLACE) {
                long targetId = toNativeId(row.origClientOrderId);
                row.origClientOrderId = orderIds.getOrDefault(targetId, targetId);
                orderIds.put(row.clientOrderId, row.origClientOrderId);
            }
        });
        try (SendSampleWriter samples = new SendSampleWriter(spool.createSendSampleFile(strategyId))) {
            for (Event outcome : outcomes.values()) {
                samples.onSend(outcome.clientOrderId, sendTimesNs.get(traceIds.get(outcome.clientOrderId)));
                samples.onEvent(groupId, outcome);
            }
        }
    }

    private void replayEvents(ClusterConfiguration configuration) {
        try (GatewayClient observer = GatewayClient.connect(
                StrategyClients.buildOptions(configuration, strategyId)
                        .observer(true)
                        .replayFromStartOfDay()
                        .build(),
                (groupId, event) -> addEvent(event))) {
            if (!observer.awaitReady(LoadRun.READY_TIMEOUT)) {
                throw new IllegalStateException(
                        "the events of strategy " + strategyId + " cannot be read: " + observer.describeStatus());
            }
        }
    }

    /** A request's note has its ClOrdID, and the ID after the request's. */
    private void addEvent(Event event) {
        if (event.type == EventType.NOTE) {
            if ("DFGq"
                            .indexOf(Objects.requireNonNull(event.venueDetails)
                                    .getText()
                                    .charAt(0))
                    < 0) {
                return;
            }
            long traceId = Long.parseLong(event.venueDetails.getOrderId());
            if (nativeIds.containsKey(traceId)) {
                retriedIds.add(traceId);
                return;
            }
            nativeIds.put(traceId, --event.clientOrderId);
            traceIds.put(event.clientOrderId, traceId);
        }
        event.venueDetails = null;
        Event copy = event.copy();
        events.add(copy);
        if (copy.isOutcome()) {
            outcomes.put(copy.clientOrderId, copy);
        }
    }

    private void writeEvent(Event event, int groupId, EventWriter writer) {
        if (event.type == EventType.NOTE) {
            if (outcomes.containsKey(event.clientOrderId)) {
                return;
            }
            // The acceptor has denied the request itself.
            event.type = EventType.DENIED;
            event.quantity = 0;
            event.price = 0;
            outcomes.put(event.clientOrderId, event);
        }
        event.sequence = ++sequence;
        Kind kind = FixReport.findKind(event);
        if (kind != null) {
            FixReport report = takeReport(traceIds.get(event.clientOrderId), kind);
            if (report == null) {
                return;
            }
            applyReport(report, event);
        }
        writer.writeEvent(receiveTimeNs, groupId, event);
    }

    private void applyReport(FixReport report, Event event) {
        receiveTimeNs = report.receiveTimeNs();
        if (report.quantity() != null && report.price() != null) {
            event.quantity = event.getScale().parseQuantity(report.quantity());
            event.price = event.getScale().parsePrice(report.price());
        }
        if (event.isOutcome()) {
            event.reason = report.reason();
            outcomeTimesNs.put(event.clientOrderId, receiveTimeNs);
        }
        if (report.kind() != Kind.REFUSED) {
            if (report.index() < reportIndex) {
                throw new IllegalStateException(
                        "strategy " + strategyId + " received " + report + " before an earlier event's report");
            }
            reportIndex = report.index();
        }
    }

    /** A retry that preceded the original outcome shares its report. */
    private void writeRetryAnswer(long traceId, int groupId, EventWriter writer) {
        Event answer =
                Objects.requireNonNull(outcomes.get(nativeIds.get(traceId))).copy();
        answer.sequence = 0;
        FixReport report = takeReport(traceId, Kind.CONFLICT);
        if (report != null) {
            answer.type = EventType.ID_CONFLICT;
            answer.reason = Reason.NONE;
        } else {
            report = takeReport(traceId, Kind.RETRY_ANSWER);
        }
        writer.writeEvent(
                report == null ? outcomeTimesNs.get(answer.clientOrderId) : report.receiveTimeNs(), groupId, answer);
    }

    private @Nullable FixReport takeReport(long traceId, Kind kind) {
        Queue<FixReport> queue = reports.get(new Key(traceId, kind));
        return queue == null ? null : queue.poll();
    }

    /** An ID that the gateway has never seen stays distinct from those that it has allocated. */
    private long toNativeId(long traceId) {
        return nativeIds.getOrDefault(traceId, traceId | (1L << 62));
    }
}
