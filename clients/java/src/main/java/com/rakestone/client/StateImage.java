package com.rakestone.client;

import com.rakestone.protocol.OrderInstructions;
import com.rakestone.protocol.Scale;
import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;
import java.util.List;

/**
 * A strategy's state in one group, as of one event. The next event that the client delivers follows it.
 *
 * @param positions the non-zero positions of the accounts that the strategy may trade
 */
public record StateImage(ResumePoint resumePoint, List<OpenOrder> openOrders, List<Position> positions) {
    /**
     * An order that has not finished.
     *
     * @param orderId the client order ID of the new order
     * @param clientOrderId the order's current ID, which events use
     * @param venue the venue's name, or that of {@link #formatUnknownVenue} if the client has no route to it
     */
    public record OpenOrder(
            long orderId,
            long clientOrderId,
            String venue,
            String account,
            String symbol,
            Side side,
            long quantity,
            long filledQuantity,
            long price,
            TimeInForce timeInForce,
            OrderInstructions instructions) {
        /** Returns the scale of the quantities and the price. */
        public Scale getScale() {
            return instructions.getScale();
        }
    }

    /** A position; {@code quantity} is negative if it is short. */
    public record Position(String account, String symbol, long quantity, Scale scale) {
        public Position(String account, String symbol, long quantity) {
            this(account, symbol, quantity, Scale.DEFAULT);
        }
    }

    /** Returns the placeholder for a venue whose name is not known, such as {@code venue 3}. */
    public static String formatUnknownVenue(int venueId) {
        return "venue " + venueId;
    }
}
