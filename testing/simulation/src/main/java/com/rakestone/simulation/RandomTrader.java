package com.rakestone.simulation;

import com.rakestone.checker.history.Action;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.OrderTerms;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import com.rakestone.simulation.cluster.ClusterListener;
import com.rakestone.simulation.cluster.ClusterOptions;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.simulation.cluster.StrategyNode;
import com.rakestone.simulation.fault.Choices;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Sends a strategy's random requests: orders, cancels, replaces, retries, conflicting retries and bursts. */
final class RandomTrader implements ClusterListener {
    /** Strategies use disjoint ranges of IDs, so an ID on the wire identifies one request. */
    private static final long IDS_PER_STRATEGY = 1_000_000;

    private static final int BURST_LENGTH = 40;
    private static final List<Side> SELL_SIDES = List.of(Side.SELL, Side.SELL_SHORT);

    /** More than the state machine cancels in one step. */
    private static final int BULK_ORDER_COUNT = 6000;

    private static final long RESTING_OFFSET = -50 * ClusterOptions.TICK_SIZE;

    private static final int MAX_QUANTITY = 100;
    private static final int MAX_UNANSWERED_REQUESTS = 100;

    private final SimulatedCluster cluster;
    private final StrategyNode strategy;
    private final RandomGenerator random;
    private final BooleanSupplier isTrading;
    private final long meanIntervalNs;
    /** Unused IDs below the highest one, which take the secondary index. */
    private final List<Long> skippedIds = new ArrayList<>();

    /** With many skipped IDs, the IDs have no order. */
    private final int minSkippedIdCount;

    private final Set<Long> probeIds = new HashSet<>();

    /** The IDs of market and stop orders, and of their replaces. */
    private final Set<Long> unpricedIds = new HashSet<>();

    private final TraceRow previousOrder = new TraceRow();
    private boolean hasConsecutiveIds;
    private boolean hasInstructions = true;
    private long highestId;
    private long nextRequestTimeNs;

    RandomTrader(SimulatedCluster cluster, StrategyNode strategy, BooleanSupplier isTrading) {
        this.isTrading = isTrading;
        this.cluster = cluster;
        this.strategy = strategy;
        random = cluster.getRandom();
        meanIntervalNs = TimeUnit.MILLISECONDS.toNanos(Choices.drawLogUniform(random, 12, 100));
        minSkippedIdCount = random.nextInt(4) == 0 ? 200 : 0;
        highestId = strategy.getStrategyId() * IDS_PER_STRATEGY;
        strategy.setResumeSequenceSelector(
                lastSequence -> random.nextBoolean() ? lastSequence : random.nextLong(lastSequence + 1));
        if (random.nextInt(4) == 0) {
            strategy.setClientSettings(builder -> builder.cancelOnDisconnect(Duration.ofMillis(random.nextInt(300))));
        }
        if (random.nextInt(5) == 0) {
            strategy.setSendTimeout(Duration.ofMillis(random.nextInt(1, 200)));
        }
    }

    void sendBulkOrders() {
        strategy.setSendTimeout(Duration.ZERO);
        for (int count = 0; count < BULK_ORDER_COUNT; count++) {
            sendRestingOrder();
        }
    }

    /** Sends a small order far from the reference price. */
    TraceRow sendRestingOrder() {
        TraceRow order = drawLimitOrder();
        order.side = Side.BUY;
        order.timeInForce = TimeInForce.DAY;
        order.quantity = 1;
        order.price = cluster.getSymbol(order.symbol).referencePrice() + RESTING_OFFSET;
        strategy.sendRequest(order);
        return order;
    }

    /** The cancel has the highest ID, which lets it overtake a backlog of increasing IDs. */
    TraceRow sendCancel(TraceRow order) {
        TraceRow cancel = drawAmendment(Action.CANCEL, order);
        cancel.clientOrderId = cancel.clientOrderId == highestId ? highestId : ++highestId;
        strategy.sendRequest(cancel);
        return cancel;
    }

    /** Most are new orders, so that the cancels alone stay within the strategy's share. */
    void sendFloodRequests(int requestCount) {
        sendRequests(requestCount, () -> random.nextInt(3) == 0 ? drawRequest() : drawOrder());
    }

    /** Must precede the first request. A client sheds orders only if its IDs are consecutive. */
    void prepareFlood() {
        hasConsecutiveIds = random.nextInt(3) != 0;
        hasInstructions = random.nextBoolean();
        strategy.setClientSettings(builder -> builder.maxPendingRequests(4096));
        strategy.restart();
    }

    /** The requests after the first cancel-all arrive while its cancels are being queued. */
    void sendCancelAllsAndOrders() {
        for (int count = random.nextInt(1, 4); count > 0; count--) {
            strategy.sendRequest(
                    createRequest(Action.CANCEL_ALL, strategy.listVenueNames().get(0)));
            sendRequests(BURST_LENGTH, this::drawOrder);
        }
    }

    /** Sends one order to each venue, none of which may be denied. */
    void sendProbeOrders() {
        strategy.setSendTimeout(Duration.ZERO);
        for (String venue : strategy.listVenueNames()) {
            TraceRow order = drawLimitOrder();
            order.venue = venue;
            probeIds.add(order.clientOrderId);
            strategy.sendRequest(order);
        }
    }

    @Override
    public void onEvent(StrategyNode recipient, Event event) {
        if (event.type == EventType.DENIED && probeIds.contains(event.clientOrderId)) {
            throw new AssertionError("NO_PROGRESS: after the faults had stopped, " + recipient + " received " + event);
        }
    }

    @Override
    public void onStep() {
        long nowNs = cluster.getTimeNs();
        if (nowNs >= nextRequestTimeNs
                && isTrading.getAsBoolean()
                && strategy.canTrade()
                && strategy.getLog().getUnansweredRequests().size() < MAX_UNANSWERED_REQUESTS) {
            nextRequestTimeNs = nowNs + random.nextLong(2 * meanIntervalNs);
            if (random.nextInt(50) == 0) {
                sendBurst();
            } else {
                sendRequests(1, this::drawRequest);
            }
        }
    }

    /** Sends replaces of one order, retries of any age, or mixed requests. */
    private void sendBurst() {
        TraceRow order = drawOrder();
        strategy.sendRequest(order);
        sendRequests(
                BURST_LENGTH,
                switch (random.nextInt(4)) {
                    case 0 -> () -> drawAmendment(Action.REPLACE, order);
                    case 1 ->
                        () -> drawRetry(
                                Choices.pickElement(random, strategy.getLog().getRequests()));
                    default -> this::drawRequest;
                });
    }

    private void sendRequests(int requestCount, Supplier<TraceRow> requestFactory) {
        for (int count = 0; count < requestCount; count++) {
            TraceRow request = requestFactory.get();
            boolean isRetry =
                    strategy.getLog().findRequest(request.clientOrderId).isPresent();
            strategy.sendRequest(request);
            if (!isRetry && random.nextInt(20) == 0) {
                strategy.sendDuplicate(request);
            }
        }
    }

    private TraceRow drawRequest() {
        List<TraceRow> earlier = strategy.getLog().getRequests();
        int percentile = random.nextInt(100);
        if (percentile < 55 || earlier.isEmpty()) {
            return drawOrder();
        }
        TraceRow recent = earlier.get(earlier.size() - (int) Choices.drawLogUniform(random, 1, earlier.size()));
        if (percentile < 90) {
            return drawAmendment(percentile < 73 ? Action.CANCEL : Action.REPLACE, recent);
        }
        return percentile < 99
                ? drawRetry(Choices.pickElement(random, earlier))
                : createRequest(Action.CANCEL_ALL, recent.venue);
    }

    private TraceRow drawOrder() {
        TraceRow order = drawLimitOrder();
        if (hasInstructions && random.nextInt(4) == 0) {
            RandomOrderTypes.drawType(
                    random, order, cluster.getSymbol(order.symbol).referencePrice());
        }
        if (hasInstructions
                && random.nextInt(
                                cluster.getConfiguration()
                                                .getVenue(order.venue)
                                                .fix()
                                                .isPresent()
                                        ? 4
                                        : 50)
                        == 0) {
            RandomOrderTypes.drawExtraFields(random, order);
        }
        if (!order.hasLimitPrice()) {
            unpricedIds.add(order.clientOrderId);
        }
        return order;
    }

    private TraceRow drawLimitOrder() {
        TraceRow order = createRequest(Action.NEW, Choices.pickElement(random, strategy.listVenueNames()));
        order.account = cluster.getConfiguration()
                .getStrategy(strategy.getStrategyId())
                .accounts()
                .get(0);
        order.symbol = Choices.pickElement(random, ClusterOptions.SYMBOLS).symbol();
        order.side = random.nextBoolean() ? Side.BUY : Choices.pickElement(random, SELL_SIDES);
        order.timeInForce =
                random.nextInt(3) == 0 ? Choices.pickElement(random, OrderTerms.TIMES_IN_FORCE) : TimeInForce.DAY;
        order.instructions = random.nextInt(3) == 0 ? drawInstructions() : OrderInstructions.NONE;
        drawQuantityAndPrice(order);
        if (order.clientOrderId % 16 < 3 && strategy.listVenueNames().contains(previousOrder.venue)) {
            repeatPreviousTerms(order);
        }
        previousOrder.copyFrom(order);
        return order;
    }

    /** The breaker counts runs of identical orders. */
    private void repeatPreviousTerms(TraceRow order) {
        order.venue = previousOrder.venue;
        order.symbol = previousOrder.symbol;
        order.scale = previousOrder.scale;
        order.side = previousOrder.side;
        order.quantity = previousOrder.quantity;
        order.price = previousOrder.price;
    }

    private OrderInstructions drawInstructions() {
        OrderInstructions instructions = OrderInstructions.NONE;
        for (OrderInstructions.Field field : OrderInstructions.FIELDS) {
            if (hasInstructions && random.nextBoolean()) {
                instructions = field.isFlag()
                        ? instructions.withFlag(field, true)
                        : instructions.withText(field, Long.toHexString(random.nextLong()));
            }
        }
        return instructions;
    }

    private TraceRow drawAmendment(Action action, TraceRow target) {
        TraceRow amendment = createRequest(action, target.venue);
        amendment.symbol = target.symbol;
        amendment.origClientOrderId = target.action == Action.CANCEL ? target.origClientOrderId : target.clientOrderId;
        if (action == Action.REPLACE) {
            drawQuantityAndPrice(amendment);
            if (unpricedIds.contains(amendment.origClientOrderId)) {
                unpricedIds.add(amendment.clientOrderId);
                // The gateway denies a replace that states another price.
                amendment.price = random.nextInt(10) == 0 ? amendment.price : 0;
            }
        }
        return amendment;
    }

    private TraceRow drawRetry(TraceRow original) {
        if (strategy.getLog().isDuplicated(original.clientOrderId)
                || strategy.getLog().getUnansweredRequests().stream()
                        .anyMatch(request -> request.clientOrderId == original.clientOrderId)) {
            return drawOrder();
        }
        TraceRow retry = new TraceRow().copyFrom(original);
        // The gateway does not have the fields of a shed request, so it cannot detect a conflict with one.
        if (retry.quantity != 0 && random.nextInt(4) == 0 && !hasConsecutiveIds) {
            if (retry.action == Action.NEW && random.nextBoolean()) {
                retry.instructions = drawInstructions();
            } else if (retry.action == Action.NEW && hasInstructions && random.nextBoolean()) {
                RandomOrderTypes.drawExtraFields(random, retry);
            } else {
                retry.quantity++;
            }
        }
        return retry;
    }

    private void drawQuantityAndPrice(TraceRow request) {
        request.quantity = random.nextInt(1, MAX_QUANTITY + 1);
        request.scale = cluster.getScale(request.symbol);
        request.price =
                cluster.getSymbol(request.symbol).referencePrice() + random.nextInt(-8, 9) * ClusterOptions.TICK_SIZE;
    }

    private TraceRow createRequest(Action action, String venue) {
        TraceRow request = new TraceRow();
        request.action = action;
        request.venue = venue;
        request.clientOrderId = drawUnusedId();
        return request;
    }

    private long drawUnusedId() {
        if (hasConsecutiveIds) {
            return ++highestId;
        }
        while (skippedIds.size() < minSkippedIdCount || random.nextInt(5) == 0) {
            skippedIds.add(++highestId);
        }
        return !skippedIds.isEmpty() && (minSkippedIdCount > 0 || random.nextInt(4) == 0)
                ? skippedIds.remove(random.nextInt(skippedIds.size()))
                : ++highestId;
    }
}
