package com.rakestone.ouchvenue;

import java.nio.ByteBuffer;
import java.util.stream.IntStream;

/**
 * A ClOrdID, and what the ledger reads from it: 3 base-62 digits of a strategy ID, then 11 of an unsigned client order ID.
 * An instance is reused.
 */
final class ClOrdId {
    private static final int LENGTH = 14;
    private static final int STRATEGY_DIGIT_COUNT = 3;
    private static final String DIGITS = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";
    private static final int RADIX = DIGITS.length();
    private static final long MAX_QUOTIENT = Long.divideUnsigned(-1L, RADIX);
    private static final int[] DIGIT_VALUES =
            IntStream.range(0, 256).map(DIGITS::indexOf).toArray();

    int strategyId;
    long clientOrderId;

    // The first and the last 8 bytes, which overlap.
    private long head;
    private long tail;

    /** A ClOrdID of another format belongs to strategy 0, with {@code userRefNum} as its client order ID. */
    void decode(ByteBuffer source, int offset, long userRefNum) {
        head = source.getLong(offset);
        tail = source.getLong(offset + LENGTH - Long.BYTES);
        long strategy = parseDigits(0, STRATEGY_DIGIT_COUNT);
        long quotient = parseDigits(STRATEGY_DIGIT_COUNT, LENGTH - 1);
        long lastDigit = parseDigits(LENGTH - 1, LENGTH);
        long id = quotient * RADIX + lastDigit;
        boolean isValid = (strategy | quotient | lastDigit) >= 0
                && strategy <= Character.MAX_VALUE
                && (quotient < MAX_QUOTIENT || (quotient == MAX_QUOTIENT && id < 0));
        strategyId = isValid ? (int) strategy : 0;
        clientOrderId = isValid ? id : userRefNum;
    }

    void encode(ByteBuffer destination) {
        destination.putLong(head).putShort((short) (tail >>> Integer.SIZE)).putInt((int) tail);
    }

    void copyFrom(ClOrdId source) {
        head = source.head;
        tail = source.tail;
        strategyId = source.strategyId;
        clientOrderId = source.clientOrderId;
    }

    /** Returns -1 if a character is not a digit. */
    private long parseDigits(int startIndex, int endIndex) {
        long value = 0;
        int signs = 0;
        for (int index = startIndex; index < endIndex; index++) {
            long word = index < Long.BYTES
                    ? head >>> ((Long.BYTES - 1 - index) * Byte.SIZE)
                    : tail >>> ((LENGTH - 1 - index) * Byte.SIZE);
            int digit = DIGIT_VALUES[(int) word & 0xFF];
            signs |= digit;
            value = value * RADIX + digit;
        }
        return signs < 0 ? -1 : value;
    }
}
