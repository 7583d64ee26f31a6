package com.rakestone.protocol;

import java.nio.charset.StandardCharsets;

/**
 * The 95 bits of a {@link FixOrderId} as 16 digits of base 62, for a venue that takes no longer ClOrdID. Most texts of 16
 * letters and digits are such an ID, so only a venue that is configured for them may be read this way.
 */
public final class ShortOrderIds {
    public static final int LENGTH = 16;

    private static final String DIGITS = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";
    private static final int RADIX = DIGITS.length();
    private static final long LOW_MASK = 0xFFFF_FFFFL;

    private ShortOrderIds() {}

    /** Writes {@value #LENGTH} bytes. */
    public static void encode(byte[] bytes, int offset, int tradingDay, int strategyId, long clientOrderId) {
        long high = FixOrderId.computePrefix(tradingDay, strategyId) << Integer.SIZE | clientOrderId >>> Integer.SIZE;
        long low = clientOrderId & LOW_MASK;
        for (int index = LENGTH - 1; index >= 0; index--) {
            long quotient = (high >>> 1) / (RADIX / 2);
            low |= (high - quotient * RADIX) << Integer.SIZE;
            high = quotient;
            bytes[offset + index] = (byte) DIGITS.charAt((int) (low % RADIX));
            low /= RADIX;
        }
    }

    /** Returns false, and leaves {@code target} unchanged, unless {@link #encode} can write {@code text}. */
    public static boolean tryParse(CharSequence text, FixOrderId target) {
        if (text.length() != LENGTH) {
            return false;
        }
        long high = 0;
        long low = 0;
        for (int index = 0; index < LENGTH; index++) {
            int digit = DIGITS.indexOf(text.charAt(index));
            if (digit < 0) {
                return false;
            }
            low = low * RADIX + digit;
            high = high * RADIX + (low >>> Integer.SIZE);
            low &= LOW_MASK;
        }
        return target.trySetId(high >>> Integer.SIZE, high << Integer.SIZE | low);
    }

    /** Returns the usual form of a short ID, and any other {@code text} as it is. */
    public static String expandId(String text) {
        FixOrderId id = new FixOrderId();
        return tryParse(text, id)
                ? FixOrderId.format(id.getTradingDay(), id.getStrategyId(), id.getClientOrderId())
                : text;
    }

    /** The inverse of {@link #expandId}. */
    public static String shortenId(String text) {
        FixOrderId id = new FixOrderId();
        if (!id.tryParse(text)) {
            return text;
        }
        byte[] bytes = new byte[LENGTH];
        encode(bytes, 0, id.getTradingDay(), id.getStrategyId(), id.getClientOrderId());
        return new String(bytes, StandardCharsets.US_ASCII);
    }
}
