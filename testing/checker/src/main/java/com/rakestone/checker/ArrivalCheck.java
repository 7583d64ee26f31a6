package com.rakestone.checker;

import static com.rakestone.checker.result.RequestTiming.NO_TIME;

import com.rakestone.checker.history.Action;
import com.rakestone.checker.history.VenueRow;
import com.rakestone.checker.history.VenueRowType;
import com.rakestone.checker.result.Check;
import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.Prices;
import org.jspecify.annotations.Nullable;

/** Matches one strategy's arrivals at one venue with its requests. */
final class ArrivalCheck {
    private final StrategyContext context;
    private final String venue;
    private final int groupId;
    private final boolean isOuch;

    ArrivalCheck(StrategyContext context, String venue, int groupId, boolean isOuch) {
        this.isOuch = isOuch;
        this.context = context;
        this.venue = venue;
        this.groupId = groupId;
    }

    /** Checks that {@code request} arrived if and only if it had to. Call it after every event and ledger row. */
    static void checkDelivery(StrategyContext context, Request request) {
        Order order = request.order;
        boolean isEndedUnsent = request.unsentTimeNs != NO_TIME
                || (order != null && order.isCanceled() && !order.newRequest.hasArrived);
        boolean mustArrive = request.isAcked() && request.action != Action.CANCEL_ALL && !isEndedUnsent;
        boolean mayArrive = mustArrive
                || (request.isAcked() && request.unsentTimeNs == NO_TIME && order != null && order.isSkipped());
        if (request.hasArrived && !mayArrive) {
            context.addViolation(
                    Check.UNAUTHORIZED_ARRIVAL,
                    request.clientOrderId,
                    request.action + " reached a venue, but "
                            + (isEndedUnsent
                                    ? "it or its order ended unsent"
                                    : "its outcome is " + request.describeOutcome()));
        } else if (mustArrive && !request.hasArrived) {
            context.addViolation(
                    Check.LOST_REQUEST,
                    request.clientOrderId,
                    request.action + " was acked at receive_time_ns=" + request.outcomeTimeNs
                            + ", but it never reached " + request.venue + " and its order did not end unsent");
        }
    }

    /** Returns the request of which {@code row} is the first arrival, if there is one. */
    @Nullable
    Request matchArrival(VenueRow row) {
        if (row.type == VenueRowType.CANCEL && row.clientOrderId == 0) {
            checkGatewayCancel(row);
            return null;
        }
        Request request = context.requests().findRequest(groupId, row.clientOrderId);
        if (request == null) {
            addViolation(Check.UNAUTHORIZED_ARRIVAL, row, "is not in the trace");
            return null;
        }
        if (request.hasArrived) {
            addViolation(Check.DUPLICATE_ARRIVAL, row, "repeats an arrival with epoch=" + request.arrivalEpoch);
            return null;
        }
        checkOvertaking(row, request.order);
        request.hasArrived = true;
        request.arrivalEpoch = row.epoch;
        if (context.run().hasArrivalTimes) {
            request.deliveryTimeNs = row.timeNs;
        }
        if (!hasRequestedFields(row, request)) {
            addViolation(Check.ARRIVAL_MISMATCH, row, "differs from the request: " + describeRequest(request));
        }
        return request;
    }

    private void checkGatewayCancel(VenueRow row) {
        Order order = context.requests().findOrder(groupId, row.origClientOrderId);
        checkOvertaking(row, order);
        if (order == null || !(order.newRequest.hasArrived || order.isOvertaken)) {
            addViolation(Check.UNAUTHORIZED_ARRIVAL, row, "targets an order that has not arrived");
        } else if (isOuch && order.cancelArrivalTimeNs == NO_TIME) {
            order.cancelArrivalTimeNs = row.timeNs;
        }
    }

    /** FIX cannot prove an order unsent, so the gateway cancels one that it has skipped. */
    private void checkOvertaking(VenueRow row, @Nullable Order order) {
        if (order == null || order.newRequest.hasArrived || row.epoch != VenueRow.NO_EPOCH || isOuch) {
            return;
        }
        if (row.type != VenueRowType.NEW) {
            order.isOvertaken = true;
        } else if (order.isOvertaken) {
            addViolation(Check.UNAUTHORIZED_ARRIVAL, row, "follows its own cancel or replace");
        }
    }

    private boolean hasRequestedFields(VenueRow row, Request request) {
        Order order = request.order;
        if (order == null || !order.newRequest.venue.equals(venue)) {
            return false;
        }
        boolean hasSameAmounts =
                row.quantity == request.quantity && (row.price == request.price || order.isUnprotected());
        return switch (request.action) {
            case NEW ->
                row.type == VenueRowType.NEW
                        && hasSameAmounts
                        && order.hasFields(row.account, row.symbol, row.side)
                        && (isOuch ? order.matchesOuchArrival(row) : order.matchesArrival(row));
            case REPLACE -> row.type == VenueRowType.REPLACE && hasSameAmounts && hasTarget(row, order);
            case CANCEL -> row.type == VenueRowType.CANCEL && hasTarget(row, order);
            case CANCEL_ALL -> false;
        };
    }

    private boolean hasTarget(VenueRow row, Order order) {
        return order.equals(context.requests().findOrder(groupId, row.origClientOrderId));
    }

    private void addViolation(Check check, VenueRow row, String problem) {
        String target = row.type == VenueRowType.NEW
                ? row.account + " " + row.side + " " + row.symbol + describeInstructions(row.instructions)
                : "of " + row.origClientOrderId;
        context.addViolation(
                check,
                row.clientOrderId,
                row.type + " " + target + describeAmounts(row.quantity, row.price) + " at " + venue + " (epoch="
                        + row.epoch + " time_ns=" + row.timeNs + ") " + problem);
    }

    private static String describeRequest(Request request) {
        Order order = request.order;
        String target = request.action == Action.NEW && order != null
                ? order.account + " " + order.side + " " + order.symbol + describeInstructions(order.instructions)
                : "of " + request.origClientOrderId;
        return request.action + " " + target + describeAmounts(request.quantity, request.price) + " at "
                + request.venue;
    }

    private static String describeAmounts(long quantity, long price) {
        return quantity == 0 && price == 0 ? "" : " quantity=" + quantity + " price=" + Prices.format(price);
    }

    private static String describeInstructions(@Nullable OrderInstructions instructions) {
        return instructions == null || instructions.isEmpty() ? "" : " " + instructions;
    }
}
