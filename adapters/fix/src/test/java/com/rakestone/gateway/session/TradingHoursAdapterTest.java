package com.rakestone.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.sbe.SessionControlType;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** The fixture's wall clock starts at midnight UTC. */
class TradingHoursAdapterTest extends FixAdapterFixture {
    @Test
    void closedVenueGetsNoConnectionAndCountsAsReachableUntilItOpens() {
        adapter = createAdapter(1, "time_zone='UTC'", "trading_hours=['MON-SUN 00:01-12:00']");
        runCycles(adapter, 2_000);
        assertThat(adapter.isDirectlyReachable()).isTrue();
        adapter.setServingEpoch(EPOCH);

        runCycles(adapter, 57_000);
        assertThat(venueSockets).isEmpty();
        assertThat(getLastControl().type()).isEqualTo(SessionControlType.CLOSED_TIMER);
        assertThat(adapter.isDirectlyReachable()).isTrue();

        runCycles(adapter, 1_500);
        assertThat(venueSockets).hasSize(1);
    }

    @Test
    void connectionOutlastsTheHoursUntilTheVenueEndsIt() throws IOException {
        adapter = createAdapter(
                1, "time_zone='UTC'", "trading_hours=['MON-SUN 12:00-00:01']", "heartbeat_interval_seconds=90");
        openSession("");

        runCycles(adapter, 61_000);
        assertThat(listConnectionEvents()).containsExactly(SessionControlType.CONNECT);

        venueSockets.get(0).close();
        runCycles(adapter, 1_000);
        assertThat(venueSockets).hasSize(1);
        assertThat(getLastControl().type()).isEqualTo(SessionControlType.CLOSED_TIMER);
    }
}
