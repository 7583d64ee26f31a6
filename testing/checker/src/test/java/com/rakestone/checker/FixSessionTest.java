package com.rakestone.checker;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.checker.history.TraceRow;
import com.rakestone.checker.history.VenueRow;
import com.rakestone.checker.history.VenueRowType;
import com.rakestone.checker.result.Check;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A session without epochs may cancel an order that it has skipped. Every other rule is the same. */
class FixSessionTest {
    private final HistoryRecorder history = new HistoryRecorder();
    private final TraceRow order = history.receiveAck(history.sendNew(1));

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void cancelOfSkippedOrderIsValidOnlyWithoutEpochs(boolean isGatewayCancel) {
        recordRejectedCancel(isGatewayCancel);
        history.receiveEvent(order, EventType.CANCELED);

        assertThat(history.getFailedChecks()).contains(Check.UNAUTHORIZED_ARRIVAL);
        assertThat(checkWithoutEpochs()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void orderThatArrivesAfterItsCancelIsReported(boolean isGatewayCancel) {
        recordRejectedCancel(isGatewayCancel);
        history.recordArrival(order);
        history.completeReport(order, VenueRowType.ACCEPTED);

        assertThat(checkWithoutEpochs()).contains(Check.UNAUTHORIZED_ARRIVAL);
    }

    @Test
    void skippedOrderThatNeverEndsIsLost() {
        recordRejectedCancel(true);

        assertThat(checkWithoutEpochs()).contains(Check.LOST_REQUEST);
    }

    @Test
    void secondArrivalIsReported() {
        history.recordArrival(order);
        history.completeReport(order, VenueRowType.ACCEPTED);
        history.recordArrival(order);

        assertThat(checkWithoutEpochs()).containsExactly(Check.DUPLICATE_ARRIVAL);
    }

    @Test
    void orderThatArrivedMustNotEndUnsent() {
        history.recordArrival(order);
        history.completeReport(order, VenueRowType.ACCEPTED);
        recordRejectedCancel(false);
        history.receiveEvent(order, EventType.CANCELED);

        assertThat(checkWithoutEpochs()).contains(Check.UNREPORTED_EVENT, Check.LOST_REPORT);
    }

    @Test
    void acceptanceMayPrecedeAnEarlierFillOnlyWithoutEpochs() {
        history.recordArrival(order);
        VenueRow fill = history.recordFill(order, 1, order.price);
        history.completeReport(order, VenueRowType.ACCEPTED);
        history.receiveReport(order, fill);

        assertThat(history.getFailedChecks()).containsExactly(Check.REPORT_ORDER);
        assertThat(checkWithoutEpochs()).isEmpty();
    }

    @Test
    void cancelThatNamesASkippedReplaceMustStillEndItsOrder() {
        history.recordArrival(order);
        history.completeReport(order, VenueRowType.ACCEPTED);
        TraceRow replace = history.receiveAck(history.sendReplace(2, order, 50, order.price));
        TraceRow cancel = history.receiveAck(history.sendCancel(3, replace));
        history.recordArrival(cancel);
        history.recordRow(cancel, VenueRowType.CANCEL_REJECTED);
        history.receiveEvent(replace, EventType.REPLACE_REJECTED).event.reason = Reason.UNANSWERED_REQUEST;
        assertThat(checkWithoutEpochs()).containsExactly(Check.LOST_REPORT);

        history.completeReport(order, VenueRowType.CANCELED);

        assertThat(checkWithoutEpochs()).isEmpty();
    }

    private void recordRejectedCancel(boolean isGatewayCancel) {
        TraceRow cancel = isGatewayCancel ? order : history.receiveAck(history.sendCancel(2, order));
        for (VenueRowType type : new VenueRowType[] {VenueRowType.CANCEL, VenueRowType.CANCEL_REJECTED}) {
            VenueRow row = history.recordRow(cancel, type);
            row.clientOrderId = isGatewayCancel ? 0 : cancel.clientOrderId;
            row.origClientOrderId = order.clientOrderId;
        }
    }

    private Set<Check> checkWithoutEpochs() {
        history.ledger.forEach(row -> row.epoch = VenueRow.NO_EPOCH);
        return history.getFailedChecks();
    }
}
