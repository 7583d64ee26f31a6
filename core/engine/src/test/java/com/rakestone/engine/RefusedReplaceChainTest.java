package com.rakestone.engine;

import static com.rakestone.protocol.InboundMessage.ABSENT;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.VenueOrderStatus;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Replace 2 of order 1 stays pending, while the venue refuses replaces 3 to 5. */
class RefusedReplaceChainTest {
    @ParameterizedTest
    @CsvSource({"3, 4, 5", "3, 5, 4", "4, 3, 5", "4, 5, 3", "5, 3, 4", "5, 4, 3"})
    void pendingReplaceKeepsItsReservationAfterALateCancel(long firstId, long secondId, long thirdId) {
        ReportingVenue venue = new ReportingVenue();
        venue.openOrder(1, 10);
        for (long id = 2; id <= 5; id++) {
            venue.fixture.replaceOrder(TestOrder.buy(id, 100, 20), id - 1);
        }
        venue.takeRequests();
        for (long id : new long[] {firstId, secondId, thirdId}) {
            venue.sendReport(InboundType.REPLACE_REJECTED, id, VenueOrderStatus.PENDING_REPLACE, ABSENT, ABSENT);
        }
        venue.sendFill(1, 71, 10, 10, 0);

        venue.fixture.cancelOrder(6, 1);
        assertThat(venue.takeRequests()).containsExactly("CANCEL 6 of 2");
        venue.rejectCancel(VenueOrderStatus.FILLED, Reason.TOO_LATE);
        assertThat(venue.getWorkingNotional()).isEqualTo(90 * 20);

        venue.sendReport(InboundType.REPLACED, 2, VenueOrderStatus.WORKING, 10, 90);
        venue.confirmCancel();
        venue.assertNothingRemains();
    }
}
