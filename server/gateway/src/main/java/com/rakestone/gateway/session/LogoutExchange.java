package com.rakestone.gateway.session;

import java.util.concurrent.TimeUnit;

/** The progress of a connection's Logouts, and how long the connection and a planned handover wait for them. */
final class LogoutExchange {
    /** Covers a commit and a throttle's window. Without a majority, the Logout never gets its number. */
    private static final long WRITE_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(300);

    /** The successor's Logon then takes as long to a distant venue as the Logout did, so it still arrives later. */
    private static final long HANDOVER_REPLY_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final long REPLY_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

    private boolean isRequested;
    private boolean isWritten;
    private boolean isReceived;
    private long requestTimeNs;
    private long writeTimeNs;

    void startConnection() {
        isRequested = false;
        isWritten = false;
        isReceived = false;
    }

    /** The adapter has journaled its request for a Logout. */
    void recordRequest(long nowNs) {
        isRequested = true;
        requestTimeNs = nowNs;
    }

    void recordWrite(long nowNs) {
        isWritten = true;
        writeTimeNs = nowNs;
    }

    void recordVenueLogout() {
        isReceived = true;
    }

    boolean isWritten() {
        return isWritten;
    }

    /** Whoever logs out first keeps the connection until the other side has answered. */
    boolean awaitsReply(long nowNs) {
        return isWritten && !isReceived && nowNs - writeTimeNs < REPLY_TIMEOUT_NS;
    }

    boolean delaysHandover(long nowNs) {
        return isRequested
                && nowNs - requestTimeNs < WRITE_TIMEOUT_NS
                && !(isWritten && nowNs - writeTimeNs >= HANDOVER_REPLY_TIMEOUT_NS);
    }
}
