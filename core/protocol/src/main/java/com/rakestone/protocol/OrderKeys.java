package com.rakestone.protocol;

import com.rakestone.protocol.sbe.Side;

/** Packs an order's account ID, symbol ID and side into one non-zero word, for the event of an execution. */
public final class OrderKeys {
    public static final long NONE = 0;

    private static final int ACCOUNT_SHIFT = 33;
    private static final int SYMBOL_SHIFT = 2;
    private static final int SIDE_MASK = 3;

    private OrderKeys() {}

    /** {@code side} is one of {@link OrderTerms#SIDES}. Returns {@link #NONE} if an ID is negative. */
    public static long packKey(int accountId, int symbolId, Side side) {
        return (accountId | symbolId) < 0
                ? NONE
                : ((long) accountId << ACCOUNT_SHIFT) | ((long) symbolId << SYMBOL_SHIFT) | side.value();
    }

    public static Event.ExecutedOrder resolveNames(long key, NameTable accounts, NameTable symbols) {
        return new Event.ExecutedOrder(
                accounts.getNameOrEmpty((int) (key >>> ACCOUNT_SHIFT)),
                symbols.getNameOrEmpty((int) (key >>> SYMBOL_SHIFT) & Integer.MAX_VALUE),
                Side.get((short) (key & SIDE_MASK)));
    }
}
