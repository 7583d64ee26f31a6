package com.rakestone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.api.OutboundQueue;
import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.SessionControlType;
import com.rakestone.protocol.sbe.VenueOrderStatus;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Logons and recoveries that do not open the session. */
class FailedLogonTest {
    @Test
    void reportWithTheNumberOfARefusalIsRequested() {
        SequencedLink link = loseConnection();
        long refusalNumber = link.nextInboundNumber;
        link.connect();
        link.receive(InboundType.LOGOUT, 0);

        link.connect();
        link.receive(InboundType.LOGON, 0);

        assertThat(link.takeMessages().contains("6 RESEND_REQUEST " + refusalNumber))
                .isTrue();
    }

    @Test
    void logonReplyWithTheNumberOfARefusalOpensTheSession() {
        SequencedLink link = loseConnection();
        for (int count = 0; count < 2; count++) {
            link.connect();
            link.receive(InboundType.LOGOUT, 0);
            link.nextInboundNumber--;
        }

        link.logOn();

        assertThat(link.queue.getPhase()).isEqualTo(OutboundQueue.Phase.OPEN);
        assertThat(link.fixture.getActiveAlarms()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void recoveryThatDoesNotEndIsAnOutage(boolean reconnects) {
        SequencedLink link = loseConnection();
        link.nextInboundNumber++;
        for (int count = 0; count < 5; count++) {
            if (count == 0 || reconnects) {
                link.connect();
                link.receive(InboundType.LOGON, 0);
            }
            assertThat(link.fixture.getActiveAlarms()).isEmpty();
            link.receive(InboundType.HEARTBEAT, 0);
            link.fireTimer(1000);
        }
        assertThat(link.fixture.getActiveAlarms().contains(Alarm.Kind.SESSION_DOWN))
                .isTrue();

        link.receiveResent(link.queue.getNextInboundNumber(), InboundType.GAP_FILL, link.nextInboundNumber);
        link.confirmSlots();
        assertThat(link.fixture.getActiveAlarms()).isEmpty();
    }

    @Test
    void waitingOrdersReturnFromAFailedSpare() {
        EngineFixture fixture = new EngineFixture(StandbySessionTest.createTopology());
        SequencedLink main = new SequencedLink(fixture);
        SequencedLink spare = new SequencedLink(fixture, StandbySessionTest.STANDBY_ID);
        spare.maxRequestsPerSecond = 4;
        main.connect();
        main.fireTimer(200);
        spare.logOn();
        for (int count = 0; count < 40; count++) {
            spare.receive(InboundType.TEST_REQUEST, 0);
        }
        fixture.submitOrder(TestOrder.buy(1, 10, 20));
        fixture.replaceOrder(TestOrder.buy(2, 9, 20), 1);
        spare.applyControl(SessionControlType.DISCONNECT);

        main.receive(InboundType.LOGON, 0);
        main.confirmSlots();

        List<String> messages = main.takeMessages();
        spare.logOn();
        spare.fireTimer(0);
        assertThat(messages.containsAll(List.of("3 NEW_ORDER 1", "4 REPLACE 2 of 1")))
                .isTrue();
        assertThat(spare.queue.isStandingBy()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void venueThatLogsOutAtAStatusRequestStopsGettingIt(boolean consumesNumber) {
        ReportingVenue venue = new ReportingVenue();
        SequencedLink link = venue.link;
        EngineFixture fixture = venue.fixture;
        venue.openOrder(1, 10);
        link.applyControl(SessionControlType.DISCONNECT);
        fixture.applyCommand(new Command.CloseDay());
        IntStream.rangeClosed(2, 4).forEach(venueId -> fixture.getVenue(venueId).confirmRequests());
        fixture.applyCommand(new Command.DetachSessions(1));
        fixture.applyCommand(new Command.OpenDay(EngineFixture.FIRST_DAY + 1));
        link.logOn();
        link.fireTimer(200);
        venue.rejectCancel(VenueOrderStatus.ABSENT, Reason.VENUE_REJECTED);

        int logoutCount = 0;
        for (int count = 0; count < 60; count++) {
            link.fireTimer(200);
            Optional<OutboundMessage> request = takeStatusRequest(link);
            if (request.isPresent()) {
                logoutCount++;
                link.receive(InboundType.LOGOUT, 0);
                link.connect();
                link.receive(InboundType.LOGON, 0);
                if (!consumesNumber) {
                    link.receive(InboundType.RESEND_REQUEST, request.get().getSequenceNumber());
                    assertThat(takeStatusRequest(link)).isEmpty();
                }
            }
            link.confirmSlots();
        }

        assertThat(logoutCount).isBetween(1, 3);
        assertThat(fixture.getActiveAlarms()).contains(Alarm.Kind.VENUE_BREAK);
    }

    @Test
    void venueThatIgnoresAResendAndSendsOnlyFillsGetsANewConnection() {
        ReportingVenue venue = new ReportingVenue();
        venue.openOrder(1, 100);
        venue.fixture.cancelOrder(2, 1);
        venue.link.receive(InboundType.RESEND_REQUEST, 4);

        for (int count = 1; count <= 12; count++) {
            venue.link.fireTimer(500);
            venue.sendFill(1, count, 1, count, 100 - count);
        }

        assertThat(venue.link.queue.getPhase()).isEqualTo(OutboundQueue.Phase.DOWN);
    }

    private static Optional<OutboundMessage> takeStatusRequest(SequencedLink link) {
        return link.takeOutput().stream()
                .filter(message -> message.getType() == OutboundMessage.Type.STATUS_REQUEST)
                .findFirst();
    }

    private static SequencedLink loseConnection() {
        ReportingVenue venue = new ReportingVenue();
        venue.openOrder(1, 10);
        venue.link.applyControl(SessionControlType.DISCONNECT);
        return venue.link;
    }
}
