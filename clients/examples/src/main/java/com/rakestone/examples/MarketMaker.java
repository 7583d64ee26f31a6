package com.rakestone.examples;

import com.rakestone.client.ClientOptions;
import com.rakestone.client.GatewayClient;
import com.rakestone.client.NewOrder;
import com.rakestone.client.OrderCache;
import com.rakestone.config.ClusterConfiguration;
import com.rakestone.config.StrategyClients;
import com.rakestone.protocol.OrderState;
import com.rakestone.protocol.Prices;
import com.rakestone.protocol.sbe.Side;
import java.nio.file.Path;
import java.time.Duration;

/** Quotes both sides of one symbol, skewed by its own position. Usage: {@code MarketMaker CLUSTER_TOML UPDATE_COUNT} */
public record MarketMaker(GatewayClient client, OrderCache cache, String venue, String account, String symbol) {
    public static void main(String[] arguments) {
        OrderCache cache = new OrderCache();
        ClientOptions options = StrategyClients.buildOptions(ClusterConfiguration.read(Path.of(arguments[0])), 1)
                .cache(cache)
                .cancelOnDisconnect(Duration.ofSeconds(2))
                .build();
        try (GatewayClient client = GatewayClient.connect(options, (groupId, event) -> System.out.println(event))) {
            MarketMaker maker = new MarketMaker(client, cache, "ALPHA", "ACCOUNT1", "SYM1");
            for (int count = Integer.parseInt(arguments[1]); count > 0; count--) {
                while (!client.awaitReady(Duration.ofSeconds(5))) {
                    System.err.println(client.describeStatus());
                }
                long skewTicks = cache.getPosition(maker.account, maker.symbol) / 100;
                long fairPrice = Prices.parse("100") + (count % 3 - skewTicks) * Prices.parse("0.01");
                maker.updateQuote(Side.BUY, fairPrice - Prices.parse("0.03"));
                maker.updateQuote(Side.SELL, fairPrice + Prices.parse("0.03"));
                client.pollUntil(() -> false, Duration.ofMillis(100));
            }
            client.cancelAll(client.allocateClientOrderId());
        }
    }

    private void updateQuote(Side side, long price) {
        OrderState quote = cache.listOpenOrders().stream()
                .filter(order -> order.symbol().equals(symbol) && order.side() == side)
                .findFirst()
                .orElse(null);
        if (cache.isHalted(venue, account, symbol) || (quote != null && quote.pendingRequestCount() > 0)) {
            return;
        }
        if (quote == null) {
            NewOrder order = new NewOrder().setVenue(venue).setAccount(account).setSymbol(symbol);
            order.setClientOrderId(client.allocateClientOrderId());
            client.submitOrder(order.setSide(side).setQuantity(100).setPrice(price));
        } else if (quote.price() != price) {
            long totalQuantity = quote.filledQuantity() + 100;
            client.replaceOrder(venue, client.allocateClientOrderId(), quote.orderId(), totalQuantity, price);
        }
    }
}
