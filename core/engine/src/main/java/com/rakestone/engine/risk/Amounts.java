package com.rakestone.engine.risk;

/** Saturating arithmetic. A saturated amount exceeds every limit, so an overflow can deny an order but never admit one. */
public final class Amounts {
    public static final long SATURATED = Long.MAX_VALUE;

    private Amounts() {}

    /** Saturates at plus or minus {@link #SATURATED}, so the result can always be negated. */
    public static long addSaturated(long left, long right) {
        long sum = left + right;
        if (((left ^ sum) & (right ^ sum)) < 0) {
            return left < 0 ? -SATURATED : SATURATED;
        }
        return Math.max(sum, -SATURATED);
    }

    /** Neither factor may be negative. */
    public static long multiplySaturated(long left, long right) {
        long product = left * right;
        return Math.multiplyHigh(left, right) != 0 || product < 0 ? SATURATED : product;
    }

    /** Returns {@code left * right / divisor}, rounded up. No factor may be negative, and {@code divisor} is at most 2^62. */
    public static long multiplyAndDivideUp(long left, long right, long divisor) {
        long high = Math.multiplyHigh(left, right);
        long low = left * right;
        if (high == 0 && low >= 0) {
            return low / divisor + (low % divisor == 0 ? 0 : 1);
        }
        if (high >= divisor) {
            return SATURATED;
        }
        // Binary long division: the remainder stays in high, and the quotient replaces low.
        for (int bit = 0; bit < Long.SIZE; bit++) {
            high = high << 1 | low >>> (Long.SIZE - 1);
            long quotientBit = (divisor - 1 - high) >>> (Long.SIZE - 1);
            high -= divisor & -quotientBit;
            low = low << 1 | quotientBit;
        }
        return low < 0 ? SATURATED : addSaturated(low, high == 0 ? 0 : 1);
    }

    public static boolean exceedsLimit(long amount, long limit) {
        return amount > limit || amount == SATURATED;
    }
}
