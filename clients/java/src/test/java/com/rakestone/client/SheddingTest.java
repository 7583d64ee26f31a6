package com.rakestone.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.protocol.OrderState;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.ImageEndEncoder;
import com.rakestone.protocol.sbe.SendWindowEncoder;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The orders 43 to 45 were shed, and their run is unanswered. */
class SheddingTest {
    private final ClientFixture fixture = new ClientFixture(1);
    private final OrderCache cache = new OrderCache();
    private Runnable onFirstDenial = () -> {};
    private GatewayClient client;
    private FakeReplica primary;
    private NewOrder order;

    @BeforeEach
    void shedOrders() {
        fixture.listener = (groupId, event) -> {
            fixture.onEvent(groupId, event);
            if (event.clientOrderId == 43) {
                onFirstDenial.run();
            }
        };
        client = fixture.startClient(builder -> builder.cache(cache));
        primary = fixture.electPrimary(0, 3, 0);
        primary.connection.claimMessage(new ImageEndEncoder());
        primary.connection.claimMessage(new SendWindowEncoder()).requestCount(1);
        fixture.exchangeFrames();
        order = ClientFixture.createOrder();
        for (long id = 41; id <= 45; id++) {
            client.submitOrder(order.setClientOrderId(id));
        }
        fixture.advanceTime(2, Duration.ofMillis(20));
        assertThat(primary.takeRequests()).hasSize(2).endsWith("SHED_RUN 42");
        primary.sendEvent(1, EventType.ACKED, 41);
        primary.sendEvent(2, EventType.DENIED, 42);
        fixture.advanceTime(2, Duration.ofMillis(20));
        assertThat(primary.takeRequests()).containsExactly("SHED_RUN 45");
        fixture.events.clear();
    }

    @ParameterizedTest
    @EnumSource(names = {"DENIED", "ID_CONFLICT"})
    void nextPrimaryAnswersEveryRequestOfTheRun(EventType type) {
        FakeReplica successor = fixture.electPrimary(1, 4, 2);
        assertThat(successor.takeRequests()).containsExactly("SHED_RUN 45");
        assertThat(fixture.events).isEmpty();

        successor.sendEvent(3, type, 45);
        fixture.exchangeFrames();

        assertAnswers(type);
    }

    @Test
    void cancelAfterTheOverloadIsShedWhileItsOrderIsUnanswered() {
        primary.connection.claimMessage(new SendWindowEncoder()).requestCount(0);
        fixture.exchangeFrames();

        client.cancelOrder("ALPHA", 46, 44);
        primary.sendEvent(3, EventType.DENIED, 45);
        fixture.advanceTime(2, Duration.ofMillis(20));

        assertThat(primary.takeRequests()).containsExactly("SHED_RUN 46");
    }

    @Test
    void amendmentThatCannotBeShedFollowsTheRunOfItsOrder() {
        client.submitOrder(order.setClientOrderId(46));
        primary.connection.claimMessage(new SendWindowEncoder()).requestCount(0);
        fixture.exchangeFrames();
        assertThat(primary.takeRequests()).isEmpty();

        client.cancelOrder("ALPHA", 50, 46);
        fixture.exchangeFrames();

        assertThat(primary.takeRequests()).hasSize(2).startsWith("SHED_RUN 46");
    }

    @Test
    void listenerThatThrowsLosesNoLaterAnswer() {
        onFirstDenial = () -> {
            throw new IllegalStateException("listener failure");
        };
        primary.sendEvent(3, EventType.DENIED, 45);
        assertThatThrownBy(fixture::exchangeFrames).hasMessage("listener failure");
        assertThat(client.getResumePoint(1).lastSequence()).isEqualTo(2);

        fixture.exchangeFrames();

        assertAnswers(EventType.DENIED);
    }

    @Test
    void closeInTheListenerCollectsTheRemainingDenials() {
        onFirstDenial = () -> assertThat(client.close(Duration.ofSeconds(1))).isTrue();
        primary.sendEvent(3, EventType.DENIED, 45);
        fixture.exchangeFrames();

        assertThat(client.getUndeliveredDenials())
                .extracting(event -> event.clientOrderId)
                .containsExactly(44L, 45L);
    }

    @Test
    void cacheEndsEveryOrderOfTheRun() {
        assertThat(cache.listOpenOrders()).extracting(OrderState::orderId).containsExactly(41L, 43L, 44L, 45L);

        primary.sendEvent(3, EventType.DENIED, 45);
        fixture.exchangeFrames();

        assertThat(cache.listOpenOrders()).extracting(OrderState::orderId).containsExactly(41L);
    }

    private void assertAnswers(EventType type) {
        assertThat(fixture.events)
                .containsExactly(
                        "group 1 #0 " + type + " 43", "group 1 #0 " + type + " 44", "group 1 #3 " + type + " 45");
        assertThat(client.getPendingRequestCount()).isZero();
    }
}
