package com.example;

import com.rakestone.client.ClientOptions;
import com.rakestone.client.GatewayClient;
import com.rakestone.client.GroupRoute;
import com.rakestone.client.NewOrder;
import com.rakestone.client.OrderCache;
import com.rakestone.protocol.Prices;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.transport.Credential;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Sends one order and prints its outcome. Usage: {@code StandaloneStrategy KEY_FILE HOST:PORT HOST:PORT HOST:PORT} */
public final class StandaloneStrategy {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private StandaloneStrategy() {}

    public static void main(String[] arguments) throws IOException {
        Credential key = Credential.parse(Files.readString(Path.of(arguments[0])));
        List<InetSocketAddress> replicas = Stream.of(arguments)
                .skip(1)
                .map(address -> URI.create("//" + address))
                .map(uri -> new InetSocketAddress(uri.getHost(), uri.getPort()))
                .toList();
        GroupRoute route = new GroupRoute(1, replicas, Map.of("ALPHA", 1));
        ClientOptions options = ClientOptions.builder(key, List.of(route))
                .cache(new OrderCache())
                .build();

        try (GatewayClient client = GatewayClient.connect(options, (groupId, event) -> System.out.println(event))) {
            if (!client.awaitReady(TIMEOUT)) {
                throw new IllegalStateException("Logon timed out: " + client.describeStatus());
            }
            client.submitOrder(new NewOrder()
                    .setClientOrderId(client.allocateClientOrderId())
                    .setVenue("ALPHA")
                    .setAccount("ACCOUNT1")
                    .setSymbol("SYM1")
                    .setSide(Side.BUY)
                    .setQuantity(10)
                    .setPrice(Prices.parse("100")));
            if (!client.pollUntil(() -> client.getPendingRequestCount() == 0, TIMEOUT)) {
                throw new IllegalStateException("The order timed out: " + client.describeStatus());
            }
        }
    }
}
