package com.rakestone.engine;

import static com.rakestone.engine.SequencedLink.REPORT_TIMEOUT_MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Capacities;
import com.rakestone.engine.api.Command;
import com.rakestone.engine.state.OrderExtensionTable;
import com.rakestone.engine.state.OrderTable;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.FixOrderId;
import com.rakestone.protocol.InboundMessage;
import com.rakestone.protocol.OutboundMessage;
import com.rakestone.protocol.RequestRecord;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.VenueOrderStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A logged-on FIX venue whose reports have the order's state. Its executions are buys of XYZ for MAIN at 20. */
final class ReportingVenue {
    final EngineFixture fixture;
    final SequencedLink link;

    /** Every cancel that {@link #takeRequests} has read. */
    final List<OutboundMessage> cancels = new ArrayList<>();

    ReportingVenue() {
        fixture = new EngineFixture(EngineFixture.createTopology(Capacities.DEFAULTS));
        link = new SequencedLink(fixture);
        link.logOn();
    }

    /** Submits a buy at 20, accepts it, and discards the output. */
    void openOrder(long orderId, long quantity) {
        fixture.submitOrder(TestOrder.buy(orderId, quantity, 20));
        link.receive(InboundType.ACCEPTED, orderId);
        takeRequests();
    }

    /** Returns the requests that the gateway has written since the previous call, such as {@code CANCEL 0 of 1}. */
    List<String> takeRequests() {
        List<OutboundMessage> output = link.takeOutput();
        output.stream()
                .filter(message -> message.getType() == OutboundMessage.Type.CANCEL)
                .forEach(cancels::add);
        return output.stream()
                .map(message -> SequencedLink.describeMessage(message).replaceFirst("\\d+ ", ""))
                .filter(message -> message.matches("(NEW_ORDER|CANCEL|REPLACE).*"))
                .toList();
    }

    /** Lets {@code count} report timeouts pass while only the session layer answers. Returns the requests. */
    List<String> passTimeouts(int count) {
        List<String> requests = new ArrayList<>();
        for (int index = 0; index < 2 * count; index++) {
            link.fireTimer(REPORT_TIMEOUT_MS / 2);
            requests.addAll(takeRequests());
            link.confirmSlots();
        }
        return requests;
    }

    List<Event> sendReport(
            InboundType type, long id, VenueOrderStatus status, long cumulativeQuantity, long leavesQuantity) {
        return sendReport(type, id, status, cumulativeQuantity, leavesQuantity, message -> {});
    }

    List<Event> sendReport(
            InboundType type,
            long id,
            VenueOrderStatus status,
            long cumulativeQuantity,
            long leavesQuantity,
            Consumer<InboundMessage> modifier) {
        return link.receive(type, id, message -> {
            message.hasOrderState = true;
            message.requestId.setId(link.tradingDay, 1, id);
            message.orderStatus = status;
            message.cumulativeQuantity = cumulativeQuantity;
            message.leavesQuantity = leavesQuantity;
            modifier.accept(message);
        });
    }

    /** The fill's ExecID is {@code executionId}. */
    List<Event> sendFill(long id, long executionId, long quantity, long cumulativeQuantity, long leavesQuantity) {
        VenueOrderStatus status = leavesQuantity == 0 ? VenueOrderStatus.FILLED : VenueOrderStatus.WORKING;
        return sendReport(
                InboundType.FILLED, id, status, cumulativeQuantity, leavesQuantity, setTerms(executionId, 0, quantity));
    }

    Consumer<InboundMessage> setTerms(long executionId, long referencedId, long quantity) {
        return message -> {
            message.executionId = executionId;
            message.referencedExecutionId = referencedId;
            message.quantity = quantity;
            message.price = 20;
            message.side = Side.BUY;
            message.accountId = fixture.output.referenceData.accounts().findId("MAIN");
            message.symbolId = fixture.output.referenceData.symbols().findId("XYZ");
        };
    }

    /** Rejects the latest cancel. */
    List<Event> rejectCancel(VenueOrderStatus status, Reason reason) {
        takeRequests();
        return answerCancel(cancels.get(cancels.size() - 1), InboundType.CANCEL_REJECTED, status, reason);
    }

    List<Event> confirmCancel() {
        takeRequests();
        return answerCancel(
                cancels.get(cancels.size() - 1), InboundType.CANCELED, VenueOrderStatus.CANCELED, Reason.NONE);
    }

    List<Event> answerCancel(OutboundMessage cancel, InboundType type, VenueOrderStatus status, Reason reason) {
        long cancelId = RequestRecord.getClientOrderId(cancel.getWords(), 0);
        return sendReport(type, cancel.getArgument(), status, InboundMessage.ABSENT, InboundMessage.ABSENT, message -> {
            message.reason = reason;
            message.originalId.setId(link.tradingDay, 1, cancel.getArgument());
            message.requestId.setId(
                    link.tradingDay,
                    cancelId == 0 ? FixOrderId.GATEWAY_STRATEGY_ID : 1,
                    cancelId == 0
                            ? FixOrderId.computeGatewayCancelId(
                                    link.sessionId, cancel.getSequenceNumber(), cancel.getResetCount())
                            : cancelId);
        });
    }

    /** Gives the open orders the state of those that had fills before version 4, which first recorded busts and corrections. */
    void markFillsUntracked() {
        OrderTable orders = fixture.getState().orders;
        orders.streamRows()
                .filter(order -> orders.getFilledQuantity(order) > 0)
                .forEach(order -> orders.extensions.setFlag(order, OrderExtensionTable.HAS_UNTRACKED_FILLS, true));
    }

    /** Lets the status requests after busts fall due. Returns their number. */
    long awaitStatusRequests() {
        link.fireTimer(200);
        return link.takeMessages().stream()
                .filter(message -> message.contains("STATUS_REQUEST"))
                .count();
    }

    /** States that the venue's statement up to now has been imported. Returns the reservations that remain. */
    long settleExecutions() {
        return fixture.applyCommand(new Command.SettleExecutions(1, fixture.wallClockNs, true))
                .affectedCount();
    }

    long getWorkingNotional() {
        return fixture.getExposure().workingNotional();
    }

    /** Asserts that the replace is rejected unsent, and that its order keeps {@code reservedQuantity} and gets no cancel. */
    void assertReplaceIsRejected(long replaceId, long reservedQuantity) {
        assertThat(takeRequests()).isEmpty();
        assertThat(fixture.output.events)
                .filteredOn(event -> event.type == EventType.REPLACE_REJECTED && event.clientOrderId == replaceId)
                .extracting(event -> event.reason)
                .containsExactly(Reason.VENUE_QUANTITY_UNKNOWN);
        assertThat(takeRequests()).isEmpty();
        assertThat(getWorkingNotional()).isEqualTo(reservedQuantity * 20);
    }

    void assertNothingRemains() {
        assertThat(getWorkingNotional()).isZero();
        assertThat(fixture.engine.getVenueQueue(link.sessionId).getUnansweredCount())
                .isZero();
        assertThat(fixture.getActiveAlarms()).isEmpty();
    }
}
