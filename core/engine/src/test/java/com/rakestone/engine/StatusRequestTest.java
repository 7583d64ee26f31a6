package com.rakestone.engine;

import static com.rakestone.protocol.InboundMessage.ABSENT;
import static com.rakestone.protocol.sbe.VenueOrderStatus.WORKING;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.SessionControlType;
import com.rakestone.protocol.sbe.VenueOrderStatus;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Orders 1 to 5 have fills from version 3, so each one's first replace needs its status. */
class StatusRequestTest {
    private final ReportingVenue venue = new ReportingVenue();

    @BeforeEach
    void fillOrders() {
        for (long id = 1; id <= 5; id++) {
            venue.openOrder(id, 100);
            venue.link.receiveExecution(InboundType.FILLED, id, 70 + id, 0, 30);
        }
        venue.markFillsUntracked();
    }

    @Test
    void queuedReplacesShareOneRoundTrip() {
        LongStream.rangeClosed(1, 5).forEach(id -> replaceOrder(10 + id, id));
        replaceOrder(16, 5);
        venue.fixture.cancelOrder(17, 1);

        assertThat(takeStatusIds()).containsExactly(1L);
        sendStatus(1);
        assertThat(takeStatusIds()).containsExactly(2L, 3L, 4L, 5L);
        LongStream.rangeClosed(2, 5).forEach(this::sendStatus);

        assertThat(venue.takeRequests()).hasSize(6).endsWith("CANCEL 17 of 11");
    }

    @Test
    void queuedReplacesAreRejectedAfterOneRoundTripWithoutAnswers() {
        LongStream.rangeClosed(1, 5).forEach(id -> replaceOrder(10 + id, id));
        replaceOrder(16, 1);
        venue.fixture.cancelOrder(17, 1);

        assertThat(takeStatusIds()).containsExactly(1L);
        venue.link.confirmSlots();
        assertThat(takeStatusIds()).containsExactly(2L, 3L, 4L, 5L);
        venue.link.confirmSlots();

        assertThat(venue.takeRequests()).containsExactly("CANCEL 17 of 1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nextReplaceRepeatsAnInconclusiveRequest(boolean isAnswered) {
        replaceOrder(11, 1);
        if (isAnswered) {
            venue.sendReport(InboundType.STATUS, 1, VenueOrderStatus.PENDING_REPLACE, ABSENT, ABSENT);
        }
        venue.link.confirmSlots();
        assertThat(venue.takeRequests()).isEmpty();

        replaceOrder(12, 1);
        assertThat(takeStatusIds()).containsExactly(1L);
        sendStatus(1);

        assertThat(venue.takeRequests()).containsExactly("REPLACE 12 of 1");
    }

    @Test
    void requestIsRepeatedAfterATakeover() {
        replaceOrder(11, 1);

        venue.fixture.startEpoch();
        reconnect();

        assertThat(takeStatusIds()).containsExactly(1L);
        sendStatus(1);
        assertThat(venue.takeRequests()).containsExactly("REPLACE 11 of 1");
    }

    @Test
    void requestIsNotRepeatedAfterTheVenueHasDisconnected() {
        replaceOrder(11, 1);

        venue.link.applyControl(SessionControlType.DISCONNECT);
        reconnect();

        assertThat(takeStatusIds()).isEmpty();
        assertThat(venue.fixture.engine.getVenueQueue(1).getUnansweredCount()).isZero();
    }

    private void reconnect() {
        venue.link.connect();
        venue.link.receive(InboundType.LOGON, 0);
        venue.link.confirmSlots();
    }

    private void replaceOrder(long replaceId, long orderId) {
        venue.fixture.applyEntry(venue.fixture.prepareReplace(TestOrder.buy(replaceId, 100, 19), orderId));
    }

    private void sendStatus(long orderId) {
        venue.sendReport(InboundType.STATUS, orderId, WORKING, 30, 70);
    }

    private List<Long> takeStatusIds() {
        return venue.link.takeOutput().stream()
                .filter(message -> message.getType() == OutboundMessage.Type.STATUS_REQUEST)
                .map(OutboundMessage::getArgument)
                .toList();
    }
}
