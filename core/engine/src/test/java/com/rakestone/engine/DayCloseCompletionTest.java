package com.rakestone.engine;

import static com.rakestone.engine.EngineFixture.FIRST_DAY;
import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.CommandResult;
import com.rakestone.protocol.sbe.EventType;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The end of a day whose first venue answers late. */
class DayCloseCompletionTest {
    @Test
    void detachEndsTheCancelsBehindAConfirmedClose() {
        EngineFixture fixture = closeDay();
        fixture.cancelAll(1, 2);
        fixture.getVenue(1).answerRequest(true);

        fixture.applyCommand(new Command.DetachSessions(1));

        assertThat(countDayClosedEvents(fixture)).isEqualTo(2);
        assertThat(fixture.sendCommand(new Command.OpenDay(FIRST_DAY + 1)).status() == CommandResult.Status.APPLIED)
                .isTrue();
    }

    @Test
    void lateConfirmationSendsNoDayClosedInAReopenedDay() {
        EngineFixture fixture = closeDay();
        fixture.applyCommand(new Command.ReopenDay(FIRST_DAY));

        fixture.getVenue(1).confirmRequests();

        assertThat(countDayClosedEvents(fixture)).isEqualTo(0);
    }

    private static EngineFixture closeDay() {
        EngineFixture fixture = new EngineFixture(EngineFixture.createTopology(Capacities.DEFAULTS));
        fixture.openOrder(buy(1, 10, 20));
        fixture.applyCommand(new Command.CloseDay());
        IntStream.rangeClosed(2, 4).forEach(venueId -> fixture.getVenue(venueId).confirmRequests());
        return fixture;
    }

    private static long countDayClosedEvents(EngineFixture fixture) {
        return fixture.output.events.stream()
                .filter(event -> event.type == EventType.DAY_CLOSED)
                .count();
    }
}
