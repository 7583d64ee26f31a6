package com.rakestone.protocol;

import com.rakestone.protocol.sbe.Side;
import com.rakestone.protocol.sbe.TimeInForce;

/** Packs an order's account ID, symbol ID and side into one non-zero word, for the event of an execution or an ack. */
public final class OrderKeys {
    public static final long NONE = 0;

    private static final int ACCOUNT_SHIFT = 33;
    private static final int ACCOUNT_MASK = (1 << 24) - 1;
    private static final int TIME_IN_FORCE_SHIFT = 31;
    private static final int TIME_IN_FORCE_MASK = 3;
    private static final int SYMBOL_SHIFT = 2;
    private static final int SYMBOL_MASK = (1 << 24) - 1;

    /** Version 4 stored two bits of the time in force. The third is below them. */
    private static final int THIRD_BIT_SHIFT = 30;

    private static final long PROTECTION_PRICE_FLAG = 1L << 29;

    /** The scale code of a protection price is in bits 26-28 and 57-61, because no 8 consecutive bits are free. */
    private static final int LOW_SCALE_SHIFT = 26;

    private static final int LOW_SCALE_MASK = 0x07;
    private static final int HIGH_SCALE_SHIFT = 54;
    private static final int HIGH_SCALE_MASK = 0xF8;
    private static final long PROTECTION_BITS = packProtectionBits(LOW_SCALE_MASK | HIGH_SCALE_MASK);
    private static final long ACK_BITS =
            (long) TIME_IN_FORCE_MASK << TIME_IN_FORCE_SHIFT | 1L << THIRD_BIT_SHIFT | PROTECTION_BITS;
    private static final int SIDE_MASK = 3;

    private OrderKeys() {}

    /** {@code side} is one of {@link OrderTerms#SIDES}. Returns {@link #NONE} if an ID is negative. */
    public static long packKey(int accountId, int symbolId, Side side) {
        return (accountId | symbolId) < 0
                ? NONE
                : ((long) accountId << ACCOUNT_SHIFT) | ((long) symbolId << SYMBOL_SHIFT) | side.value();
    }

    /** As {@link #packKey(int, int, Side)}, for an admitted order with these {@link OrderTerms}. */
    public static long packKey(int accountId, long attributes) {
        return ((long) accountId << ACCOUNT_SHIFT)
                | ((long) OrderTerms.getSymbolId(attributes) << SYMBOL_SHIFT)
                | OrderTerms.getSideCode(attributes);
    }

    /** Returns the key of an admitted order's ack, which also has its time in force and the scale of a protection price. */
    public static long packAckKey(int accountId, long attributes, boolean hasProtectionPrice, int scaleCode) {
        long timeInForceCode = OrderTerms.getTimeInForceCode(attributes);
        return packKey(accountId, attributes)
                | ((timeInForceCode & TIME_IN_FORCE_MASK) << TIME_IN_FORCE_SHIFT)
                | (((timeInForceCode >>> 2) & 1) << THIRD_BIT_SHIFT)
                | (hasProtectionPrice ? packProtectionBits(scaleCode) : 0);
    }

    private static long packProtectionBits(long scaleCode) {
        return PROTECTION_PRICE_FLAG
                | ((scaleCode & LOW_SCALE_MASK) << LOW_SCALE_SHIFT)
                | ((scaleCode & HIGH_SCALE_MASK) << HIGH_SCALE_SHIFT);
    }

    /** Returns the key that the executions of an order with this ack have. */
    public static long removeTimeInForce(long ackKey) {
        return ackKey & ~ACK_BITS;
    }

    /** Returns the key of the limit order that a client before protocol version 5 sees in place of the ack's order. */
    public static long toVersion4AckKey(long ackKey) {
        return OrderTerms.isAuction(getTimeInForce(ackKey))
                ? removeTimeInForce(ackKey) | (long) TimeInForce.DAY.value() << TIME_IN_FORCE_SHIFT
                : ackKey & ~PROTECTION_BITS;
    }

    /** Returns whether the price in the ack is one that the gateway has chosen. */
    public static boolean hasProtectionPrice(long ackKey) {
        return (ackKey & PROTECTION_PRICE_FLAG) != 0;
    }

    /** Returns the scale code of the protection price, or {@link Scale#DEFAULT_CODE} if the ack has none. */
    public static int getProtectionScaleCode(long ackKey) {
        return (int)
                (((ackKey >>> LOW_SCALE_SHIFT) & LOW_SCALE_MASK) | ((ackKey >>> HIGH_SCALE_SHIFT) & HIGH_SCALE_MASK));
    }

    public static TimeInForce getTimeInForce(long ackKey) {
        long thirdBit = (ackKey >>> THIRD_BIT_SHIFT) & 1;
        return TimeInForce.get((short) (((ackKey >>> TIME_IN_FORCE_SHIFT) & TIME_IN_FORCE_MASK) | (thirdBit << 2)));
    }

    public static Event.ExecutedOrder resolveNames(long key, NameTable accounts, NameTable symbols) {
        return new Event.ExecutedOrder(
                accounts.getNameOrEmpty(getAccountId(key)), symbols.getNameOrEmpty(getSymbolId(key)), getSide(key));
    }

    public static int getAccountId(long key) {
        return (int) (key >>> ACCOUNT_SHIFT) & ACCOUNT_MASK;
    }

    public static int getSymbolId(long key) {
        return (int) (key >>> SYMBOL_SHIFT) & SYMBOL_MASK;
    }

    public static Side getSide(long key) {
        return Side.get((short) (key & SIDE_MASK));
    }
}
