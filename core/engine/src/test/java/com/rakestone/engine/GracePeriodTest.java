package com.rakestone.engine;

import static com.rakestone.engine.EngineFixture.SECOND_NS;
import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Capacities;
import com.rakestone.protocol.sbe.ColdStartEntryEncoder;
import com.rakestone.protocol.sbe.LogonEntryEncoder;
import org.junit.jupiter.api.Test;

/** A strategy with an open order and a grace period of 1 s is logged on at a takeover. */
class GracePeriodTest {
    @Test
    void periodExcludesTheNewPrimarysReplay() {
        EngineFixture fixture = startTakeover();

        fixture.advanceTime(5 * SECOND_NS);
        assertThat(countUnansweredRequests(fixture)).isEqualTo(0);

        fixture.advanceTime(SECOND_NS);
        assertThat(countUnansweredRequests(fixture)).isOne();
    }

    @Test
    void periodExcludesTheWaitForTheVenuesAfterAColdStart() {
        EngineFixture fixture = startTakeover();
        fixture.applyEntry(new ColdStartEntryEncoder().wrap(fixture.body, 0));

        fixture.advanceTime(5 * SECOND_NS);
        fixture.advanceTime(5 * SECOND_NS);

        assertThat(fixture.engine.isHistoryInDoubt()).isTrue();
        assertThat(countUnansweredRequests(fixture)).isZero();
    }

    private static EngineFixture startTakeover() {
        EngineFixture fixture = new EngineFixture(EngineFixture.createTopology(Capacities.DEFAULTS));
        LogonEntryEncoder logon = fixture.prepareLogon(1).gracePeriodMs(1000);
        logon.flags().cancelOnDisconnect(true);
        fixture.applyEntry(logon);
        fixture.openOrder(buy(1, 10, 20));
        fixture.startEpoch();
        return fixture;
    }

    private static long countUnansweredRequests(EngineFixture fixture) {
        return fixture.engine.getVenueQueue(1).getUnansweredCount();
    }
}
