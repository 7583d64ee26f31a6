package com.rakestone.examples;

import com.rakestone.client.ClientListener;
import com.rakestone.client.ClientOptions;
import com.rakestone.client.GatewayClient;
import com.rakestone.client.NewOrder;
import com.rakestone.client.SendResult;
import com.rakestone.client.StateImage;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.StrategyClients;
import com.rakestone.config.SymbolsFile;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.reference.SymbolDefinition;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Side;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Rests a buy order, replaces it and cancels it, then buys one lot at the reference price. It prints every event. It has
 * no failover code: the primary may fail at any point.
 *
 * <p>Usage: {@code ExampleStrategy CLUSTER_TOML [STRATEGY_ID]}
 */
public final class ExampleStrategy implements ClientListener {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final Map<Long, Set<EventType>> eventTypesById = new HashMap<>();

    private ExampleStrategy() {}

    public static void main(String[] args) {
        if (args.length < 1 || args.length > 2) {
            throw new IllegalArgumentException("Usage: ExampleStrategy CLUSTER_TOML [STRATEGY_ID]");
        }
        ClusterConfiguration configuration = ClusterConfiguration.read(Path.of(args[0]));
        int strategyId = args.length == 2 ? Integer.parseInt(args[1]) : 1;
        String account = configuration.getStrategy(strategyId).accounts().get(0);
        String venue = configuration.buildRoutes().getSessions(account).get(0).venue();
        SymbolDefinition symbol = SymbolsFile.read(configuration.symbolsFile()).get(0);

        ExampleStrategy strategy = new ExampleStrategy();
        ClientOptions options =
                StrategyClients.buildOptions(configuration, strategyId).build();
        try (GatewayClient client = GatewayClient.connect(options, strategy)) {
            if (!client.awaitReady(TIMEOUT)) {
                throw new IllegalStateException("Logon timed out: " + client.describeStatus());
            }
            strategy.tradeSymbol(client, venue, account, symbol);
        }
    }

    @Override
    public void onStateImage(int groupId, StateImage image) {
        System.out.println("group " + groupId + ": " + image.openOrders().size() + " open orders, "
                + image.positions().size() + " positions");
    }

    @Override
    public void onEvent(int groupId, Event event) {
        System.out.println(event);
        if (event.type == EventType.DENIED || event.type == EventType.REJECTED) {
            throw new IllegalStateException("Request failed: " + event);
        }
        eventTypesById
                .computeIfAbsent(event.clientOrderId, id -> EnumSet.noneOf(EventType.class))
                .add(event.type);
    }

    private void tradeSymbol(GatewayClient client, String venue, String account, SymbolDefinition symbol) {
        NewOrder order = new NewOrder()
                .setVenue(venue)
                .setAccount(account)
                .setSymbol(symbol.symbol())
                .setSide(Side.BUY)
                .setQuantity(symbol.lotSize());
        long restingPrice = symbol.referencePrice() - 10 * symbol.tickSize();

        // A replace or cancel may follow its target at once, before any ack.
        long orderId = client.allocateClientOrderId();
        long replaceId = client.allocateClientOrderId();
        requireQueued(client.submitOrder(order.setClientOrderId(orderId).setPrice(restingPrice)));
        requireQueued(client.replaceOrder(venue, replaceId, orderId, 2 * symbol.lotSize(), restingPrice));
        awaitEvent(client, replaceId, EventType.REPLACED);

        // Once the venue has confirmed a replace, the order's events carry the replace's ID.
        requireQueued(client.cancelOrder(venue, client.allocateClientOrderId(), orderId));
        awaitEvent(client, replaceId, EventType.CANCELED);

        long crossingOrderId = client.allocateClientOrderId();
        requireQueued(client.submitOrder(order.setClientOrderId(crossingOrderId).setPrice(symbol.referencePrice())));
        awaitEvent(client, crossingOrderId, EventType.FILLED);
    }

    private void awaitEvent(GatewayClient client, long clientOrderId, EventType type) {
        if (!client.pollUntil(
                () -> eventTypesById.getOrDefault(clientOrderId, Set.of()).contains(type), TIMEOUT)) {
            throw new IllegalStateException("No " + type + " for ID " + clientOrderId + ": " + client.describeStatus());
        }
    }

    private static void requireQueued(SendResult result) {
        if (result != SendResult.QUEUED) {
            throw new IllegalStateException("The request was not queued: " + result);
        }
    }
}
