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
                        ? "notional " + event.formatAmount(event.requestedAmount) + " exceeds max_order_notional "
                                + event.formatAmount(event.limitAmount)
                        : "quantity " + event.formatAmount(event.requestedAmount) + " exceeds max_order_quantity "
                                + event.formatAmount(event.limitAmount);
            case POSITION_LIMIT ->
                "position with working orders " + event.formatAmount(event.usedAmount) + " plus "
                        + event.formatAmount(event.requestedAmount) + " exceeds this side's limit "
                        + event.formatAmount(event.limitAmount);
            case NOTIONAL_LIMIT -> describeNotional("gross", event);
            case RATE_LIMIT -> "the account has reached its max_orders_per_second " + event.limitAmount;
            case OPEN_NOTIONAL_LIMIT -> describeNotional("open", event);
            case REDUCE_ONLY ->
                "the account is reduce-only, and quantity " + event.formatAmount(event.requestedAmount)
                        + " exceeds the " + event.formatAmount(Math.max(0, -event.usedAmount)) + " left to reduce";
            case STRATEGY_RATE_LIMIT -> "the strategy has reached its max_orders_per_second " + event.limitAmount;
            case FIRM_LIMIT ->
                event.isNotional
                        ? "the firm's " + describeNotional("open", event)
                        : "the firm has reached its max_orders_per_second " + event.limitAmount;
            case SELF_TRADE ->
                "price " + event.formatAmount(event.requestedAmount) + " crosses the account's own order at "
                        + event.formatAmount(event.limitAmount);
            default -> InvalidOrders.describeCause(event);
        };
    }

    /** Returns the decimal places of a denial's amounts, which are prices, quantities, notional amounts or counts. */
    static int getDecimalPlaces(Event event) {
        if (event.isNotional) {
            boolean isPrice = event.reason == Reason.INVALID_ORDER || event.reason == Reason.SELF_TRADE;
            return isPrice ? event.getScale().priceDecimals() : Prices.DECIMAL_PLACES;
        }
        boolean isQuantity = switch (event.reason) {
            case ORDER_LIMIT, POSITION_LIMIT, REDUCE_ONLY -> true;
            case INVALID_ORDER -> event.limitAmount != 0;
            default -> false;
        };
        return isQuantity ? event.getScale().quantityDecimals() : 0;
    }

    private static String describeNotional(String kind, Event event) {
        return "%1$s notional %2$s plus %3$s exceeds max_%1$s_notional %4$s"
                .formatted(
                        kind,
                        event.formatAmount(event.usedAmount),
                        event.formatAmount(event.requestedAmount),
                        event.formatAmount(event.limitAmount));
    }
}
