package com.rakestone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Command;
import com.rakestone.protocol.RequestRecord;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.VenueOrderStatus;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Order 1 for 100 has a fill of 30, at a venue whose CumQty omits a bust. */
class CumulativeQuantityTest {
    private final ReportingVenue venue = new ReportingVenue();

    @BeforeEach
    void fillOrder() {
        venue.openOrder(1, 100);
        venue.sendFill(1, 71, 30, 30, 70);
    }

    @Test
    void fillThatABustHasOvertakenDoesNotRaiseAReplace() {
        venue.sendReport(InboundType.BUSTED, 1, VenueOrderStatus.WORKING, 10, 60, venue.setTerms(73, 71, 30));
        venue.sendFill(1, 72, 10, 40, 60);

        venue.fixture.replaceOrder(TestOrder.buy(2, 100, 19), 1);

        assertThat(venue.link.takeOutput())
                .extracting(message -> RequestRecord.getQuantity(message.getWords(), message.getOffset()))
                .containsExactly(70L);
    }

    @Test
    void discardedFillAfterABustIsRecoveredInFull() {
        venue.sendReport(InboundType.BUSTED, 1, VenueOrderStatus.WORKING, 0, 70, venue.setTerms(72, 71, 30));
        venue.link.receive(InboundType.SEQUENCE_RESET, 20);
        venue.link.nextInboundNumber = 20;
        venue.fixture.applyCommand(new Command.ResyncSessions(1));
        venue.link.fireTimer(200);

        venue.sendReport(InboundType.CANCELED, 1, VenueOrderStatus.CANCELED, 50, 0);

        assertThat(venue.fixture.getExposure().positions())
                .extracting(position -> position.position())
                .containsExactly(50L);
    }
}
