package com.rakestone.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.SendWindowEncoder;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The send window is 1, and order 41 fills it. */
class ShedOrderingTest {
    private final ClientFixture fixture = new ClientFixture(1);
    private final NewOrder order = ClientFixture.createOrder();
    private GatewayClient client;
    private FakeReplica primary;

    @BeforeEach
    void fillSendWindow() {
        client = fixture.startClient(ClientOptions.Builder::replayFromStartOfDay);
        primary = fixture.electPrimary(0, 3, 0);
        primary.connection.claimMessage(new SendWindowEncoder()).requestCount(1);
        client.submitOrder(order.setClientOrderId(41));
        fixture.exchangeFrames();
        primary.takeRequests();
    }

    @Test
    void cancelThatNamesAShedReplaceIsShed() {
        shedTwoOrders();
        client.replaceOrder("ALPHA", 44, 43, 2, 1);
        client.cancelOrder("ALPHA", 45, 44);

        primary.sendEvent(1, EventType.DENIED, 42);
        fixture.advanceTime(2, Duration.ofMillis(20));

        assertThat(primary.takeRequests()).containsExactly("SHED_RUN 45");
    }

    @Test
    void cancelAllFollowsTheRunOfEveryShedOrder() {
        shedTwoOrders();

        client.cancelAll(44);
        fixture.exchangeFrames();

        assertThat(primary.takeRequests()).containsExactly("SHED_RUN 43", "CANCEL_ALL 44");
    }

    @Test
    void cancelThatCannotBeShedFollowsTheRunOfTheReplaceThatItNames() {
        shedTwoOrders();
        client.replaceOrder("ALPHA", 44, 43, 2, 1);

        client.cancelOrder("ALPHA", 50, 44);
        fixture.exchangeFrames();

        assertThat(primary.takeRequests()).containsExactly("SHED_RUN 44", "CANCEL 50 of 44");
    }

    @Test
    void decreasingIdsGetBackPressureAtSixteenWindows() {
        for (long id = 40; id > 25; id--) {
            assertThat(client.submitOrder(order.setClientOrderId(id))).isEqualTo(SendResult.QUEUED);
        }

        assertThat(client.submitOrder(order.setClientOrderId(25))).isEqualTo(SendResult.BACK_PRESSURED);
        assertThat(client.cancelOrder("ALPHA", 24, 41)).isEqualTo(SendResult.QUEUED);
    }

    private void shedTwoOrders() {
        client.submitOrder(order.setClientOrderId(42));
        client.submitOrder(order.setClientOrderId(43));
        fixture.exchangeFrames();
        assertThat(primary.takeRequests()).containsExactly("SHED_RUN 42");
    }
}
