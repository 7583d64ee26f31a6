package com.rakestone.legacy.v4.engine.risk;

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

    public static boolean exceedsLimit(long amount, long limit) {
        return amount > limit || amount == SATURATED;
    }
}
