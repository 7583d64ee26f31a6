package com.rakestone.engine;

import static com.rakestone.engine.EngineFixture.FIRST_DAY;
import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rakestone.engine.api.Command;
import com.rakestone.engine.state.AccountTable;
import com.rakestone.engine.state.CarriedExposureTable;
import com.rakestone.engine.state.GroupTable;
import com.rakestone.engine.state.PositionTable;
import com.rakestone.engine.state.State;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The day has closed with a detached buy of 10 at 20. Each test then damages the state. */
class LedgerInvariantsTest {
    private final DayScenario scenario = new DayScenario();
    private final EngineFixture fixture = scenario.fixture;
    private final State state = fixture.getState();

    @BeforeEach
    void detachOrder() {
        fixture.openOrder(buy(1, 10, 20));
        fixture.applyCommand(new Command.CloseDay());
        for (int venueId = 1; venueId <= 4; venueId++) {
            fixture.applyCommand(new Command.DetachSessions(venueId));
        }
    }

    @Test
    void lostWorkingQuantityStopsTheReplica() {
        state.positions.forEachRow(position -> state.positions.set(position, PositionTable.WORKING_BUYS, 9));

        assertNextDayHalts("a working quantity differs");
    }

    @Test
    void leakedWorkingNotionalStopsTheReplica() {
        state.accounts.add(state.accounts.findId("MAIN"), AccountTable.WORKING_NOTIONAL, 1);

        assertNextDayHalts("a working notional differs");
    }

    @Test
    void reservationOfADeletedOrdersBustStopsTheReplica() {
        state.carriedExposure.insertRow(CarriedExposureTable.RESTORABLE + 1, 2);

        assertNextDayHalts("has outlasted its order");
    }

    @Test
    void alarmWithoutUnsettledExposureStopsTheReplica() {
        state.group.setFlag(GroupTable.HAS_UNSETTLED_FILLS, true);

        assertNextDayHalts("contradicts the rows");
    }

    private void assertNextDayHalts(String violation) {
        assertThatThrownBy(() -> fixture.sendCommand(new Command.OpenDay(FIRST_DAY + 1)))
                .isInstanceOf(IllegalStateException.class)
                .hasMessageContaining(violation);
    }
}
