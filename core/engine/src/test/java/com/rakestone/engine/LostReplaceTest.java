package com.rakestone.engine;

import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.Versions;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.InboundType;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The venue cancels order 1 without having read its replace in slot 4, and then requests that slot. */
class LostReplaceTest {
    @ParameterizedTest
    @CsvSource({"3, true, 0", "4, true, 1", "4, false, 1"})
    void gapFilledReplaceOfAnEndedOrderIsRejectedAtTheEndOfTheResend(int version, boolean hasTakeover, int eventCount) {
        ReportingVenue venue = requestReplaceAgain(version, hasTakeover, true);

        assertThat(confirmResend(venue))
                .hasSize(eventCount)
                .allMatch(event -> event.type == EventType.REPLACE_REJECTED);
    }

    /** A deposed primary's socket may have delivered the replace after all. */
    @Test
    void lateRejectOfThatReplaceIsIgnored() {
        ReportingVenue venue = requestReplaceAgain(Versions.V4, true, true);
        confirmResend(venue);

        assertThat(venue.link.receive(InboundType.REPLACE_REJECTED, 2)).isEmpty();
        venue.assertNothingRemains();
    }

    @Test
    void resentReplaceAwaitsTheVenuesAnswer() {
        ReportingVenue venue = requestReplaceAgain(Versions.V4, true, false);

        assertThat(confirmResend(venue)).isEmpty();
        assertThat(venue.link.receive(InboundType.REPLACE_REJECTED, 2)).hasSize(1);
    }

    private static ReportingVenue requestReplaceAgain(int version, boolean hasTakeover, boolean isHalted) {
        ReportingVenue venue = new ReportingVenue(version);
        venue.openOrder(1, 10);
        venue.fixture.replaceOrder(buy(2, 30, 20), 1);
        venue.takeRequests();
        if (isHalted) {
            venue.fixture.applyCommand(new Command.Halt(HaltTarget.FIRM));
        }
        if (hasTakeover) {
            venue.fixture.failOver();
            venue.link.connect();
            venue.link.receive(InboundType.LOGON, 0);
        }
        venue.link.receive(InboundType.CANCELED, 1);
        venue.link.receive(InboundType.RESEND_REQUEST, 4);
        assertThat(venue.takeRequests()).hasSize(isHalted ? 0 : 1);
        return venue;
    }

    private static List<Event> confirmResend(ReportingVenue venue) {
        return venue.link.receive(InboundType.HEARTBEAT, venue.link.queue.getNextSlot() - 1);
    }
}
