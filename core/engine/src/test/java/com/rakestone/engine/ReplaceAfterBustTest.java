package com.rakestone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.RequestRecord;
import com.rakestone.protocol.Versions;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.VenueOrderStatus;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReplaceAfterBustTest {
    /** An order for 100 fills 60, which is busted. Its replace to 90 reserves 30. */
    @ParameterizedTest
    @ValueSource(longs = {0, 60})
    void venueWorksTheReservedQuantity(long cumulativeQuantity) {
        ReportingVenue venue = new ReportingVenue(Versions.V4);
        venue.openOrder(1, 100);
        venue.sendFill(1, 71, 60, 60, 40);
        venue.sendReport(
                InboundType.BUSTED, 1, VenueOrderStatus.WORKING, cumulativeQuantity, 40, venue.setTerms(72, 71, 60));

        venue.fixture.replaceOrder(TestOrder.buy(2, 90, 20), 1);
        OutboundMessage replace = venue.link.takeOutput().get(0);
        long leavesQuantity = RequestRecord.getQuantity(replace.getWords(), replace.getOffset()) - cumulativeQuantity;
        venue.sendReport(InboundType.REPLACED, 2, VenueOrderStatus.WORKING, cumulativeQuantity, leavesQuantity);

        assertThat(leavesQuantity).isEqualTo(30);
        assertThat(venue.getWorkingNotional()).isEqualTo(30 * 20);
        venue.sendFill(2, 73, 30, cumulativeQuantity + 30, 0);
        venue.assertNothingRemains();
    }

    /** The replace to 80 is still unwritten when the venue fills the order's 8 and busts them with CumQty 0. */
    @ParameterizedTest
    @CsvSource({"EXPIRED, 80", "CANCELED, 80", "FILLED, 72"})
    void orderQuantityOmitsTheBustOnlyIfTheReplaceCanTakeEffect(VenueOrderStatus status, long expectedQuantity) {
        ReportingVenue venue = new ReportingVenue(Versions.V4);
        venue.openOrder(1, 8);
        venue.fixture.replaceOrder(TestOrder.buy(2, 80, 20), 1);
        venue.sendFill(1, 71, 8, 8, 0);
        venue.sendReport(InboundType.BUSTED, 1, status, 0, 0, venue.setTerms(72, 71, 8));

        OutboundMessage replace = venue.link.takeOutput().get(0);
        assertThat(replace.getType()).isEqualTo(OutboundMessage.Type.REPLACE);
        assertThat(RequestRecord.getQuantity(replace.getWords(), replace.getOffset()))
                .isEqualTo(expectedQuantity);
    }
}
