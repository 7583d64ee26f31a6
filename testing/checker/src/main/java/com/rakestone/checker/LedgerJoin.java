package com.rakestone.checker;

import com.rakestone.checker.history.Action;
import com.rakestone.checker.history.EventRow;
import com.rakestone.checker.history.VenueRow;
import com.rakestone.checker.history.VenueRowType;
import com.rakestone.checker.result.Check;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.TimeInForce;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Joins one strategy's rows of one venue's ledger with its requests and events. The ledger is read only as far as the
 * current event needs, so a report is buffered only if it is lost, reordered or behind an order that ended unsent.
 */
final class LedgerJoin {
    /** Null unless the venue speaks OUCH. */
    final @Nullable OuchAnswers ouchAnswers;

    private final StrategyContext context;
    private final String venue;
    private final int groupId;
    private final StrategyRecords.LedgerCursor ledger;
    private final ArrivalCheck arrivals;
    private final ExposureRecorder exposure;
    private final ReportOrderCheck reportOrder;
    private final Map<Report, LedgerPosition> undeliveredReports = new HashMap<>();

    LedgerJoin(StrategyContext context, String venue, int groupId, StrategyRecords.LedgerCursor ledger) {
        this.context = context;
        this.venue = venue;
        this.groupId = groupId;
        this.ledger = ledger;
        ouchAnswers = context.run().metadata.ouchVenues().contains(venue) ? new OuchAnswers(context) : null;
        arrivals = new ArrivalCheck(context, venue, groupId, ouchAnswers != null);
        exposure = new ExposureRecorder(context);
        reportOrder = new ReportOrderCheck(context, venue);
    }

    /** Marks the report that {@code row} delivers. If there is none, returns false after reading the whole ledger. */
    boolean matchReport(Report report, EventRow row) {
        LedgerPosition position = undeliveredReports.isEmpty() ? null : undeliveredReports.remove(report);
        if (position == null) {
            position = readUntilReport(report);
        }
        if (position == null) {
            return false;
        }
        if (position.delivery == Delivery.IN_ORDER && !context.run().isImported(context.strategyId(), row.event)) {
            reportOrder.checkDelivery(position.sessionId, position.rowNumber, row.event);
        }
        if (report.type() == EventType.FILLED && context.run().hasArrivalTimes) {
            context.timingListener().onFill(position.timeNs, row.receiveTimeNs);
        }
        return true;
    }

    /** Reads the remaining rows, reports what no event delivered, and adds this venue's streams to {@code output}. */
    void completeJoin(JoinOutput output) {
        readUntilReport(null);
        if (ouchAnswers != null) {
            ouchAnswers.checkReductions();
        }
        undeliveredReports.entrySet().removeIf(entry -> isVoidRejection(entry.getKey(), entry.getValue()));
        undeliveredReports.forEach((report, position) -> context.addViolation(
                Check.LOST_REPORT,
                report.clientOrderId(),
                describeReport(report, position.timeNs) + " never reached the strategy"));
        exposure.forEachStream(output::addLedgerStream);
        reportOrder.forEachStream(output::addSessionStream);
    }

    private @Nullable LedgerPosition readUntilReport(@Nullable Report expected) {
        VenueRow row = ledger.row;
        while (ledger.advanceRow()) {
            if (row.type.isArrival()) {
                joinArrival(row);
            } else if (!isGatewayCancelRejection(row.type.getEventType(), row.clientOrderId)) {
                Request request = context.requests().findRequest(groupId, row.clientOrderId);
                if (row.type == VenueRowType.REPLACED && request != null && request.isUnprotected()) {
                    // The venue has chosen a limit of its own, which no event has.
                    row.price = request.price;
                }
                if (ouchAnswers != null && request != null && tryConsumeOuchRow(ouchAnswers, request, row)) {
                    continue;
                }
                Report report = Report.of(row);
                if (request != null) {
                    exposure.recordReport(request, report, row.timeNs, row.timeNs);
                    checkFillOrKill(request.order, report, row.timeNs);
                    if (ouchAnswers != null && row.type == VenueRowType.REPLACED) {
                        recordReduction(ouchAnswers, request, row);
                    }
                }
                LedgerPosition position =
                        new LedgerPosition(row.sessionId, ledger.rowNumber, row.timeNs, classifyDelivery(row, request));
                if (report.equals(expected)) {
                    return position;
                }
                bufferReport(report, position);
            }
        }
        return null;
    }

    /** Returns false for a report whose event is due in ledger order. */
    private boolean tryConsumeOuchRow(OuchAnswers answers, Request request, VenueRow row) {
        if (row.type == VenueRowType.REPLACED && row.origClientOrderId == row.clientOrderId) {
            recordReduction(answers, request, row);
            return true;
        }
        if (row.type == VenueRowType.REPLACE_REJECTED) {
            exposure.recordReport(request, Report.of(row), row.timeNs, row.timeNs);
            answers.recordVenueRejection(request);
            return true;
        }
        // A replace to at most the executed quantity ends its order like a fill, without a CANCELED event.
        return row.type == VenueRowType.CANCELED
                && request.action == Action.REPLACE
                && request.order != null
                && !exposure.isWorking(request.order);
    }

    /** A better price has no event, so only the quantity of a REPLACED row can restate its order. */
    private void recordReduction(OuchAnswers answers, Request request, VenueRow row) {
        if (row.quantity < request.quantity) {
            answers.recordVenueReduction(request, row.quantity);
            exposure.recordReport(request, Report.ofReduction(row.clientOrderId, row.quantity), row.timeNs, row.timeNs);
        }
    }

    private Delivery classifyDelivery(VenueRow row, @Nullable Request request) {
        if (row.epoch != VenueRow.NO_EPOCH || ouchAnswers != null || request == null || request.order == null) {
            return Delivery.IN_ORDER;
        }
        if (row.type == VenueRowType.CANCEL_REJECTED && request.order.hasReplace) {
            Request target = context.requests().findRequest(groupId, row.origClientOrderId);
            return target != null && target.action == Action.REPLACE && !target.hasArrived
                    ? Delivery.LATE_OR_VOID
                    : Delivery.LATE;
        }
        return row.type == VenueRowType.ACCEPTED && request.order.hasFill ? Delivery.EARLY : Delivery.IN_ORDER;
    }

    /** Returns whether the end of its order has answered a rejected cancel. Call it after the last row. */
    private boolean isVoidRejection(Report report, LedgerPosition position) {
        Order order = context.requests().findOrder(groupId, report.clientOrderId());
        return report.type() == EventType.CANCEL_REJECTED
                && order != null
                && (order.isSkipped() || (position.delivery == Delivery.LATE_OR_VOID && order.isCanceled()));
    }

    private void checkFillOrKill(@Nullable Order order, Report report, long timeNs) {
        if (order == null) {
            return;
        }
        order.hasFill |= report.type() == EventType.FILLED;
        if (order.timeInForce == TimeInForce.FOK
                && ((report.type() == EventType.REPLACED && !order.hasStopPrice())
                        || (report.type() == EventType.CANCELED && order.hasFill))) {
            context.addViolation(
                    Check.LIFECYCLE,
                    report.clientOrderId(),
                    describeReport(report, timeNs) + " shows that a FOK order has rested or partly filled");
        }
    }

    private void joinArrival(VenueRow row) {
        Request request = arrivals.matchArrival(row);
        if (request != null && request.order != null && request.action != Action.CANCEL) {
            exposure.recordAdmission(
                    request, request.order, Admission.ofArrival(request, request.order, row.timeNs), row.timeNs);
        }
    }

    private void bufferReport(Report report, LedgerPosition position) {
        if (undeliveredReports.putIfAbsent(report, position) != null) {
            context.addViolation(
                    Check.LIFECYCLE,
                    report.clientOrderId(),
                    describeReport(report, position.timeNs) + " repeats an earlier report");
        }
    }

    /** The rejection of a cancel that the gateway made itself answers no request, so its delivery is optional. */
    static boolean isGatewayCancelRejection(EventType type, long clientOrderId) {
        return type == EventType.CANCEL_REJECTED && clientOrderId == 0;
    }

    private String describeReport(Report report, long timeNs) {
        return report + " from " + venue + " (time_ns=" + timeNs + ")";
    }

    /** When a report's event is due. Only a FIX session departs from ledger order. */
    private enum Delivery {
        IN_ORDER,
        /** An ACCEPTED that follows its order's first fill is delivered before that fill. */
        EARLY,
        /** A cancel that may have named a rejected replace is repeated, and the second rejection is delivered. */
        LATE,
        /** The same for a cancel that named a skipped replace, whose repetition can succeed. */
        LATE_OR_VOID
    }

    private record LedgerPosition(int sessionId, long rowNumber, long timeNs, Delivery delivery) {}
}
