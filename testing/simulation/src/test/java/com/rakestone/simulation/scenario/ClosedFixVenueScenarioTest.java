package com.rakestone.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.sbe.EventType;
import com.rakestone.protocol.sbe.Reason;
import com.rakestone.simulation.cluster.VenueNode;
import com.rakestone.simulation.cluster.VenueNode.LogonResponse;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A closed venue accepts TCP connections, and refuses each Logon. */
class ClosedFixVenueScenarioTest extends ClusterScenario {
    /** Failed logons count after 10 s. */
    private static final Duration OUTAGE_DURATION = Duration.ofSeconds(14);

    private long epoch;

    @BeforeEach
    void startFixCluster() {
        options.builder.fixVenues(name -> true, List.of());
        startUncheckedCluster();
        awaitEvent(sendOrder(strategy, otherVenue, RESTING_PRICE), EventType.ACCEPTED);
        epoch = primary.getPrimaryEpoch();
    }

    @ParameterizedTest
    @EnumSource(names = {"CLOSE", "LOGOUT"})
    void closedVenueBesideAnOpenOneCausesNoHandover(LogonResponse response) {
        closeVenues(response, venue);

        assertThat(primary.getPrimaryEpoch()).isEqualTo(epoch);
        assertThat(awaitOutcome(sendOrder()).reason).isEqualTo(Reason.SESSION_DOWN);
        awaitEvent(sendOrder(strategy, otherVenue, RESTING_PRICE), EventType.ACCEPTED);
    }

    @Test
    void venuesThatAllCloseEachConnectionCauseNoHandover() {
        closeVenues(LogonResponse.CLOSE, venue, otherVenue);

        assertThat(primary.getPrimaryEpoch()).isEqualTo(epoch);
    }

    /** The primary's clock may be wrong, and a handover can harm no session. */
    @Test
    void logoutsOfEveryVenueCauseAHandover() {
        closeVenues(LogonResponse.LOGOUT, venue, otherVenue);

        assertThat(group.findPrimary().orElseThrow()).isNotEqualTo(primary);
    }

    private void closeVenues(LogonResponse response, VenueNode... venues) {
        for (VenueNode closedVenue : venues) {
            closedVenue.setLogonResponse(response);
            cluster.resetConnections(primary, closedVenue);
        }
        cluster.runFor(OUTAGE_DURATION);
    }
}
