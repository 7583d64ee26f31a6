package com.rakestone.engine.api;

/**
 * What an import has found or done for one row. The other components are 0 or empty without the row's order.
 *
 * @param orderId the order's first ID
 * @param isWorking whether the order still has a reservation
 * @param unfilledQuantity by how much the order's identified fills, less its busts, were below its highest known quantity,
 *     or {@link #UNKNOWN_QUANTITY}
 * @param mayHaveRoundedId whether a booked fill has the row's terms, and an ID that a spreadsheet would round to the row's
 * @param isLostOrder whether a restore has lost the order, so that {@code orderId} is the ID under which the fill is booked
 * @param isRecovered whether the row's fill has been booked since the unconfirmed restore
 * @param hasFillInBackup whether the backup of the unconfirmed restore has a fill of the order, which a statement must have too
 */
public record ImportOutcome(
        Status status,
        long orderId,
        int venueId,
        String account,
        String symbol,
        boolean isBuy,
        boolean isWorking,
        long unfilledQuantity,
        boolean mayHaveRoundedId,
        boolean isLostOrder,
        boolean isRecovered,
        boolean hasFillInBackup) {
    /** The {@code unfilledQuantity} of an order whose ack or replace the unconfirmed restore may have lost. */
    public static final long UNKNOWN_QUANTITY = Long.MAX_VALUE;

    /** The state stores the index of a constant, so append new ones. */
    public enum Status {
        PENDING,
        /** It had been booked already. */
        KNOWN,
        /** A dry run would book it. */
        NEW,
        BOOKED,
        /** The current and the previous trading day have no such order at a venue that states ClOrdIDs. */
        UNKNOWN_ORDER,
        /** The order has this execution with another quantity or price. */
        OTHER_TERMS,
        /** It is not known what the execution leaves of its working order. */
        ORDER_WORKING,
        /** The order's account has left the group. */
        ACCOUNT_MOVED,
        /** See {@link Command.ImportExecutions#MAX_BOOKED_COUNT}. */
        CAPACITY,
        /** Its position has a cutoff, and the statement lacks the time of the execution or of a bust's fill. */
        TIME_UNKNOWN,
        /** A booked fill has the row's terms, and its ID but for leading zeros. */
        CHANGED_ID,
        /** A drop copy's bust names no booked fill. */
        UNKNOWN_FILL,

        /** It is new, and its symbol's scale has changed since its order's day. */
        FORMER_SCALE
    }
}
