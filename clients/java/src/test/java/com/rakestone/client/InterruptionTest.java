package com.rakestone.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.HaltNoticeEncoder;
import com.rakestone.protocol.sbe.HaltScope;
import com.rakestone.protocol.sbe.LogoutReason;
import com.rakestone.protocol.sbe.RefusalReason;
import com.rakestone.protocol.sbe.RiskStatusEndEncoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Conditions that must neither end a client nor stop its deliveries. */
class InterruptionTest {
    @Test
    void connectionLimitOfTwoReplicasDoesNotTerminateTheClient() {
        ClientFixture fixture = new ClientFixture(1);
        fixture.startClient(builder -> builder);

        fixture.replicas.forEach(replica -> replica.connection.refuse(RefusalReason.NOT_AUTHORIZED, "at its limit"));
        fixture.advanceTime(3, Duration.ofMillis(50));

        assertThat(fixture.terminations).isEmpty();
        assertThat(fixture.replicas).allMatch(replica -> replica.connectionCount > 1);
    }

    @Test
    void backlogOfAnotherGroupOutlastsTheTimeoutOfADayEnd() {
        ClientFixture fixture = new ClientFixture(2);
        fixture.startClient(ClientOptions.Builder::replayFromStartOfDay);
        FakeReplica firstPrimary = fixture.electPrimary(0, 3, 0);
        FakeReplica primary = fixture.electPrimary(3, 3, 0);
        firstPrimary.sendLogout(3, LogoutReason.WRONG_TRADING_DAY);
        long eventCount = 600;
        int logonCount = 1;

        for (int step = 0; step < 2 * eventCount && fixture.terminations.isEmpty(); step++) {
            if (primary.logons.size() > logonCount) {
                logonCount++;
                primary.acceptLogon(3, eventCount);
            }
            if (primary.connection.isOpen()) {
                primary.announceEpoch(3);
                if (primary.connectionCount == logonCount && fixture.events.size() < eventCount) {
                    primary.sendEvent(fixture.events.size() + 1, EventType.CANCELED, 7);
                }
            }
            fixture.advanceTime(1, Duration.ofMillis(20));
        }

        assertThat(fixture.events).hasSize((int) eventCount);
        assertThat(fixture.terminations).hasSize(1);
    }

    @Test
    void listenerThatThrowsLosesNoLaterNotice() {
        ClientFixture fixture = new ClientFixture(1);
        List<RiskNotice> resumes = new ArrayList<>();
        fixture.listener = new ClientListener() {
            @Override
            public void onEvent(int groupId, Event event) {}

            @Override
            public void onRiskNotice(int groupId, RiskNotice notice) {
                if (notice instanceof RiskNotice.Resumed && resumes.add(notice) && resumes.size() == 1) {
                    throw new IllegalStateException("listener failure");
                }
            }
        };
        fixture.startClient(builder -> builder.cache(new OrderCache()));
        FakeReplica primary = fixture.electPrimary(0, 3, 0);
        for (String symbol : List.of("AAA", "BBB")) {
            primary.connection
                    .claimMessage(new HaltNoticeEncoder())
                    .targetName(symbol)
                    .scope(HaltScope.SYMBOL.value())
                    .isHalted((short) 1);
        }
        fixture.exchangeFrames();
        fixture.electPrimary(1, 4, 0).connection.claimMessage(new RiskStatusEndEncoder());

        assertThatThrownBy(fixture::exchangeFrames).hasMessage("listener failure");
        fixture.exchangeFrames();

        assertThat(resumes).hasSize(2);
    }
}
