package com.rakestone.protocol;

import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.protocol.sbe.Side;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * One strategy event. Producers reuse an instance for every event, so a handler that keeps one must {@link #copy} it.
 * A field that does not apply to the event's type is zero.
 */
public final class Event {
    /** The order of an execution, which may have finished and then is in no state image. */
    public record ExecutedOrder(String account, String symbol, Side side) {}

    /** Dense per strategy, group and trading day, from 1. Zero in the answer to a retry and in ID_CONFLICT. */
    public long sequence;

    public long journalIndex;
    public long journalTimeNs;
    public EventType type = EventType.NULL_VAL;
    public Reason reason = Reason.NONE;
    /** With the reason PREVIOUS_DAY or CORRECTION: the negated ID, so that the event counts toward no order. */
    public long clientOrderId;

    /** FILLED and BUSTED: the executed quantity. REPLACED: the new total. CANCELED: the quantity that was open. */
    public long quantity;

    /** FILLED and BUSTED: the execution price. REPLACED: the new limit price. */
    public long price;

    public long executionId;

    /** REPLACED, and with an observer key the ACKED of a cancel or replace: the client order ID of the order's NEW request. */
    public long orderId;

    /** With an observer key, the ACKED of a replace: its total quantity. 0 before version 4. */
    public long replaceQuantity;

    /** DENIED: the limit that the request would have exceeded. */
    public long limitAmount;

    /** DENIED: how much of the limit was in use. */
    public long usedAmount;

    /** DENIED: how much the request would have added. */
    public long requestedAmount;

    /** DENIED: whether the three amounts are notional amounts or prices, instead of counts. See {@link #formatAmount}. */
    public boolean isNotional;

    /** SESSION_DOWN and SESSION_UP: the venue. */
    public int venueId;

    /** The code of {@link #getScale}. */
    public int scaleCode;

    /** FILLED and BUSTED, with a reason or a cache. Null if the gateway does not know the names. */
    public @Nullable ExecutedOrder executedOrder;

    /** The venue's IDs, time and text. Null unless a FIX message caused the event. It is reused, like the event. */
    public @Nullable VenueDetails venueDetails;

    /** In a client with a cache or an observer key: the order after this event. Null if there is none, or it has left the cache. */
    public @Nullable OrderState order;

    /** In such a client: {@link #journalTimeNs} as Unix time; 0 if that is unknown. */
    public long wallClockNs;

    /** Stands for {@link #executedOrder} inside a gateway. */
    private long orderKey;

    private int orderDayCode;

    /** Inside a gateway, with the reason PREVIOUS_DAY: {@link EventRecord#computeOrderDayCode} of the order's day, or 0. */
    public int getOrderDayCode() {
        return orderDayCode;
    }

    public void setOrderDayCode(int orderDayCode) {
        this.orderDayCode = orderDayCode;
    }

    /** See {@link OrderKeys}. */
    public long getOrderKey() {
        return orderKey;
    }

    public void setOrderKey(long orderKey) {
        this.orderKey = orderKey;
    }

    /** Sets {@code type} and {@code clientOrderId}, and clears every other field. */
    public Event reset(EventType type, long clientOrderId) {
        return reset(type, clientOrderId, Reason.NONE);
    }

    /** Sets {@code type}, {@code clientOrderId} and {@code reason}, and clears every other field. */
    public Event reset(EventType type, long clientOrderId, Reason reason) {
        // G1 follows each reference store with a memory fence (journal/throughput.md).
        if (this.type != type) {
            this.type = type;
        }
        if (this.reason != reason) {
            this.reason = reason;
        }
        if (executedOrder != null || venueDetails != null || order != null || wallClockNs != 0) {
            executedOrder = null;
            venueDetails = null;
            order = null;
            wallClockNs = 0;
        }
        this.clientOrderId = clientOrderId;
        orderKey = OrderKeys.NONE;
        orderDayCode = 0;
        sequence = 0;
        journalIndex = 0;
        journalTimeNs = 0;
        quantity = 0;
        price = 0;
        executionId = 0;
        orderId = 0;
        replaceQuantity = 0;
        limitAmount = 0;
        usedAmount = 0;
        requestedAmount = 0;
        isNotional = false;
        venueId = 0;
        scaleCode = Scale.DEFAULT_CODE;
        return this;
    }

    /** Returns whether this event is the outcome of a request: ACKED or DENIED. */
    public boolean isOutcome() {
        return isOutcome(type);
    }

    public static boolean isOutcome(EventType type) {
        return type == EventType.ACKED || type == EventType.DENIED;
    }

    /** Returns the scale of the event's prices and quantities. An event that has none has the default. */
    public Scale getScale() {
        return Scale.ofCode(scaleCode);
    }

    /** Returns the decimal places of the three amounts of a denial. */
    public int getAmountDecimals() {
        return DenialCauses.getDecimalPlaces(this);
    }

    /** Returns one of the three amounts of a denial as a decimal. */
    public String formatAmount(long amount) {
        return FixedPoint.formatDecimal(amount, getAmountDecimals());
    }

    /** Returns the cause of a denial in the user's units, or an empty string if its reason has no description. */
    public String describeCause() {
        return DenialCauses.describeCause(this);
    }

    public Event copyFrom(Event source) {
        sequence = source.sequence;
        journalIndex = source.journalIndex;
        journalTimeNs = source.journalTimeNs;
        type = source.type;
        reason = source.reason;
        clientOrderId = source.clientOrderId;
        quantity = source.quantity;
        price = source.price;
        executionId = source.executionId;
        orderId = source.orderId;
        replaceQuantity = source.replaceQuantity;
        limitAmount = source.limitAmount;
        usedAmount = source.usedAmount;
        requestedAmount = source.requestedAmount;
        isNotional = source.isNotional;
        venueId = source.venueId;
        scaleCode = source.scaleCode;
        executedOrder = source.executedOrder;
        venueDetails = source.venueDetails == null ? null : source.venueDetails.copy();
        orderKey = source.orderKey;
        orderDayCode = source.orderDayCode;
        order = source.order;
        wallClockNs = source.wallClockNs;
        return this;
    }

    public Event copy() {
        return new Event().copyFrom(this);
    }

    @Override
    public String toString() {
        StringBuilder text = new StringBuilder(type.name());
        appendIfSet(text, "sequence", sequence);
        appendIfSet(text, "client_order_id", clientOrderId);
        appendIfSet(text, "order_id", order == null ? orderId : order.orderId());
        appendIfSet(text, "quantity", quantity, getScale().quantityDecimals());
        appendIfSet(text, "price", price, getScale().priceDecimals());
        appendIfSet(text, "execution_id", executionId);
        if (reason != Reason.NONE) {
            text.append(" reason=").append(reason);
        }
        appendIfSet(text, "limit", limitAmount, getAmountDecimals());
        appendIfSet(text, "used", usedAmount, getAmountDecimals());
        appendIfSet(text, "requested", requestedAmount, getAmountDecimals());
        if (!describeCause().isEmpty()) {
            text.append(" cause=\"").append(describeCause()).append('"');
        }
        appendIfSet(text, "venue_id", venueId);
        if (executedOrder != null) {
            text.append(" account=" + executedOrder.account() + " symbol=" + executedOrder.symbol() + " side="
                    + executedOrder.side());
        }
        if (order != null) {
            appendOrder(text, order);
        }
        if (wallClockNs != 0) {
            text.append(" time=").append(Instant.EPOCH.plusNanos(wallClockNs));
        }
        String venueFields = venueDetails == null ? "" : venueDetails.toString();
        if (!venueFields.isEmpty()) {
            text.append(' ').append(venueFields);
        }
        return text.toString();
    }

    private void appendOrder(StringBuilder text, OrderState state) {
        if (executedOrder == null) {
            text.append(" account=" + state.account() + " symbol=" + state.symbol() + " side=" + state.side());
        }
        text.append(" venue=" + state.venue() + " filled=" + state.getScale().formatQuantity(state.filledQuantity())
                + " remaining=" + state.getScale().formatQuantity(state.getRemainingQuantity()));
    }

    private static void appendIfSet(StringBuilder text, String fieldName, long value) {
        appendIfSet(text, fieldName, value, 0);
    }

    private static void appendIfSet(StringBuilder text, String fieldName, long value, int decimalPlaces) {
        if (value != 0) {
            text.append(' ').append(fieldName).append('=').append(FixedPoint.formatDecimal(value, decimalPlaces));
        }
    }
}
