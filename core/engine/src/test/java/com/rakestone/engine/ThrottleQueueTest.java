package com.rakestone.engine;

import static com.rakestone.engine.EventAssertions.assertAcked;
import static com.rakestone.engine.EventAssertions.assertDenied;
import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Reason;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** At 20 requests/s, the throttle's queue holds 11. */
class ThrottleQueueTest {
    @Test
    void pendingOrdersLeaveTheQueueWhenTheVenueHasReadThem() {
        ReportingVenue venue = new ReportingVenue();
        venue.link.maxRequestsPerSecond = 20;
        venue.link.fireTimer(0);
        LongStream.rangeClosed(1, 10).forEach(id -> assertAcked(venue.fixture.submitOrder(buy(id, 1, 20))));
        assertDenied(venue.fixture.submitOrder(buy(11, 1, 20)), Reason.VENUE_THROTTLE);

        LongStream.rangeClosed(1, 10).forEach(id -> venue.link.receive(InboundType.PENDING, id));

        assertThat(venue.fixture.submitOrder(buy(12, 1, 20)).reason).isEqualTo(Reason.NONE);
    }
}
