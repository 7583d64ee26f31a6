package com.rakestone.engine;

import static com.rakestone.engine.EventAssertions.assertDenied;
import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Alarm;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.SessionControlType;
import org.junit.jupiter.api.Test;

/** A FIX venue outside its trading hours. */
class ClosedVenueTest {
    private final EngineFixture fixture = new EngineFixture();
    private final SequencedLink link = new SequencedLink(fixture);

    @Test
    void closedVenueDeniesOrdersAndIsAnOutageOnlyOnceItsHoursStart() {
        link.logOn();
        link.applyControl(SessionControlType.DISCONNECT);

        link.applyControl(SessionControlType.CLOSED_TIMER);
        assertDenied(fixture.submitOrder(buy(1, 10, 20)), Reason.SESSION_DOWN);
        assertThat(fixture.getActiveAlarms()).isEmpty();
        assertThat(link.queue.isDownDuringDay()).isFalse();

        link.fireTimer(200);
        assertThat(fixture.getActiveAlarms()).containsExactly(Alarm.Kind.SESSION_DOWN);
    }
}
