package com.rakestone.client;

import static com.rakestone.client.ClientFixture.renderCancels;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.sbe.EventType;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WritePacingTest {
    private static final Duration SLOW_LATENCY = Duration.ofMillis(50);

    private final ClientFixture fixture = new ClientFixture(1);
    private final GatewayClient client = fixture.startClient(ClientOptions.Builder::replayFromStartOfDay);
    private final FakeReplica primary = fixture.electPrimary(0, 3, 0);
    private long lastSequence;

    @Test
    void oneSlowAnswerAmongFastOnesDefersNoRequest() {
        answerRequests(100, Duration.ofNanos(500_000));
        answerRequests(1, SLOW_LATENCY);

        fixture.sendCancels(201);
        fixture.sendCancels(202);

        assertThat(primary.takeRequests()).isEqualTo(renderCancels(201, 202));
    }

    @Test
    void slowAnswersCoalesceRequestsForAtMostTenMilliseconds() {
        deferSecondRequest();

        fixture.advanceTime(1, Duration.ofMillis(9));
        fixture.sendCancels(203);
        assertThat(primary.takeRequests()).isEmpty();

        fixture.advanceTime(1, Duration.ofMillis(1));
        assertThat(primary.takeRequests()).isEqualTo(renderCancels(202, 203));
    }

    @Test
    void lastOutstandingAnswerReleasesDeferredRequest() {
        deferSecondRequest();

        primary.sendEvent(++lastSequence, EventType.ACKED, 201);
        fixture.exchangeFrames();

        assertThat(primary.takeRequests()).isEqualTo(renderCancels(202));
    }

    @Test
    void backlogOfSeveralPacketsIsNotDeferred() {
        deferSecondRequest();

        fixture.sendCancels(LongStream.range(203, 300).toArray());

        assertThat(primary.takeRequests()).hasSize(98);
    }

    @Test
    void flushSendsDeferredRequest() {
        deferSecondRequest();

        client.flush();
        primary.poll();

        assertThat(primary.takeRequests()).isEqualTo(renderCancels(202));
    }

    @Test
    void closeSendsTheRequestThatAPollDeferred() {
        deferSecondRequest();

        client.close();
        primary.poll();

        assertThat(primary.takeRequests()).isEqualTo(renderCancels(202));
    }

    /** Leaves request 201 in flight and request 202 in the client. */
    private void deferSecondRequest() {
        answerRequests(100, SLOW_LATENCY);
        fixture.sendCancels(201);
        fixture.sendCancels(202);
        assertThat(primary.takeRequests()).isEqualTo(renderCancels(201));
    }

    private void answerRequests(int requestCount, Duration latency) {
        for (int index = 0; index < requestCount; index++) {
            fixture.sendCancels(++lastSequence);
            fixture.advanceTime(1, latency);
            primary.sendEvent(lastSequence, EventType.ACKED, lastSequence);
            fixture.exchangeFrames();
        }
        primary.takeRequests();
    }
}
