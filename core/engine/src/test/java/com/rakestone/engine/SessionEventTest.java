package com.rakestone.engine;

import static com.rakestone.engine.EventAssertions.assertDenied;
import static com.rakestone.engine.EventAssertions.assertEvents;
import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import org.junit.jupiter.api.Test;

class SessionEventTest {
    private final EngineFixture fixture = new EngineFixture();
    private final FakeVenue venue = fixture.getVenue(1);

    @Test
    void sessionUpWaitsForTheEndOfABreak() {
        EngineFixture group = new EngineFixture(EngineFixture.createTopology(Capacities.DEFAULTS));
        FakeVenue brokenVenue = group.getVenue(1);
        brokenVenue.markDown();

        assertThat(brokenVenue.reconcileSession(7)).hasSize(0).allMatch(event -> event.type == EventType.SESSION_UP);
        assertDenied(group.submitOrder(buy(1, 10, 20)), Reason.VENUE_BREAK);
        group.applyCommand(new Command.ResyncSessions(1));
        assertThat(brokenVenue.resetSession(7)).hasSize(2).allMatch(event -> event.type == EventType.SESSION_UP);
        group.openOrder(buy(2, 10, 20));
    }

    @Test
    void breakOfAConnectedSessionSendsSessionDownOnce() {
        FakeVenue brokenVenue = new EngineFixture(EngineFixture.createTopology(Capacities.DEFAULTS)).getVenue(1);

        assertThat(brokenVenue.reconcileSession(7)).hasSize(2).allMatch(event -> event.type == EventType.SESSION_DOWN);
        assertThat(brokenVenue.reconcileSession(8)).isEmpty();
    }

    @Test
    void sessionThatIsDownWhenItsBreakEndsIsAnnouncedAtItsReconnection() {
        venue.reconcileSession(7);
        venue.markDown();
        fixture.applyCommand(new Command.ResyncSessions(1));

        assertThat(venue.resetSession(7)).isEmpty();
        assertEvents(venue.reconcileSession(7), "SESSION_UP 0", "SESSION_UP 0");
    }
}
