package com.rakestone.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.LogoutReason;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Group 1 ends the trading day while group 2 still has events of it. */
class DayEndTest {
    private final ClientFixture fixture = new ClientFixture(2);

    @Test
    void terminationFollowsTheLastEventOfEveryGroup() {
        FakeReplica secondPrimary = endDayInFirstGroup(1);
        for (int step = 0; step < 200; step++) {
            secondPrimary.announceEpoch(3);
            fixture.advanceTime(1, Duration.ofMillis(50));
        }

        secondPrimary.sendEvent(1, EventType.FILLED, 7);
        secondPrimary.sendLogout(3, LogoutReason.WRONG_TRADING_DAY);
        fixture.exchangeFrames();

        assertThat(fixture.events).containsExactly("group 2 #1 FILLED 7");
        assertThat(fixture.terminations)
                .extracting(ClientTerminatedException::getReason)
                .containsExactly(TerminationReason.WRONG_TRADING_DAY);
    }

    @Test
    void groupThatStaysOnTheDayDelaysTerminationByTheTimeoutOnly() {
        endDayInFirstGroup(0);

        fixture.advanceTime(101, Duration.ofMillis(50));

        assertThat(fixture.terminations).hasSize(1);
    }

    private FakeReplica endDayInFirstGroup(long lastSequenceOfSecondGroup) {
        fixture.startClient(ClientOptions.Builder::replayFromStartOfDay);
        FakeReplica firstPrimary = fixture.electPrimary(0, 3, 0);
        FakeReplica secondPrimary = fixture.electPrimary(3, 3, lastSequenceOfSecondGroup);
        firstPrimary.sendLogout(3, LogoutReason.WRONG_TRADING_DAY);
        fixture.exchangeFrames();
        return secondPrimary;
    }
}
