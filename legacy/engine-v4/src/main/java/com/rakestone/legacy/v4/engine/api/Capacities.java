package com.rakestone.legacy.v4.engine.api;

/**
 * The journaled bounds on a group's state. A request or command that would exceed one is denied or refused.
 *
 * @param maxReplaceAliases replace IDs, denied ones included, over all open orders
 * @param maxPositions (account, symbol) pairs that have a position, a limit or an order of the day
 * @param maxOrdersPerSecond acked new orders and replaces in one second, over all accounts
 * @param maxUnansweredRequests per session; cancels are accepted beyond it
 * @param maxThrottleWaitMs the longest that an acked order may have to wait for a venue's throttle
 */
public record Capacities(
        int maxOpenOrders,
        int maxReplaceAliases,
        int maxAccounts,
        int maxSymbols,
        int maxStrategies,
        int maxPositions,
        int maxOrdersPerSecond,
        int maxUnansweredRequests,
        int maxThrottleWaitMs) {
    /** The highest value of every component. The lowest is 1. */
    public static final int MAX_VALUE = 16_000_000;

    public static final Capacities DEFAULTS =
            new Capacities(2_000_000, 2_000_000, 16_384, 131_072, 4_096, 1_000_000, 3_000_000, 262_144, 500);

    /** For the preallocation of tests and offline tools, whose tables may grow on demand. */
    public static final Capacities MINIMAL = new Capacities(64, 64, 4, 4, 4, 16, 64, 16, 500);
}
