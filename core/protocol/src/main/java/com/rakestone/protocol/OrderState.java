package com.rakestone.protocol;

import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;

/**
 * An order in a client's cache, at one point in the event sequence.
 *
 * @param orderId the client order ID of the new order
 * @param clientOrderId the current ID: that of the last confirmed replace, or {@code orderId}
 * @param quantity the confirmed total, including what has filled
 * @param price the limit price; for a market or stop order, 0 until its ack, and then its protection price
 * @param filledQuantity includes busted fills, whose quantity does not reopen
 * @param pendingRequestCount the cancels and replaces that the venue has not answered
 */
public record OrderState(
        long orderId,
        long clientOrderId,
        String venue,
        String account,
        String symbol,
        Side side,
        TimeInForce timeInForce,
        OrderInstructions instructions,
        long quantity,
        long price,
        long filledQuantity,
        Status status,
        int pendingRequestCount) {
    /** An order is PENDING until its outcome, and WORKING from its ack until it ends. */
    public enum Status {
        PENDING,
        WORKING,
        FILLED,
        CANCELED,
        REJECTED,
        DENIED
    }

    public boolean isOpen() {
        return status == Status.PENDING || status == Status.WORKING;
    }

    /** Returns the quantity that can still fill under the confirmed terms. */
    public long getRemainingQuantity() {
        return isOpen() ? Math.max(0, quantity - filledQuantity) : 0;
    }

    /** Returns the scale of the quantities and the price. */
    public Scale getScale() {
        return instructions.getScale();
    }
}
