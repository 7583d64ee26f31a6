package com.rakestone.checker.history;

/**
 * A time range in which the fault model promises no service. A request that waits in it has one second from its end.
 *
 * @param venue the only venue whose requests are exempt, or "" for every venue
 * @param cause for example {@code KILL_ALL}
 */
public record Exemption(long startTimeNs, long endTimeNs, String venue, String cause) {}
