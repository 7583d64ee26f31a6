package com.rakestone.engine;

import static com.rakestone.protocol.InboundMessage.ABSENT;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.VenueOrderStatus;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The venue reports the gateway's cancel of order 1 as pending, and then refuses it. */
class RepeatedPendingCancelTest {
    private final ReportingVenue venue = new ReportingVenue();

    @BeforeEach
    void refuseCancel() {
        venue.fixture.submitOrder(TestOrder.buy(1, 100, 20));
        venue.link.receive(InboundType.DUPLICATE_ORDER, 1);
        venue.link.receive(InboundType.ACCEPTED, 1);
        assertThat(venue.takeRequests()).endsWith("CANCEL 0 of 1");
        reportFirstCancelAsPending(false);
        venue.rejectCancel(VenueOrderStatus.WORKING, Reason.VENUE_REJECTED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pendingReportOfARefusedCancelDelaysNoRepetition(boolean isPossibleResend) {
        reportFirstCancelAsPending(isPossibleResend);

        assertThat(venue.passTimeouts(2)).contains("CANCEL 0 of 1");
    }

    @Test
    void resentPendingReportDoesNotPostponeTheNextCancel() {
        assertThat(venue.passTimeouts(2)).contains("CANCEL 0 of 1");

        reportFirstCancelAsPending(true);

        assertThat(venue.passTimeouts(5)).contains("CANCEL 0 of 1");
    }

    private void reportFirstCancelAsPending(boolean isPossibleResend) {
        OutboundMessage cancel = venue.cancels.get(0);
        venue.sendReport(InboundType.STATUS, 1, VenueOrderStatus.PENDING_CANCEL, ABSENT, ABSENT, report -> {
            report.isPossibleResend = isPossibleResend;
            report.originalId.setId(venue.link.tradingDay, 1, 1);
            report.requestId.setId(
                    venue.link.tradingDay,
                    FixOrderId.GATEWAY_STRATEGY_ID,
                    FixOrderId.computeGatewayCancelId(
                            venue.link.sessionId, cancel.getSequenceNumber(), cancel.getResetCount()));
        });
    }
}
