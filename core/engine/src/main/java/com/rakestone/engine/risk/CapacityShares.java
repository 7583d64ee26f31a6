package com.rakestone.engine.risk;

import com.rakestone.engine.state.GroupTable;

/**
 * Keeps one strategy from taking all of a capacity. It must leave as much free as it holds, up to an eighth of the
 * capacity. So anyone can use seven eighths, and the rest goes to the strategies that hold least.
 */
public final class CapacityShares {
    private static final int RESERVE_DIVISOR = 8;

    private CapacityShares() {}

    /** Returns the total usage at which a strategy that holds {@code ownUsage} of {@code capacity} is denied. */
    public static long computeLimit(GroupTable group, long capacity, long ownUsage) {
        return capacity - Math.min(ownUsage, capacity / RESERVE_DIVISOR);
    }

    /** Returns false if no strategy can be denied at a total usage of {@code used}. */
    static boolean isScarce(long capacity, long used) {
        return (capacity - used) * RESERVE_DIVISOR <= capacity;
    }
}
