package com.rakestone.checker.result;

import java.util.List;

/**
 * The session rows of the ledgers.
 *
 * @param logons the accepted logons, sorted by time
 */
public record SessionActivity(List<Logon> logons, long refusedLogonCount, long fencedCount) {
    /** An accepted logon. */
    public record Logon(long timeNs, String venue, int sessionId, long epoch) {}
}
