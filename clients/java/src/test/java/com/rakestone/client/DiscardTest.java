package com.rakestone.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.OrderState;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.ImageEndEncoder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Order 41 is sent and unanswered. */
class DiscardTest {
    private final ClientFixture fixture = new ClientFixture(1);
    private final OrderCache cache = new OrderCache();
    private final NewOrder order = ClientFixture.createOrder().setClientOrderId(41);
    private GatewayClient client;
    private FakeReplica primary;

    @BeforeEach
    void sendOrder() {
        client = fixture.startClient(builder -> builder.cache(cache));
        primary = fixture.electPrimary(0, 3, 0);
        primary.connection.claimMessage(new ImageEndEncoder());
        client.submitOrder(order);
        fixture.exchangeFrames();
        assertThat(primary.takeRequests()).hasSize(1);
    }

    @Test
    void retryOfASentOrderIsNotDiscarded() {
        client.submitOrder(order);

        assertThat(client.discardUnsentOrders()).isEmpty();

        primary.sendEvent(1, EventType.ACKED, 41);
        fixture.exchangeFrames();
        assertThat(cache.listOpenOrders()).extracting(OrderState::status).containsExactly(OrderState.Status.WORKING);
    }

    @Test
    void cancelsOfADiscardedReplaceNameItsOrder() {
        client.replaceOrder("ALPHA", 42, 41, 2, 1);
        client.replaceOrder("ALPHA", 43, 42, 3, 1);
        client.cancelOrder("ALPHA", 44, 43);

        assertThat(client.discardUnsentOrders()).containsExactly(42L, 43L);
        client.cancelOrder("ALPHA", 45, 43);
        fixture.exchangeFrames();

        assertThat(primary.takeRequests()).containsExactly("CANCEL 44 of 41", "CANCEL 45 of 41");
        assertThat(cache.findOrder(45).pendingRequestCount()).isEqualTo(2);
    }

    @Test
    @ExpectedToFail(value = "close cannot tell that an exception ends its block", withExceptions = AssertionError.class)
    void closeAfterAnExceptionSendsNoQueuedOrder() {
        try (GatewayClient failingClient = client) {
            failingClient.submitOrder(order.setClientOrderId(42));
            throw new IllegalStateException("strategy failure");
        } catch (IllegalStateException expected) {
            primary.poll();
        }

        assertThat(primary.takeRequests()).isEmpty();
    }

    @Test
    void reusedIdOfADiscardedReplaceNamesTheNewRequest() {
        client.replaceOrder("ALPHA", 42, 41, 2, 1);
        client.discardUnsentOrders();

        client.submitOrder(order.setClientOrderId(42));
        client.cancelOrder("ALPHA", 43, 42);
        fixture.exchangeFrames();

        assertThat(primary.takeRequests()).endsWith("CANCEL 43 of 42");
    }
}
