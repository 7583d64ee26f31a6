package com.rakestone.checker;

import static com.rakestone.checker.HistoryRecorder.toPrice;

import com.rakestone.checker.history.Action;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.checker.history.VenueRow;
import com.rakestone.checker.history.VenueRowType;
import com.rakestone.protocol.reference.AccountLimits;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Side;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;

/**
 * A naive, correct gateway with venues and random delays. Its risk check sums every order of the account afresh, over
 * all groups, so its histories stay within tight limits in any layout.
 */
final class ModelRun {
    private static final List<String> VENUES = List.of("ALPHA", "BRAVO", "CHARLIE", "DELTA");

    private final HistoryRecorder history;
    private final Random random;
    private final AccountLimits limits;
    private final List<ModelOrder> orders = new ArrayList<>();
    private final List<Long> ackTimesNs = new ArrayList<>();

    /** The messages in flight on each direction of each venue's connection. */
    private final Map<String, Queue<Runnable>> channels = new TreeMap<>();

    ModelRun(HistoryRecorder history, long seed) {
        this.history = history;
        random = new Random(seed);
        limits = history.limits.accounts().get(0);
    }

    void sendRequests(int requestCount) {
        for (long clientOrderId = 1; clientOrderId <= requestCount; clientOrderId++) {
            history.advanceTimeMs(random.nextInt(15));
            sendRequest(clientOrderId);
            for (Queue<Runnable> channel : List.copyOf(channels.values())) {
                while (!channel.isEmpty() && random.nextInt(3) > 0) {
                    channel.remove().run();
                }
            }
        }
        while (!channels.values().stream().allMatch(Queue::isEmpty)) {
            channels.values().stream()
                    .filter(channel -> !channel.isEmpty())
                    .findFirst()
                    .orElseThrow()
                    .remove()
                    .run();
        }
    }

    private void sendRequest(long clientOrderId) {
        List<ModelOrder> openOrders = orders.stream()
                .filter(order -> !order.reservedVersions.isEmpty())
                .toList();
        if (openOrders.isEmpty() || random.nextBoolean()) {
            TraceRow request = history.sendNew(
                    clientOrderId,
                    VENUES.get(random.nextInt(4)),
                    random.nextBoolean() ? Side.BUY : Side.SELL,
                    random.nextInt(1, 100));
            request.strategyId = random.nextInt(1, 4);
            ModelOrder order = new ModelOrder(request);
            orders.add(order);
            admitVersion(order, request);
            return;
        }
        ModelOrder order = openOrders.get(random.nextInt(openOrders.size()));
        if (random.nextBoolean()) {
            admitVersion(
                    order,
                    history.sendReplace(
                            clientOrderId,
                            order.venueVersion,
                            random.nextInt(1, 100),
                            toPrice(random.nextInt(10, 31))));
        } else {
            forwardRequest(order, history.sendCancel(clientOrderId, order.venueVersion));
        }
    }

    private void admitVersion(ModelOrder order, TraceRow request) {
        long grossBefore = sumGrossNotional();
        long positionBefore = sumPosition(request.side);
        order.reservedVersions.add(request);
        Reason reason = Reason.NONE;
        if (sumGrossNotional() > Math.max(grossBefore, limits.maxGrossNotional())) {
            reason = Reason.NOTIONAL_LIMIT;
        } else if (sumPosition(request.side) > Math.max(positionBefore, limits.maxLongPosition())) {
            reason = Reason.POSITION_LIMIT;
        } else if (ackTimesNs.stream()
                        .filter(timeNs -> timeNs > history.timeNs - 1_000_000_000)
                        .count()
                >= limits.maxOrdersPerSecond()) {
            reason = Reason.RATE_LIMIT;
        }
        if (reason == Reason.NONE) {
            forwardRequest(order, request);
            ackTimesNs.add(history.timeNs);
        } else {
            order.reservedVersions.remove(history.receiveDenial(request, reason));
        }
    }

    private long sumGrossNotional() {
        return orders.stream()
                .mapToLong(order -> order.netNotional + order.getReservedQuantity() * order.getValuationPrice())
                .sum();
    }

    private long sumPosition(Side side) {
        return orders.stream()
                .mapToLong(order -> order.venueVersion.side == side
                        ? order.netQuantity + order.getReservedQuantity()
                        : -order.netQuantity)
                .sum();
    }

    private void forwardRequest(ModelOrder order, TraceRow request) {
        history.receiveAck(request);
        enqueueMessage("to " + request.venue, () -> processArrival(order, request));
    }

    private void processArrival(ModelOrder order, TraceRow request) {
        history.recordArrival(request);
        TraceRow liveVersion = order.venueVersion;
        if (request.action == Action.NEW) {
            order.isOpenAtVenue = true;
            fillAtRandom(order);
            sendReport(request, history.recordRow(request, VenueRowType.ACCEPTED), () -> {});
        } else if (request.action == Action.CANCEL && order.isOpenAtVenue) {
            order.isOpenAtVenue = false;
            sendReport(
                    liveVersion, history.recordRow(liveVersion, VenueRowType.CANCELED), order.reservedVersions::clear);
        } else if (order.isOpenAtVenue && request.quantity > order.venueFilledQuantity) {
            order.venueVersion = request;
            sendReport(
                    request,
                    history.recordRow(request, VenueRowType.REPLACED),
                    () -> order.reservedVersions.remove(liveVersion));
        } else {
            VenueRowType type = VenueRowType.valueOf(request.action + "_REJECTED");
            sendReport(request, history.recordRow(request, type), () -> order.reservedVersions.remove(request));
        }
        fillAtRandom(orders.get(Math.max(0, orders.size() - 1 - random.nextInt(8))));
    }

    private void fillAtRandom(ModelOrder order) {
        TraceRow version = order.venueVersion;
        if (!order.isOpenAtVenue || random.nextInt(3) > 0) {
            return;
        }
        long quantity = Math.min(random.nextInt(1, 60), version.quantity - order.venueFilledQuantity);
        VenueRow fill = history.recordFill(version, quantity, version.price);
        order.venueFilledQuantity += quantity;
        boolean isComplete = order.venueFilledQuantity == version.quantity;
        order.isOpenAtVenue = !isComplete;
        sendReport(version, fill, () -> order.bookFill(fill, isComplete));
        if (random.nextInt(4) == 0) {
            enqueueMessage(
                    "busts",
                    () -> sendReport(
                            version,
                            history.recordBust(version, fill),
                            () -> order.bookExecution(-quantity, fill.price)));
        }
    }

    private void sendReport(TraceRow request, VenueRow report, Runnable booking) {
        enqueueMessage("from " + request.venue, () -> {
            history.receiveReport(request, report);
            booking.run();
        });
    }

    private void enqueueMessage(String channel, Runnable delivery) {
        channels.computeIfAbsent(channel, key -> new ArrayDeque<>()).add(delivery);
    }

    private static final class ModelOrder {
        final List<TraceRow> reservedVersions = new ArrayList<>();
        long bookedQuantity;
        long netQuantity;
        long netNotional;
        TraceRow venueVersion;
        long venueFilledQuantity;
        boolean isOpenAtVenue;

        ModelOrder(TraceRow request) {
            venueVersion = request;
        }

        long getReservedQuantity() {
            return reservedVersions.stream()
                    .mapToLong(version -> version.quantity - bookedQuantity)
                    .reduce(0, Math::max);
        }

        long getValuationPrice() {
            return venueVersion.side == Side.SELL
                    ? toPrice(30)
                    : reservedVersions.stream()
                            .mapToLong(version -> version.price)
                            .reduce(0, Math::max);
        }

        void bookFill(VenueRow fill, boolean isComplete) {
            bookedQuantity += fill.quantity;
            bookExecution(fill.quantity, fill.price);
            if (isComplete) {
                reservedVersions.clear();
            }
        }

        void bookExecution(long quantity, long price) {
            netQuantity += quantity;
            netNotional += quantity * price;
        }
    }
}
