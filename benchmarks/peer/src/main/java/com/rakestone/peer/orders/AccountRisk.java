package com.rakestone.peer.orders;

import com.rakestone.protocol.reference.AccountLimits;

/** One account's exposure in the service. The rate limit counts orders in each whole second of the cluster's time. */
final class AccountRisk {
    private final AccountLimits limits;

    /** For each symbol, the position plus the working buys, and then the working sells minus the position. */
    private final long[] sideExposures;

    private long grossNotional;
    private int windowTimeSeconds;
    private int windowOrderCount;

    AccountRisk(AccountLimits limits, int symbolCount) {
        this.limits = limits;
        sideExposures = new long[2 * symbolCount];
    }

    /** Returns {@link Status#ACKED} after it reserves the exposure of {@code order}, or the limit that denies it. */
    Status reserveOrder(Message order) {
        if (order.logTimeSeconds != windowTimeSeconds) {
            windowTimeSeconds = order.logTimeSeconds;
            windowOrderCount = 0;
        }
        if (order.quantity > limits.maxOrderQuantity() || order.getNotional() > limits.maxOrderNotional()) {
            return Status.ORDER_LIMIT;
        }
        int sideIndex = toSideIndex(order.symbolIndex, order.isBuy);
        long maxPosition = order.isBuy ? limits.maxLongPosition() : limits.maxShortPosition();
        if (sideExposures[sideIndex] + order.quantity > maxPosition) {
            return Status.POSITION_LIMIT;
        }
        if (grossNotional + order.getNotional() > limits.maxGrossNotional()) {
            return Status.NOTIONAL_LIMIT;
        }
        if (windowOrderCount >= limits.maxOrdersPerSecond()) {
            return Status.RATE_LIMIT;
        }
        windowOrderCount++;
        sideExposures[sideIndex] += order.quantity;
        grossNotional += order.getNotional();
        return Status.ACKED;
    }

    void releaseOrder(Message order) {
        sideExposures[toSideIndex(order.symbolIndex, order.isBuy)] -= order.quantity;
        grossNotional -= order.getNotional();
    }

    /** A fill keeps the reserved exposure on its own side, and offsets the other side. */
    void fillOrder(Message order) {
        sideExposures[toSideIndex(order.symbolIndex, !order.isBuy)] -= order.quantity;
    }

    private static int toSideIndex(int symbolIndex, boolean isBuy) {
        return 2 * symbolIndex + (isBuy ? 0 : 1);
    }
}
