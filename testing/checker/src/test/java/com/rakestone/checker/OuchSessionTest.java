package com.rakestone.checker;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.checker.history.TraceRow;
import com.rakestone.checker.history.VenueRow;
import com.rakestone.checker.history.VenueRowType;
import com.rakestone.checker.result.Check;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.sbe.EventType;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** At an OUCH venue, a cancel has no ID, and the gateway answers a request for an ended order. */
class OuchSessionTest {
    private final HistoryRecorder history = new HistoryRecorder();
    private final TraceRow order = history.completeRequest(history.sendNew(1));

    @Test
    void cancelWithoutIdIsTheArrivalOfAnAckedCancelOnlyWithOuch() {
        completeCancel(sendAmendment(true));

        assertThat(history.getFailedChecks()).containsExactly(Check.LOST_REQUEST);
        assertThat(checkWithOuch()).isEmpty();
    }

    @Test
    void cancelThatArrivesAfterOneSecondIsAWait() {
        TraceRow cancel = sendAmendment(true);
        history.advanceTimeMs(1001);
        completeCancel(cancel);

        assertThat(checkWithOuch()).containsExactly(Check.WAIT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void requestForAWorkingOrderMustArrive(boolean isCancel) {
        sendAmendment(isCancel);

        assertThat(checkWithOuch()).containsExactly(Check.LOST_REQUEST);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void requestForAFilledOrderMustBeRejectedByTheGateway(boolean isCancel) {
        TraceRow request = sendAmendment(isCancel);
        history.completeFill(order, order.quantity);
        assertThat(checkWithOuch()).containsExactly(isCancel ? Check.LOST_REPORT : Check.LOST_REQUEST);

        history.receiveEvent(request, isCancel ? EventType.CANCEL_REJECTED : EventType.REPLACE_REJECTED);
        assertThat(checkWithOuch()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void gatewayMustNotRejectARequestBeforeItsOrderEnds(boolean isCancel) {
        history.receiveEvent(
                sendAmendment(isCancel), isCancel ? EventType.CANCEL_REJECTED : EventType.REPLACE_REJECTED);
        history.completeFill(order, order.quantity);

        assertThat(checkWithOuch()).containsExactly(Check.UNREPORTED_EVENT);
    }

    @Test
    void rejectionOfAnInvalidReplaceMayFollowItsCancelButMustBeDelivered() {
        TraceRow replace = sendAmendment(false);
        history.recordArrival(replace);
        history.recordRow(replace, VenueRowType.REPLACE_REJECTED);
        history.completeReport(order, VenueRowType.CANCELED);
        assertThat(checkWithOuch()).containsExactly(Check.LOST_REPORT);

        history.receiveEvent(replace, EventType.REPLACE_REJECTED);
        assertThat(checkWithOuch()).isEmpty();
    }

    @Test
    void rejectedReplaceMustNotTakeEffect() {
        TraceRow replace = sendAmendment(false);
        history.completeFill(order, order.quantity);
        history.receiveEvent(replace, EventType.REPLACE_REJECTED);
        history.recordArrival(replace);
        history.recordRow(replace, VenueRowType.REPLACED);

        assertThat(checkWithOuch()).contains(Check.UNREPORTED_EVENT, Check.LOST_REPORT);
    }

    @Test
    void loweredQuantityNeedsItsOwnEventButABetterPriceDoesNot() {
        recordRestatement(order.quantity).price--;
        assertThat(checkWithOuch()).isEmpty();

        recordRestatement(60);
        assertThat(checkWithOuch()).containsExactly(Check.LOST_REPORT);

        Event event = history.receiveEvent(order, EventType.REPLACED).event;
        event.quantity = 50;
        assertThat(checkWithOuch()).containsOnly(Check.LOST_REPORT, Check.UNREPORTED_EVENT);

        event.quantity = 60;
        history.completeFill(order, 60);
        history.receiveEvent(sendAmendment(true), EventType.CANCEL_REJECTED);
        assertThat(checkWithOuch()).isEmpty();
    }

    @Test
    void secondArrivalOfAnOrderIsReported() {
        history.recordArrival(order);

        assertThat(checkWithOuch()).containsExactly(Check.DUPLICATE_ARRIVAL);
    }

    private TraceRow sendAmendment(boolean isCancel) {
        return history.receiveAck(
                isCancel ? history.sendCancel(2, order) : history.sendReplace(2, order, 200, order.price));
    }

    private VenueRow recordRestatement(long quantity) {
        VenueRow row = history.recordRow(order, VenueRowType.REPLACED);
        row.origClientOrderId = order.clientOrderId;
        row.quantity = quantity;
        return row;
    }

    private void completeCancel(TraceRow cancel) {
        history.recordArrival(cancel).clientOrderId = 0;
        history.completeReport(order, VenueRowType.CANCELED);
    }

    private Set<Check> checkWithOuch() {
        history.ledger.forEach(row -> row.epoch = VenueRow.NO_EPOCH);
        history.metadata.ouchVenues(List.of("ALPHA"));
        return history.getFailedChecks();
    }
}
