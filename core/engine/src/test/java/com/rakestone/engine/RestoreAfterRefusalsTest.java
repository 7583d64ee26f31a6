package com.rakestone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.RestoreEntryEncoder;
import com.rakestone.protocol.sbe.SequenceResetPolicy;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Before the backup, refusals with number 1 have made the session try a new numbering and return to the previous one. */
class RestoreAfterRefusalsTest {
    @ParameterizedTest
    @CsvSource({"true, 17", "false, 10"})
    void firstReportOfTheReplayIdentifiesTheNumbering(boolean hasVenueReset, long expectedPosition) {
        ReportingVenue venue = new ReportingVenue();
        SequencedLink link = venue.link;
        link.resetPolicy = SequenceResetPolicy.VENUE_SCHEDULE;
        venue.openOrder(1, 10);
        venue.sendFill(1, 71, 10, 10, 0);
        long nextNumber = link.nextInboundNumber;
        for (int count = 0; count < 2; count++) {
            link.connect();
            link.nextInboundNumber = 1;
            link.receive(InboundType.LOGOUT, 0);
        }
        link.nextInboundNumber = nextNumber;
        link.logOn();

        venue.fixture.startEpoch();
        venue.fixture.applyEntry(new RestoreEntryEncoder().wrap(venue.fixture.body, 0));
        link.nextInboundNumber = 1;
        link.logOn();
        if (hasVenueReset) {
            venue.sendFill(2, 72, 7, 7, 3);
        } else {
            link.receive(InboundType.ACCEPTED, 1);
            venue.sendFill(1, 71, 10, 10, 0);
        }

        assertThat(venue.fixture.getExposure().positions().get(0).position()).isEqualTo(expectedPosition);
    }
}
