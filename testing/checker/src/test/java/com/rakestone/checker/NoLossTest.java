package com.rakestone.checker;

import static com.rakestone.checker.HistoryRecorder.toPrice;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.checker.history.Action;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.checker.history.VenueRow;
import com.rakestone.checker.history.VenueRowType;
import com.rakestone.checker.result.Check;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Promise 1: nothing acknowledged or reported is lost, and nothing else reaches a venue or a strategy. */
class NoLossTest {
    private final HistoryRecorder history = new HistoryRecorder();

    @Test
    void completeLifecyclePasses() {
        TraceRow order = history.completeRequest(history.sendNew(1));
        VenueRow fill = history.completeFill(order, 10);
        TraceRow replace = history.completeRequest(history.sendReplace(2, order, 50, toPrice(21)));
        history.recordArrival(history.receiveAck(history.sendCancel(3, order)));
        history.completeReport(replace, VenueRowType.CANCELED);
        history.receiveReport(replace, history.recordBust(replace, fill));
        assertThat(history.checkHistory().violations()).isEmpty();
    }

    @Test
    void ackedOrderThatNeverArrivesIsReportedWithItsEvidence() {
        history.receiveAck(history.sendNew(7));
        assertThat(history.checkHistory().violations())
                .singleElement()
                .asString()
                .contains("promise 1 LOST_REQUEST", "strategy=1", "client_order_id=7", "never reached ALPHA");
    }

    @Test
    void ackedCancelOfSentOrderMustArrive() {
        TraceRow order = history.completeRequest(history.sendNew(1));
        history.receiveAck(history.sendCancel(2, order));
        history.completeReport(order, VenueRowType.CANCELED);
        assertThat(history.getFailedChecks()).containsExactly(Check.LOST_REQUEST);
    }

    @Test
    void orderThatEndsUnsentEndsItsQueuedRequests() {
        TraceRow order = history.receiveAck(history.sendNew(1));
        history.receiveAck(history.sendCancel(3, history.receiveAck(history.sendReplace(2, order, 50, order.price))));
        history.receiveEvent(order, EventType.CANCELED);
        history.completeRequest(history.sendNew(4));
        assertThat(history.checkHistory().violations()).isEmpty();
    }

    @Test
    void replaceThatEndsUnsentMustNotArrive() {
        TraceRow order = history.completeRequest(history.sendNew(1));
        TraceRow replace = history.receiveAck(history.sendReplace(2, order, 50, order.price));
        history.receiveEvent(replace, EventType.REPLACE_REJECTED).event.reason = Reason.SEND_DEADLINE;
        assertThat(history.checkHistory().violations()).isEmpty();

        history.recordArrival(replace);
        assertThat(history.getFailedChecks()).containsExactly(Check.UNAUTHORIZED_ARRIVAL);
    }

    @Test
    void cancelOfUnsentOrderMustNotArrive() {
        TraceRow order = history.receiveAck(history.sendNew(1));
        history.recordArrival(history.receiveAck(history.sendCancel(2, order)));
        history.receiveEvent(order, EventType.CANCELED);
        assertThat(history.getFailedChecks()).containsExactly(Check.UNAUTHORIZED_ARRIVAL);
    }

    @Test
    void orderThatArrivedMustNotEndUnsent() {
        TraceRow order = history.receiveAck(history.sendNew(1));
        history.receiveEvent(order, EventType.CANCELED);
        history.recordArrival(order);
        assertThat(history.getFailedChecks()).containsExactly(Check.UNREPORTED_EVENT);
    }

    @Test
    void deniedOrderMustNotArrive() {
        history.recordArrival(history.receiveDenial(history.sendNew(1), Reason.POSITION_LIMIT));
        assertThat(history.getFailedChecks()).containsExactly(Check.UNAUTHORIZED_ARRIVAL);
    }

    @Test
    void unrequestedOrderMustNotArrive() {
        history.recordArrival(history.sendNew(1));
        history.trace.clear();
        assertThat(history.getFailedChecks()).containsExactly(Check.UNAUTHORIZED_ARRIVAL);
    }

    @Test
    void gatewayCancelNeedsNoRequestButNeedsAnOrder() {
        TraceRow cancel = history.sendCancel(0, history.completeRequest(history.sendNew(1)));
        history.trace.remove(cancel);
        VenueRow arrival = history.recordArrival(cancel);
        history.recordRow(cancel, VenueRowType.CANCEL_REJECTED);
        assertThat(history.checkHistory().violations()).isEmpty();

        arrival.origClientOrderId = 9;
        assertThat(history.getFailedChecks()).containsExactly(Check.UNAUTHORIZED_ARRIVAL);
    }

    @Test
    void cancelAllNeedsNoArrival() {
        history.receiveAck(history.sendNew(1)).action = Action.CANCEL_ALL;
        assertThat(history.checkHistory().violations()).isEmpty();
    }

    @Test
    void cancelAllNeedsAnOutcomeFromEveryGroup() {
        history.usePerVenueLayout();
        history.metadata.groupByVenue(Map.of("ALPHA", 1, "BRAVO", 2));
        history.receiveDenial(history.sendNew(1, "BRAVO", Side.BUY, 100), Reason.HALTED);
        TraceRow cancelAll = history.receiveAck(history.sendNew(2));
        cancelAll.action = Action.CANCEL_ALL;
        assertThat(history.getFailedChecks()).containsExactly(Check.UNANSWERED);

        history.groupRouter = request -> 2;
        history.receiveAck(cancelAll);
        assertThat(history.checkHistory().violations()).isEmpty();
    }

    static List<Consumer<VenueRow>> getArrivalMutations() {
        return List.of(
                row -> row.quantity++,
                row -> row.price++,
                row -> row.side = Side.SELL,
                row -> row.symbol = "OTHER",
                row -> row.account = "OTHER",
                row -> row.venue = "BRAVO",
                row -> row.type = VenueRowType.REPLACE);
    }

    @ParameterizedTest
    @MethodSource("getArrivalMutations")
    void arrivalMustHaveTheRequestedFields(Consumer<VenueRow> mutation) {
        mutation.accept(history.recordArrival(history.receiveAck(history.sendNew(1))));
        assertThat(history.getFailedChecks()).containsExactly(Check.ARRIVAL_MISMATCH);
    }

    @Test
    void orderMustArriveWithItsInstructions() {
        TraceRow order = history.sendNew(1);
        order.instructions = OrderInstructions.NONE.withText(OrderInstructions.Field.USER_TAG, "a");
        history.recordArrival(history.receiveAck(order)).instructions = OrderInstructions.NONE;
        assertThat(history.getFailedChecks()).containsExactly(Check.ARRIVAL_MISMATCH);
    }

    @Test
    void fillOrKillOrderMustNotFillPartly() {
        TraceRow order = history.completeRequest(history.sendNew(1));
        history.completeFill(order, 10);
        history.receiveReport(order, history.recordRow(order, VenueRowType.CANCELED));
        assertThat(history.getFailedChecks()).isEmpty();
        order.timeInForce = TimeInForce.FOK;
        assertThat(history.getFailedChecks()).containsExactly(Check.LIFECYCLE);
    }

    @Test
    void cancelMustArriveWithTheRequestedTarget() {
        TraceRow order = history.completeRequest(history.sendNew(1));
        history.completeRequest(history.sendNew(2));
        history.recordArrival(history.receiveAck(history.sendCancel(3, order))).origClientOrderId = 2;
        assertThat(history.getFailedChecks()).containsExactly(Check.ARRIVAL_MISMATCH);
    }

    @Test
    void fillAndBustMustBeDelivered() {
        TraceRow order = history.completeRequest(history.sendNew(1));
        history.recordBust(order, history.recordFill(order, 10, order.price));
        assertThat(history.checkHistory().violationCounts()).isEqualTo(Map.of(Check.LOST_REPORT, 2L));
    }

    @Test
    void fillMustNotBeDeliveredTwice() {
        TraceRow order = history.completeRequest(history.sendNew(1));
        history.receiveReport(order, history.completeFill(order, 10));
        assertThat(history.getFailedChecks()).containsExactly(Check.UNREPORTED_EVENT);
    }

    static List<Consumer<VenueRow>> getFillMutations() {
        return List.of(row -> row.quantity++, row -> row.price--, row -> row.executionId++);
    }

    @ParameterizedTest
    @MethodSource("getFillMutations")
    void fillMustBeDeliveredUnchanged(Consumer<VenueRow> mutation) {
        mutation.accept(history.completeFill(history.completeRequest(history.sendNew(1)), 10));
        assertThat(history.getFailedChecks()).containsExactly(Check.LOST_REPORT, Check.UNREPORTED_EVENT);
    }

    @Test
    void eventMustNameAnOrder() {
        history.receiveEvent(history.completeRequest(history.sendNew(1)), EventType.FILLED).event.clientOrderId = 9;
        assertThat(history.getFailedChecks()).containsExactly(Check.UNREPORTED_EVENT);
    }
}
