package com.rakestone.checker;

import static com.rakestone.checker.result.RequestTiming.NO_TIME;

import com.rakestone.checker.history.Action;
import com.rakestone.checker.history.EventRow;
import com.rakestone.checker.result.Check;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Checks the answers to one strategy's cancels and replaces at one OUCH venue. A cancel arrives without an ID, and a request
 * for an ended order has neither an arrival nor an answer, so the gateway rejects it itself. The venue can also
 * lower an order's quantity.
 */
final class OuchAnswers {
    private record Reduction(Request version, long quantity) {}

    private final StrategyContext context;
    private final Set<Reduction> venueReductions = new LinkedHashSet<>();
    private final Set<Reduction> deliveredReductions = new LinkedHashSet<>();
    private final Set<Request> replacesRejectedByVenue = new HashSet<>();
    private final Map<Request, Long> rejectionIndexes = new HashMap<>();
    private final Set<Order> ordersWithRejectedReplace = new HashSet<>();

    /** These can have named the number of a rejected replace, for which the venue has no order. */
    private final Set<Request> replacesAfterRejection = new HashSet<>();

    OuchAnswers(StrategyContext context) {
        this.context = context;
    }

    void recordVenueReduction(Request version, long quantity) {
        venueReductions.add(new Reduction(version, quantity));
    }

    void recordDeliveredReduction(Request version, long quantity) {
        if (!deliveredReductions.add(new Reduction(version, quantity))) {
            addViolation(Check.LIFECYCLE, version, "was lowered to " + quantity + " twice");
        }
    }

    /** Call it after every event and ledger row. */
    void checkReductions() {
        for (Reduction reduction : venueReductions) {
            if (!deliveredReductions.remove(reduction)) {
                addViolation(
                        Check.LOST_REPORT,
                        reduction.version(),
                        "was lowered to " + reduction.quantity() + " by the venue, without an event");
            }
        }
        deliveredReductions.forEach(reduction -> addViolation(
                Check.UNREPORTED_EVENT,
                reduction.version(),
                "was lowered to " + reduction.quantity() + " by an event, but not in the ledger"));
    }

    void recordVenueRejection(Request replace) {
        replacesRejectedByVenue.add(replace);
    }

    /** Records the event that rejects a cancel or replace, which need not be in ledger order. */
    void recordRejection(Request request, Order order, EventRow row) {
        rejectionIndexes.put(request, row.event.journalIndex);
        if (request.action == Action.REPLACE && !ordersWithRejectedReplace.add(order)) {
            replacesAfterRejection.add(request);
        }
        request.unsentTimeNs = row.receiveTimeNs;
    }

    /** Records a replace that the gateway has withheld. */
    void recordUnsentReplace(Order order) {
        ordersWithRejectedReplace.add(order);
    }

    /**
     * Checks an acked cancel or replace, and returns whether that replaces the check of its arrival. Call it after every
     * event and ledger row.
     */
    boolean checkAmendment(Request request, Order order) {
        Long rejectionIndex = rejectionIndexes.get(request);
        boolean isLate =
                rejectionIndex != null && order.endJournalIndex != 0 && order.endJournalIndex <= rejectionIndex;
        if (request.action == Action.CANCEL) {
            checkCancel(request, order, rejectionIndex != null, isLate);
            return true;
        }
        boolean isRejectedByVenue = replacesRejectedByVenue.contains(request);
        if (rejectionIndex == null) {
            if (isRejectedByVenue) {
                addViolation(
                        Check.LOST_REPORT, request, "was rejected by the venue, but the strategy got no rejection");
            }
            return false;
        }
        if (!isRejectedByVenue && (request.hasArrived || !(isLate || replacesAfterRejection.contains(request)))) {
            addViolation(
                    Check.UNREPORTED_EVENT,
                    request,
                    "was rejected, but the venue neither rejected it nor had ended its order");
        }
        return true;
    }

    private void checkCancel(Request cancel, Order order, boolean isRejected, boolean isLate) {
        if (isRejected && !isLate) {
            addViolation(Check.UNREPORTED_EVENT, cancel, "was rejected while its order was working");
        } else if (!isRejected && !order.isCanceled()) {
            addViolation(
                    order.endJournalIndex == 0 ? Check.LOST_REQUEST : Check.LOST_REPORT,
                    cancel,
                    "was acked, but it was not rejected and its order was not canceled");
        }
        if (context.run().hasArrivalTimes
                && order.cancelArrivalTimeNs != NO_TIME
                && order.cancelArrivalTimeNs >= cancel.intendedTimeNs) {
            cancel.deliveryTimeNs = order.cancelArrivalTimeNs;
        }
    }

    private void addViolation(Check check, Request request, String problem) {
        context.addViolation(check, request.clientOrderId, request.action + " " + problem);
    }
}
