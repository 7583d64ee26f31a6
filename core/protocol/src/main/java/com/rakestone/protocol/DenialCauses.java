package com.rakestone.protocol;

import com.rakestone.protocol.sbe.Reason;

/** Puts the amounts of a denial into words, in the user's units. */
final class DenialCauses {
    private DenialCauses() {}

    /** Returns an empty string if the {@link Reason} of {@code event} has no description. */
    static String describeCause(Event event) {
        return switch (event.reason) {
            case ORDER_LIMIT ->
                event.isNotional
                        ? "notional " + Prices.format(event.requestedAmount) + " exceeds max_order_notional "
                                + Prices.format(event.limitAmount)
                        : "quantity " + event.requestedAmount + " exceeds max_order_quantity " + event.limitAmount;
            case POSITION_LIMIT ->
                "position with working orders " + event.usedAmount + " plus " + event.requestedAmount
                        + " exceeds this side's limit " + event.limitAmount;
            case NOTIONAL_LIMIT -> describeNotional("gross", event);
            case RATE_LIMIT -> "the account has reached its max_orders_per_second " + event.limitAmount;
            case OPEN_NOTIONAL_LIMIT -> describeNotional("open", event);
            case REDUCE_ONLY ->
                "the account is reduce-only, and quantity " + event.requestedAmount + " exceeds the "
                        + Math.max(0, -event.usedAmount) + " left to reduce";
            case STRATEGY_RATE_LIMIT -> "the strategy has reached its max_orders_per_second " + event.limitAmount;
            case FIRM_LIMIT ->
                event.isNotional
                        ? "the firm's " + describeNotional("open", event)
                        : "the firm has reached its max_orders_per_second " + event.limitAmount;
            case SELF_TRADE ->
                "price " + Prices.format(event.requestedAmount) + " crosses the account's own order at "
                        + Prices.format(event.limitAmount);
            default -> InvalidOrders.describeCause(event);
        };
    }

    private static String describeNotional(String kind, Event event) {
        return "%1$s notional %2$s plus %3$s exceeds max_%1$s_notional %4$s"
                .formatted(
                        kind,
                        Prices.format(event.usedAmount),
                        Prices.format(event.requestedAmount),
                        Prices.format(event.limitAmount));
    }
}
