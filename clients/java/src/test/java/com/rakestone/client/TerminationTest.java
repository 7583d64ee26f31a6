package com.rakestone.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.LogoutReason;
import com.rakestone.protocol.sbe.OrderEventEncoder;
import com.rakestone.transport.ClusterSecret;
import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class TerminationTest {
    private static final ClusterSecret OTHER_SECRET = ClusterSecret.generate(7, new SplittableRandom(99));

    private final ClientFixture fixture = new ClientFixture(2);

    /** A strategy that a newer instance has superseded never logs on again, in any group or at any later primary. */
    @Test
    void supersededClientNeverLogsOnAgain() {
        startPrimary().sendLogout(3, LogoutReason.SESSION_SUPERSEDED);
        fixture.replicas.get(1).announceEpoch(4);
        fixture.replicas.get(3).announceEpoch(3);

        fixture.advanceTime(30, Duration.ofMillis(100));

        assertThat(fixture.replicas)
                .extracting(replica -> replica.logons.size())
                .containsExactly(1, 0, 0, 0, 0, 0);
        assertThat(fixture.replicas).noneMatch(replica -> replica.connection.isOpen());
        assertThat(fixture.client.cancelAll(1)).isEqualTo(SendResult.CLOSED);
    }

    @ParameterizedTest
    @EnumSource(
            mode = EnumSource.Mode.EXCLUDE,
            names = {"NOT_PRIMARY", "SBE_UNKNOWN", "NULL_VAL"})
    void finalLogoutIsReportedOnceWithGatewayDetail(LogoutReason reason) {
        startPrimary().sendLogout(3, reason);

        assertTermination(TerminationReason.valueOf(reason.name()), "gateway detail");
    }

    @Test
    void keyRefusedByMajorityIsFinal() {
        fixture.replicas.get(0).secret = OTHER_SECRET;
        fixture.replicas.get(2).secret = OTHER_SECRET;
        fixture.startClient(builder -> builder);

        assertTermination(TerminationReason.WRONG_KEY, "replica2:1 WRONG_KEY");
    }

    @Test
    void keyRefusedByOneReplicaIsNotFinal() {
        fixture.replicas.get(2).secret = OTHER_SECRET;
        FakeReplica primary = startPrimary();

        fixture.sendCancels(1);

        assertThat(primary.takeRequests()).hasSize(1);
    }

    @Test
    void sequenceGapIsNeverDelivered() {
        startPrimary().sendEvent(2, EventType.FILLED, 1);

        assertTermination(TerminationReason.PROTOCOL_ERROR, "expected sequence 1");
        assertThat(fixture.events).isEmpty();
    }

    @Test
    void truncatedEventIsProtocolError() {
        startPrimary().connection.claim(OrderEventEncoder.TEMPLATE_ID, 3);

        assertTermination(TerminationReason.PROTOCOL_ERROR, "body length 3");
    }

    @Test
    void terminationIsThrownUnlessListenerHandlesIt() {
        fixture.listener = (groupId, event) -> {};
        startPrimary().sendLogout(3, LogoutReason.WRONG_TRADING_DAY);

        assertThatThrownBy(fixture::exchangeFrames).isInstanceOf(ClientTerminatedException.class);
    }

    @Test
    void listenerExceptionNeitherRepeatsNorSkipsEvent() {
        fixture.listener = (groupId, event) -> {
            throw new IllegalStateException("sequence " + event.sequence);
        };
        FakeReplica primary = startPrimary();
        primary.sendEvent(1, EventType.FILLED, 1);
        primary.sendEvent(2, EventType.FILLED, 1);

        assertThatThrownBy(fixture::exchangeFrames).hasMessage("sequence 1");
        assertThatThrownBy(fixture::exchangeFrames).hasMessage("sequence 2");
    }

    @Test
    void closingClientInListenerStopsDelivery() {
        fixture.listener = (groupId, event) -> {
            fixture.onEvent(groupId, event);
            fixture.client.close();
        };
        FakeReplica primary = startPrimary();
        primary.sendEvent(1, EventType.ACKED, 1);
        primary.sendEvent(2, EventType.ACCEPTED, 1);

        fixture.advanceTime(3, Duration.ofMillis(100));

        assertThat(fixture.events).hasSize(1);
        assertThat(fixture.replicas).noneMatch(replica -> replica.connection.isOpen());
    }

    private FakeReplica startPrimary() {
        fixture.startClient(ClientOptions.Builder::replayFromStartOfDay);
        return fixture.electPrimary(0, 3, 0);
    }

    private void assertTermination(TerminationReason expectedReason, String expectedDetail) {
        fixture.exchangeFrames();
        assertThat(fixture.terminations)
                .extracting(ClientTerminatedException::getReason)
                .containsExactly(expectedReason);
        assertThat(fixture.terminations.get(0)).hasMessageContainingAll("group 1", expectedDetail);
    }
}
