package com.rakestone.warmup;

import com.rakestone.client.ClientListener;
import com.rakestone.client.ClientOptions;
import com.rakestone.client.GatewayClient;
import com.rakestone.client.NewOrder;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import com.rakestone.transport.TransportContext;
import java.util.SplittableRandom;
import org.agrona.concurrent.NanoClock;

/** Sends a random mix of new orders, cancels, replaces and retries, a few in each duty cycle. */
final class WarmUpStrategy implements ClientListener, AutoCloseable {
    private static final int MAX_PENDING_REQUESTS = 4096;
    private static final int MAX_WORKING_ORDERS = 1024;

    private final GatewayClient client;
    private final NanoClock clock;
    private final SplittableRandom random = new SplittableRandom();
    private final NewOrder order = new NewOrder();

    /** The ID of the working order at each index, or 0. The index also selects the order's venue. */
    private final long[] orderIds = new long[MAX_WORKING_ORDERS];

    private long lastClientOrderId;
    private long acceptedOrderCount;

    WarmUpStrategy(ClientOptions.Builder options, TransportContext transport) {
        clock = transport.clock();
        client = new GatewayClient(
                options.maxPendingRequests(MAX_PENDING_REQUESTS).build(), this, transport);
    }

    void runDutyCycle() {
        for (int remainingCount = random.nextInt(8) - 2; remainingCount > 0; remainingCount--) {
            sendRequest(random.nextInt(MAX_WORKING_ORDERS));
        }
        client.pollAt(clock.nanoTime());
    }

    @Override
    public void onEvent(int groupId, Event event) {
        acceptedOrderCount += event.type == EventType.ACCEPTED ? 1 : 0;
    }

    long getAcceptedOrderCount() {
        return acceptedOrderCount;
    }

    @Override
    public void close() {
        client.close();
    }

    private void sendRequest(int index) {
        String venue = WarmUpMarket.VENUES.get(index % WarmUpMarket.VENUES.size());
        long clientOrderId = ++lastClientOrderId;
        if (orderIds[index] == 0) {
            orderIds[index] = clientOrderId;
            submitOrder(venue, clientOrderId);
        } else if (drawOneIn(6)) {
            client.replaceOrder(venue, clientOrderId, orderIds[index], drawQuantity(), drawPrice(orderIds[index]));
        } else {
            client.cancelOrder(venue, clientOrderId, orderIds[index]);
            orderIds[index] = 0;
        }
    }

    private void submitOrder(String venue, long orderId) {
        order.setClientOrderId(orderId)
                .setVenue(venue)
                .setAccount(WarmUpMarket.ACCOUNTS.get(drawOneIn(8) ? random.nextInt(WarmUpMarket.ACCOUNTS.size()) : 0))
                .setSymbol(WarmUpMarket.SYMBOLS
                        .get(random.nextInt(WarmUpMarket.SYMBOLS.size()))
                        .symbol())
                .setSide(isBuy(orderId) ? Side.BUY : Side.SELL)
                .setQuantity(drawQuantity())
                .setPrice(drawPrice(orderId))
                .setUserTag(drawOneIn(20) ? "warm-up" : "")
                .setTimeInForce(drawOneIn(20) ? TimeInForce.IOC : TimeInForce.DAY);
        client.submitOrder(order);
        if (drawOneIn(100)) {
            client.submitOrder(order);
        }
    }

    /** About one price in ten crosses the reference price, and so fills. */
    private long drawPrice(long orderId) {
        long distance = random.nextInt(-3, 27) * WarmUpMarket.TICK_SIZE;
        return WarmUpMarket.REFERENCE_PRICE + (isBuy(orderId) ? -distance : distance);
    }

    private long drawQuantity() {
        return random.nextInt(100);
    }

    private boolean drawOneIn(int count) {
        return random.nextInt(count) == 0;
    }

    private static boolean isBuy(long orderId) {
        return orderId % 2 == 0;
    }
}
