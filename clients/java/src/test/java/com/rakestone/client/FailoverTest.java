package com.rakestone.client;

import static com.rakestone.client.ClientFixture.renderCancels;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.VenueDetails;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.LogonDecoder;
import com.rakestone.protocol.sbe.LogoutReason;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FailoverTest {
    private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(100);

    private final ClientFixture fixture = new ClientFixture(1);
    private final GatewayClient client = fixture.startClient(ClientOptions.Builder::replayFromStartOfDay);
    private final FakeReplica oldPrimary = fixture.electPrimary(0, 3, 0);

    @Test
    void announcementAloneMovesLogonAndOnlyUnansweredRequestsAreResentAfterCatchUp() {
        fixture.sendCancels(1, 2, 3);
        oldPrimary.sendEvent(1, EventType.ACKED, 1);

        FakeReplica newPrimary = fixture.electPrimary(1, 4, 2);
        fixture.sendCancels(4);
        assertThat(newPrimary.takeRequests()).isEmpty();
        assertThat(client.isReady()).isFalse();
        newPrimary.sendEvent(2, EventType.DENIED, 2);
        fixture.exchangeFrames();

        assertThat(newPrimary.takeRequests()).isEqualTo(renderCancels(3, 4));
        assertThat(fixture.events).containsExactly("group 1 #1 ACKED 1", "group 1 #2 DENIED 2");
    }

    @Test
    void eachEventCopyKeepsItsOwnVenueDetails() {
        VenueDetails first = new VenueDetails().setValues("O-1", "E-1", 1, "no locate");
        VenueDetails second = new VenueDetails().setValues("O-22", "", 0, "closed");
        oldPrimary.sendReject(1, first);

        FakeReplica newPrimary = fixture.electPrimary(1, 4, 2);
        newPrimary.sendReject(2, second);
        newPrimary.sendEvent(3, EventType.REJECTED, 3);
        fixture.exchangeFrames();

        assertThat(fixture.eventCopies).extracting(event -> event.venueDetails).containsExactly(first, second, null);
    }

    @Test
    void laterLogonCarriesInstanceTradingDayAndLastSequence() {
        oldPrimary.sendEvent(1, EventType.FILLED, 1);

        LogonDecoder logon = fixture.electPrimary(1, 4, 1).getLastLogon();

        assertThat(oldPrimary.getLastLogon().instanceNumber()).isZero();
        assertThat(logon.instanceId())
                .isEqualTo(oldPrimary.getLastLogon().instanceId())
                .isNotZero();
        assertThat(logon.instanceNumber()).isEqualTo(FakeReplica.INSTANCE_NUMBER);
        assertThat(logon.tradingDay()).isEqualTo(FakeReplica.TRADING_DAY);
        assertThat(logon.lastSequence()).isOne();
    }

    @Test
    void deposedPrimaryIsIgnoredEvenAfterNewPrimaryDisconnects() {
        FakeReplica newPrimary = fixture.electPrimary(1, 4, 0);
        oldPrimary.sendEvent(1, EventType.FILLED, 1);
        oldPrimary.announceEpoch(3);
        newPrimary.connection.close();

        fixture.exchangeFrames();

        assertThat(fixture.events).isEmpty();
        assertThat(oldPrimary.logons).hasSize(1);
    }

    @Test
    void repliesToEarlierLogonOnSameConnectionAreIgnored() {
        oldPrimary.announceEpoch(6);
        fixture.exchangeFrames();
        oldPrimary.acceptLogon(3, 0);
        oldPrimary.sendLogout(3, LogoutReason.NOT_PRIMARY);
        fixture.exchangeFrames();
        assertThat(client.isReady()).isFalse();

        oldPrimary.acceptLogon(6, 0);
        fixture.exchangeFrames();

        assertThat(client.isReady()).isTrue();
    }

    @Test
    void notPrimaryKeepsRequestsPendingUntilNextAnnouncement() {
        oldPrimary.sendLogout(3, LogoutReason.NOT_PRIMARY);
        fixture.exchangeFrames();
        fixture.sendCancels(1);
        assertThat(oldPrimary.takeRequests()).isEmpty();

        assertThat(fixture.electPrimary(0, 3, 0).takeRequests()).isEqualTo(renderCancels(1));
    }

    @Test
    void reconnectsToSamePrimaryAfterResetAndResends() {
        fixture.sendCancels(1);
        fixture.network.resetConnections("strategy", "replica0");
        fixture.advanceTime(1, HEARTBEAT_INTERVAL);

        assertThat(fixture.electPrimary(0, 3, 0).takeRequests()).isEqualTo(renderCancels(1, 1));
    }

    @Test
    void retryWhoseAnswerWasLostIsResent() {
        fixture.sendCancels(1, 1, 2);
        FakeReplica newPrimary = fixture.electPrimary(1, 4, 2);
        newPrimary.sendEvent(1, EventType.ACKED, 1);
        newPrimary.sendEvent(2, EventType.ACKED, 2);

        fixture.exchangeFrames();

        assertThat(newPrimary.takeRequests()).isEqualTo(renderCancels(1));
    }

    @Test
    void backlogLargerThanInitialRingAndSendBufferIsResentInOrder() {
        fixture.sendCancels(1, 2, 3);
        oldPrimary.sendEvent(1, EventType.ACKED, 1);
        fixture.exchangeFrames();
        fixture.sendCancels(LongStream.rangeClosed(4, 5000).toArray());

        FakeReplica newPrimary = fixture.electPrimary(1, 4, 1);
        fixture.advanceTime(10, Duration.ZERO);

        assertThat(newPrimary.takeRequests())
                .isEqualTo(renderCancels(LongStream.rangeClosed(2, 5000).toArray()));
    }

    @Test
    void sendsHeartbeatsAndReplacesOnlySilentConnections() {
        for (int step = 0; step < 12; step++) {
            oldPrimary.announceEpoch(3);
            fixture.advanceTime(1, HEARTBEAT_INTERVAL);
        }

        assertThat(oldPrimary.heartbeatCount)
                .as("one after the handshake, and one per interval")
                .isEqualTo(13);
        assertThat(fixture.replicas)
                .extracting(replica -> replica.connectionCount)
                .containsExactly(1, 2, 2);
    }

    @Test
    void silentPrimaryReceivesNothingUntilItIsHeardAgain() {
        fixture.advanceTime(5, HEARTBEAT_INTERVAL);
        fixture.sendCancels(1);
        assertThat(oldPrimary.heartbeatCount).isEqualTo(2);
        assertThat(oldPrimary.takeRequests()).isEmpty();

        oldPrimary.announceEpoch(3);
        fixture.exchangeFrames();
        assertThat(oldPrimary.takeRequests()).isEqualTo(renderCancels(1));
    }

    @Test
    void heartbeatExtensionLengthensTheIntervalAndTheSilenceBeforeSendsStop() {
        oldPrimary.extendHeartbeats(200);
        fixture.exchangeFrames();

        fixture.advanceTime(4, Duration.ofMillis(50));
        assertThat(oldPrimary.heartbeatCount).isOne();
        fixture.advanceTime(1, Duration.ofMillis(50));
        fixture.sendCancels(1);

        assertThat(oldPrimary.heartbeatCount).isEqualTo(2);
        assertThat(oldPrimary.takeRequests()).isEqualTo(renderCancels(1));
    }

    @Test
    void ownPauseIsNotCountedAsSilence() {
        fixture.advanceTime(1, Duration.ofMinutes(1));

        assertThat(client.isReady()).isTrue();
    }
}
