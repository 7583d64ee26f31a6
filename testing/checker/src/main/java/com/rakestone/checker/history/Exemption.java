package com.rakestone.checker.history;

import java.util.concurrent.TimeUnit;

/**
 * A time range in which the fault model promises no service. A request that waits in it has one second from its end.
 *
 * @param venue the only venue whose requests are exempt, or "" for every venue
 * @param strategyId the only strategy whose requests are exempt, or {@link #EVERY_STRATEGY}
 * @param cause for example {@code KILL_ALL}
 */
public record Exemption(long startTimeNs, long endTimeNs, String venue, int strategyId, String cause) {
    public static final int EVERY_STRATEGY = 0;

    /** The limit of promise 5. */
    public static final long MAX_WAIT_NS = TimeUnit.SECONDS.toNanos(1);

    public Exemption(long startTimeNs, long endTimeNs, String venue, String cause) {
        this(startTimeNs, endTimeNs, venue, EVERY_STRATEGY, cause);
    }

    public boolean coversStrategy(int id) {
        return strategyId == EVERY_STRATEGY || strategyId == id;
    }
}
