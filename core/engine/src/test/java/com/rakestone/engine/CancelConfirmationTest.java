package com.rakestone.engine;

import static com.rakestone.engine.EventAssertions.assertEvents;
import static com.rakestone.protocol.sbe.VenueOrderStatus.PENDING_CANCEL;
import static com.rakestone.protocol.sbe.VenueOrderStatus.WORKING;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Command;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.VenueOrderStatus;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The CumQty in a FIX venue's confirmation of a cancel. Each test starts with order 1, for 100, whose fills of 2, 7 and 6
 * sum to 15. The venue still counts the busted fill of 7, and has restored the busted fill of 6, so its CumQty is 9. The
 * gateway's cancel of the disputed order is pending.
 */
class CancelConfirmationTest {
    private final ReportingVenue venue = new ReportingVenue();

    @BeforeEach
    void disputeOrder() {
        venue.openOrder(1, 100);
        venue.sendFill(1, 71, 2, 2, 98);
        venue.sendFill(1, 72, 7, 9, 91);
        venue.sendReport(InboundType.BUSTED, 1, WORKING, 9, 91, venue.setTerms(73, 72, 7));
        venue.sendFill(1, 74, 6, 15, 85);
        venue.sendReport(InboundType.BUSTED, 1, WORKING, 9, 91, venue.setTerms(75, 74, 6));
        assertThat(venue.takeRequests()).containsExactly("CANCEL 0 of 1");
        venue.answerCancel(venue.cancels.get(0), InboundType.STATUS, PENDING_CANCEL, Reason.NONE);
    }

    @Test
    void cumulativeQuantityThatOmitsOnlySomeBustsEndsTheOrder() {
        assertEvents(confirmCancel(9), "CANCELED 1 VENUE_BREAK");
        resynchronizeSession();
        venue.assertNothingRemains();
    }

    @Test
    void laterFillCountsTowardThatCumulativeQuantity() {
        venue.sendFill(1, 76, 20, 29, 71);
        assertEvents(confirmCancel(29), "CANCELED 1 VENUE_BREAK");
    }

    @ParameterizedTest
    @ValueSource(longs = {8, 10, 16})
    void unexplainedCumulativeQuantityKeepsTheReservation(long cumulativeQuantity) {
        assertEvents(confirmCancel(cumulativeQuantity));
        assertThat(venue.getWorkingNotional()).isPositive();
    }

    @Test
    void bustDoesNotExplainAnUnreportedFill() {
        venue.sendReport(InboundType.BUSTED, 1, WORKING, 8, 91, venue.setTerms(76, 71, 2));
        assertEvents(confirmCancel(8));
    }

    @Test
    void contradictoryConfirmationEndsThePostponementOfItsCancel() {
        confirmCancel(16);
        resynchronizeSession();
        assertThat(venue.passTimeouts(2)).containsExactly("CANCEL 0 of 1");
        assertEvents(venue.rejectCancel(VenueOrderStatus.CANCELED, Reason.TOO_LATE), "CANCELED 1 VENUE_BREAK");
        venue.passTimeouts(1);
        assertThat(venue.fixture.getActiveAlarms()).doesNotContain(Alarm.Kind.VENUE_BREAK);
    }

    private List<Event> confirmCancel(long cumulativeQuantity) {
        OutboundMessage cancel = venue.cancels.get(0);
        long cancelId = FixOrderId.computeGatewayCancelId(
                venue.link.sessionId, cancel.getSequenceNumber(), cancel.getResetCount());
        return venue.sendReport(InboundType.CANCELED, 1, VenueOrderStatus.CANCELED, cumulativeQuantity, 0, message -> {
            message.originalId.setId(venue.link.tradingDay, 1, 1);
            message.requestId.setId(venue.link.tradingDay, FixOrderId.GATEWAY_STRATEGY_ID, cancelId);
        });
    }

    private void resynchronizeSession() {
        venue.fixture.applyCommand(new Command.ResyncSessions(1));
        venue.link.fireTimer(1);
    }
}
