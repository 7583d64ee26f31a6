package com.rakestone.checker;

import com.rakestone.checker.history.Action;
import com.rakestone.checker.history.EventRow;
import com.rakestone.checker.result.Check;
import com.rakestone.protocol.Event;
import com.rakestone.protocol.FixedPoint;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Joins one strategy's sequenced events from one group with its requests and the ledgers. */
final class EventJoin {
    private final StrategyContext context;
    private final Map<String, LedgerJoin> ledgersByVenue;
    private final SequenceCheck sequence;
    private final ExposureRecorder exposure;
    private @Nullable StrategyLimitCheck strategyLimits;

    EventJoin(StrategyContext context, Map<String, LedgerJoin> ledgersByVenue) {
        this.context = context;
        this.ledgersByVenue = ledgersByVenue;
        sequence = new SequenceCheck(context);
        exposure = new ExposureRecorder(context);
    }

    void joinEvent(EventRow row) {
        sequence.checkEvent(row);
        Request request = context.requests().findRequest(row.groupId, row.event.clientOrderId);
        switch (row.event.type) {
            case ACKED, DENIED -> joinOutcome(row, request);
            case ACCEPTED, REJECTED, FILLED, CANCELED, BUSTED, REPLACED, REPLACE_REJECTED, CANCEL_REJECTED ->
                joinReport(row, request);
            case ID_CONFLICT -> addViolation(Check.RETRY, row, "must not have a sequence");
            default -> {}
        }
    }

    void forEachStream(BiConsumer<String, StrategyStream> consumer) {
        exposure.forEachStream(consumer);
    }

    /** An amount that {@code scale} cannot express then matches no report in the ledger. */
    private static void convertAmounts(Event event, Scale scale) {
        if (event.scaleCode != scale.getCode()) {
            event.quantity = FixedPoint.rescaleExactly(
                    event.quantity, event.getScale().quantityDecimals(), scale.quantityDecimals());
            event.price =
                    FixedPoint.rescaleExactly(event.price, event.getScale().priceDecimals(), scale.priceDecimals());
            event.scaleCode = scale.getCode();
        }
    }

    private void joinOutcome(EventRow row, @Nullable Request request) {
        if (request == null) {
            addViolation(Check.OUTCOME, row, "answers no request that the trace routes to group " + row.groupId);
        } else if (request.hasOutcome()) {
            addViolation(Check.OUTCOME, row, "is a second outcome; the first is " + request.describeOutcome());
        } else {
            request.setOutcome(row);
            if (strategyLimits == null) {
                strategyLimits = new StrategyLimitCheck(context, row.groupId);
            }
            strategyLimits.checkOutcome(request, row.event);
            if (request.isAcked() && request.action != Action.CANCEL_ALL) {
                joinAck(row, request);
            }
        }
    }

    private void joinAck(EventRow row, Request request) {
        Order order = request.order;
        if (order == null || !order.newRequest.isAcked()) {
            addViolation(
                    Check.LIFECYCLE, row, "targets " + request.origClientOrderId + ", which is not an acked order");
        } else if (request.action != Action.CANCEL) {
            Admission ack = Admission.ofAck(request, row);
            OrderLimitCheck.checkAck(context, request, order, ack, exposure.isReducing(request, order));
            exposure.recordAdmission(request, order, ack, row.event.journalIndex);
        }
    }

    private void joinReport(EventRow row, @Nullable Request request) {
        if (request != null && request.order != null) {
            convertAmounts(row.event, context.run().getScale(request.order.symbol));
        }
        Report report = Report.of(row.event);
        if (LedgerJoin.isGatewayCancelRejection(report.type(), report.clientOrderId())) {
            return;
        }
        Order order = request == null ? null : request.order;
        if (request == null || order == null) {
            addViolation(Check.UNREPORTED_EVENT, row, "names no order in the trace");
            return;
        }
        LedgerJoin ledger = ledgersByVenue.get(order.newRequest.venue);
        OuchAnswers ouchAnswers = ledger == null ? null : ledger.ouchAnswers;
        if (ouchAnswers != null
                && report.type() == EventType.REPLACED
                && (request.action == Action.NEW || request.hasVenueAnswer)) {
            joinReduction(row, request, order, ouchAnswers);
            return;
        }
        if (request.action == Action.REPLACE && isUnsentReplace(row)) {
            request.unsentTimeNs = row.receiveTimeNs;
            if (ouchAnswers != null) {
                ouchAnswers.recordUnsentReplace(order);
            }
        } else if (ouchAnswers != null
                && (report.type() == EventType.REPLACE_REJECTED || report.type() == EventType.CANCEL_REJECTED)) {
            ouchAnswers.recordRejection(request, order, row);
        } else if (ledger != null && !ledger.matchReport(report, row) && !endsUnsentRequest(report.type(), order)) {
            addViolation(
                    Check.UNREPORTED_EVENT,
                    row,
                    "has no undelivered report in the ledger of " + order.newRequest.venue);
        }
        checkLifecycle(row, request, order);
        if (report.type() == EventType.CANCELED) {
            order.canceledTimeNs = row.receiveTimeNs;
        }
        exposure.recordReport(request, report, row.event.journalIndex, row.receiveTimeNs);
        if (ouchAnswers != null && order.endJournalIndex == 0 && !exposure.isWorking(order)) {
            order.endJournalIndex = row.event.journalIndex;
        }
    }

    private void joinReduction(EventRow row, Request version, Order order, OuchAnswers answers) {
        if (!exposure.isWorking(order)) {
            addViolation(Check.LIFECYCLE, row, "follows the end of order " + order.getOrderId());
        }
        answers.recordDeliveredReduction(version, row.event.quantity);
        exposure.recordReport(
                version,
                Report.ofReduction(version.clientOrderId, row.event.quantity),
                row.event.journalIndex,
                row.receiveTimeNs);
    }

    /** No venue uses these reasons. {@link ArrivalCheck} demands that the replace never arrives. */
    private static boolean isUnsentReplace(EventRow row) {
        Reason reason = row.event.reason;
        return row.event.type == EventType.REPLACE_REJECTED
                && (reason == Reason.SEND_DEADLINE
                        || reason == Reason.HALTED
                        || reason == Reason.UNSENT
                        || reason == Reason.VENUE_QUANTITY_UNKNOWN
                        || reason == Reason.UNANSWERED_REQUEST);
    }

    private static boolean endsUnsentRequest(EventType type, Order order) {
        return !order.newRequest.hasArrived
                && (type == EventType.CANCELED
                        || type == EventType.REPLACE_REJECTED
                        || type == EventType.CANCEL_REJECTED);
    }

    /** Fills and busts are venue facts: they may precede ACCEPTED and follow the end of the order. */
    private void checkLifecycle(EventRow row, Request request, Order order) {
        EventType type = row.event.type;
        boolean needsWorkingOrder =
                type == EventType.CANCELED || type == EventType.REJECTED || type == EventType.REPLACED;
        if (!request.isAcked()) {
            addViolation(
                    Check.LIFECYCLE,
                    row,
                    "is not preceded by ACKED; the outcome so far is " + request.describeOutcome());
        } else if (needsWorkingOrder && !exposure.isWorking(order)) {
            addViolation(Check.LIFECYCLE, row, "follows the end of order " + order.getOrderId());
        }
        switch (type) {
            case ACCEPTED, REJECTED -> checkVenueAnswer(row, request, Action.NEW);
            case REPLACED, REPLACE_REJECTED -> checkVenueAnswer(row, request, Action.REPLACE);
            case CANCEL_REJECTED -> checkVenueAnswer(row, request, Action.CANCEL);
            default -> {}
        }
    }

    private void checkVenueAnswer(EventRow row, Request request, Action expectedAction) {
        if (request.action != expectedAction) {
            addViolation(Check.LIFECYCLE, row, "cannot answer a " + request.action + " request");
        } else if (request.hasVenueAnswer) {
            addViolation(Check.LIFECYCLE, row, "is a second answer from the venue");
        } else {
            request.hasVenueAnswer = true;
            if (!context.run().hasArrivalTimes) {
                request.deliveryTimeNs = row.receiveTimeNs;
            }
        }
    }

    private void addViolation(Check check, EventRow row, String problem) {
        context.addViolation(check, row.event.clientOrderId, row.event + " " + problem);
    }
}
