package com.rakestone.legacy.v4.protocol;

/** The causes of a denial with INVALID_ORDER, which its three amounts distinguish from version 3. */
public final class InvalidOrders {
    // The used amounts of a denial without a limit amount.

    public static final int UNKNOWN_ACCOUNT = 1;
    public static final int UNKNOWN_SYMBOL = 2;
    public static final int NO_ROUTE = 3;
    public static final int UNDEFINED_CODE = 4;

    /** The used amount of a quantity that is not a multiple of the limit amount. */
    public static final int OFF_LOT = -1;

    private InvalidOrders() {}
}
