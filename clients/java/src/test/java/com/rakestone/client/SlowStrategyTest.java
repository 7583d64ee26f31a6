package com.rakestone.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.sbe.EventType;
import com.rakestone.transport.TransportContext;
import com.rakestone.transport.tls.TlsClient;
import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlowStrategyTest {
    @ParameterizedTest
    @CsvSource({"95, 3, false, true", "20, 100, false, false", "100, 1, true, false", "60, 2, true, true"})
    void clientThatPollsRarelyKeepsItsRelaysOpen(
            long intervalMs, int pollCount, boolean isAnswerDue, boolean expectsRelays) {
        ClientFixture fixture = new ClientFixture(1);
        TransportContext context = fixture.network.createContext("strategy", new SplittableRandom(1));
        GroupRoute route = fixture.routes.get(0);
        ClientOptions options = ClientOptions.builder(ClientFixture.STRATEGY_KEY, fixture.routes)
                .tls(TlsClient.PLAINTEXT)
                .build();
        ReplicaLink link = new ReplicaLink(context, route.replicaAddresses().get(0), options, false);
        PathSelector paths = new PathSelector(new ReplicaLink[] {link}, false);

        for (int count = 0; count < pollCount; count++) {
            paths.advanceTimers(Duration.ofMillis(intervalMs).toNanos(), link, isAnswerDue);
        }

        assertThat(paths.areRelaysEnabled()).isEqualTo(expectsRelays);
    }

    @Test
    void slowListenerEndsThePollSoThatItsRequestsLeave() {
        ClientFixture fixture = new ClientFixture(1);
        fixture.listener = (groupId, event) -> {
            fixture.onEvent(groupId, event);
            fixture.clock.advance(Duration.ofMillis(2).toNanos());
        };
        fixture.startClient(ClientOptions.Builder::replayFromStartOfDay);
        FakeReplica primary = fixture.electPrimary(0, 3, 0);
        for (int sequence = 1; sequence <= 60; sequence++) {
            primary.sendEvent(sequence, EventType.FILLED, 7);
        }
        primary.poll();

        fixture.client.poll();

        assertThat(fixture.events).hasSizeBetween(1, 25);
    }
}
