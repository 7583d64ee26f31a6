package com.rakestone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.VenueOrderStatus;
import org.junit.jupiter.api.Test;

class DisputedCancelAnswerTest {
    @Test
    void cancelThatWasPendingIsRepeatedAtTheTimeoutAfterADisputedAnswer() {
        ReportingVenue venue = new ReportingVenue();
        venue.openOrder(1, 10);
        venue.fixture.cancelOrder(2, 1);
        venue.takeRequests();
        venue.answerCancel(venue.cancels.get(0), InboundType.STATUS, VenueOrderStatus.PENDING_CANCEL, Reason.NONE);

        venue.sendReport(
                InboundType.CANCELED,
                1,
                VenueOrderStatus.CANCELED,
                4,
                0,
                report -> report.requestId.setId(venue.link.tradingDay, 1, 2));

        assertThat(venue.passTimeouts(3)).contains("CANCEL 0 of 1");
    }
}
