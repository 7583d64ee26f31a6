package com.rakestone.engine;

import static com.rakestone.protocol.InboundMessage.ABSENT;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.VenueOrderStatus;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Order 1, its replace 2 and its cancel 3 are sent before the FIX venue has reported the order. */
class CancelBehindReplaceTest {
    private final ReportingVenue venue = new ReportingVenue();

    @BeforeEach
    void sendRequests() {
        venue.fixture.submitOrder(TestOrder.buy(1, 100, 20));
        venue.fixture.replaceOrder(TestOrder.buy(2, 100, 19), 1);
        venue.fixture.cancelOrder(3, 1);
        assertThat(venue.takeRequests()).endsWith("CANCEL 3 of 2");
    }

    @ParameterizedTest
    @EnumSource(names = {"PENDING_NEW", "REJECTED"})
    void unknownIdOfARefusedReplaceKeepsTheOrder(VenueOrderStatus status) {
        rejectReplace(status);

        assertThat(venue.rejectCancel(VenueOrderStatus.REJECTED, Reason.UNKNOWN_ORDER))
                .isEmpty();

        assertThat(venue.getWorkingNotional()).isEqualTo(100 * 20);
        assertThat(venue.takeRequests()).containsExactly("CANCEL 0 of 1");
        assertThat(venue.confirmCancel()).anyMatch(event -> event.type == EventType.CANCELED);
        venue.assertNothingRemains();
    }

    @Test
    void orderEndsIfItsOwnIdIsUnknownToo() {
        rejectReplace(VenueOrderStatus.REJECTED);
        venue.rejectCancel(VenueOrderStatus.REJECTED, Reason.UNKNOWN_ORDER);

        assertThat(venue.rejectCancel(VenueOrderStatus.REJECTED, Reason.UNKNOWN_ORDER))
                .anyMatch(event -> event.type == EventType.CANCELED);

        venue.assertNothingRemains();
    }

    @Test
    void orderThatARejectShowsAsPendingSurvivesAnUnknownOwnId() {
        rejectReplace(VenueOrderStatus.PENDING_NEW);
        venue.rejectCancel(VenueOrderStatus.REJECTED, Reason.UNKNOWN_ORDER);

        venue.rejectCancel(VenueOrderStatus.REJECTED, Reason.UNKNOWN_ORDER);

        assertThat(venue.getWorkingNotional()).isEqualTo(100 * 20);
    }

    private void rejectReplace(VenueOrderStatus status) {
        venue.sendReport(InboundType.REPLACE_REJECTED, 2, status, ABSENT, ABSENT);
    }
}
