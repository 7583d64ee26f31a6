package com.rakestone.client;

import static com.rakestone.client.FakeReplica.TRADING_DAY;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.sbe.CurrentTradingDayEncoder;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.LogoutReason;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A cache replays the ended day of its checkpoint, which has two events in group 1 and no point for group 2. */
class CacheContinuationTest {
    private final ClientFixture fixture = new ClientFixture(2);
    private final OrderCache cache =
            new OrderCache(new PositionCheckpoint(List.of(), Map.of(1, new ResumePoint(TRADING_DAY, 1))));
    private FakeReplica primary;

    @BeforeEach
    void startReplay() {
        fixture.startClient(builder -> builder.cache(cache));
        primary = fixture.replicas.get(0);
        primary.announceEpoch(3);
        fixture.exchangeFrames();
        endDay();
        primary.connection.claimMessage(new CurrentTradingDayEncoder()).tradingDay(TRADING_DAY + 1);
        primary.acceptLogon(3, 2);
        fixture.exchangeFrames();
    }

    @Test
    void checkpointKeepsItsDayUntilTheNextLogonIsAccepted() {
        primary.sendEvent(2, EventType.DAY_CLOSED, 0);
        endDay();

        assertThat(cache.createCheckpoint().resumePoints()).containsEntry(1, new ResumePoint(TRADING_DAY, 2));
    }

    @Test
    void dayThatEndsDuringTheReplayIsReplayedToo() {
        primary.sendEvent(2, EventType.DAY_CLOSED, 0);
        endDay();
        endDay();

        assertThat(primary.getLastLogon().tradingDay()).isEqualTo(TRADING_DAY + 1);
        assertThat(primary.getLastLogon().lastSequence()).isZero();
        assertThat(primary.getLastLogon().flags().observer()).isTrue();
    }

    @Test
    void replayThatEndsBeforeItsLastEventTerminatesTheClient() {
        fixture.replicas.get(3).announceEpoch(3);
        fixture.exchangeFrames();
        endDay();

        assertThat(fixture.client.describeStatus()).startsWith("group 1: CLOSED");
        assertThat(cache.createCheckpoint().resumePoints()).containsEntry(1, new ResumePoint(TRADING_DAY, 1));
    }

    @Test
    void groupThatTheCheckpointLacksStartsOnItsDay() {
        fixture.replicas.get(3).announceEpoch(3);
        fixture.exchangeFrames();

        assertThat(fixture.replicas.get(3).getLastLogon().tradingDay()).isEqualTo(TRADING_DAY);
    }

    private void endDay() {
        primary.sendLogout(3, LogoutReason.WRONG_TRADING_DAY);
        primary.announceEpoch(3);
        fixture.exchangeFrames();
    }
}
