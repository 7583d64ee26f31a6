package com.rakestone.simulation.invariant;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.rakestone.checker.history.Action;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.config.StrategyConfiguration;
import com.rakestone.ouchvenue.OuchFrames;
import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.sbe.ClockOffsetEntryDecoder;
import com.rakestone.protocol.sbe.DeadlineOrderEntryDecoder;
import com.rakestone.protocol.sbe.ExpiredReplaceEntryDecoder;
import com.rakestone.protocol.sbe.NewOrderEntryDecoder;
import com.rakestone.protocol.sbe.ReplaceEntryDecoder;
import com.rakestone.protocol.sbe.StreamBatchDecoder;
import com.rakestone.protocol.sbe.VenueNewOrderDecoder;
import com.rakestone.protocol.sbe.VenueReplaceOrderDecoder;
import com.rakestone.simulation.cluster.GatewayNode;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.simulation.cluster.WireFrame;
import com.rakestone.storage.journal.Batch;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.agrona.DirectBuffer;
import quickfix.field.ClOrdID;
import quickfix.field.MsgSeqNum;
import quickfix.field.OrderQty;
import quickfix.field.OrigClOrdID;
import quickfix.field.Price;
import quickfix.field.SendingTime;
import quickfix.field.Symbol;

/**
 * From version 3, no primary writes a new order or replace to a venue after its send deadline or during a halt, unless it
 * lowers the quantity of an earlier version. The deadline is derived from the journal's bytes.
 */
final class StaleRequests implements Invariant {
    private static final int DEFAULT_DEADLINE_MS = 3000;
    private static final DateTimeFormatter FIX_TIME = DateTimeFormatter.ofPattern("yyyyMMdd-HH:mm:ss.SSS");

    /** The default wait for an allocation, and the tick that ends it. */
    private static final long MAX_ADMISSION_WAIT_NS = MILLISECONDS.toNanos(250);

    /** Of a market or stop order, whose replaces cannot change the price. */
    private static final long NO_LIMIT_PRICE = Long.MIN_VALUE;

    private record RequestId(int groupId, int strategyId, long clientOrderId) {}

    private record Version(long requestNumber, long quantity, long price) {
        boolean isReducedBy(Version later) {
            return requestNumber < later.requestNumber
                    && (price == NO_LIMIT_PRICE || price == later.price)
                    && quantity > later.quantity;
        }
    }

    private record EpochId(int groupId, long epoch) {}

    private final SimulatedCluster cluster;
    private final HaltCheck halts;
    private final Map<RequestId, List<LongSupplier>> deadlinesById = new HashMap<>();

    /** The strategy's deadline in simulated time, from the request's first entry. No clock jump shifts it. */
    private final Map<RequestId, Long> elapsedTimeDeadlinesById = new HashMap<>();

    /** Each batch's wall-clock time minus its journal time, by journal time. */
    private final Map<EpochId, NavigableMap<Long, Long>> clockOffsetsByEpoch = new HashMap<>();

    private final Map<RequestId, Set<Version>> sentVersionsByOrderId = new HashMap<>();
    private final Map<EpochId, Long> journaledOffsetsByEpoch = new HashMap<>();
    private final Map<String, Long> orderIdsByFixReplace = new HashMap<>();
    private final Batch sentBatch = new Batch();
    private boolean hasClockOffset;

    StaleRequests(SimulatedCluster cluster, HaltCheck halts) {
        this.cluster = cluster;
        this.halts = halts;
    }

    @Override
    public void onBatchSynced(GatewayNode gateway, Batch batch) {
        recordDeadlines(gateway, batch);
    }

    @Override
    public void onFrameSent(WireFrame frame) {
        if (!(frame.source() instanceof GatewayNode gateway) || frame.isRelayed()) {
            return;
        }
        if (frame.hasType(WireFrame.Schema.REPLICATION, StreamBatchDecoder.TEMPLATE_ID)) {
            sentBatch.wrap(frame.buffer(), frame.offset() + StreamBatchDecoder.BLOCK_LENGTH);
            recordDeadlines(gateway, sentBatch);
        } else if (frame.hasType(WireFrame.Schema.VENUE, VenueNewOrderDecoder.TEMPLATE_ID)) {
            VenueNewOrderDecoder order = frame.decodeBody(new VenueNewOrderDecoder());
            checkRequest(
                    gateway,
                    frame.startTimeNs(),
                    new RequestId(gateway.getGroupId(), order.strategyId(), order.clientOrderId()),
                    order.clientOrderId(),
                    new Version(order.requestNumber(), order.quantity(), order.price()));
        } else if (frame.hasType(WireFrame.Schema.VENUE, VenueReplaceOrderDecoder.TEMPLATE_ID)) {
            VenueReplaceOrderDecoder replace = frame.decodeBody(new VenueReplaceOrderDecoder());
            checkRequest(
                    gateway,
                    frame.startTimeNs(),
                    new RequestId(gateway.getGroupId(), replace.strategyId(), replace.clientOrderId()),
                    replace.orderId(),
                    new Version(replace.requestNumber(), replace.quantity(), replace.price()));
        } else if (frame.hasType(WireFrame.Schema.FIX, 'D') || frame.hasType(WireFrame.Schema.FIX, 'G')) {
            checkFixRequest(gateway, frame);
        } else {
            frame.findOuchOrder().ifPresent(order -> checkOuchRequest(gateway, frame, order));
        }
    }

    /** A replace names its order by a number of its session, so the order's ID comes from the strategy's requests. */
    private void checkOuchRequest(GatewayNode gateway, WireFrame frame, OuchFrames.OrderRequest order) {
        long orderId = order.clientOrderId();
        for (Optional<TraceRow> request = findRequest(order.strategyId(), orderId);
                request.isPresent() && request.get().action != Action.NEW;
                request = findRequest(order.strategyId(), orderId)) {
            orderId = request.get().origClientOrderId;
        }
        if (frame.type() == 'U') {
            recordSkippedOrder(new RequestId(gateway.getGroupId(), order.strategyId(), orderId));
        }
        checkRequest(
                gateway,
                frame.startTimeNs(),
                new RequestId(gateway.getGroupId(), order.strategyId(), order.clientOrderId()),
                orderId,
                new Version(order.userRefNum(), order.quantity(), order.price()));
    }

    private Optional<TraceRow> findRequest(int strategyId, long clientOrderId) {
        return cluster.getStrategies().stream()
                .filter(strategy -> strategy.getStrategyId() == strategyId)
                .flatMap(strategy -> strategy.getLog().findRequest(clientOrderId).stream())
                .findFirst();
    }

    /** A FIX message counts as sent at its SendingTime: up to 32 KiB of encoded messages wait behind a full socket. */
    private void checkFixRequest(GatewayNode gateway, WireFrame frame) {
        FixOrderId id = frame.getFixOrderId(ClOrdID.FIELD);
        long orderId = id.getClientOrderId();
        if (frame.type() == 'G') {
            long targetId = frame.getFixOrderId(OrigClOrdID.FIELD).getClientOrderId();
            orderId = orderIdsByFixReplace.getOrDefault(frame.getFixField(OrigClOrdID.FIELD), targetId);
            orderIdsByFixReplace.put(frame.getFixField(ClOrdID.FIELD), orderId);
            recordSkippedOrder(new RequestId(gateway.getGroupId(), id.getStrategyId(), orderId));
        }
        Scale scale = findScale(frame);
        long sendingTimeNs = MILLISECONDS.toNanos(LocalDateTime.parse(frame.getFixField(SendingTime.FIELD), FIX_TIME)
                .toInstant(ZoneOffset.UTC)
                .toEpochMilli());
        checkRequest(
                gateway,
                Math.min(frame.startTimeNs(), cluster.getTimeNs() - (gateway.getWallClockTimeNs() - sendingTimeNs)),
                new RequestId(gateway.getGroupId(), id.getStrategyId(), id.getClientOrderId()),
                orderId,
                new Version(
                        Long.parseLong(frame.getFixField(MsgSeqNum.FIELD)),
                        scale.parseQuantity(frame.getFixField(OrderQty.FIELD)),
                        frame.getFixField(Price.FIELD).isEmpty()
                                ? NO_LIMIT_PRICE
                                : scale.parsePrice(frame.getFixField(Price.FIELD))));
    }

    /** Every FIX venue of a run has the same names for the symbols. */
    private Scale findScale(WireFrame frame) {
        String venueSymbol = frame.getFixField(Symbol.FIELD);
        return cluster.getScale(cluster.getConfiguration().venues().stream()
                .flatMap(venue -> venue.fix().stream())
                .flatMap(settings -> settings.getVenueSymbols().entrySet().stream())
                .filter(mapping -> mapping.getValue().equals(venueSymbol))
                .map(Map.Entry::getKey)
                .findFirst()
                .orElse(venueSymbol));
    }

    /** A gap fill or a skipped number does not prove an order unsent, so a replace that lowers its quantity may still follow it. */
    private void recordSkippedOrder(RequestId orderId) {
        if (sentVersionsByOrderId.containsKey(orderId)) {
            return;
        }
        findRequest(orderId.strategyId(), orderId.clientOrderId())
                .filter(request -> request.action == Action.NEW)
                .ifPresent(order -> sentVersionsByOrderId.put(
                        orderId,
                        new HashSet<>(Set.of(new Version(
                                0, order.quantity, order.hasLimitPrice() ? order.price : NO_LIMIT_PRICE)))));
    }

    /** The rest of a partly written frame cannot be withheld, so a request counts as sent at {@code startTimeNs}. */
    private void checkRequest(GatewayNode gateway, long startTimeNs, RequestId id, long orderId, Version version) {
        Set<Version> sentVersions = sentVersionsByOrderId.computeIfAbsent(
                new RequestId(id.groupId(), id.strategyId(), orderId), key -> new HashSet<>());
        sentVersions.add(version);
        hasClockOffset |= gateway.getWallClockTimeNs() != cluster.getWallClockTimeNs();
        if (gateway.getPrimaryEpoch() == 0 || sentVersions.stream().anyMatch(earlier -> earlier.isReducedBy(version))) {
            return;
        }
        long delayNs = gateway.getWallClockTimeNs()
                - (cluster.getTimeNs() - startTimeNs)
                - deadlinesById.getOrDefault(id, List.of()).stream()
                        .mapToLong(LongSupplier::getAsLong)
                        .max()
                        .orElse(Long.MAX_VALUE);
        // A clock that has jumped ahead shows a timely request as late.
        boolean isTimely = hasClockOffset && startTimeNs <= elapsedTimeDeadlinesById.getOrDefault(id, Long.MIN_VALUE);
        if (delayNs > 0 && !isTimely) {
            throw new AssertionError(
                    "STALE_REQUEST: " + gateway + " sent " + id + " " + delayNs / 1e6 + " ms after its deadline");
        }
        halts.checkSentRequest(gateway, startTimeNs, id.strategyId(), orderId);
    }

    /** A resent request is journaled again if its first entry is lost, so its latest deadline counts. */
    private void recordDeadlines(GatewayNode gateway, Batch batch) {
        hasClockOffset |= gateway.getWallClockTimeNs() != cluster.getWallClockTimeNs();
        EpochId epoch = new EpochId(gateway.getGroupId(), batch.getEpoch());
        long journalTimeNs = batch.getJournalTimeNs();
        NavigableMap<Long, Long> clockOffsets = clockOffsetsByEpoch.computeIfAbsent(epoch, key -> new TreeMap<>());
        clockOffsets.merge(journalTimeNs, batch.getWallClockTimeNs() - journalTimeNs, Math::max);
        DirectBuffer buffer = batch.getBuffer();
        for (int offset = batch.getEntriesOffset();
                offset < batch.getEndOffset();
                offset += Frame.getFrameLength(buffer, offset)) {
            int type = Frame.getType(buffer, offset);
            if (type == ClockOffsetEntryDecoder.TEMPLATE_ID) {
                journaledOffsetsByEpoch.merge(
                        epoch,
                        new ClockOffsetEntryDecoder()
                                .wrap(buffer, offset + Frame.HEADER_LENGTH, 0, 0)
                                .offsetNs(),
                        Math::max);
            } else if (type == NewOrderEntryDecoder.TEMPLATE_ID
                    || type == DeadlineOrderEntryDecoder.TEMPLATE_ID
                    || type == ReplaceEntryDecoder.TEMPLATE_ID
                    || type == ExpiredReplaceEntryDecoder.TEMPLATE_ID) {
                // Each of these entries starts with the same IDs.
                DeadlineOrderEntryDecoder entry =
                        new DeadlineOrderEntryDecoder().wrap(buffer, offset + Frame.HEADER_LENGTH, 0, 0);
                int strategyId = entry.strategyId();
                long ownDeadlineNs = type == DeadlineOrderEntryDecoder.TEMPLATE_ID ? entry.sendDeadlineNs() : 0;
                RequestId id = new RequestId(gateway.getGroupId(), strategyId, entry.clientOrderId());
                if (ownDeadlineNs == 0) {
                    elapsedTimeDeadlinesById.putIfAbsent(id, computeDeadline(strategyId, cluster.getTimeNs()));
                }
                deadlinesById
                        .computeIfAbsent(id, key -> new ArrayList<>())
                        .add(() -> sumLaterOffsets(epoch)
                                + Math.min(
                                        Long.MAX_VALUE / 2,
                                        ownDeadlineNs != 0
                                                ? ownDeadlineNs
                                                : computeDeadline(
                                                        strategyId,
                                                        journalTimeNs
                                                                + findMaxClockOffset(clockOffsets, journalTimeNs))));
            }
        }
    }

    /** A clock can jump while a request waits for its admission. No earlier or later jump extends the deadline. */
    private static long findMaxClockOffset(NavigableMap<Long, Long> clockOffsets, long journalTimeNs) {
        return Collections.max(clockOffsets
                .subMap(journalTimeNs, journalTimeNs + MAX_ADMISSION_WAIT_NS)
                .values());
    }

    private long computeDeadline(int strategyId, long entryTimeNs) {
        int deadlineMs = cluster.getConfiguration().strategies().stream()
                .filter(strategy -> strategy.id() == strategyId)
                .findFirst()
                .flatMap(StrategyConfiguration::sendDeadlineMs)
                .orElse(DEFAULT_DEADLINE_MS);
        return deadlineMs == 0 ? Long.MAX_VALUE : entryTimeNs + MILLISECONDS.toNanos(deadlineMs);
    }

    /** Returns an upper bound, because an epoch with a negative offset may not have committed. */
    private long sumLaterOffsets(EpochId epoch) {
        return journaledOffsetsByEpoch.entrySet().stream()
                .filter(entry -> entry.getKey().groupId() == epoch.groupId()
                        && entry.getKey().epoch() > epoch.epoch())
                .mapToLong(entry -> Math.max(0, entry.getValue()))
                .sum();
    }
}
