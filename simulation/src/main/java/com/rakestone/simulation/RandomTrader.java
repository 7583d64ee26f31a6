package com.rakestone.simulation;

import com.rakestone.checker.history.Action;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import com.rakestone.simulation.cluster.ClusterListener;
import com.rakestone.simulation.cluster.ClusterOptions;
import com.rakestone.simulation.cluster.SimulatedCluster;
import com.rakestone.simulation.cluster.StrategyNode;
import com.rakestone.simulation.cluster.VenueNode;
import com.rakestone.simulation.fault.Choices;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** Sends a strategy's random requests: orders, cancels, replaces, retries, conflicting retries and bursts. */
final class RandomTrader implements ClusterListener {
    /** Strategies use disjoint ranges of IDs, so an ID on the wire identifies one request. */
    private static final long IDS_PER_STRATEGY = 1_000_000;

    private static final int BURST_LENGTH = 40;
    private static final int MAX_QUANTITY = 100;
    private static final int MAX_UNANSWERED_REQUESTS = 100;

    private final SimulatedCluster cluster;
    private final StrategyNode strategy;
    private final RandomGenerator random;
    private final long meanIntervalNs;
    /** Unused IDs below the highest one, which take the secondary index. */
    private final Deque<Long> skippedIds = new ArrayDeque<>();

    private final Set<Long> probeIds = new HashSet<>();
    private long highestId;
    private long nextRequestTimeNs;
    private long endTimeNs;

    RandomTrader(SimulatedCluster cluster, StrategyNode strategy) {
        this.cluster = cluster;
        this.strategy = strategy;
        random = cluster.getRandom();
        meanIntervalNs = TimeUnit.MILLISECONDS.toNanos(Choices.drawLogUniform(random, 12, 100));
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

    void startTrading(Duration duration) {
        endTimeNs = cluster.getTimeNs() + duration.toNanos();
    }

    /** Sends one order to each venue, none of which may be denied. */
    void sendProbeOrders() {
        strategy.setSendTimeout(Duration.ZERO);
        for (VenueNode venue : cluster.getVenues()) {
            TraceRow order = drawOrder();
            order.venue = venue.getName();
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
                && nowNs < endTimeNs
                && strategy.getLog().getUnansweredRequests().size() < MAX_UNANSWERED_REQUESTS) {
            nextRequestTimeNs = nowNs + random.nextLong(2 * meanIntervalNs);
            for (int count = random.nextInt(60) == 0 ? BURST_LENGTH : 1; count > 0; count--) {
                sendRandomRequest();
            }
        }
    }

    private void sendRandomRequest() {
        long previousHighestId = highestId;
        TraceRow request = drawRequest();
        strategy.sendRequest(request);
        if (request.clientOrderId > previousHighestId && random.nextInt(20) == 0) {
            strategy.sendDuplicate(request);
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
        TraceRow order = createRequest(
                Action.NEW, Choices.pickElement(random, cluster.getVenues()).getName());
        order.account = cluster.getConfiguration()
                .getStrategy(strategy.getStrategyId())
                .accounts()
                .get(0);
        order.symbol = Choices.pickElement(random, ClusterOptions.SYMBOLS).symbol();
        order.side = random.nextBoolean() ? Side.BUY : Side.SELL;
        order.timeInForce = random.nextInt(8) == 0 ? TimeInForce.IOC : TimeInForce.DAY;
        drawQuantityAndPrice(order);
        return order;
    }

    private TraceRow drawAmendment(Action action, TraceRow target) {
        TraceRow amendment = createRequest(action, target.venue);
        amendment.origClientOrderId = target.action == Action.CANCEL ? target.origClientOrderId : target.clientOrderId;
        if (action == Action.REPLACE) {
            drawQuantityAndPrice(amendment);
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
        if (retry.quantity != 0 && random.nextInt(4) == 0) {
            retry.quantity++;
        }
        return retry;
    }

    private void drawQuantityAndPrice(TraceRow request) {
        request.quantity = random.nextInt(1, MAX_QUANTITY + 1);
        request.price = ClusterOptions.REFERENCE_PRICE + random.nextInt(-8, 9) * ClusterOptions.TICK_SIZE;
    }

    private TraceRow createRequest(Action action, String venue) {
        TraceRow request = new TraceRow();
        request.action = action;
        request.venue = venue;
        request.clientOrderId = drawUnusedId();
        return request;
    }

    private long drawUnusedId() {
        if (random.nextInt(4) == 0) {
            skippedIds.add(++highestId);
        }
        return !skippedIds.isEmpty() && random.nextInt(4) == 0 ? skippedIds.remove() : ++highestId;
    }
}
