package com.rakestone.engine;

import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.HaltTarget;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.InboundType;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The venue cancels order 1 without having read its replace in slot 4, and then requests that slot. */
class LostReplaceTest {
    @Test
    @ExpectedToFail(value = "only the report timeout rejects that replace", withExceptions = AssertionError.class)
    void gapFilledReplaceOfAnEndedOrderIsRejectedWithinOneSecond() {
        ReportingVenue venue = requestReplaceAgain(true);

        List<Event> events = new ArrayList<>(confirmResend(venue));
        events.addAll(venue.link.fireTimer(900));

        assertThat(events).extracting(event -> event.type).containsExactly(EventType.REPLACE_REJECTED);
    }

    /** Another connection has delivered the replace, and the venue's session layer is ahead of its answers. */
    @Test
    void answerThatFollowsTheHeartbeatRejectsAGapFilledReplace() {
        ReportingVenue venue = requestReplaceAgain(true);

        assertThat(confirmResend(venue)).isEmpty();
        assertThat(venue.link.receive(InboundType.REPLACE_REJECTED, 2)).hasSize(1);
        venue.assertNothingRemains();
    }

    @Test
    void resentReplaceAwaitsTheVenuesAnswer() {
        ReportingVenue venue = requestReplaceAgain(false);

        assertThat(confirmResend(venue)).isEmpty();
        assertThat(venue.link.receive(InboundType.REPLACE_REJECTED, 2)).hasSize(1);
    }

    private static ReportingVenue requestReplaceAgain(boolean isHalted) {
        ReportingVenue venue = new ReportingVenue();
        venue.openOrder(1, 10);
        venue.fixture.replaceOrder(buy(2, 30, 20), 1);
        venue.takeRequests();
        if (isHalted) {
            venue.fixture.applyCommand(new Command.Halt(HaltTarget.FIRM));
        }
        venue.fixture.failOver();
        venue.link.connect();
        venue.link.receive(InboundType.LOGON, 0);
        venue.link.receive(InboundType.CANCELED, 1);
        venue.link.receive(InboundType.RESEND_REQUEST, 4);
        assertThat(venue.takeRequests()).hasSize(isHalted ? 0 : 1);
        return venue;
    }

    private static List<Event> confirmResend(ReportingVenue venue) {
        return venue.link.receive(InboundType.HEARTBEAT, venue.link.queue.getNextSlot() - 1);
    }
}
