package com.rakestone.protocol;

import com.rakestone.protocol.sbe.Reason;

/** The causes of a denial with INVALID_ORDER, which its three amounts distinguish from version 3. */
public final class InvalidOrders {
    // The used amounts of a denial without a limit amount.

    public static final int UNKNOWN_ACCOUNT = 1;
    public static final int UNKNOWN_SYMBOL = 2;
    public static final int NO_ROUTE = 3;
    public static final int UNDEFINED_CODE = 4;

    public static final int CONFLICTING_TERMS = 10;
    /** The requested amount is the mask of each {@link OrderFeature} that the venue lacks. */
    public static final int UNSUPPORTED_FEATURE = 11;

    public static final int INVALID_STOP_PRICE = 12;
    public static final int INVALID_DISPLAY_QUANTITY = 13;
    public static final int UNPROTECTED_SELF_TRADE = 14;
    public static final int REPLACED_PROTECTION_PRICE = 15;
    public static final int INVALID_EXTRA_FIELDS = 16;

    /** The requested amount is the tag. */
    public static final int UNPERMITTED_TAG = 17;

    /** The requested amount is the code of the symbol's {@link Scale}. */
    public static final int WRONG_SCALE = 20;

    // Terms that the venue's protocol has no encoding for.
    public static final int INEXPRESSIBLE_SYMBOL = 30;
    public static final int INEXPRESSIBLE_QUANTITY = 31;
    public static final int INEXPRESSIBLE_PRICE = 32;

    /** The used amount of a quantity that is not a multiple of the limit amount. */
    public static final int OFF_LOT = -1;

    private InvalidOrders() {}

    /** Returns the cause in the user's units, or an empty string if {@code event} has another reason or states none. */
    public static String describeCause(Event event) {
        if (event.reason != Reason.INVALID_ORDER) {
            return "";
        }
        if (event.clientOrderId < 1) {
            return "the client order ID is below 1";
        }
        if (event.limitAmount == 0 && !event.isNotional) {
            return switch ((int) event.usedAmount) {
                case UNKNOWN_ACCOUNT -> "the account is unknown";
                case UNKNOWN_SYMBOL -> "the symbol is unknown";
                case NO_ROUTE -> "the account has no route to the venue";
                case UNDEFINED_CODE -> "the active version lacks the side, time in force or instruction";
                case CONFLICTING_TERMS -> "the order's type, prices, peg, time in force and quantities conflict";
                case UNSUPPORTED_FEATURE ->
                    "the venue's protocol or configuration lacks "
                            + OrderFeature.listFeatures((int) event.requestedAmount);
                case INVALID_STOP_PRICE -> "the stop price is outside the band or off the tick";
                case INVALID_DISPLAY_QUANTITY -> "the display quantity is not a multiple of the lot size";
                case UNPROTECTED_SELF_TRADE -> "an account that prevents self-trades cannot send an unprotected order";
                case REPLACED_PROTECTION_PRICE -> "a replace of a market or stop order can change only its quantity";
                case INVALID_EXTRA_FIELDS ->
                    "an extra field is malformed or repeated, or its repeating group is invalid";
                case UNPERMITTED_TAG -> "tag " + event.requestedAmount + " is not in the venue's extra_tags";
                case WRONG_SCALE ->
                    "the symbol has " + Scale.ofCode((int) event.requestedAmount) + ", which the request must state";
                case INEXPRESSIBLE_SYMBOL ->
                    "OUCH needs a symbol of at most 8 characters, with at least 4 price decimals";
                case INEXPRESSIBLE_QUANTITY -> "OUCH needs a quantity of 1 to 999999 whole shares";
                case INEXPRESSIBLE_PRICE -> "OUCH needs a price from 0.0001 to 199999.99, with at most 4 decimals";
                default -> "";
            };
        }
        return event.isNotional ? describePrice(event) : describeQuantity(event);
    }

    private static String describePrice(Event event) {
        String relation =
                event.requestedAmount < event.limitAmount ? "below the band's bottom" : "above the band's top";
        return "price %s is %s %s"
                .formatted(
                        event.formatAmount(event.requestedAmount),
                        event.usedAmount == 0 ? relation : "not a multiple of the tick size",
                        event.formatAmount(event.limitAmount));
    }

    private static String describeQuantity(Event event) {
        if (event.requestedAmount <= 0) {
            return "the quantity or price is not positive";
        }
        if (event.requestedAmount <= event.usedAmount) {
            return "quantity " + event.formatAmount(event.requestedAmount) + " is not above the filled quantity "
                    + event.formatAmount(event.usedAmount);
        }
        // Before version 3, a denial of a price has such amounts too.
        return event.usedAmount == OFF_LOT
                ? "quantity " + event.formatAmount(event.requestedAmount) + " is not a multiple of the lot size "
                        + event.formatAmount(event.limitAmount)
                : "";
    }
}
