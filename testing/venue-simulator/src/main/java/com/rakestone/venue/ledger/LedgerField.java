package com.rakestone.venue.ledger;

/**
 * The indexes of a {@link LedgerRow}'s fields, which are also their bits in a stored row's mask. The first seven are
 * those in which a report usually differs from its request, so that a report's mask takes one byte.
 */
public final class LedgerField {
    public static final int TYPE = 0;
    public static final int SEQUENCE = 1;
    public static final int REASON = 2;
    public static final int CLIENT_ORDER_ID = 3;
    public static final int PREVIOUS_CLIENT_ORDER_ID = 4;
    public static final int QUANTITY = 5;
    public static final int PRICE = 6;
    public static final int REQUEST_NUMBER = 7;
    public static final int STRATEGY_ID = 8;
    public static final int ORDER_ID = 9;

    /** The order's slot in the venue's table. IDs cannot identify an order, because the venue accepts duplicates. */
    public static final int ORDER_INDEX = 10;

    public static final int ACCOUNT_ID = 11;
    public static final int SYMBOL_ID = 12;
    public static final int SIDE = 13;
    public static final int TIME_NS = 14;
    public static final int EXECUTION_ID = 15;
    public static final int SESSION_ID = 16;
    public static final int EPOCH = 17;
    public static final int LOGON_NUMBER = 18;
    public static final int TRADING_DAY = 19;

    /** Only in STARTED, which has no logon number. */
    public static final int INCARNATION = LOGON_NUMBER;

    /** Valid only in the NEW row of a conditional order. Release 0.4.0 cannot read a ledger in which it is not 0. */
    public static final int TIME_IN_FORCE = 20;

    static final int COUNT = 21;

    private LedgerField() {}
}
