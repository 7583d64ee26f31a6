package com.rakestone.engine;

import static com.rakestone.protocol.Frame.HEADER_LENGTH;

import com.rakestone.engine.api.VenueQueue;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.Frame;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.ExecutionReportEntryEncoder;
import com.rakestone.protocol.sbe.OrderReportEntryEncoder;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.SessionDownEntryEncoder;
import com.rakestone.protocol.sbe.SessionReconciledEntryEncoder;
import com.rakestone.protocol.sbe.SessionResetEntryEncoder;
import com.rakestone.protocol.sbe.VenueCancelOrderDecoder;
import com.rakestone.protocol.sbe.VenueNewOrderDecoder;
import com.rakestone.protocol.sbe.VenueReplaceOrderDecoder;
import com.rakestone.protocol.sbe.VenueRestartEntryEncoder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.agrona.concurrent.UnsafeBuffer;

/** Reads one session's queue as wire frames and journals the reports that a test asks for. */
final class FakeVenue {
    record Request(long number, int type, int strategyId, long orderId) {}

    final VenueQueue queue;
    long lastSequence;

    private final EngineFixture fixture;
    private final int sessionId;
    private long lastLogonNumber;

    FakeVenue(EngineFixture fixture, int sessionId) {
        this.fixture = fixture;
        this.sessionId = sessionId;
        queue = fixture.engine.getVenueQueue(sessionId);
    }

    UnsafeBuffer encodeRequest(long number) {
        return new UnsafeBuffer(RequestFrames.encodeRequest(queue, number, fixture.output.referenceData));
    }

    List<Request> listRequests() {
        return LongStream.iterate(
                        queue.findNextRequestNumber(0),
                        number -> number != VenueQueue.NO_REQUEST,
                        queue::findNextRequestNumber)
                .mapToObj(this::decodeRequest)
                .toList();
    }

    /** Answers the oldest unanswered request. */
    List<Event> answerRequest(boolean isConfirmed) {
        Request request = decodeRequest(queue.findNextRequestNumber(0));
        EventType type = switch (request.type()) {
            case VenueNewOrderDecoder.TEMPLATE_ID -> isConfirmed ? EventType.ACCEPTED : EventType.REJECTED;
            case VenueCancelOrderDecoder.TEMPLATE_ID -> isConfirmed ? EventType.CANCELED : EventType.CANCEL_REJECTED;
            case VenueReplaceOrderDecoder.TEMPLATE_ID -> isConfirmed ? EventType.REPLACED : EventType.REPLACE_REJECTED;
            default -> EventType.DAY_CLOSED;
        };
        return sendReport(request, type, isConfirmed ? Reason.NONE : Reason.VENUE_REJECTED);
    }

    List<Event> confirmRequests() {
        List<Event> events = new ArrayList<>();
        for (int count = queue.getUnansweredCount(); count > 0; count--) {
            events.addAll(answerRequest(true));
        }
        return events;
    }

    List<Event> cancelUnsolicited(TestOrder order, Reason reason) {
        return sendReport(new Request(0, 0, order.strategyId(), order.id()), EventType.CANCELED, reason);
    }

    List<Event> sendReport(Request request, EventType type, Reason reason) {
        return sendReport(request, type, reason, fixture.engine.getTradingDay());
    }

    List<Event> sendReport(Request request, EventType type, Reason reason, int tradingDay) {
        return fixture.applyEntry(new OrderReportEntryEncoder()
                .wrap(fixture.body, 0)
                .sessionId(sessionId)
                .sequence(++lastSequence)
                .requestNumber(request.number())
                .orderId(request.orderId())
                .strategyId(request.strategyId())
                .tradingDay(tradingDay)
                .type(type)
                .reason(reason));
    }

    ExecutionReportEntryEncoder prepareFill(TestOrder order, long quantity, long price) {
        lastSequence++;
        return new ExecutionReportEntryEncoder()
                .wrap(fixture.body, 0)
                .sessionId(sessionId)
                .sequence(lastSequence)
                .executionId(lastSequence)
                .orderId(order.id())
                .clientOrderId(order.id())
                .strategyId(order.strategyId())
                .account(order.account())
                .symbol(order.symbol())
                .side(order.side())
                .quantity(quantity)
                .price(price)
                .tradingDay(fixture.engine.getTradingDay())
                .type(EventType.FILLED);
    }

    List<Event> fillOrder(TestOrder order, long quantity, long price) {
        return fixture.applyEntry(prepareFill(order, quantity, price));
    }

    List<Event> bustFill(TestOrder order, long quantity, long price) {
        return fixture.applyEntry(prepareFill(order, quantity, price).type(EventType.BUSTED));
    }

    SessionReconciledEntryEncoder prepareReconciled(long lastRequestNumber) {
        return new SessionReconciledEntryEncoder()
                .wrap(fixture.body, 0)
                .sessionId(sessionId)
                .epoch(fixture.epoch)
                .logonNumber(++lastLogonNumber)
                .lastRequestNumber(lastRequestNumber)
                .wallClockNs(fixture.wallClockNs)
                .maxRequestsPerSecond(0);
    }

    List<Event> reconcileSession(long lastRequestNumber) {
        return fixture.applyEntry(prepareReconciled(lastRequestNumber));
    }

    /** Journals reset entries, as a primary does, until no reset is due or a restore has paused the session. */
    List<Event> resetSession(long lastRequestNumber) {
        List<Event> events = new ArrayList<>();
        do {
            events.addAll(fixture.applyEntry(new SessionResetEntryEncoder()
                    .wrap(fixture.body, 0)
                    .sessionId(sessionId)
                    .lastRequestNumber(lastRequestNumber)));
        } while (queue.isResetDue() && queue.getPause() == VenueQueue.Pause.NONE);
        return events;
    }

    void restartVenue(long retainedSequence) {
        lastSequence = retainedSequence;
        fixture.applyEntry(new VenueRestartEntryEncoder()
                .wrap(fixture.body, 0)
                .sessionId(sessionId)
                .incarnation(queue.getIncarnation() + 1)
                .retainedReportSequence(retainedSequence));
    }

    List<Event> markDown() {
        return fixture.applyEntry(
                new SessionDownEntryEncoder().wrap(fixture.body, 0).sessionId(sessionId));
    }

    private Request decodeRequest(long number) {
        UnsafeBuffer frame = encodeRequest(number);
        int type = Frame.getType(frame, 0);
        long orderId = switch (type) {
            case VenueCancelOrderDecoder.TEMPLATE_ID ->
                new VenueCancelOrderDecoder().wrap(frame, HEADER_LENGTH, 0, 0).orderId();
            case VenueReplaceOrderDecoder.TEMPLATE_ID ->
                new VenueReplaceOrderDecoder().wrap(frame, HEADER_LENGTH, 0, 0).orderId();
            default -> queue.getClientOrderId(number);
        };
        return new Request(number, type, queue.getStrategyId(number), orderId);
    }
}
