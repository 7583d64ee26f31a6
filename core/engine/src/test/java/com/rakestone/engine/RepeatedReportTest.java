package com.rakestone.engine;

import static com.rakestone.protocol.sbe.VenueOrderStatus.CANCELED;
import static com.rakestone.protocol.sbe.VenueOrderStatus.WORKING;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Alarm;
import com.rakestone.protocol.sbe.InboundType;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An operator lowers the inbound number, so the venue resends the reports of order 1, a buy of 100 at 20. */
class RepeatedReportTest {
    private final ResendingVenue venue = new ResendingVenue();
    private final EngineFixture fixture = venue.fixture;
    private long firstNumber;

    @BeforeEach
    void openOrder() {
        venue.venue.openOrder(1, 100);
        firstNumber = venue.link.nextInboundNumber;
    }

    @Test
    void replaceConfirmationOfAnEndedOrderIsNoBreak() {
        replaceOrder(120);
        venue.sendReport(InboundType.CANCELED, 2, CANCELED, 0, 0, message -> {});

        venue.resendFrom(firstNumber);

        assertThat(fixture.getActiveAlarms()).doesNotContain(Alarm.Kind.VENUE_BREAK);
        assertThat(venue.venue.getWorkingNotional()).isZero();
    }

    @Test
    void restatementOfAnEarlierVersionLeavesTheOrderWorking() {
        venue.sendReport(InboundType.RESTATED, 1, WORKING, 0, 20, message -> {});
        replaceOrder(100);

        venue.resendFrom(firstNumber);

        assertThat(venue.venue.takeRequests()).isEmpty();
        assertThat(venue.venue.getWorkingNotional()).isEqualTo(100 * 20);
    }

    @Test
    void restatementAfterTheResendIsApplied() {
        venue.sendReport(InboundType.RESTATED, 1, WORKING, 0, 80, message -> {});
        venue.resendFrom(firstNumber);

        venue.sendReport(InboundType.RESTATED, 1, WORKING, 0, 20, message -> message.isPossibleDuplicate = true);

        assertThat(venue.venue.getWorkingNotional()).isEqualTo(20 * 20);
    }

    @Test
    void resentFillOfASkippedGapReplacesWhatWasRecovered() {
        venue.sendReport(InboundType.FILLED, 1, WORKING, 10, 90, venue.venue.setTerms(7, 0, 10));
        venue.isInGap = true;
        venue.sendReport(InboundType.FILLED, 1, WORKING, 35, 65, venue.venue.setTerms(8, 0, 25));
        venue.sendReport(InboundType.BUSTED, 1, WORKING, 25, 65, venue.venue.setTerms(9, 7, 10));
        venue.skipGap();
        venue.sendReport(InboundType.CANCELED, 1, CANCELED, 25, 0, message -> {});
        assertThat(venue.getPosition()).isEqualTo(25);

        venue.resendFrom(firstNumber);

        assertThat(venue.getPosition()).isEqualTo(25);
    }

    private void replaceOrder(long quantity) {
        fixture.replaceOrder(TestOrder.buy(2, quantity, 20), 1);
        venue.venue.takeRequests();
        venue.sendReport(
                InboundType.REPLACED,
                2,
                WORKING,
                0,
                quantity,
                message -> message.originalId.setId(EngineFixture.FIRST_DAY, 1, 1));
    }
}
