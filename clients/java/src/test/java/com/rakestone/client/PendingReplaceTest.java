package com.rakestone.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import org.junit.jupiter.api.Test;

class PendingReplaceTest {
    private final CachedOrders orders = new CachedOrders();

    @Test
    void orderStaysOpenWhileALargerReplaceIsPending() {
        orders.addOrder(ClientFixture.createOrder().setClientOrderId(1).toPendingState());
        applyEvent(EventType.ACKED, 1, 0);
        orders.addAmendment(2, 1, 5);
        applyEvent(EventType.ACKED, 2, 0);

        applyEvent(EventType.FILLED, 1, 1);

        assertThat(orders.streamOpenOrders()).hasSize(1);
        applyEvent(EventType.REPLACE_REJECTED, 2, 0);
        assertThat(orders.streamOpenOrders()).isEmpty();
    }

    private void applyEvent(EventType type, long clientOrderId, long quantity) {
        Event event = new Event().reset(type, clientOrderId);
        event.sequence = 1;
        event.quantity = quantity;
        orders.applyEvent(event);
    }
}
