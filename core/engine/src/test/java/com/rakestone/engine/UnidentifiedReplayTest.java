package com.rakestone.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.rakestone.engine.api.Alarm;
import com.rakestone.engine.fix.SequencedSessionTable;
import com.rakestone.protocol.sbe.InboundType;
import com.rakestone.protocol.sbe.RestoreEntryEncoder;
import com.rakestone.protocol.sbe.SequenceResetPolicy;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A restore from a backup whose inbound numbering began under version 3, with the fills 71 of 4 and 72 of 6. */
class UnidentifiedReplayTest {
    private final ReportingVenue venue = new ReportingVenue();
    private final SequencedLink link = venue.link;

    @BeforeEach
    void fillOrder() {
        venue.openOrder(1, 10);
        sendFills();
    }

    @Test
    void bustThatFollowedTheVenuesResetIsBookedOnce() {
        restoreUnidentifiedNumbering();

        link.receiveExecution(InboundType.BUSTED, 1, 73, 71, 4);
        link.receiveExecution(InboundType.BUSTED, 1, 73, 71, 4);

        assertThat(getPosition()).isEqualTo(6);
    }

    @Test
    void correctionThatFollowedTheVenuesResetIsBooked() {
        restoreUnidentifiedNumbering();

        link.receiveExecution(InboundType.CORRECTED, 1, 73, 71, 1);

        assertThat(getPosition()).isEqualTo(7);
    }

    @Test
    void executionsOfTheBackupAreSkippedWithoutAnAlarm() {
        sendBustAndCorrection();
        restoreUnidentifiedNumbering();

        link.receive(InboundType.HEARTBEAT, 0);
        link.receive(InboundType.ACCEPTED, 1);
        sendFills();
        sendBustAndCorrection();

        assertThat(getPosition()).isEqualTo(5);
        assertThat(venue.fixture.getActiveAlarms())
                .doesNotContain(Alarm.Kind.RECONCILIATION_NEEDED, Alarm.Kind.VENUE_BREAK);
    }

    @Test
    void skippedFillThatTheBackupMayLackRaisesAnAlarm() {
        restoreUnidentifiedNumbering();

        link.receiveExecution(InboundType.FILLED, 2, 73, 0, 3);

        assertThat(venue.fixture.getActiveAlarms()).contains(Alarm.Kind.RECONCILIATION_NEEDED);
    }

    @Test
    @ExpectedToFail(value = "a fill's absence from the table proves no reset", withExceptions = AssertionError.class)
    void fillOfTheBackupsDayThatFollowedTheVenuesResetIsBooked() {
        restoreUnidentifiedNumbering();

        link.receiveExecution(InboundType.FILLED, 2, 73, 0, 3);

        assertThat(getPosition()).isEqualTo(13);
    }

    private void sendFills() {
        link.receiveExecution(InboundType.FILLED, 1, 71, 0, 4);
        link.receiveExecution(InboundType.FILLED, 1, 72, 0, 6);
    }

    private void sendBustAndCorrection() {
        link.receiveExecution(InboundType.BUSTED, 1, 73, 71, 4);
        link.receiveExecution(InboundType.CORRECTED, 1, 74, 72, 5);
    }

    private void restoreUnidentifiedNumbering() {
        venue.fixture.getTable("sequenced_sessions").set(1, SequencedSessionTable.FIRST_REPORT_HASH, 0);
        restoreJournal();
    }

    private void restoreJournal() {
        link.resetPolicy = SequenceResetPolicy.VENUE_SCHEDULE;
        venue.fixture.startEpoch();
        venue.fixture.applyEntry(new RestoreEntryEncoder().wrap(venue.fixture.body, 0));
        link.connect();
        link.nextInboundNumber = 1;
        link.receive(InboundType.LOGON, 0);
    }

    private long getPosition() {
        return venue.fixture.getExposure().positions().get(0).position();
    }
}
