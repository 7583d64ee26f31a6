package com.rakestone.cli.strategy;

import static com.rakestone.cli.strategy.DropCopyFixture.ACCOUNT;
import static com.rakestone.cli.strategy.DropCopyFixture.CROSSING_PRICE;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.client.GatewayClient;
import com.rakestone.config.StrategyClients;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Role;
import com.rakestone.simulation.cluster.ClusterOptions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ObservedReplaceTest {
    @Test
    void observedOrderStaysOpenWhileALargerReplaceIsPending() {
        ClusterOptions options = DropCopyFixture.createOptions();
        DropCopyFixture fixture = new DropCopyFixture(1, options);
        List<Event> events = new ArrayList<>();
        GatewayClient observer = new GatewayClient(
                fixture.createClientOptions(
                                Role.OBSERVER, 1, StrategyClients.buildRoutes(fixture.cluster.getConfiguration(), 1))
                        .observer(true)
                        .build(),
                (groupId, event) -> events.add(event.copy()),
                fixture.createContext("observer"));
        fixture.cluster.runUntil(() -> observer.poll() == 0 && observer.isReady());

        fixture.sendRequest(1, (client, id) -> {
            client.submitOrder(DropCopyFixture.createOrder(id, ACCOUNT, 7, CROSSING_PRICE));
            client.replaceOrder("ALPHA", id + 1, id, 20, CROSSING_PRICE);
        });
        fixture.cluster.runUntil(() ->
                observer.poll() == 0 && events.stream().anyMatch(event -> event.type == EventType.REPLACE_REJECTED));

        assertThat(events)
                .filteredOn(event -> event.type == EventType.FILLED || event.type == EventType.REPLACE_REJECTED)
                .map(event -> event.order.status().name())
                .containsExactly("WORKING", "FILLED");
        assertThat(events)
                .filteredOn(event -> event.type == EventType.ACKED)
                .map(event -> event.quantity)
                .containsExactly(7L, 0L);
    }
}
