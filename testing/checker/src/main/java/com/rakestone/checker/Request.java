package com.rakestone.checker;

import static com.rakestone.checker.result.RequestTiming.NO_TIME;

import com.rakestone.checker.history.Action;
import com.rakestone.checker.history.EventRow;
import com.rakestone.checker.history.TraceRow;
import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import org.jspecify.annotations.Nullable;

/** One trace row, and what the events and ledgers say about it. */
final class Request {
    final int groupId;
    final long clientOrderId;
    final long origClientOrderId;
    final Action action;
    final String venue;
    final long quantity;
    final long intendedTimeNs;

    /** Once the trace is read, a market or stop order and its replaces have the protection price of its ack here. */
    long price;

    /** Null in a retry, and in a cancel or replace whose target no earlier row defines. */
    @Nullable
    Order order;

    boolean isRetry;
    boolean hasArrived;
    long arrivalEpoch;

    /** Whether the strategy received the venue's answer to this request. */
    boolean hasVenueAnswer;

    /** The arrival or, if arrival times are not comparable, the receipt of the venue's answer. */
    long deliveryTimeNs = NO_TIME;

    /** When the strategy learned that the gateway had rejected this replace unsent, or a request that OUCH leaves unanswered. */
    long unsentTimeNs = NO_TIME;

    EventType outcome = EventType.NULL_VAL;
    Reason reason = Reason.NONE;
    long outcomeTimeNs = NO_TIME;

    /** Owned by {@link RequestTable}. */
    @Nullable
    Request nextInBucket;

    Request(TraceRow row, int groupId, long intendedTimeNs) {
        this.groupId = groupId;
        this.intendedTimeNs = intendedTimeNs;
        clientOrderId = row.clientOrderId;
        origClientOrderId = row.origClientOrderId;
        action = row.action;
        venue = row.venue;
        quantity = row.quantity;
        price = row.price;
    }

    boolean hasOutcome() {
        return outcome != EventType.NULL_VAL;
    }

    boolean isUnprotected() {
        return order != null && order.isUnprotected();
    }

    boolean isAcked() {
        return outcome == EventType.ACKED;
    }

    void setOutcome(EventRow row) {
        outcome = row.event.type;
        reason = row.event.reason;
        outcomeTimeNs = row.receiveTimeNs;
    }

    String describeOutcome() {
        return hasOutcome() ? outcome + (reason == Reason.NONE ? "" : " " + reason) : "none";
    }

    /** Compares the fields that the request's wire message carries; a gateway cannot see the others. */
    boolean hasSameFields(TraceRow row) {
        boolean hasSameAmounts = quantity == row.quantity && price == row.price;
        return action == row.action
                && switch (action) {
                    case NEW ->
                        hasSameAmounts
                                && venue.equals(row.venue)
                                && order != null
                                && order.hasFields(row.account, row.symbol, row.side)
                                && order.matchesInstructions(row.instructions)
                                && order.timeInForce == row.timeInForce;
                    case REPLACE -> hasSameAmounts && origClientOrderId == row.origClientOrderId;
                    case CANCEL -> origClientOrderId == row.origClientOrderId;
                    case CANCEL_ALL -> true;
                };
    }
}
