package com.rakestone.gateway.adapters.fix;

import com.rakestone.config.FixField;
import com.rakestone.config.FixSessionSettings;
import com.rakestone.config.FixVenueSettings;
import com.rakestone.gateway.session.SequencedSessionSettings;
import com.rakestone.protocol.sbe.SequenceResetPolicy;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The local configuration of one FIX session, with the contents of its files. */
record SessionProfile(FixVenueSettings venue, String senderCompId, List<FixField> credentials) {
    static SessionProfile load(FixVenueSettings venue, FixSessionSettings session) {
        return new SessionProfile(venue, session.senderCompId(), session.loadCredentials());
    }

    SequencedSessionSettings toSessionSettings() {
        return new SequencedSessionSettings(
                (int) TimeUnit.SECONDS.toMillis(venue.heartbeatIntervalSeconds()),
                venue.reportTimeoutMs(),
                venue.maxRequestsPerSecond(),
                switch (venue.sequenceReset()) {
                    case SCHEDULED -> SequenceResetPolicy.VENUE_SCHEDULE;
                    case LOGON -> SequenceResetPolicy.LOGON_FLAG;
                    case NEVER -> SequenceResetPolicy.NEVER;
                },
                venue.possibleDuplicates() != FixVenueSettings.PossibleDuplicates.GAP_FILL);
    }
}
