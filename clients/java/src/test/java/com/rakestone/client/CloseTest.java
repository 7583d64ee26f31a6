package com.rakestone.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.protocol.sbe.EventType;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CloseTest {
    private static final Duration TIMEOUT = Duration.ofMillis(50);

    private final ClientFixture fixture = new ClientFixture(1);

    @Test
    void closeSendsARequestThatWasNeverPolled() {
        FakeReplica primary = startPrimary();
        fixture.client.cancelAll(7);

        fixture.client.close();
        primary.poll();

        assertThat(primary.takeRequests()).containsExactly("CANCEL_ALL 7");
    }

    @Test
    void closeWaitsForTheAnswerOnAnInterruptedThread() {
        answerCancelAll(startPrimary(), 1);
        fixture.client.cancelAll(7);
        Thread.currentThread().interrupt();

        boolean isAnswered = fixture.client.close(TIMEOUT);

        assertThat(Thread.interrupted()).isTrue();
        assertThat(isAnswered).isTrue();
    }

    @Test
    void closeReportsAnUnansweredRequest() {
        startPrimary();
        fixture.client.cancelAll(7);

        assertThat(fixture.client.close(TIMEOUT)).isFalse();
        assertThat(fixture.client.getPendingRequestCount()).isOne();
    }

    @Test
    void closeInTheListenerKeepsItsEventAndTheResumePoint() {
        fixture.listener = (groupId, event) -> {
            fixture.client.cancelAll(7);
            assertThat(fixture.client.close(TIMEOUT)).isTrue();
            fixture.onEvent(groupId, event);
        };
        FakeReplica primary = startPrimary();
        answerCancelAll(primary, 2);

        primary.sendEvent(1, EventType.FILLED, 3);
        fixture.exchangeFrames();

        assertThat(fixture.events).containsExactly("group 1 #1 FILLED 3");
        assertThat(fixture.client.getResumePoint(1).lastSequence()).isOne();
    }

    @Test
    void closeKeepsADenialThatNoListenerReceives() {
        FakeReplica primary = startPrimary();
        fixture.onClientWait = () -> {
            if (!primary.takeRequests().isEmpty()) {
                primary.sendEvent(1, EventType.DENIED, 7);
            }
        };
        fixture.client.cancelOrder("ALPHA", 7, 99);

        fixture.client.close(TIMEOUT);

        assertThat(fixture.client.getUndeliveredDenials())
                .extracting(event -> event.clientOrderId)
                .containsExactly(7L);
    }

    @ParameterizedTest
    @CsvSource({"false, 0", "true, 2"})
    void closeDiscardsTheOrderOfAFailedListenerUnlessTheStrategyHasContinued(boolean continues, int expectedCount) {
        fixture.listener = (groupId, event) -> {
            fixture.client.submitOrder(ClientFixture.createOrder().setClientOrderId(7));
            throw new IllegalStateException("strategy failure");
        };
        FakeReplica primary = startPrimary();
        primary.sendEvent(1, EventType.FILLED, 3);
        assertThatThrownBy(fixture::exchangeFrames).hasMessage("strategy failure");
        if (continues) {
            fixture.client.submitOrder(ClientFixture.createOrder().setClientOrderId(8));
        }

        fixture.client.close();
        primary.poll();

        assertThat(primary.takeRequests()).hasSize(expectedCount);
    }

    private FakeReplica startPrimary() {
        fixture.startClient(ClientOptions.Builder::replayFromStartOfDay);
        return fixture.electPrimary(0, 3, 0);
    }

    private void answerCancelAll(FakeReplica primary, long sequence) {
        fixture.onClientWait = () -> {
            if (primary.takeRequests().contains("CANCEL_ALL 7")) {
                primary.sendEvent(sequence, EventType.ACKED, 7);
            }
        };
    }
}
