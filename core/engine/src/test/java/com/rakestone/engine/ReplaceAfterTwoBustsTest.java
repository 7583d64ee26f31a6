package com.rakestone.engine;

import static com.rakestone.protocol.sbe.VenueOrderStatus.WORKING;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.RequestRecord;
import com.rakestone.protocol.sbe.InboundType;
import org.junit.jupiter.api.Test;

class ReplaceAfterTwoBustsTest {
    @Test
    void orderQuantityOmitsOnlyTheBustThatLoweredCumQty() {
        ReportingVenue venue = new ReportingVenue();
        venue.openOrder(1, 100);
        venue.sendFill(1, 71, 30, 30, 70);
        venue.sendFill(1, 72, 20, 50, 50);
        venue.sendReport(InboundType.BUSTED, 1, WORKING, 20, 50, venue.setTerms(81, 71, 30));
        venue.sendReport(InboundType.BUSTED, 1, WORKING, 20, 50, venue.setTerms(82, 72, 20));

        venue.fixture.replaceOrder(TestOrder.buy(2, 100, 19), 1);

        assertThat(venue.link.takeOutput())
                .filteredOn(message -> message.getType() == OutboundMessage.Type.REPLACE)
                .map(message -> RequestRecord.getQuantity(message.getWords(), message.getOffset()))
                .containsExactly(70L);
    }
}
