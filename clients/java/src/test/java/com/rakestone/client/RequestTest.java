package com.rakestone.client;

import static com.rakestone.client.ClientFixture.renderCancels;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RequestTest {
    private final ClientFixture fixture = new ClientFixture(2);
    private final GatewayClient client =
            fixture.startClient(builder -> builder.replayFromStartOfDay().maxPendingRequests(3));

    @Test
    void routesByVenueAndSendsCancelAllToEveryGroupAtFlush() {
        FakeReplica alpha = fixture.electPrimary(0, 3, 0);
        FakeReplica bravo = fixture.electPrimary(3, 3, 0);
        client.submitOrder(createOrder().setTimeInForce(TimeInForce.IOC).setSendDeadlineNs(77));
        client.replaceOrder("BRAVO", 2, 1, 20, 600);
        client.cancelOrder("ALPHA", 3, 9);
        client.cancelAll(4);
        bravo.poll();
        assertThat(bravo.takeRequests()).isEmpty();

        assertThat(client.flush()).isEqualTo(2);
        alpha.sendEvent(1, EventType.ACKED, 4);
        bravo.sendEvent(1, EventType.ACKED, 4);
        fixture.exchangeFrames();

        assertThat(alpha.takeRequests()).containsExactly("CANCEL 3 of 9", "CANCEL_ALL 4");
        assertThat(bravo.takeRequests())
                .containsExactly(
                        "NEW 1 venue=12 FUND ABC SELL 10@500 IOC deadline=77", "REPLACE 2 of 1 20@600", "CANCEL_ALL 4");
        assertThat(fixture.events).containsExactly("group 1 #1 ACKED 4", "group 2 #1 ACKED 4");
    }

    @Test
    void discardKeepsCancelsAndSentRequests() {
        FakeReplica primary = fixture.electPrimary(3, 3, 0);
        client.replaceOrder("BRAVO", 5, 99, 20, 600);
        client.flush();
        client.submitOrder(createOrder());
        client.cancelOrder("BRAVO", 6, 99);

        assertThat(client.discardUnsentOrders()).containsExactly(1L);
        client.replaceOrder("BRAVO", 7, 99, 20, 600);
        assertThat(client.discardUnsentOrders()).containsExactly(7L);
        fixture.exchangeFrames();

        assertThat(primary.takeRequests()).containsExactly("REPLACE 5 of 99 20@600", "CANCEL 6 of 99");
        primary.sendEvent(1, EventType.ACKED, 6);
        primary.sendEvent(2, EventType.ACKED, 5);
        fixture.exchangeFrames();
        assertThat(client.getPendingRequestCount()).isZero();
    }

    @Test
    void suspensionOfTheHostAgesOnlyEarlierRequests() {
        FakeReplica primary = fixture.electPrimary(3, 3, 0);
        fixture.advanceTime(1, Duration.ofMillis(1));
        long earlierTimeNs = fixture.getMonotonicTimeNs();
        client.replaceOrder("BRAVO", 1, 99, 20, 600);
        fixture.suspensionNs = Duration.ofMinutes(1).toNanos();
        fixture.advanceTime(1, Duration.ofMillis(1));
        client.replaceOrder("BRAVO", 2, 99, 20, 600, earlierTimeNs);
        client.replaceOrder("BRAVO", 3, 99, 20, 600);
        primary.announceEpoch(3);
        fixture.exchangeFrames();

        assertThat(primary.creationTimesNs)
                .extracting(timeNs ->
                        Duration.ofNanos(primary.heartbeatTimeNs - timeNs).toMillis())
                .containsExactly(60_001L, 60_001L, 0L);
    }

    @Test
    void cancelsHaveAnEighthMoreSlotsThanOrders() {
        GatewayClient flooder = new ClientFixture(2).startClient(builder -> builder.maxPendingRequests(16));
        LongStream.rangeClosed(1, 16)
                .forEach(id -> flooder.submitOrder(createOrder().setClientOrderId(id)));

        assertThat(flooder.submitOrder(createOrder().setClientOrderId(17))).isEqualTo(SendResult.BACK_PRESSURED);
        assertThat(flooder.replaceOrder("BRAVO", 17, 1, 20, 600)).isEqualTo(SendResult.BACK_PRESSURED);
        assertThat(flooder.cancelOrder("BRAVO", 17, 1)).isEqualTo(SendResult.QUEUED);
        assertThat(flooder.cancelAll(18)).isEqualTo(SendResult.QUEUED);
        assertThat(flooder.cancelOrder("BRAVO", 19, 2)).isEqualTo(SendResult.BACK_PRESSURED);
    }

    @Test
    void fullWindowPushesBackUntilOldestRequestIsAnswered() {
        FakeReplica bravo = fixture.electPrimary(3, 3, 0);
        LongStream.of(1, 2, 3).forEach(id -> client.cancelOrder("BRAVO", id, 99));

        assertThat(client.submitOrder(createOrder())).isEqualTo(SendResult.BACK_PRESSURED);
        assertThat(client.cancelAll(4)).isEqualTo(SendResult.BACK_PRESSURED);
        assertThat(client.getPendingRequestCount()).isEqualTo(3);
        bravo.sendEvent(1, EventType.DENIED, 1);
        fixture.exchangeFrames();

        assertThat(client.cancelAll(4)).isEqualTo(SendResult.QUEUED);
    }

    @Test
    void eachRepeatOfPendingIdIsSentAndNeedsItsOwnAnswer() {
        FakeReplica primary = fixture.electPrimary(0, 3, 0);
        fixture.sendCancels(1, 1, 1);
        assertThat(primary.takeRequests()).isEqualTo(renderCancels(1, 1, 1));

        primary.sendEvent(0, EventType.ID_CONFLICT, 1);
        primary.sendEvent(1, EventType.ACKED, 1);
        primary.sendEvent(2, EventType.CANCEL_REJECTED, 1);
        fixture.exchangeFrames();
        assertThat(client.getPendingRequestCount()).isOne();
        primary.sendEvent(0, EventType.ACKED, 1);
        fixture.exchangeFrames();

        assertThat(client.getPendingRequestCount()).isZero();
        assertThat(fixture.events).hasSize(4);
    }

    @Test
    void replayedOutcomeOfEarlierInstanceDoesNotAnswerQueuedRequest() {
        fixture.sendCancels(1);
        FakeReplica primary = fixture.electPrimary(0, 3, 1);

        primary.sendEvent(1, EventType.ACKED, 1);
        fixture.exchangeFrames();

        assertThat(primary.takeRequests()).isEqualTo(renderCancels(1));
    }

    @Test
    void allocatesIdsAboveJournaledAndQueuedOnesOnceEveryGroupHasLoggedOn() {
        fixture.electPrimary(0, 3, 0);
        assertThatIllegalStateException()
                .isThrownBy(client::allocateClientOrderId)
                .withMessageContaining("group 2: AWAITING_PRIMARY");
        fixture.electPrimary(3, 3, 0);

        assertThat(client.allocateClientOrderId()).isEqualTo(FakeReplica.HIGHEST_CLIENT_ORDER_ID + 1);
        fixture.sendCancels(500);
        assertThat(client.allocateClientOrderId()).isEqualTo(501);
    }

    @Test
    void orderThatCannotBeEncodedNamesFieldAndQueuesNothing() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> client.submitOrder(createOrder().setVenue("ECHO")))
                .withMessage("venue 'ECHO' has no route; expected one of [ALPHA, BRAVO]");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> client.submitOrder(createOrder().setSymbol("X".repeat(25))))
                .withMessageStartingWith("symbol 'XXX");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> client.submitOrder(createOrder().setSide(Side.NULL_VAL)))
                .withMessageStartingWith("side");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> client.submitOrder(createOrder().setCreationTimeNs(1L << 60)))
                .withMessageStartingWith("creationTimeNs");

        assertThat(client.getPendingRequestCount()).isZero();
    }

    private static NewOrder createOrder() {
        return new NewOrder()
                .setClientOrderId(1)
                .setVenue("BRAVO")
                .setAccount("FUND")
                .setSymbol("ABC")
                .setSide(Side.SELL)
                .setQuantity(10)
                .setPrice(500);
    }
}
