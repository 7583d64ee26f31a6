package com.rakestone.engine;

import static com.rakestone.engine.TestOrder.buy;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.OutboundQueue.Phase;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.SessionControlType;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** ResendRequests with an end, in both directions. After the logon, the next slot and number are 3. */
class ResendRangeTest {
    private final EngineFixture fixture = new EngineFixture();
    private final SequencedLink link = new SequencedLink(fixture);

    @BeforeEach
    void logOn() {
        link.logOn();
    }

    @Test
    void resendEndsAtEndSeqNo() {
        submitOrders();

        requestResend(3, 4);
        assertThat(link.takeMessages())
                .containsExactly("3 NEW_ORDER 1 resent", "4 NEW_ORDER 2 resent", "7 TEST_REQUEST");

        requestResend(5, 5);
        assertThat(link.takeMessages()).containsExactly("5 NEW_ORDER 3 resent", "8 TEST_REQUEST");
    }

    @Test
    void rangesThatAreRequestedTogetherAreEachResentOnce() {
        submitOrders();

        requestResend(3, 4);
        requestResend(5, 5);

        assertThat(link.takeMessages())
                .filteredOn(message -> message.endsWith("resent"))
                .containsExactly("3 NEW_ORDER 1 resent", "4 NEW_ORDER 2 resent", "5 NEW_ORDER 3 resent");
    }

    @Test
    void rangeIsResentAgainIfTheVenueRepeatsItsRequest() {
        submitOrders();
        requestResend(3, 3);
        link.takeMessages();

        requestResend(3, 0);

        assertThat(link.takeMessages()).startsWith("3 NEW_ORDER 1 resent").contains("6 NEW_ORDER 4 resent");
    }

    @Test
    void onlyTheAdapterRepeatsARequestAndOnlyWhileTheGapIsOpen() {
        openGap();
        link.fireTimer(4_000);
        assertThat(link.takeMessages()).noneMatch(message -> message.contains("RESEND_REQUEST"));

        link.receiveResent(3, InboundType.GAP_FILL, 50);
        link.applyControl(SessionControlType.RESEND_DUE);
        assertThat(link.takeMessages()).singleElement().asString().endsWith("RESEND_REQUEST 50");

        link.receiveResent(50, InboundType.GAP_FILL, 101);
        link.takeMessages();
        link.applyControl(SessionControlType.RESEND_DUE);
        assertThat(link.takeMessages()).isEmpty();
    }

    @Test
    void rejectOfARequestRaisesNoAlarm() {
        openGap();
        link.receiveResent(3, InboundType.GAP_FILL, 101);

        link.receive(InboundType.MESSAGE_REJECT, 4);

        assertThat(fixture.getActiveAlarms()).isEmpty();
    }

    @Test
    void refusedGapIsABreakThatOnlyAResyncSkips() {
        openGap();

        link.applyControl(SessionControlType.RESEND_REFUSED);
        assertThat(fixture.getActiveAlarms()).containsExactly(Alarm.Kind.VENUE_BREAK);
        assertThat(link.queue.getNextInboundNumber()).isEqualTo(3);

        fixture.applyCommand(new Command.ResyncSessions(1));
        assertThat(link.queue.getPhase()).isEqualTo(Phase.DOWN);
        link.nextInboundNumber = 100;
        link.logOn();
        link.fireTimer(200);
        assertThat(fixture.getActiveAlarms()).containsExactly(Alarm.Kind.RECONCILIATION_NEEDED);
        assertThat(fixture.submitOrder(buy(1, 10, 20)).type).isEqualTo(EventType.ACKED);
    }

    @Test
    void resyncSkipsNothingOnceTheVenueHasStartedToResend() {
        openGap();
        link.applyControl(SessionControlType.RESEND_REFUSED);
        link.receiveResent(3, InboundType.GAP_FILL, 10);

        fixture.applyCommand(new Command.ResyncSessions(1));

        assertThat(link.queue.getNextInboundNumber()).isEqualTo(10);
    }

    /** The venue's Logon has number 100, and the ResendRequest slot 4. */
    private void openGap() {
        link.connect();
        link.nextInboundNumber = 100;
        link.receive(InboundType.LOGON, 0);
        assertThat(link.takeMessages()).containsExactly("3 LOGON", "4 RESEND_REQUEST 3");
    }

    private void submitOrders() {
        IntStream.rangeClosed(1, 4).forEach(id -> fixture.submitOrder(buy(id, 10, 20)));
        link.takeMessages();
    }

    private void requestResend(long beginNumber, long endNumber) {
        link.receive(InboundType.RESEND_REQUEST, beginNumber, message -> message.resendEndNumber = endNumber);
    }
}
