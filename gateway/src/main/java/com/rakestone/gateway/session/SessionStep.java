package com.rakestone.gateway.session;

/** The progress of a venue session on its current connection. */
enum SessionStep {
    DISCONNECTED,
    /** Connected without a logon, as on a standby. */
    PROBING,
    /** The logon is sent. Its acceptance stops every earlier connection. */
    FENCING,
    /** The venue is resending the reports that the journal lacks. */
    REPLAYING,
    /** The venue is being asked about the requests that still have no report. */
    QUERYING,
    /** This connection's SessionReconciled entry is being committed. */
    RECORDING,
    SENDING,
    /** Instead of QUERYING: the venue has canceled the session's orders, and the state machine is ending its own. */
    RESETTING;

    boolean hasRecorded() {
        return this == RECORDING || this == SENDING || this == RESETTING;
    }
}
