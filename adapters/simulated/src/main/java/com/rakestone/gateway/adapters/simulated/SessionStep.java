package com.rakestone.gateway.adapters.simulated;

import com.rakestone.gateway.session.VenueAdapter;

/** The progress of a logon. */
enum SessionStep {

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

    VenueAdapter.Phase getPhase() {
        return switch (this) {
            case FENCING, REPLAYING, QUERYING -> VenueAdapter.Phase.CONNECTING;
            case RECORDING, RESETTING -> VenueAdapter.Phase.RECORDING;
            case SENDING -> VenueAdapter.Phase.SENDING;
        };
    }
}
