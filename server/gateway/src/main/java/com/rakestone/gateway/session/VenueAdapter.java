package com.rakestone.gateway.session;

/**
 * One session's connection to a venue, in that venue's protocol. It reads requests from its {@link SessionJournal} and
 * appends reports to it, and keeps nothing that the next primary needs anywhere else.
 *
 * <p>Only its venue stage's thread calls it. No method may block, or throw for anything that the venue does.
 */
public interface VenueAdapter extends AutoCloseable {
    /** The resolution of the retry intervals and timeouts of a primary that has no connection. */
    long CONNECT_POLL_INTERVAL_NS = 5_000_000;

    /** Ends the logon. With an {@code epoch} of 0, as on a standby, the adapter only probes the venue. */
    void setServingEpoch(long epoch);

    /** Reconnects to another address or with another key. */
    void setEndpoint(SessionEndpoint endpoint);

    /** The state machine has applied a SessionReconciledEntry, which may be that of an earlier logon. */
    default void onSessionReconciled(long epoch, long logonNumber, long lastReceivedNumber) {}

    /** Connects, logs on and sends heartbeats. Each visit calls it before the next two methods. */
    void pollConnection(long nowNs);

    /** Returns the number of requests written or withheld. */
    int sendRequests(long nowNs);

    /** Makes at most one socket read. Returns the number of messages handled, heartbeats excluded. */
    int receiveReports(int maxMessageCount);

    /**
     * Returns how long the stage may omit its visits; not positive while input or output waits in the adapter. A visit also
     * follows one that did work, each event of the context's poller, each change in the {@link SessionJournal}, and 50 ms.
     */
    long getPollDelayNs(long nowNs);

    boolean isReachable();

    /** Returns whether the venue answers without a relay. A standby that reaches more venues directly gets a handover. */
    default boolean isDirectlyReachable() {
        return isReachable();
    }

    /** On a standby, the venue is not {@link #isDirectlyReachable} until a new probe succeeds. For adapters whose probes are rare. */
    default void confirmReachability(long nowNs) {}

    /** Returns whether the venue is not {@link #isDirectlyReachable} only because it refuses this replica's logons. */
    default boolean isLogonRefused() {
        return false;
    }

    Phase getPhase();

    /** Returns how many requests in doubt the venue lacked at this logon. */
    default int getNotReceivedCount() {
        return 0;
    }

    String getLastFailure();

    /** Announces the end of the logon, if the protocol can, and starts no other in this epoch for {@code pauseNs}. */
    default void logOut(long pauseNs) {}

    /** Returns whether a handover should still wait for {@link #logOut}. That lasts a fraction of a second at most. */
    default boolean isLoggingOut(long nowNs) {
        return false;
    }

    /** Returns whether the session's settings have changed. The adapter then logs out, and a new one replaces it. */
    default boolean isOutdated() {
        return false;
    }

    /** Drops the logon, so that the next {@link #pollConnection} starts another. */
    void endLogon();

    @Override
    void close();

    /** The progress of the current connection. */
    enum Phase {
        /** Disconnected, probing, or waiting for the venue during a logon. */
        CONNECTING,
        /** The logon is complete at the venue, and waits for the journal. */
        RECORDING,
        SENDING
    }
}
