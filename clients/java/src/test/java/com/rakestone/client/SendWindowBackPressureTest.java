package com.rakestone.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.sbe.ImageEndEncoder;
import com.rakestone.protocol.sbe.SendWindowEncoder;
import org.junit.jupiter.api.Test;

class SendWindowBackPressureTest {
    @Test
    void clientWithIdGapsRefusesOrdersButNoCancelAtSixteenWindows() {
        ClientFixture fixture = new ClientFixture(1);
        GatewayClient client = fixture.startClient(builder -> builder.cache(new OrderCache()));
        FakeReplica primary = fixture.electPrimary(0, 3, 0);
        primary.connection.claimMessage(new ImageEndEncoder());
        primary.connection.claimMessage(new SendWindowEncoder()).requestCount(1);
        fixture.exchangeFrames();
        NewOrder order = ClientFixture.createOrder();
        for (long id = 100; id < 132; id += 2) {
            assertThat(client.submitOrder(order.setClientOrderId(id))).isEqualTo(SendResult.QUEUED);
        }

        assertThat(client.submitOrder(order.setClientOrderId(201))).isEqualTo(SendResult.BACK_PRESSURED);
        assertThat(client.cancelOrder("ALPHA", 200, 100)).isEqualTo(SendResult.QUEUED);

        primary.connection.claimMessage(new SendWindowEncoder()).requestCount(0);
        fixture.exchangeFrames();
        assertThat(client.submitOrder(order)).isEqualTo(SendResult.QUEUED);
    }
}
