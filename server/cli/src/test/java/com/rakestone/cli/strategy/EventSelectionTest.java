package com.rakestone.cli.strategy;

import static com.rakestone.cli.strategy.DropCopyFixture.ACCOUNT;
import static com.rakestone.cli.strategy.DropCopyFixture.CROSSING_PRICE;
import static com.rakestone.cli.strategy.DropCopyFixture.RESTING_PRICE;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.client.GatewayClient;
import com.rakestone.protocol.sbe.EventType;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The filters of the drop copy, and the gateway's search for one order. */
class EventSelectionTest {
    private final DropCopyFixture fixture = new DropCopyFixture(1, DropCopyFixture.createOptions());

    @Test
    void selectedOrderHasEachEventOnceAcrossATakeover() {
        AtomicLong orderId = new AtomicLong();
        fixture.sendRequest(1, (client, id) -> {
            orderId.set(id);
            client.submitOrder(DropCopyFixture.createOrder(id, ACCOUNT, 10, RESTING_PRICE));
        });
        fixture.submitOrder(1, ACCOUNT, 3, CROSSING_PRICE);
        fixture.sendRequest(1, (client, id) -> client.cancelOrder("ALPHA", id, orderId.get()));
        fixture.submitOrder(1, ACCOUNT, 4, CROSSING_PRICE);
        List<EventType> types = new ArrayList<>();

        try (GatewayClient client = fixture.createClient(
                1, options -> options.selectOrder(orderId.get()), (groupId, event) -> types.add(event.type))) {
            fixture.cluster.runUntil(() -> client.poll() >= 0 && !types.isEmpty());
            assertThat(client.isReady()).isFalse();
            fixture.cluster.getGroups().get(0).findPrimary().orElseThrow().restart();
            fixture.cluster.runUntil(() -> client.poll() >= 0 && client.isReady());
            fixture.submitOrder(1, ACCOUNT, 5, CROSSING_PRICE);
            client.poll();
        }

        assertThat(types).containsExactly(EventType.ACKED, EventType.ACCEPTED, EventType.ACKED, EventType.CANCELED);
    }

    @Test
    void dropCopyOmitsOtherSymbolsAndTimes() {
        for (long quantity = 1; quantity <= 3; quantity++) {
            fixture.submitOrder(1, ACCOUNT, quantity, RESTING_PRICE);
        }
        fixture.sendRequest(
                1,
                (client, id) -> client.submitOrder(DropCopyFixture.createOrder(id, ACCOUNT, 4, RESTING_PRICE)
                        .setSymbol("BBB")));
        List<JsonNode> acks = copyAcks(Set.of(), Long.MIN_VALUE, Long.MAX_VALUE);
        assertThat(acks).hasSize(4);

        assertThat(copyAcks(Set.of("BBB"), Long.MIN_VALUE, Long.MAX_VALUE)).containsExactly(acks.get(3));
        assertThat(copyAcks(Set.of("AAA"), getTimeNs(acks.get(1)), getTimeNs(acks.get(2))))
                .containsExactly(acks.get(1));
    }

    private List<JsonNode> copyAcks(Set<String> symbols, long fromNs, long toNs) {
        int previousLineCount = fixture.listLines().size();
        fixture.filter = new DropCopyPrinter.Filter(symbols, fromNs, toNs);
        fixture.startDropCopy();
        return fixture.listLines().stream()
                .skip(previousLineCount)
                .filter(line -> line.get("type").asString().equals("ACKED"))
                .toList();
    }

    private static long getTimeNs(JsonNode line) {
        return ChronoUnit.NANOS.between(
                Instant.EPOCH, Instant.parse(line.get("time").asString()));
    }
}
