package com.rakestone.bench.load;

import com.rakestone.bench.spool.EventWriter;
import com.rakestone.bench.spool.RequestReader;
import com.rakestone.bench.spool.SendSampleWriter;
import com.rakestone.bench.support.LatencyHistogram;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.client.ClientOptions;
import com.rakestone.client.GatewayClient;
import com.rakestone.client.GroupRoute;
import com.rakestone.client.NewOrder;
import com.rakestone.client.SendResult;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.transport.TransportContext;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/** One strategy's client: it sends each request when it is due and records each event. It belongs to one thread. */
final class StrategyReplay implements AutoCloseable {
    /** Bounds one cycle, so that a backlog delays neither the strategy's own events nor the thread's other strategies. */
    static final int MAX_REQUESTS_PER_CYCLE = 256;

    private final int strategyId;
    private final RequestReader requests;
    private final EventWriter events;
    private final SendSampleWriter sendSamples;
    private final ControlFile control;
    private final GatewayClient client;
    private final List<GroupRoute> routes;
    private final NewOrder order = new NewOrder();
    private final LatencyHistogram sendLag = LatencyHistogram.createPreallocated();
    private @Nullable TraceRow nextRequest;
    private long sentCount;
    private long recordedCount;

    StrategyReplay(
            ClientOptions options,
            RequestReader requests,
            EventWriter events,
            SendSampleWriter sendSamples,
            ControlFile control,
            TransportContext context) {
        this.requests = requests;
        this.events = events;
        this.sendSamples = sendSamples;
        this.control = control;
        routes = options.routes();
        strategyId = options.credential().getPrincipal().id();
        nextRequest = requests.readRow();
        client = new GatewayClient(options, this::recordEvent, context);
    }

    /** Sends what is due, receives what has arrived, and returns the amount of work. */
    int runCycle(long nowNs) {
        int workCount = queueDueRequests(nowNs);

        workCount += client.pollAt(nowNs);
        if (workCount > 0) {
            control.setCounter(strategyId, Counter.SENT, sentCount);
            control.setCounter(strategyId, Counter.ANSWERED, sentCount - client.getPendingRequestCount());
        }
        return workCount;
    }

    /** Returns when the next request is due, or {@code Long.MAX_VALUE} before the start and after the last request. */
    long getDueTimeNs() {
        long startTimeNs = control.getStartTimeNs();
        return nextRequest == null || startTimeNs == ControlFile.NOT_STARTED
                ? Long.MAX_VALUE
                : startTimeNs + TimeUnit.MICROSECONDS.toNanos(nextRequest.timeUs);
    }

    long getMaxPollDelayNs() {
        return client.getMaxPollDelayNs();
    }

    boolean isClosed() {
        return client.isClosed();
    }

    boolean isLoggedOn() {
        return client.isReady();
    }

    void reportReady() {
        long eventCount = routes.stream()
                .mapToLong(route -> client.getResumePoint(route.groupId()).lastSequence())
                .sum();
        control.setCounter(strategyId, Counter.EARLIER_EVENTS, eventCount - recordedCount);
        control.setCounter(strategyId, Counter.READY, 1);
    }

    boolean isFinished() {
        return nextRequest == null && client.getPendingRequestCount() == 0;
    }

    /** Returns the delays from each request's intended time until the client accepted it. */
    LatencyHistogram getSendLag() {
        return sendLag;
    }

    @Override
    public void close() {
        CloseHelper.closeAll(client, requests, events, sendSamples);
    }

    /** A back-pressured request stays due, and holds back the strategy's later ones. */
    private int queueDueRequests(long nowNs) {
        int requestCount = 0;
        while (nextRequest != null && requestCount < MAX_REQUESTS_PER_CYCLE) {
            long dueTimeNs = getDueTimeNs();
            if (dueTimeNs > nowNs || queueRequest(nextRequest, dueTimeNs) != SendResult.QUEUED) {
                break;
            }
            sendLag.recordNs(nowNs - dueTimeNs);
            sendSamples.onSend(nextRequest.clientOrderId, nowNs);
            nextRequest = requests.readRow();
            requestCount++;
        }
        sentCount += requestCount;
        return requestCount;
    }

    /** An order's age starts at {@code dueTimeNs}, as its latency does. */
    private SendResult queueRequest(TraceRow row, long dueTimeNs) {
        return switch (row.action) {
            case NEW ->
                client.submitOrder(order.setClientOrderId(row.clientOrderId)
                        .setVenue(row.venue)
                        .setAccount(row.account)
                        .setSymbol(row.symbol)
                        .setSide(row.side)
                        .setQuantity(row.quantity)
                        .setPrice(row.price)
                        .setScale(row.scale)
                        .setCreationTimeNs(dueTimeNs)
                        .setTimeInForce(row.timeInForce));
            case CANCEL -> client.cancelOrder(row.venue, row.clientOrderId, row.origClientOrderId);
            case REPLACE ->
                client.replaceOrder(
                        row.venue,
                        row.clientOrderId,
                        row.origClientOrderId,
                        row.quantity,
                        row.price,
                        row.scale,
                        dueTimeNs);
            case CANCEL_ALL -> client.cancelAll(row.clientOrderId);
        };
    }

    private void recordEvent(int groupId, Event event) {
        recordedCount++;
        sendSamples.onEvent(groupId, event);
        events.writeEvent(System.nanoTime(), groupId, event);
        control.incrementCounter(strategyId, event.type == EventType.FILLED ? Counter.FILLS : Counter.ORDER_EVENTS);
        if (event.type == EventType.DENIED) {
            control.incrementCounter(strategyId, Counter.DENIED);
        }
    }
}
