package com.rakestone.engine;

import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.SessionControlType;
import org.junit.jupiter.api.Test;

class SilentVenueTest {
    @Test
    void silentSessionDeniesOrdersUntilTheNextOrdinaryTimer() {
        ReportingVenue venue = new ReportingVenue();
        venue.link.applyControl(SessionControlType.PROBE);
        assertThat(venue.link.takeMessages()).hasSize(1);

        venue.link.applyControl(SessionControlType.SILENT_TIMER);
        assertThat(venue.link.applyControl(SessionControlType.SILENT_TIMER)).isEmpty();
        assertThat(venue.fixture.submitOrder(buy(1, 10, 20)).reason).isEqualTo(Reason.SESSION_DOWN);

        venue.link.fireTimer(200);
        assertThat(venue.fixture.submitOrder(buy(2, 10, 20)).type).isEqualTo(EventType.ACKED);
    }

    @Test
    void silentSessionStillSendsCancels() {
        ReportingVenue venue = new ReportingVenue();
        venue.openOrder(1, 10);
        venue.link.applyControl(SessionControlType.SILENT_TIMER);

        venue.fixture.cancelOrder(2, 1);

        assertThat(venue.takeRequests()).containsExactly("CANCEL 2 of 1");
    }
}
